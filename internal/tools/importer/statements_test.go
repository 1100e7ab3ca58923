package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
)

func start(t *testing.T, statements ...string) *nodetest.Cluster {
	t.Helper()
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	for _, statement := range statements {
		if _, err := connection.Exec(t.Context(), statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	return cluster
}

func TestOddNamesStayNames(t *testing.T) {
	const odd = `a"; DROP TABLE x --'\ {,} $1 %s`
	cluster := start(t)
	connection := cluster.Connect(0)
	quoted := `"` + strings.ReplaceAll(odd, `"`, `""`) + `"`
	for _, table := range []string{odd, "Power", "pg_type", "select", "a.b"} {
		for create, c := range map[string]struct{ file, query, want string }{
			"(plant text, line text, device text, %[1]s text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, %[1]s, ts))": {
				"ts,sensor,value,quality\n2024-01-01," + quoted + ",1,Good\n2024-01-02," + quoted + ",2,Bad\n2024-01-02,NULL,NULL x,Bad\n",
				"SELECT %[1]s || value FROM %[2]s UNION ALL SELECT %[1]s || value FROM %[3]s UNION ALL SELECT %[1]s || value FROM %[4]s ORDER BY 1", "NULLNULL x; " + odd + "1; " + odd + "2"},
			"(plant text, line text, device text, %[1]s text)": {quoted + "\nb\n" + quoted + "x\n", "SELECT %[1]s FROM %[2]s", "b"},
		} {
			if _, err := connection.Exec(t.Context(), "DROP TABLE IF EXISTS "+client.Table(table)); err != nil {
				t.Fatal(err)
			}
			if _, err := connection.Exec(t.Context(), "CREATE TABLE "+client.Table(table)+fmt.Sprintf(create, quoted)); err != nil {
				t.Fatal(err)
			}
			options := forDevice(odd)
			options.Table = table
			report, err := load(t, cluster, c.file, options)
			got := column(t, connection, fmt.Sprintf(c.query, quoted, client.Table(table), client.Table("rejected_"+table), client.Table("rejected_text_"+table)))
			if err != nil || got != c.want {
				t.Errorf("%s has %q: %+v, %v", table, got, report, err)
			}
		}
	}
}

func TestReadingsAreImportedWhateverTheirColumnsLimits(t *testing.T) {
	cluster := start(t, "CREATE TABLE power (plant text, line text, device text, sensor varchar(4), ts timestamptz(0), value float8, PRIMARY KEY (plant, line, device, sensor, ts))",
		"ALTER TABLE power SET (backfill = on)")
	connection := cluster.Connect(0)
	for device, file := range map[string]string{
		"lines":    "power,plant=p,line=l,device=lines volt=1 1700000000100000000\npower,plant=p,line=l,device=lines volt=1,current=2 1700000000200000000\n",
		"rows":     "ts,volt,current\n1700000000.1,1,\n1700000000.2,1,2\n",
		"backfill": "ts,volt,current\n1700000000.1,1,\n1700000000.2,1,2\n",
	} {
		options := forDevice(device)
		if options.Backfill = device == "backfill"; device != "lines" {
			options.Table = "power"
		}
		report, err := load(t, cluster, file, options)
		got := column(t, connection, "SELECT sensor || to_char(ts, ' MS') FROM power WHERE device = $1 ORDER BY 1", device)
		if err != nil || report.Saved != 3 || got != "current 200; volt 100; volt 200" {
			t.Errorf("%s: saved %q: %+v, %v", device, got, report, err)
		}
	}
}

func TestARowThatDoesNotFitItsColumnsCostsOnlyItself(t *testing.T) {
	cluster := start(t, "CREATE TABLE parts (plant text, line text, device text, name text, code varchar(3), price numeric(4,2), PRIMARY KEY (plant, line, device, name))")
	options := forDevice("d")
	options.Table = "parts"
	report, err := load(t, cluster, "name,code,price\na,abc,1.5\nb,abcd,1\nc,ab,100\n"+strings.Repeat("d", 9000)+",a,1\ne,a,2\n", options)
	got := column(t, cluster.Connect(0), "SELECT name FROM parts ORDER BY 1")
	if err != nil || got != "a; e" || report.Saved != 2 || report.Malformed != 3 || !strings.Contains(report.Problems[0], "line 3") {
		t.Errorf("saved %.50q: %+v, %v", got, report, err)
	}
}

func TestLongTextsThatAreMarkedBadAreKept(t *testing.T) {
	tier.Long(t)
	// Together they are more than one message can hold.
	const readings = 1100
	var file strings.Builder
	for n := range readings {
		fmt.Fprintf(&file, "readings,plant=p,line=l,device=d,quality=Bad note=\"%s\" %d000000000\n", strings.Repeat("x", backend.MaxTextBytes), 1_700_000_000+n)
	}
	cluster := start(t)
	report, err := load(t, cluster, file.String(), forDevice("d"))
	got := column(t, cluster.Connect(0), "SELECT count(*) || ' ' || coalesce(min(length(value)), 0) FROM rejected_text_readings")
	if err != nil || report.Rejected != readings || got != fmt.Sprint(readings, backend.MaxTextBytes) {
		t.Errorf("kept %s: %+v, %v", got, report, err)
	}
}
