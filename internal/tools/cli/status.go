package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

const (
	nodesQuery = `SELECT node_id AS node, machine, zone, version, state, keeper, round(cpu_ms_per_s)::bigint AS "cpu ms/s",
		round(queries_per_s)::bigint AS "queries/s", round(writes_per_s)::bigint AS "readings/s", replicas, leaders, sensors,
		memory_bytes / 1048576 AS "memory MiB", disk_bytes / 1048576 AS "disk MiB", problem
		FROM shoal.nodes WHERE state <> 'removed' ORDER BY node_id`
	hottestQuery = `SELECT range_id AS range, start_key AS "from", end_key AS "to", leader, voters, read_replicas AS "read replicas",
		round(queries_per_s)::bigint AS "queries/s", round(cpu_ms_per_s)::bigint AS "cpu ms/s"
		FROM shoal.ranges ORDER BY cpu_ms_per_s DESC, range_id LIMIT 5`
	weakQuery = `SELECT range_id AS range, start_key AS "from", end_key AS "to", voters, problem
		FROM shoal.ranges WHERE problem IS NOT NULL ORDER BY range_id`
	segmentsQuery = `SELECT table_name AS "table", problem, count(*) AS segments, sum(bytes)::bigint / 1048576 AS "size MiB", min(first_ts) AS "from", max(last_ts) AS "to"
		FROM shoal.weak_segments GROUP BY 1, 2 ORDER BY 1, 2`
	clockQuery = `WITH keepers AS (SELECT node_id, machine, state,
			state = 'live' OR state = 'draining' AND problem IS DISTINCT FROM 'does not answer' AS up FROM shoal.nodes WHERE keeper)
		SELECT node_id AS node, machine, state,
			CASE WHEN 2 * live <= total THEN 'no majority: ' ELSE '' END || live || ' of ' || total || ' keepers are live' AS problem
		FROM keepers, (SELECT count(*) FILTER (WHERE up) AS live, count(*) AS total FROM keepers) counts WHERE NOT up ORDER BY node_id`
	waitsQuery = `SELECT node_id AS node, machine, problem,
			(SELECT 'shoal vouch ' || string_agg(node_id::text, ' ' ORDER BY node_id) FROM shoal.nodes WHERE problem LIKE 'waits for %') AS "unless rolled back run"
		FROM shoal.nodes WHERE problem LIKE 'waits for %' ORDER BY node_id`
	followedQuery = `SELECT place, saved_until AS "saved until", greatest(extract(epoch FROM now() - saved_until), 0)::bigint AS "lag s",
			CASE WHEN saved_until < now() - interval '10 s' THEN 'is behind, or has stopped' END AS problem FROM shoal.followed_backups ORDER BY place`
	archiveQuery = `SELECT place, problem FROM shoal.archives WHERE problem IS NOT NULL`
	// Zones of one region are under 5 ms apart.
	layoutWarningsQuery = `SELECT format('nodes are up to %s ms apart, and every statement waits for such round trips; keep a cluster in one region',
				round(max(farthest_peer_ms))) AS warning
			FROM shoal.nodes WHERE state = 'live' HAVING max(farthest_peer_ms) > 10
		UNION ALL SELECT format('the zone %s holds %s of the clock''s %s keepers, so its loss stops the whole cluster; %s', zone, count(*), total,
				CASE WHEN zones < 3 THEN 'use three zones' ELSE 'they spread again by themselves once three zones are up' END)
			FROM shoal.nodes, (SELECT count(*) FILTER (WHERE keeper) AS total, count(DISTINCT zone) AS zones FROM shoal.nodes WHERE state <> 'removed') counts
			WHERE keeper AND zones > 1 GROUP BY zone, total, zones HAVING 2 * count(*) > total`
	warningsQuery = layoutWarningsQuery + `
		UNION ALL SELECT format('the view %s is not being refreshed: %s', name, error) FROM shoal.refreshed_views WHERE error IS NOT NULL
		UNION ALL SELECT format('%s stay under %s only because another copy of this cluster may need them; if there is none, run SELECT shoal.claim_archive()',
				pg_size_pretty(unclaimed_bytes), place)
			FROM shoal.archives WHERE unclaimed_bytes > 0`
)

