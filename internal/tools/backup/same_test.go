package backup_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

// answer returns a query's columns and rows as text, or the code of its error.
func answer(t *testing.T, connection *pgx.Conn, query string) string {
	t.Helper()
	result := connection.PgConn().ExecParams(t.Context(), query, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return "error " + client.Code(result.Err)
	}
	var text strings.Builder
	for _, field := range result.FieldDescriptions {
		fmt.Fprintf(&text, "%s:%d ", field.Name, field.DataTypeOID)
	}
	for _, row := range result.Rows {
		text.WriteByte('\n')
		for _, value := range row {
			if value == nil {
				text.WriteString("NULL ")
			} else {
				fmt.Fprintf(&text, "%q ", value)
			}
		}
	}
	return text.String()
}

func expectSame(t *testing.T, original, restored *pgx.Conn, queries ...string) {
	t.Helper()
	for _, query := range queries {
		if got, want := answer(t, restored, query), answer(t, original, query); got != want || strings.HasPrefix(want, "error 42") {
			t.Errorf("%s gives\n%s\nand gave\n%s", query, got, want)
		}
	}
}

func post(t *testing.T, cluster *nodetest.Cluster, lines string) (status int) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.HTTPURL(0)+"/write", strings.NewReader(lines))
	if err != nil {
		t.Fatal(err)
	}
	login, err := pgx.ParseConfig(cluster.SQLURL(0))
	if err != nil {
		t.Fatal(err)
	}
	request.SetBasicAuth(login.User, login.Password)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestRestoredViewsSeeOnlyTheColumnsThatTheySaw(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'l', 'd', 'press')",
		"INSERT INTO work_orders (plant, line, device, id, status) VALUES ('p', 'l', 'd', 7, 'open')",
		"CREATE VIEW ambiguous AS SELECT model, status FROM equipment JOIN work_orders USING (plant, line, device)",
		"CREATE VIEW joined AS SELECT model, id FROM equipment NATURAL JOIN work_orders",
		"CREATE VIEW qualified AS SELECT e.*, w.id FROM public.equipment e JOIN work_orders w USING (plant, line, device)",
		"CREATE VIEW correlated AS SELECT (SELECT status FROM equipment) FROM work_orders",
		"CREATE VIEW tabled AS TABLE equipment UNION ALL TABLE equipment",
		`CREATE VIEW "In ner" AS SELECT model FROM equipment`,
		`CREATE VIEW outside AS SELECT * FROM "In ner" NATURAL JOIN equipment NATURAL JOIN work_orders`,
		"ALTER TABLE equipment ADD COLUMN status text DEFAULT 'running'",
		`CREATE OR REPLACE VIEW "In ner" AS SELECT model, status FROM equipment`)
	_, restored := copyCluster(t, source)
	expectSame(t, original, restored, "TABLE ambiguous", "TABLE joined", "TABLE qualified", "TABLE correlated", "TABLE tabled", `TABLE "In ner"`, "TABLE outside",
		"SELECT name, statement FROM shoal.definitions ORDER BY 1")
}

func TestPostedReadingsAreRestoredWhateverTheirColumnsLimits(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "CREATE TABLE power (plant varchar(2), line text, device text, sensor varchar(8), ts timestamptz(0), value float8, PRIMARY KEY (plant, line, device, sensor, ts))",
		"CREATE TABLE rounded (plant text, line text, device text, sensor text, ts timestamptz(0), value float8, PRIMARY KEY (plant, line, device, sensor, ts))")
	for i := range 10 {
		at := 1767607200000000000 + i*100_000_000
		lines := fmt.Sprintf("power,plant=north,line=l,device=d active_power=5,state_of_pump=\"on\" %d\nrounded,plant=p,line=l,device=d s=5 %[1]d\n", at)
		if status := post(t, source, lines); status != http.StatusNoContent {
			t.Fatal(status)
		}
	}
	_, restored := copyCluster(t, source)
	expectSame(t, original, restored, "TABLE power ORDER BY ts", "TABLE text_power ORDER BY ts", "TABLE rounded ORDER BY ts",
		"INSERT INTO rounded VALUES ('p', 'l', 'd', 't', '2024-01-01 00:00:00.9', 1) RETURNING ts")
}

func TestATableWithTheNameOfASystemTableIsRestored(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "CREATE TABLE pg_type (id serial, note text)", "INSERT INTO public.pg_type (note) VALUES ('mine')")
	_, restored := copyCluster(t, source)
	expectSame(t, original, restored, "TABLE public.pg_type")
}

