package backup

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// closedTables holds the ids of those that take no writes but the restore's, by their names.
type closedTables map[string]int64

// closes reports whether a restore closes a table. One of a backup before format 4 must write its readings as any client does.
func (m *Manifest) closes(d client.Definition) bool {
	return (d.Kind == client.SeriesTable || d.Kind == client.TextTable || d.Kind == client.FrozenTable) &&
		!slices.ContainsFunc(m.Parts, func(p Part) bool { return p.Series && !p.hasSegments() })
}

// closing returns what must follow a definition's statement, for its tables to be closed from their first moment.
func (m *Manifest) closing(made client.Definition) (statements string) {
	for _, d := range m.Definitions {
		if made.Kind == client.SeriesTable && m.closes(d) && (d.Name == made.Name || d.Kind == client.TextTable && d.Name == catalog.TextPrefix+made.Name) {
			statements += "; SELECT shoal.begin_restore(" + literal(d.Name) + ")"
		}
	}
	return statements
}

// closeTables closes any that are still open.
func closeTables(ctx context.Context, connection *pgx.Conn, manifest *Manifest) (closedTables, error) {
	closed := closedTables{}
	for _, d := range manifest.Definitions {
		if manifest.closes(d) {
			var id int64
			if err := connection.QueryRow(ctx, "SELECT shoal.begin_restore($1)", d.Name).Scan(&id); err != nil {
				return nil, err
			}
			closed[d.Name] = id
		}
	}
	return closed, nil
}

func (c closedTables) open(ctx context.Context, connection *pgx.Conn) error {
	for _, id := range c {
		if _, err := connection.Exec(ctx, "SELECT shoal.end_restore($1)", id); err != nil {
			return err
		}
	}
	return nil
}