// section is a table of the status, with its key in JSON.
type section struct{ key, title, query string }

// show runs the section's query with the given function. It reports false if the status goes on without the section:
// a node of the release before lacks some, and those need a majority, as do the warnings that are not about nodes.
func (s section) show(run func(query string) error) (known bool, _ error) {
	switch err := run(s.query); {
	case (s.query == followedQuery || s.query == archiveQuery) && client.Code(err) != "":
		return false, nil
	case s.query == warningsQuery && client.Code(err) == sqlstate.Unavailable:
		return true, run(layoutWarningsQuery)
	default:
		return true, err
	}
}

var statusSections = []section{
	{"nodes", "Nodes", nodesQuery}, {"hottest_ranges", "Hottest ranges", hottestQuery}, {"missing_keepers", "Keepers that the clock lacks", clockQuery},
	{"weak_ranges", "Ranges that lack replicas", weakQuery}, {"weak_segments", "History that lacks copies", segmentsQuery},
	{"waiting_nodes", "Nodes that cannot prove their disks current", waitsQuery}, {"followed_backups", "Backups that follow", followedQuery},
	{"archive_problems", "Problems with old history's archive", archiveQuery}, {"warnings", "Warnings", warningsQuery},
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show a cluster's nodes, its hottest ranges, and those that lack replicas",
		Long:    "Shows a cluster's nodes, its hottest ranges, the keepers that its clock lacks, and the\nranges that lack replicas. It works while majorities are down, and exits with 1 only\nif no node answers.",
		Example: `  shoal status --cluster ./cluster`,
		Args:    cobra.NoArgs,
	}
	// JSON is for programs, and is off because tables are easier to read. It has no gain to measure. See journal/switches.md.
	asJSON := command.Flags().Bool("json", false, "print one JSON object, with a list of rows for each section")
	command.RunE = addTargetFlags(command).run(func(command *cobra.Command, target client.Target, _ []string) error {
		return target.With(command.Context(), 0, func(connection *pgx.Conn) error {
			if *asJSON {
				return printJSON(command.Context(), command.OutOrStdout(), connection)
			}
			for _, s := range statusSections {
				known, err := s.show(func(query string) error {
					return printSection(command.Context(), command.OutOrStdout(), connection, s.title, query)
				})
				if err != nil {
					return err
				} else if !known {
					fmt.Fprintf(command.OutOrStdout(), "%s: not known\n", s.title)
				}
			}
			return nil
		})
	})
	return command
}

// printJSON spells a heading such as "cpu ms/s" as cpu_ms_per_s.
func printJSON(ctx context.Context, out io.Writer, connection *pgx.Conn) error {
	spelling, status := strings.NewReplacer(" ", "_", "/", "_per_", "MiB", "mib"), map[string][]map[string]any{}
	toMap := func(row pgx.CollectableRow) (map[string]any, error) {
		values, err := row.Values()
		named := map[string]any{}
		for i, value := range values {
			named[spelling.Replace(row.FieldDescriptions()[i].Name)] = value
		}
		return named, err
	}
	for _, s := range statusSections {
		_, err := s.show(func(query string) (err error) {
			rows, _ := connection.Query(ctx, query) // CollectRows returns its error.
			status[s.key], err = pgx.CollectRows(rows, toMap)
			return err
		})
		if err != nil {
			return err
		}
	}
	return json.NewEncoder(out).Encode(status)
}

func printSection(ctx context.Context, out io.Writer, connection *pgx.Conn, title, query string) error {
	result := connection.PgConn().ExecParams(ctx, query, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return result.Err
	}
	if len(result.Rows) == 0 {
		_, err := fmt.Fprintf(out, "%s: none\n", title)
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s:\n", title)
	for _, field := range result.FieldDescriptions {
		fmt.Fprintf(table, "\t%s", field.Name)
	}
	for _, row := range result.Rows {
		fmt.Fprintln(table)
		for _, cell := range row {
			// Quoting keeps a name's control characters from reaching the terminal.
			quoted := strconv.QuoteToGraphic(string(cell))
			fmt.Fprintf(table, "\t%s", strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`))
		}
	}
	fmt.Fprint(table, "\n\n")
	return table.Flush()
}
