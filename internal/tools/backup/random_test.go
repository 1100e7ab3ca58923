package backup_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

var schemas = flag.Int("schemas", 4, "how many random schemas to back up and restore")

// columnType is a type, and some expressions that can be stored in it.
type columnType struct {
	name   string
	values []string
}

var columnTypes = []columnType{
	{"text", []string{"''", "'it''s'", `E'a\\b\n"c"'`, "'Störung'", "'a' || ('b' || 'c')", "'x' /* ) */", "$$-- $ '$$"}},
	{"varchar(3)", []string{"'abc'", "'é'", "'a  '"}},
	{"char(4)", []string{"'ab'", "''"}},
	{"bool", []string{"true", "(1 > 2 AND NULL) IS NULL", "(true OR false) IN (false)", "(1 > 2) = ANY (ARRAY[true])"}},
	{"int2", []string{"-32768", "7", "2 * (3 + 4)", "-(-3)"}},
	{"int8", []string{"9223372036854775807", "0", "10 - (3 - 2)"}},
	{"float4", []string{"0.1", "'NaN'", "'-0'"}},
	{"float8", []string{"1 / 3.0", "'-Infinity'", "5e-324", "(-2) ^ 2"}},
	{"numeric(6,2)", []string{"1.005", "-9999.99", "'NaN'"}},
	{"numeric", []string{"1.500", "1e40", "0.000"}},
	{"timestamptz(1)", []string{"'2024-03-31 02:30:00.26+02'", "'infinity'", "'0044-03-15 00:00Z BC'"}},
	{"timestamp", []string{"'2024-10-27 02:30'", "'2024-01-01 00:00Z'::timestamptz AT TIME ZONE ('Europe/' || 'Berlin')"}},
	{"date", []string{"'2024-02-29'", "'-infinity'"}},
	{"time(0)", []string{"'24:00'", "'06:30:00.7'"}},
	{"interval", []string{"'1 mon -1 day 0.000001 s'", "'25 hours'"}},
	{"interval hour to minute", []string{"'1:30:40'", "'2 days 03:00'"}},
	{"uuid", []string{"'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"}},
	{"jsonb", []string{`'{"b": [1.0, null], "a": "it''s"}'`, "'null'"}},
	{"bytea", []string{`'\x00ff'`, "''"}},
	{"int4[]", []string{"'{}'", "ARRAY[1, NULL]"}},
	{"varchar(2)[]", []string{`'{"a,",NULL}'`}},
}

// Few names, so that relations share columns, and clash with companions and keywords.
var (
	columnNames   = []string{"a", "b", "status", "select", "Odd \"name", "model", "row_id", "x.y"}
	relationNames = []string{"t", "u", "power", "text_power", "rejected_u", "order", "It's", "v", "w", "x", "y", "z"}
)

// schemaMaker changes a cluster at random. The cluster refuses some of what it tries.
type schemaMaker struct {
	*rand.Rand
	t          *testing.T
	cluster    *nodetest.Cluster
	connection *pgx.Conn
	// tables holds the columns of each table of rows, beyond the device key.
	tables map[string]map[string]columnType
	series []string
	views  []string
	done   []string
}

func pick[T any](m *schemaMaker, choices ...T) T { return choices[m.IntN(len(choices))] }

func (m *schemaMaker) try(format string, args ...any) bool {
	statement := fmt.Sprintf(format, args...)
	_, err := m.connection.Exec(m.t.Context(), statement)
	if err == nil {
		m.done = append(m.done, statement)
	}
	return err == nil
}

func (m *schemaMaker) table() string { return pick(m, slices.Sorted(maps.Keys(m.tables))...) }

func (m *schemaMaker) relation() string {
	return pick(m, "", "public.") + client.Quote(pick(m, slices.Concat(slices.Sorted(maps.Keys(m.tables)), m.series, m.views)...))
}

func (m *schemaMaker) column() (name string, kind columnType, definition string) {
	name, kind = pick(m, columnNames...), pick(m, columnTypes...)
	definition = client.Quote(name) + " " + kind.name
	if m.IntN(2) == 0 {
		definition += pick(m, "", " NOT NULL") + " DEFAULT (" + pick(m, kind.values...) + ")"
	}
	return name, kind, definition
}