func TestRestoredSequencesGoOnWhereTheyWere(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "CREATE TABLE moved (id serial PRIMARY KEY)", "INSERT INTO moved SELECT FROM generate_series(1, 3)", "DELETE FROM moved",
		"CREATE TABLE by_hand (id serial PRIMARY KEY)", "INSERT INTO by_hand DEFAULT VALUES", "INSERT INTO by_hand VALUES (2147483647)",
		`CREATE TABLE "it's" (id int8 GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5), "N" smallserial)`, `INSERT INTO "it's" DEFAULT VALUES`, `TRUNCATE "it's"`,
		"CREATE TABLE unused (id int GENERATED BY DEFAULT AS IDENTITY (START 4))", "INSERT INTO unused VALUES (9)",
		"CREATE TABLE spent (id smallserial)", "SELECT setval('spent_id_seq', 32767)",
		"CREATE TABLE last (id smallserial)", "SELECT setval('last_id_seq', 32766)")
	_, restored := copyCluster(t, source)
	for _, table := range []string{"moved", "by_hand", `"it's"`, "unused", "spent", "last", "last"} {
		expectSame(t, original, restored, "INSERT INTO "+table+" DEFAULT VALUES RETURNING *")
	}
}

const retentions = "SELECT table_name, retention FROM shoal.retention ORDER BY 1"

func TestACompanionIsJudgedByItsOwnRetention(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "INSERT INTO text_readings VALUES ('p', 'l', 'd', 'batch', now() - interval '400 days', 'B-17')",
		"ALTER TABLE readings SET (retention = '30 days')", "ALTER TABLE text_readings RESET (retention)")
	manifest, restored := copyCluster(t, source)
	if len(manifest.Withheld) > 0 {
		t.Errorf("withheld %q", manifest.Withheld)
	}
	expectSame(t, original, restored, retentions, "TABLE text_readings")
}

func TestWithheldRetentionsGiveEachCompanionItsOwn(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "INSERT INTO text_readings VALUES ('p', 'l', 'd', 'batch', now() - interval '400 days', 'B-17')",
		"INSERT INTO readings VALUES ('p', 'l', 'd', 'flow', now() - interval '2 days', 1)",
		"ALTER TABLE readings SET (retention = '30 days')", "ALTER TABLE text_readings RESET (retention)", "ALTER TABLE rejected_text_readings SET (retention = '50 days')")
	// A shorter period in the manifest stands for a backup that has aged.
	dir := backUp(t, source)
	editManifest(t, dir, "'30d'", "'1d'")
	mustRun(t, original, "ALTER TABLE readings SET (retention = '1 day'); ALTER TABLE text_readings RESET (retention); ALTER TABLE rejected_text_readings SET (retention = '50 days')")
	manifest, restored, err := restoreNew(t, dir)
	if err != nil || valueOf(t, restored, "SELECT count(*) FROM readings") != "1" {
		t.Fatal("the reading is hidden", err)
	}
	mustRun(t, restored, manifest.Withheld...)
	expectSame(t, original, restored, retentions, "TABLE text_readings")
}

func TestABackupThatSucceedsHoldsItsWholeSnapshot(t *testing.T) {
	source := nodetest.Start(t, 1)
	connection := source.Connect(0)
	const shorten, undo = "ALTER TABLE power SET (retention = '1 day')", "ALTER TABLE power RESET (retention)"
	const free, long = "SELECT shoal.free_expired('power')", "ALTER TABLE power SET (retention = '100 days')"
	// Step n runs once n of the three lines are copied.
	for _, story := range []struct {
		steps [4][]string
	}{
		{steps: [4][]string{1: {shorten}}},
		{steps: [4][]string{1: {shorten}, 2: {undo}}},
		{steps: [4][]string{1: {shorten, free, undo}}},
		{steps: [4][]string{0: {long}, 1: {shorten, free, long}}},
		{steps: [4][]string{1: {"DELETE FROM power"}, 3: {"TRUNCATE power"}}},
		{steps: [4][]string{1: {"DELETE FROM power"}, 3: {"DROP TABLE power"}}},
		{steps: [4][]string{1: {shorten, undo}}},
		{steps: [4][]string{0: {long}, 1: {undo}}},
		{steps: [4][]string{0: {long}, 1: {"ALTER TABLE readings SET (retention = '1 day')", "TRUNCATE readings"}}},
	} {
		mustRun(t, connection, "DROP TABLE IF EXISTS power", "CREATE TABLE power (LIKE readings INCLUDING ALL)",
			"INSERT INTO power SELECT 'p', line, 'd', 's', now() - interval '30 days', 1 FROM unnest(ARRAY['a', 'b', 'c']) line")
		mustRun(t, connection, story.steps[0]...)
		options := backup.Options{Progress: func(done, _ int) {
			if done < len(story.steps) {
				mustRun(t, connection, story.steps[done]...)
			}
		}}
		manifest, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, t.TempDir(), options)
		if err == nil {
			if _, readings, _ := manifest.Totals(); readings != 3 {
				t.Errorf("beside %q, the backup has %d of 3 readings", story.steps, readings)
			}
		} else {
			t.Errorf("beside %q: %v", story.steps, err)
		}
	}
}

