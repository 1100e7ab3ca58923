package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

// A restore of some tables takes the place of their namesakes, and must cost the cluster nothing that stood around those.

// Advice is a statement that an operator may want to run after a restore, and why.
type Advice struct{ Reason, Statement string }

// keepRetentions gives the manifest the retentions of the cluster's namesakes, since the backup's may be shorter.
// Another cluster's table that has none has never been given one, so there the backup's hold.
func (s *schemaMaker) keepRetentions(ctx context.Context, connection *pgx.Conn) error {
	var cluster string
	if err := connection.QueryRow(ctx, "SELECT cluster_id FROM shoal.cluster").Scan(&cluster); err != nil {
		return err
	}
	m := s.manifest
	for _, head := range slices.Clone(m.Definitions) {
		if head.Kind != client.SeriesTable || !hasTable(s.found, head.Name) {
			continue
		}
		family := familiesOf([]string{head.Name}, m.Definitions)
		isOwn := func(d client.Definition) bool { return d.Kind == client.Retention && slices.Contains(family, d.Name) }
		isOther := func(d client.Definition) bool { return !isOwn(d) }
		present, saved := slices.DeleteFunc(slices.Clone(s.found), isOther), slices.DeleteFunc(slices.Clone(m.Definitions), isOther)
		if slices.Equal(present, saved) || len(present) == 0 && cluster != m.Cluster {
			continue
		}
		m.Definitions = append(slices.DeleteFunc(m.Definitions, isOwn), present...)
		for _, d := range saved {
			m.Advice = append(m.Advice, Advice{"the backup's retention is not set, since the table had another in the cluster", d.Statement})
		}
	}
	return nil
}

// referringKey is a backup's foreign key of a table that is not restored, and that table as the backup has it.
type referringKey struct{ key, child client.Definition }

// restoreReferringKeys is for the keys that went with a dropped table. It adds one only if that can change no row and means what
// it did, and returns the others. A table that the cluster still had has lost none but by the operator's choice.
func (s *schemaMaker) restoreReferringKeys(ctx context.Context, connection *pgx.Conn) (omitted []error, _ error) {
	if s.manifest.referring == nil {
		return nil, nil
	}
	present, err := client.Definitions(ctx, connection)
	for _, k := range s.manifest.referring {
		r := ruleOf(k.key)
		isThere := slices.ContainsFunc(present, func(d client.Definition) bool { return d.Kind == client.Rule && d.Name == k.key.Name })
		switch {
		case err != nil || isThere || !hasTable(present, r.table) || hasTable(s.found, r.parent):
		case r.changesRows():
			omitted = append(omitted, fmt.Errorf("%s: it would change rows of a table that was not restored", k.key.Statement))
		case !slices.Contains(present, k.child):
			omitted = append(omitted, fmt.Errorf("%s: that table has been altered since the backup", k.key.Statement))
		default:
			if _, err = connection.Exec(ctx, k.key.Statement); isRuleRefused(err) {
				omitted, err = append(omitted, fmt.Errorf("%s: %w", k.key.Statement, err)), nil
			}
		}
	}
	return omitted, err
}

// reviewReferringKeys tells of those that the restore has added, and of those that it has left to the operator.
func (s *schemaMaker) reviewReferringKeys(present []client.Definition) (advice []Advice) {
	for _, k := range s.manifest.referring {
		r := ruleOf(k.key)
		isKey := func(d client.Definition) bool { return d.Kind == client.Rule && d.Name == k.key.Name }
		switch {
		case slices.ContainsFunc(s.found, isKey) || !hasTable(present, r.table):
		case slices.ContainsFunc(present, isKey):
			advice = append(advice, Advice{client.Quote(r.table) + " has the backup's foreign key to the restored table again",
				"ALTER TABLE " + client.Table(r.table) + " DROP CONSTRAINT " + client.Quote(*r.name)})
		case hasTable(s.found, r.parent):
			advice = append(advice, Advice{client.Quote(r.table) + " lacks the backup's foreign key to the restored table", k.key.Statement})
		}
	}
	return advice
}

// reviewReplaced ends a restore of some tables. It returns what those have lost, and refreshes the views that still show their former rows.
func (s *schemaMaker) reviewReplaced(ctx context.Context, connection *pgx.Conn) (advice []Advice, _ error) {
	present, err := client.Definitions(ctx, connection)
	if err != nil {
		return nil, err
	}
	restored := slices.Collect(maps.Keys(s.closed))
	for _, d := range s.found {
		isOption := d.Kind == client.Rule || d.Kind == client.Retention || d.Kind == client.Setting
		isGone := !slices.Contains(present, d) && !slices.Contains(s.manifest.Definitions, d)
		if isOption && isGone && slices.ContainsFunc(restored, func(table string) bool { return belongsTo(d, table) }) {
			advice = append(advice, Advice{"the table that was replaced had this, and the backup does not", d.Statement})
		}
	}
	stray, err := s.findStrayTokens(ctx, connection)
	if err != nil {
		return nil, err
	}
	return slices.Concat(advice, s.reviewReferringKeys(present), stray), refreshViews(ctx, connection, present, restored)
}

// findStrayTokens returns those whose tag maps have followed a table that was renamed to make room.
func (s *schemaMaker) findStrayTokens(ctx context.Context, connection *pgx.Conn) (advice []Advice, _ error) {
	var isMapped bool
	if err := connection.QueryRow(ctx, "SELECT EXISTS (TABLE shoal.tag_maps)").Scan(&isMapped); err != nil || !isMapped {
		return nil, err
	}
	var exported string
	if err := connection.QueryRow(ctx, accountsCall).Scan(&exported); err != nil {
		return nil, err
	}
	var now accounts
	if err := json.Unmarshal([]byte(exported), &now); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(now.Tokens)) {
		if tags := now.Tokens[name].Tags; tags != nil && hasTable(s.manifest.Definitions, tags.MappedAs) {
			arguments := literal(name)
			for _, template := range tags.Names {
				arguments += ", " + literal(string(template))
			}
			reason := fmt.Sprintf("the token %q still writes to %s, and not to the restored table", name, client.Quote(tags.Table))
			advice = append(advice, Advice{reason, fmt.Sprintf("SELECT shoal.map_tags(%s, %s)", arguments, literal(tags.MappedAs))})
		}
	}
	return advice, nil
}

// refreshViews refreshes those among some definitions that read some relations, also through others.
func refreshViews(ctx context.Context, connection *pgx.Conn, definitions []client.Definition, relations []string) error {
	// Views follow what they read.
	for _, d := range definitions {
		if d.Kind != client.View || len(viewsOf([]client.Definition{d}, relations)) == 0 {
			continue
		}
		if relations = append(relations, d.Name); viewNoun(d) != "VIEW" {
			// One that fails says so to its readers.
			if _, err := connection.Exec(ctx, "REFRESH MATERIALIZED VIEW "+client.Table(d.Name)); err != nil && client.Code(err) == "" {
				return err
			}
		}
	}
	return nil
}