func (m *schemaMaker) createTable() {
	columns, elements := map[string]columnType{}, []string{"plant text", "line text", "device text"}
	for range m.IntN(4) {
		if name, kind, definition := m.column(); columns[name].name == "" {
			columns[name], elements = kind, append(elements, definition)
		}
	}
	elements = append(elements, pick(m, "n serial", "n smallserial, PRIMARY KEY (n)", "PRIMARY KEY (plant, line, device)",
		"n int8 GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 3), PRIMARY KEY (plant, line, device, n)"))
	if name := pick(m, relationNames...); m.try("CREATE TABLE %s (%s)", client.Quote(name), strings.Join(elements, ", ")) {
		m.tables[name] = columns
	}
}

func (m *schemaMaker) addColumn() {
	table := m.table()
	if name, kind, definition := m.column(); m.try("ALTER TABLE %s ADD COLUMN %s", client.Quote(table), definition) {
		m.tables[table][name] = kind
	}
}

// alter renames, drops a column or comments.
func (m *schemaMaker) alter() {
	table, other := m.table(), pick(m, relationNames...)
	column, renamed := pick(m, columnNames...), pick(m, columnNames...)
	switch quoted, columns := client.Quote(table), m.tables[table]; m.IntN(5) {
	case 0:
		if m.try("ALTER TABLE %s RENAME TO %s", quoted, client.Quote(other)) {
			delete(m.tables, table)
			m.tables[other] = columns
		}
	case 1:
		if m.try("ALTER TABLE %s RENAME %s TO %s", quoted, client.Quote(column), client.Quote(renamed)) {
			columns[renamed] = columns[column]
			delete(columns, column)
		}
	case 2:
		if m.try("ALTER TABLE %s DROP %s", quoted, client.Quote(column)) {
			delete(columns, column)
		}
	case 3:
		m.try(`COMMENT ON %s %s IS E'it''s a\\ "note"\n'`, pick(m, "TABLE", "VIEW"), m.relation())
	default:
		m.try("COMMENT ON COLUMN %s.%s IS 'é'", m.relation(), pick(m, "device", client.Quote(column)))
	}
}

func (m *schemaMaker) changeRows() {
	table := m.table()
	names, values := []string{"plant", "line", "device"}, []string{"'p'", pick(m, "'l'", "'o''clock'"), fmt.Sprintf("'d%d'", m.IntN(3))}
	for _, name := range slices.Sorted(maps.Keys(m.tables[table])) {
		names, values = append(names, client.Quote(name)), append(values, pick(m, append([]string{"NULL", "DEFAULT"}, m.tables[table][name].values...)...))
	}
	m.try("INSERT INTO %s (%s) VALUES (%s)", client.Quote(table), strings.Join(names, ", "), strings.Join(values, ", "))
	if m.IntN(8) == 0 {
		m.try(pick(m, "DELETE FROM %s WHERE device = 'd1'", "TRUNCATE %s", "TRUNCATE %s RESTART IDENTITY"), client.Quote(table))
	}
}

func (m *schemaMaker) createSeries() {
	name := pick(m, "power", "u", "text_power", "w")
	if m.try("CREATE TABLE %s (plant %s, line text, device text, %s %s, at %s, value float8, PRIMARY KEY (plant, line, device, %[3]s, at))",
		name, pick(m, "text", "varchar(1)"), pick(m, "sensor", "status"), pick(m, "text", "varchar(4)"), pick(m, "timestamptz", "timestamptz(0)")) {
		m.series = append(m.series, name)
	}
}