func TestRowsThatAddedColumnsTookPastTheLimitAreRestored(t *testing.T) {
	tier.Long(t)
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "CREATE TABLE manuals (id int PRIMARY KEY, body text)", "INSERT INTO manuals VALUES (1, repeat('x', 1048500))",
		"ALTER TABLE manuals ADD COLUMN licence text DEFAULT repeat('y', 100)",
		"CREATE TABLE drawings (body text)", "INSERT INTO drawings VALUES (repeat('x', 1048000)), ('')")
	const add = "ALTER TABLE drawings ADD COLUMN %s text DEFAULT repeat('%[1]s', 2500000)"
	mustRun(t, original, fmt.Sprintf(add, "a"), fmt.Sprintf(add, "b"))
	to := nodetest.Start(t, 3)
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, backUp(t, source), backup.Options{}); err != nil {
		t.Fatal(err)
	}
	restored := to.Connect(1)
	expectSame(t, original, restored, "SELECT md5(body || licence) FROM manuals", "SELECT md5(body || a || b) FROM drawings ORDER BY 1",
		"INSERT INTO manuals VALUES (2, repeat('x', 1048500))")
	backUp(t, to)

	mustRun(t, restored, "CREATE USER gateway PASSWORD 'a long secret' IN ROLE write")
	login := restored.Config()
	login.User, login.Password = "gateway", "a long secret"
	writer, err := pgx.ConnectConfig(t.Context(), login)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close(t.Context())
	if _, err := writer.PgConn().CopyFrom(t.Context(), strings.NewReader(""), "COPY manuals FROM STDIN (VERBATIM)"); client.Code(err) != "42501" {
		t.Errorf("a writer that lifts the limit got %v", err)
	}
}

func TestABackupFailsAtARowThatNoRestoreCouldLoad(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	// Each of these takes 12 bytes in COPY, and far fewer in the catalog.
	const add = "ALTER TABLE curves ADD COLUMN %s int8[] DEFAULT string_to_array(repeat('1,', %d) || '1', ',')::int8[]"
	mustRun(t, original, "CREATE TABLE curves (id int)", "INSERT INTO curves VALUES (1)")
	mustRun(t, original, fmt.Sprintf(add, "a", 800_000), fmt.Sprintf(add, "b", 590_000))
	_, restored, err := restoreNew(t, backUp(t, source))
	if err != nil {
		t.Fatal(err)
	}
	expectSame(t, original, restored, "SELECT cardinality(a), cardinality(b) FROM curves")

	mustRun(t, original, fmt.Sprintf(add, "c", 10_000))
	if _, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, t.TempDir(), backup.Options{}); err == nil || !strings.Contains(err.Error(), `"curves"`) {
		t.Errorf("got %v", err)
	}
	mustRun(t, original, "UPDATE curves SET a = NULL, b = NULL")
	backUp(t, source)
}

func TestVectorsOfTheCatalogsAreRestored(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "CREATE TABLE vectors (id int PRIMARY KEY, small int2vector, oids oidvector)", "INSERT INTO vectors VALUES (1, '1 2', '3 4'), (2, '', '')")
	_, restored := copyCluster(t, source)
	expectSame(t, original, restored, "SELECT *, small[0], oids[1] FROM vectors ORDER BY id")
}

func TestVectorsThatAnEarlierBackupDefinesAsArraysAreRestored(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, `CREATE TABLE vectors ("a, (" numeric(5, 2), list int2[] DEFAULT ARRAY[1, 2], late int2vector, small int2vector DEFAULT '5 6', ids oidvector, zeros bytea)`,
		`INSERT INTO vectors VALUES (1, '{}', '', NULL, NULL, NULL), (2, '{3}', '7', '1 2', '3 4', '\x`+strings.Repeat("00", 24)+`')`,
		"CREATE VIEW firsts AS SELECT *, list[1] l, small[0] s, ids[0] i FROM vectors")
	dir := backUp(t, source)
	editManifest(t, dir, "int2vector", "int2[]")
	editManifest(t, dir, "oidvector", "oid[]")
	editManifest(t, dir, `"format": 6`, `"format": 0`)
	_, restored, err := restoreNew(t, dir)
	if err != nil {
		t.Fatal(err)
	}
	expectSame(t, original, restored, "SELECT late::text, small::text, l, s, i FROM firsts ORDER BY l")
	expectSame(t, original, restored, "SELECT statement FROM shoal.definitions WHERE name = 'vectors'")
}

func TestTheOIDOfAnUncommittedTableIsRestoredAsItWasSaved(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, "CREATE TABLE t AS SELECT oid FROM pg_class")
	_, restored := copyCluster(t, source)
	expectSame(t, original, restored, "SELECT max(oid::int8) FROM t")
}
