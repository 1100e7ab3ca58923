package importer_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/importer"
)

func TestQuotedTextsAreSavedAsTheyAre(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for _, c := range []struct{ device, file, want string }{
		{"plain", "time,sensor,value\n1710324000,alarm,Overheat\n1710324001,alarm,\"\"\n1710324002,alarm,\" E 12 \"\n1710324003,alarm,\n1710324004,n,1\n1710324005,n,\"\"\n", "'Overheat'; ''; ' E 12 '"},
		{"spaced", "time, sensor, value\r\n1710324000, alarm, Overheat \r\n\r\n1710324001, alarm, \"a,\"\"\r\nb \"\r\n", "'Overheat'; 'a,\"\r\nb '"},
		{"quoted", "\"time\",\"status\"\n\"1710324000\",\" on\"\n\"1710324001\",\"\"\n", "' on'"},
	} {
		if report, err := load(t, cluster, c.file, forDevice(c.device)); err != nil || report.Malformed > 0 {
			t.Fatal(report, err)
		}
		if got := column(t, cluster.Connect(0), "SELECT quote_literal(value) FROM text_readings WHERE device = $1 ORDER BY ts", c.device); got != c.want {
			t.Errorf("the %s file saved %q", c.device, got)
		}
	}
}

func TestAnExportIsImportedAsItWas(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), `CREATE TABLE notes (k int PRIMARY KEY, s text, f float8); CREATE TABLE words (s text);
		INSERT INTO notes VALUES (1, '', 1), (2, ' x ', 'NaN'), (3, NULL, NULL), (4, ' ', 2), (5, E'a\r\n"b', 3); INSERT INTO words VALUES ('a'), (''), (' b');
		INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-03-13', 1), ('p', 'l', 'd', 's ', '2024-03-13', 2);
		INSERT INTO text_readings SELECT 'p', 'l', 'd', 'alarm', timestamptz '2024-03-13' + n * interval '1 min', v
			FROM unnest(ARRAY['Overheat', '', '  E 12 ', E'x\r\ny']) WITH ORDINALITY u(v, n)`); err != nil {
		t.Fatal(err)
	}
	order := map[string]string{"notes": "k", "words": "s", "text_readings": "ts", "readings": "sensor"}
	export := func(table string) string {
		var file strings.Builder
		if _, err := connection.PgConn().CopyTo(t.Context(), &file, "COPY (SELECT * FROM "+table+" ORDER BY "+order[table]+") TO STDOUT (FORMAT csv, HEADER)"); err != nil {
			t.Fatal(err)
		}
		return file.String()
	}
	for _, table := range []string{"notes", "words", "text_readings", "readings"} {
		file := export(table)
		if _, err := connection.Exec(t.Context(), "TRUNCATE "+table); err != nil {
			t.Fatal(err)
		}
		if _, err := load(t, cluster, file, importer.Options{Table: table}); err != nil || export(table) != file {
			t.Errorf("%q came back as %q: %v", file, export(table), err)
		}
	}
	if _, err := load(t, cluster, "k,s,f\n6, typed, NaN\n", importer.Options{Table: "notes"}); err != nil {
		t.Fatal(err)
	}
	if got := column(t, connection, "SELECT s FROM notes WHERE k = 6 AND f IS NULL"); got != "typed" {
		t.Errorf("a row with spaces between its cells gave %q", got)
	}
}