func (m *schemaMaker) changeReadings() {
	table := pick(m, m.series...)
	member := pick(m, "", "", "text_", "rejected_", "rejected_text_") + table
	switch m.IntN(6) {
	case 0:
		m.try("DELETE FROM %s WHERE device = 'd1'", member)
	case 1:
		m.try("ALTER TABLE %s %s", member, pick(m, "SET (retention = '50 years')", "SET (retention = '1 day')", "RESET (retention)", "SET (backfill = on)", "RESET (backfill)",
			"SET (quality_codes = da)", "SET (quality_codes = ua)", "SET (good_statuses = 'A, it''s')", "RESET (quality_codes)", "SET (reorder_window = '2ms')", "RESET (reorder_window)",
			"SET (late_readings = 'store')", "SET (late_readings = 'store')", "RESET (late_readings)"))
	case 2:
		m.try("ALTER TABLE readings SET (late_readings = 'store')")
		m.try("INSERT INTO %sreadings SELECT plant, line, device, sensor, ts, '7' FROM %[1]sreadings WHERE device = 'd2' "+
			"ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value", pick(m, "", "text_"))
	default:
		var lines strings.Builder
		for range 5 {
			fmt.Fprintf(&lines, "%s,plant=%s,line=l,device=d%d%s %s %d\n", table, pick(m, "p", "north"), m.IntN(3), pick(m, "", "", ",quality=Bad", ",quality=0", ",quality=A"),
				pick(m, "flow=1.5", "pressure=-0", `state="on",n=3i`, `state=""`), 1_700_000_000_000_000_000+int64(len(m.done)*3+m.IntN(9))*100_000_000)
		}
		m.done = append(m.done, fmt.Sprintf("-- status %d for\n%s", post(m.t, m.cluster, lines.String()), &lines))
	}
}

func (m *schemaMaker) createView() {
	column := func() string { return client.Quote(pick(m, columnNames...)) }
	from := m.relation() + " l" + pick(m, "", " NATURAL JOIN "+m.relation()+" r", " LEFT JOIN "+m.relation()+" r USING (plant, line, device)")
	query := "SELECT " + pick(m, "*", "l.*", "l.*, 1 AS last", "plant, line, device", "plant, line, device, "+column(), "(SELECT max("+column()+"::text) FROM "+m.relation()+") AS m") +
		" FROM " + from + pick(m, "", "", " WHERE (device = 'd1' AND line = 'l') IS NOT NULL", " WHERE (device = 'd0' OR device = 'd2') IN (false) -- odd")
	if name := pick(m, relationNames...); m.try("CREATE OR REPLACE VIEW %s AS %s", client.Quote(name), query) && !slices.Contains(m.views, name) {
		m.views = append(m.views, name)
	}
}

// rollUp makes a roll-up, or has the readings of its table frozen.
func (m *schemaMaker) rollUp() {
	table, name := pick(m, "", "text_")+pick(m, m.series...), pick(m, relationNames...)
	if m.try("CREATE MATERIALIZED VIEW %s WITH (timescaledb.continuous) AS SELECT plant, line, device, time_bucket('%s', t) AS a, count(*) AS b, max(t) AS status FROM %s r (plant, line, device, s, t)%s GROUP BY 1, 2, 3, 4",
		client.Quote(name+" r"), pick(m, "1 s", "1 month"), table, pick(m, "", " LEFT JOIN "+client.Quote(m.table())+" USING (plant, line, device)")) {
		m.views = append(m.views, name+" r")
	}
	if m.try("CREATE MATERIALIZED VIEW %s WITH (timescaledb.continuous) AS SELECT plant, line, device, s, time_bucket('1 month', t) AS a, state_agg(t, v) AS b, "+
		"counter_agg(t, length(s)) AS c, time_weight('linear', t, length(s)) AS status FROM %s r (plant, line, device, s, t, v) GROUP BY 1, 2, 3, 4, 5", client.Quote(name+" s"), table) {
		m.views = append(m.views, name+" s")
	}
	if m.IntN(3) == 0 && m.try("ALTER TABLE %s SET (retention = '%d s')", table, time.Now().Unix()-1_700_000_000-int64(len(m.done)/5)) {
		m.try("SELECT shoal.free_expired('%s')", table)
		m.try("ALTER TABLE %s RESET (retention)", table)
	}
}

// widenView gives a view the columns that its star has come to stand for.
func (m *schemaMaker) widenView() {
	earlier := slices.DeleteFunc(slices.Clone(m.done), func(statement string) bool { return !strings.HasPrefix(statement, "CREATE OR REPLACE VIEW") })
	if len(earlier) > 0 {
		m.try("%s", pick(m, earlier...))
	}
}

func (m *schemaMaker) changeSetting() {
	m.try("ALTER SYSTEM SET %s", pick(m, "shoal.max_future = '1 hour'", "shoal.balancing = off", "shoal.lead = '10ms'", "statement_timeout = '10min'"))
}

