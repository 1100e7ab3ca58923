package backup

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/client"
)

func isTable(d client.Definition) bool {
	return d.Kind == client.SeriesTable || d.Kind == client.TextTable || d.Kind == client.RowTable || d.Kind == client.RejectedTable
}

// familiesOf returns some tables with their companions, as far as they are defined.
func familiesOf(tables []string, definitions []client.Definition) (members []string) {
	kinds := tableKinds{}
	for _, d := range definitions {
		if isTable(d) {
			kinds[d.Name] = d.Kind
		}
	}
	for _, table := range tables {
		if kinds[table] != "" {
			members = append(members, kinds.family(kinds.head(table))...)
		}
	}
	return members
}

// narrow leaves only some tables in a manifest, with their companions, sequences and settings.
func (m *Manifest) narrow(tables []string) error {
	members := familiesOf(tables, m.Definitions)
	for _, table := range tables {
		if !slices.Contains(members, table) {
			return fmt.Errorf("the backup has no table %q", table)
		}
	}
	m.Accounts = ""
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
	case client.Setting:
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
