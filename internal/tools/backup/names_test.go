package backup_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestRestoredSequencesKeepTheirNames(t *testing.T) {
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE TABLE t_id_seq ()", "CREATE TABLE t (id serial)", "DROP TABLE t_id_seq",
		`CREATE TABLE "a'_b" (append_only serial)`, `CREATE TABLE "a'" (b_append_only int GENERATED ALWAYS AS IDENTITY)`, `DROP TABLE "a'_b"`,
		"CREATE TABLE wide (a text, b text, c text, d text, append_only serial, f int, PRIMARY KEY (a, b, c, d, append_only))", "SELECT nextval('t_id_seq1')")
	const names = "SELECT string_agg(name || ' ' || column_name, ', ' ORDER BY name) FROM shoal.sequences"
	_, restored, err := restoreNew(t, backUp(t, source))
	if got, want := valueOf(t, restored, names), valueOf(t, source.Connect(0), names); err != nil || got != want {
		t.Fatalf("got %s, %v; want %s", got, err, want)
	}
	mustRun(t, restored, "INSERT INTO t DEFAULT VALUES")
	if got := valueOf(t, restored, "SELECT currval('t_id_seq1') > 1"); got != "true" {
		t.Error("the sequence started again")
	}
	for _, option := range []string{"sequence_name.id = 't_id_seq1'", "sequence_name.n = 's'", "sequence_name.other = 's'", "sequence_name.id = ''", "sequence_name.id"} {
		if _, err := restored.Exec(t.Context(), "CREATE TABLE u (id serial, n int) WITH ("+option+")"); err == nil {
			t.Fatalf("%s was accepted", option)
		}
	}
}

// Earlier formats have these views' statements as they are here, whether or not the tables grew later.
func TestAnEarlierBackupNamesTheViewsThatAddedColumnsMayHaveChanged(t *testing.T) {
	source := nodetest.Start(t, 1)
	connection := source.Connect(0)
	mustRun(t, connection, "CREATE TABLE a (id int PRIMARY KEY, x int, note text)", "CREATE TABLE b (id int PRIMARY KEY, y int, note text)", "CREATE TABLE c (id int PRIMARY KEY, z int)")
	views := map[string]string{
		"doubt_natural": "SELECT x, y FROM a NATURAL JOIN b",
		"doubt_made":    "SELECT x FROM a NATURAL JOIN (SELECT 1 AS id, 'n' AS note) s",
		"doubt_outer":   "SELECT x FROM a WHERE EXISTS (SELECT FROM b WHERE note = 'n')",
		"doubt_whole":   "SELECT count(*) FROM (TABLE a UNION TABLE a) s",
		"doubt_both":    "TABLE a UNION TABLE b",
		"doubt_renamed": "SELECT r FROM (a CROSS JOIN c) j (p, q, r)",
		"sure_natural":  "SELECT x, z FROM a NATURAL JOIN c",
		"sure_plain":    "SELECT x, y, a.note FROM a JOIN b USING (id) ORDER BY x",
		"sure_star":     "SELECT * FROM a NATURAL JOIN b",
	}
	for name, query := range views {
		mustRun(t, connection, "CREATE VIEW "+name+" AS "+query)
	}
	dir := backUp(t, source)
	if _, _, err := restoreNew(t, dir); err != nil {
		t.Fatal(err)
	}
	editManifest(t, dir, `"format": 6`, `"format": 0`)
	_, restored, err := restoreNew(t, dir)
	if err == nil {
		t.Fatal("the restore had no doubt")
	}
	for name := range views {
		mustRun(t, restored, "TABLE "+name, "DROP VIEW "+name)
		if _, statement, named := strings.Cut(err.Error(), "    CREATE VIEW "+name); named != strings.HasPrefix(name, "doubt") {
			t.Errorf("%s: %v", name, err)
		} else if named {
			statement, _, _ = strings.Cut(statement, "\n")
			mustRun(t, restored, "CREATE VIEW "+name+statement)
		}
	}
}
