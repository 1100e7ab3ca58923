package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// oldRetention is the setting in which a backup of format 1 has its only retention.
const oldRetention = "shoal.retention"

// restoreRetentions sets those of the backup's retentions that hide nothing which was restored.
// It returns the statements of the others.
func restoreRetentions(ctx context.Context, connection *pgx.Conn, manifest *Manifest) (withheld []string, _ error) {
	for _, definition := range manifest.Definitions {
		table := definition.Name
		if definition.Kind == client.Setting && definition.Name == oldRetention {
			table = catalog.ReadingsTable
		} else if definition.Kind != client.Retention {
			continue
		}
		hides, err := wouldHide(ctx, connection, manifest, table, lastLiteral(definition.Statement))
		switch {
		case err != nil:
		case hides || !slices.ContainsFunc(manifest.Definitions, func(d client.Definition) bool { return d.Name == table }):
			withheld = append(withheld, definition.Statement)
		default:
			_, err = connection.Exec(ctx, definition.Statement)
		}
		if err != nil {
			return nil, fmt.Errorf("the retention of %s: %w", table, err)
		}
	}
	return withheld, nil
}

func lastLiteral(statement string) string {
	parts := strings.Split(statement, "'")
	return parts[max(len(parts)-2, 0)]
}

// wouldHide reports whether a table or one of its companions has anything older than a period.
func wouldHide(ctx context.Context, connection *pgx.Conn, manifest *Manifest, table, period string) (hides bool, err error) {
	const rejected, text = catalog.RejectedPrefix, catalog.TextPrefix
	family := []string{table, rejected + table, text + table, rejected + text + table}
	for _, member := range manifest.Definitions {
		columns := "plant, line, device, sensor, since"
		switch {
		case period == "0" || !slices.Contains(family, member.Name):
			continue
		case member.Kind == client.RejectedTable:
			columns = "plant, line, device, sensor, ts, value, reason, since"
		case member.Kind != client.SeriesTable && member.Kind != client.TextTable:
			continue
		}
		query := fmt.Sprintf("SELECT coalesce(min(since) < now() - $1::text::interval, false) FROM %s t (%s)", client.Quote(member.Name), columns)
		if err := connection.QueryRow(ctx, query, period).Scan(&hides); err != nil || hides {
			return hides, err
		}
	}
	return false, nil
}