func (m *schemaMaker) changeFeed() {
	m.try("ALTER TABLE %s %s", pick(m, client.Quote(m.table()), pick(m, "", "text_")+pick(m, m.series...)), pick(m, "SET (changes = '7 days')", "SET (changes = '90 min')", "RESET (changes)"))
}

func (m *schemaMaker) createRefreshed() {
	name := pick(m, relationNames...) + " f"
	if m.try("CREATE MATERIALIZED VIEW %s WITH (refresh = '1 hour'%s) AS SELECT %s FROM %s", client.Quote(name), pick(m, "", ", changes = '3 days'"), pick(m, "*", "count(*)"), m.relation()) {
		m.views = append(m.views, name)
	}
}

// changeRules adds or drops an index or a constraint, or alters a column.
func (m *schemaMaker) changeRules() {
	table, name := m.table(), client.Quote(pick(m, "rule", "Odd \"rule", "check"))
	columns := append(slices.Sorted(maps.Keys(m.tables[table])), "n", "device")
	table, column := client.Quote(table), client.Quote(pick(m, columns...))
	switch m.IntN(8) {
	case 0, 1:
		m.try("CREATE %s %s ON %s (%s %s)", pick(m, "INDEX", "INDEX", "UNIQUE INDEX"), pick(m, "", name), table, column, pick(m, "", "DESC", ", plant"))
	case 2:
		m.try("ALTER TABLE %s ADD %s UNIQUE (%s)", table, pick(m, "", "CONSTRAINT "+name), pick(m, "n", column))
	case 3:
		m.try("ALTER TABLE %s ADD %s CHECK ((%s::text <> 'it''s not') /* ) */)", table, pick(m, "", "CONSTRAINT "+name), column)
	case 4, 5:
		m.try("ALTER TABLE %s ADD FOREIGN KEY %s %s", table, fmt.Sprintf(pick(m, "(plant, line, device) REFERENCES %s", "(n) REFERENCES %s (n)"), pick(m, table, client.Quote(m.table()))),
			pick(m, "", "ON DELETE CASCADE", "ON UPDATE SET NULL DEFERRABLE INITIALLY DEFERRED"))
	case 6:
		m.try("ALTER TABLE %s ALTER %s %s", table, column, pick(m, "SET NOT NULL", "DROP NOT NULL", "DROP DEFAULT", "TYPE text", "TYPE int8"))
	default:
		m.try("ALTER TABLE %s RENAME CONSTRAINT %s TO %s", table, strings.TrimSuffix(table, `"`)+`_pkey"`, name)
	}
}

// changeAccess changes who may read what, and the names that clients may use.
func (m *schemaMaker) changeAccess() {
	name := pick(m, "ann", "Odd \"name", "user")
	switch account := client.Quote(name); m.IntN(8) {
	case 0:
		m.try("DROP USER %s", account)
	case 1:
		m.try("SELECT shoal.create_token('%s', 'read')", name)
	case 2:
		m.try("REVOKE SELECT ON %s FROM %s", m.relation(), pick(m, account, "PUBLIC"))
	case 3:
		m.try("ALTER SYSTEM SET %s = '%s'", pick(m, "shoal.buckets", "shoal.database_aliases"), pick(m, "live", `a, "b,""c"""`, "it''s"))
	default:
		m.try("CREATE USER %s PASSWORD 'secret'; SELECT shoal.limit_to_plants('%s', ARRAY['p'])", account, name)
		m.try("ALTER USER %s SET %s", account, pick(m, "timezone = 'Asia/Tokyo'", "TIME ZONE 2", `search_path = shoal, "$user", public`))
		m.try("GRANT SELECT ON %s TO %s", m.relation(), pick(m, account, account, "PUBLIC"))
	}
}

// sortedAnswer is answer, whatever the order of the rows.
func sortedAnswer(t *testing.T, connection *pgx.Conn, query string) string {
	t.Helper()
	return strings.Join(slices.Sorted(strings.SplitSeq(answer(t, connection, query), "\n")), "\n")
}

func TestARandomSchemaAndItsDataRestoreToTheSameAnswers(t *testing.T) { restoreRandomSchemas(t, false) }

