package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

func isTable(d client.Definition) bool {
	return d.Kind == client.SeriesTable || d.Kind == client.TextTable || d.Kind == client.RowTable || d.Kind == client.RejectedTable || d.Kind == client.FrozenTable
}

// familiesOf returns some tables with their companions and roll-ups, as far as they are defined.
func familiesOf(tables []string, definitions []client.Definition) (members []string) {
	kinds, heads, last := tableKinds{}, map[string]string{}, ""
	for _, d := range definitions {
		if d.Kind == client.FrozenTable {
			// It follows the family of its roll-up's table.
			heads[d.Name], heads[strings.TrimPrefix(d.Name, catalog.FrozenPrefix)] = kinds.head(last), kinds.head(last)
		} else if isTable(d) {
			kinds[d.Name], last = d.Kind, d.Name
		}
	}
	for _, table := range tables {
		if head := cmp.Or(heads[table], kinds.head(table)); kinds[head] != "" {
			members = append(members, kinds.family(head)...)
		}
	}
	for name, head := range heads {
		if slices.Contains(members, head) {
			members = append(members, name)
		}
	}
	return members
}

// narrow leaves only some tables in a manifest, with their companions, sequences and settings. It notes the foreign keys of others that refer to them.
func (m *Manifest) narrow(tables []string) error {
	members := familiesOf(tables, m.Definitions)
	for _, table := range tables {
		if !slices.Contains(members, table) {
			return fmt.Errorf("the backup has no table %q; give --table once for each, by its exact name with no schema", table)
		}
	}
	for _, d := range m.Definitions {
		if r := ruleOf(d); slices.Contains(members, r.parent) && !slices.Contains(members, r.table) {
			child := slices.IndexFunc(m.Definitions, func(other client.Definition) bool { return isTable(other) && other.Name == r.table })
			m.referring = append(m.referring, referringKey{d, m.Definitions[child]})
		}
	}
	m.Parts = slices.DeleteFunc(m.Parts, func(part Part) bool { return !slices.Contains(members, part.Table) })
	m.Definitions = slices.DeleteFunc(m.Definitions, func(d client.Definition) bool {
		return !slices.ContainsFunc(members, func(table string) bool { return belongsTo(d, table) })
	})
	return nil
}

func belongsTo(d client.Definition, table string) bool {
	switch d.Kind {
	case client.Sequence:
		owner, _ := d.SequenceOwner()
		return owner == client.Quote(table) || owner == table && !strings.HasPrefix(owner, `"`)
	case client.Rule:
		return ruleOf(d).table == table
	case client.Setting:
		if isGrant(d) {
			return grantedRelation(d) == table
		}
		parsed, err := pg.Parse(d.Statement)
		if err != nil || len(parsed.Stmts) == 0 {
			return false
		}
		// A comment's object is the schema, the table and perhaps a column.
		if names := parsed.Stmts[0].Stmt.GetCommentStmt().GetObject().GetList().GetItems(); len(names) > 1 {
			return names[1].GetString_().GetSval() == table
		}
		return parsed.Stmts[0].Stmt.GetAlterTableStmt().GetRelation().GetRelname() == table
	}
	return d.Name == table
}

// replaceTables is replaceSchema for a narrowed manifest. The cluster's views of those tables are made again, or else nothing changes.
func (s *schemaMaker) replaceTables(ctx context.Context, connection *pgx.Conn, before []client.Definition) error {
	manifest := s.manifest
	var names []string
	for _, d := range manifest.Definitions {
		if isTable(d) {
			names = append(names, d.Name)
		}
	}
	names = append(names, familiesOf(names, before)...)
	replaced := slices.DeleteFunc(slices.Clone(before), func(d client.Definition) bool { return !slices.Contains(names, d.Name) || manifest.hasRollup(d) })
	if i := slices.IndexFunc(replaced, isRollup); i >= 0 {
		return fmt.Errorf("the cluster's roll-up %s would be lost, as the backup lacks it or defines it otherwise; drop it, or rename it and its table first%s",
			client.Quote(replaced[i].Name), rebinding(before, names))
	}
	if err := checkUnreferred(before, names); err != nil {
		return err
	}
	// A table of rows that is as the backup has it stays, and with it the roll-ups that join it.
	kept := slices.DeleteFunc(slices.Clone(replaced), func(d client.Definition) bool {
		isJoined := slices.ContainsFunc(viewsOf(before, []string{d.Name}), isRollup)
		return d.Kind != client.RowTable || !slices.Contains(manifest.Definitions, d) || hasRules(before, d.Name) && !isJoined
	})
	columns, err := columnsOf(ctx, connection, replaced)
	if err != nil {
		return err
	}
	return dropAll(ctx, connection, replaced, kept, len(viewsOf(before, names)) > 0, " CASCADE", func() error {
		if err := dropRules(ctx, connection, before, kept); err != nil {
			return err
		}
		if err := s.makeAgain(ctx, connection, before, kept, names, columns); err != nil {
			return err
		}
		// A restore that is run again finds only what this one has stored.
		if err := raiseCounters(ctx, connection, manifest, s.counters, nil); err != nil {
			return err
		}
		// Those that stay get new ids, so that any other restore of them stops.
		for _, d := range kept {
			if !s.closes(d) {
				continue
			}
			if _, err := connection.Exec(ctx, "TRUNCATE "+client.Table(d.Name)+s.owing(d)); err != nil {
				return err
			}
		}
		// The locks keep writers out of those that stay only until the commit.
		return s.closeTables(ctx, connection, kept)
	})
}

// makeAgain makes the manifest's tables that were not kept, and the views that went with those of some names. Those had some columns before.
func (s *schemaMaker) makeAgain(ctx context.Context, connection *pgx.Conn, before, kept []client.Definition, names []string, columns map[string][]column) error {
	left, err := client.Definitions(ctx, connection)
	if err != nil {
		return err
	}
	isLeft := func(name string) bool {
		return slices.ContainsFunc(left, func(d client.Definition) bool { return d.Name == name })
	}
	views, err := s.droppedViews(ctx, before, names, isLeft)
	if err != nil {
		return err
	}
	needed := slices.DeleteFunc(inCreationOrder(s.manifest.Definitions), func(d client.Definition) bool { return slices.Contains(kept, d) })
	needed = slices.Concat(needed, slices.DeleteFunc(views, s.manifest.hasRollup), s.manifest.presentAccess(before))
	if err := checkPlantsKept(before, needed); err != nil {
		return err
	}
	// A table that was renamed keeps the names of its sequences.
	sequences := slices.DeleteFunc(slices.Clone(s.manifest.Definitions), func(d client.Definition) bool { return isLeft(d.Name) })
	for _, d := range needed {
		_, err := connection.Exec(ctx, s.statement(d, sequences))
		if err == nil && d.Kind == client.View {
			err = checkMeaning(ctx, connection, d, columns)
		}
		if err != nil {
			return fmt.Errorf("%s cannot be made again: %w", client.Quote(d.Name), err)
		}
	}
	return nil
}

func isRollup(d client.Definition) bool { return d.Kind == client.Rollup }

// hasRollup reports whether a definition is that of a roll-up which the manifest makes just so.
func (m *Manifest) hasRollup(d client.Definition) bool {
	return isRollup(d) && slices.Contains(m.Definitions, d)
}
