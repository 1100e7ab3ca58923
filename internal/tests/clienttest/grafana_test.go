package clienttest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

// onSearchPath is the condition with which Grafana's pickers find the schemas whose
// names may be left out.
const onSearchPath = `quote_ident(table_schema) IN (SELECT
	CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
	FROM generate_series(
		array_lower(string_to_array(current_setting('search_path'),','),1),
		array_upper(string_to_array(current_setting('search_path'),','),1)) as i,
	string_to_array(current_setting('search_path'),',') s)`

const tablePicker = `SELECT CASE WHEN ` + onSearchPath + ` THEN quote_ident(table_name)
	ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
	FROM information_schema.tables
	WHERE quote_ident(table_schema) NOT IN ('information_schema','pg_catalog','_timescaledb_cache','_timescaledb_catalog',
		'_timescaledb_internal','_timescaledb_config','timescaledb_information','timescaledb_experimental')
	ORDER BY CASE WHEN ` + onSearchPath + ` THEN 0 ELSE 1 END, 1`

func columnPicker(table string) string {
	return fmt.Sprintf(`SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
	WHERE CASE WHEN array_length(parse_ident('%[1]s'),1) = 2
		THEN quote_ident(table_schema) = (parse_ident('%[1]s'))[1] AND quote_ident(table_name) = (parse_ident('%[1]s'))[2]
		ELSE quote_ident(table_name) = '%[1]s' AND %[2]s END`, table, onSearchPath)
}

// Grafana's PostgreSQL data source sends these over the simple protocol, through pgx.
func TestRequestsOfGrafana(t *testing.T) {
	conn := startCluster(t).Connect(0).PgConn()
	must(t, conn.Ping(t.Context()))
	const pressColumns = "device,text; installed_at,timestamp with time zone"
	for _, request := range []struct{ name, query, want string }{
		{"version", "SELECT current_setting('server_version_num')::int/100 >= 1000 as version", "t"},
		{"TimescaleDB", "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'", ""},
		{"tables", tablePicker + " LIMIT 8", `"Spare parts"; equipment; presses; readings; rejected_readings; rejected_text_readings; text_readings; work_orders`},
		{"columns", columnPicker("presses"), pressColumns},
		{"columns with a schema", columnPicker("public.presses"), pressColumns},
		{"variable", "SELECT DISTINCT device FROM readings WHERE plant = 'p01' ORDER BY 1", "d1; d2"},
		{"time group", `SELECT floor(extract(epoch from ts)/300)*300 AS "time", avg(value) FROM readings
			WHERE ts BETWEEN '2024-03-30T10:00:00.123Z' AND '2024-03-30T10:09:00Z' AND device IN ('d1','d2') GROUP BY 1 ORDER BY 1`,
			"1711792800,1.25; 1711793100,3.5"},
		{"time group with the TimescaleDB switch", `SET TIMEZONE TO 'UTC'; SELECT time_bucket('300.000s',ts) AS "time", max(value) FROM readings
			WHERE ts BETWEEN '2024-03-30T10:00:00Z' AND '2024-03-30T10:04:00Z' GROUP BY 1 ORDER BY 1`, "2024-03-30 10:00:00+00,2"},
	} {
		t.Run(request.name, func(t *testing.T) {
			results, err := conn.Exec(t.Context(), request.query).ReadAll()
			must(t, err)
			var rows []string
			for _, result := range results {
				if !result.CommandTag.Select() {
					continue
				}
				for _, row := range result.Rows {
					rows = append(rows, string(bytes.Join(row, []byte(","))))
				}
			}
			expect(t, strings.Join(rows, "; "), request.want)
		})
	}
}