func TestARandomSchemaThatIsFollowedRestoresToTheSameAnswers(t *testing.T) {
	restoreRandomSchemas(t, true)
}

func restoreRandomSchemas(t *testing.T, follows bool) {
	// The last few also have a line whose segments have all kinds of summary.
	plain := uint64(tier.Seeds(*schemas))
	for seed := range plain + max(plain/2, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			source := nodetest.Start(t, 1, sealAtOnce)
			m := &schemaMaker{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, cluster: source, connection: source.Connect(0),
				tables: map[string]map[string]columnType{"equipment": {}}, series: []string{"readings"}}
			const steps = 150
			m.createTable()
			var f *follower
			for i := range steps {
				if follows && i == steps/2 {
					f = follow(t, source, t.TempDir(), 1)
				}
				pick(m, m.createTable, m.addColumn, m.addColumn, m.changeRows, m.changeRows, m.changeRows, m.changeRows, m.createSeries,
					m.changeReadings, m.changeReadings, m.createView, m.createView, m.widenView, m.changeSetting, m.alter)()
			}
			for range steps / 10 {
				pick(m, m.rollUp, m.rollUp, m.changeReadings, m.createView, m.addColumn, m.alter)()
			}
			if len(m.done) < steps/4 {
				t.Fatalf("only %d steps were taken", len(m.done))
			}
			for range steps / 5 {
				pick(m, m.changeAccess, m.changeAccess, m.alter)()
			}
			for range 8 {
				pick(m, m.changeFeed, m.changeFeed, m.changeRows, m.createRefreshed)()
			}
			for range steps / 4 {
				pick(m, m.changeRules, m.changeRules, m.changeRules, m.changeRows, m.alter)()
			}
			if seed >= plain {
				m.try("ALTER TABLE readings RESET (retention)")
				source.SealBusyLine(0)
				m.try("DELETE FROM readings WHERE line = 'busy' AND device = 'd%d' AND ts > '2024-01-01 01:11:11Z'", 100+m.IntN(60))
			}
			history := startHistory(t, m.Rand, m.connection)
			var manifest *backup.Manifest
			var restored *pgx.Conn
			if follows {
				f.mark()
				for range steps / 2 {
					pick(m, m.changeRows, m.changeRows, m.changeReadings, history.step)()
				}
				manifest, restored = restoreAt(t, f.dir, f.mark())
				f.stop()
			} else {
				manifest, restored = copyCluster(t, source)
			}
			mustRun(t, restored, manifest.Withheld...)

			queries := []string{retentions, nodetest.BusyLineChart, "SELECT kind, name, statement FROM shoal.definitions WHERE kind NOT IN ('text', 'rejected', 'resume')",
				"SELECT rolname, rolconfig, relname, relacl, has_table_privilege(rolname, c.oid, 'SELECT') FROM pg_roles, pg_class c WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'v', 'm')"}
			for _, d := range manifest.Definitions {
				if table, isFeed := strings.CutSuffix(d.Name, ".changes"); isFeed {
					queries = append(queries, "SELECT diff, count(*) FROM shoal.changes($$"+client.Table(table)+"$$) GROUP BY 1")
				}
				if d.Kind == client.View && strings.HasPrefix(d.Statement, "CREATE MATERIALIZED") {
					queries = append(queries, "REFRESH MATERIALIZED VIEW "+client.Table(d.Name))
				}
				switch d.Kind {
				case client.RowTable:
					queries = append(queries, "INSERT INTO "+client.Table(d.Name)+" (plant, line, device) VALUES ('new', 'l', 'd') RETURNING *")
					fallthrough
				case client.SeriesTable, client.TextTable, client.RejectedTable, client.View, client.Rollup:
					queries = append(queries, "TABLE "+client.Table(d.Name))
				}
			}
			for _, query := range queries {
				got, want := sortedAnswer(t, restored, query), sortedAnswer(t, m.connection, query)
				if got != want || strings.HasPrefix(want, "error 42") {
					t.Fatalf("%s gives\n%s\nand gave\n%s\nafter\n%s", query, got, want, strings.Join(m.done, ";\n"))
				}
			}
			// A log has the readings that were deleted, and not the ends of their stretches.
			if !follows {
				history.goOn(restored)
			}
		})
	}
}
