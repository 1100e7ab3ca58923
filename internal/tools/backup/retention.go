package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// oldRetention is the setting in which a backup of format 1 has its only retention.
const oldRetention = "shoal.retention"

// tableKinds holds the kind of each of a backup's tables, by its name.
type tableKinds map[string]string

// family returns a table and its companions, on all of which its retention is set.
func (k tableKinds) family(table string) []string {
	members := []string{table}
	if k[table] == client.SeriesTable || k[table] == client.TextTable {
		members = append(members, catalog.RejectedPrefix+table)
	}
	if text := catalog.TextPrefix + table; k[table] == client.SeriesTable && k[text] == client.TextTable {
		members = append(members, k.family(text)...)
	}
	return members
}

// head returns the table of readings whose family a table belongs to.
func (k tableKinds) head(table string) string {
	switch k[table] {
	case client.RejectedTable:
		return k.head(strings.TrimPrefix(table, catalog.RejectedPrefix))
	case client.TextTable:
		return strings.TrimPrefix(table, catalog.TextPrefix)
	}
	return table
}

// restoreRetentions sets the retentions of each family of tables, unless one of them would hide
// something that was restored. It returns the statements of the other families. A family's belong
// together, because the owner's replaces those of its companions.
func restoreRetentions(ctx context.Context, connection *pgx.Conn, manifest *Manifest) (withheld []string, _ error) {
	kinds, statements, periods := tableKinds{}, map[string][]string{}, map[string]string{}
	for _, d := range manifest.Definitions {
		switch d.Kind {
		case client.SeriesTable, client.TextTable, client.RejectedTable, client.FrozenTable:
			kinds[d.Name] = d.Kind
		}
	}
	for _, d := range manifest.Definitions {
		table := d.Name
		if d.Kind == client.Setting && d.Name == oldRetention {
			table = catalog.ReadingsTable
		} else if d.Kind != client.Retention {
			continue
		}
		statements[kinds.head(table)] = append(statements[kinds.head(table)], d.Statement)
		for _, member := range kinds.family(table) {
			periods[member] = lastLiteral(d.Statement)
		}
	}
	for _, head := range slices.Sorted(maps.Keys(statements)) {
		all := strings.Join(statements[head], "; ")
		hides, err := wouldHide(ctx, connection, kinds, head, periods)
		switch {
		case err != nil:
		case hides:
			withheld = append(withheld, all)
		default:
			_, err = connection.Exec(ctx, all)
		}
		if err != nil {
			return nil, fmt.Errorf("the retention of %s: %w", head, err)
		}
	}
	return withheld, nil
}

func lastLiteral(statement string) string {
	parts := strings.Split(statement, "'")
	return parts[max(len(parts)-2, 0)]
}

// wouldHide reports whether a member of a family has anything older than its period. So it does if
// the backup has no such family, which only one of format 1 can have a retention for.
func wouldHide(ctx context.Context, connection *pgx.Conn, kinds tableKinds, head string, periods map[string]string) (hides bool, err error) {
	if kinds[head] == "" {
		return true, nil
	}
	for _, member := range kinds.family(head) {
		if periods[member] == "" || periods[member] == "0" {
			continue
		}
		columns := "plant, line, device, sensor, since, value"
		if kinds[member] == client.RejectedTable {
			columns = "plant, line, device, sensor, ts, value, reason, since"
		}
		query := fmt.Sprintf("SELECT coalesce(min(since) < now() - $1::text::interval, false) FROM %s t (%s)", client.Table(member), columns)
		if err := connection.QueryRow(ctx, query, periods[member]).Scan(&hides); err != nil || hides {
			return hides, err
		}
	}
	return false, nil
}
