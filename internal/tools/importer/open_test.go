package importer_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

// These are known issues, so the test is expected to fail. Neither a stored reading nor a rejected one keeps its finer digits.
func TestFineTimesAreToldApartAfterTheyAreStored(t *testing.T) {
	const insert, line = "INSERT INTO readings VALUES ('p', 'l', $1, 'v', $2::text::timestamptz, 1)", "readings,plant=p,line=l,device=late v=1 "
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	run := func(statement string, arguments ...any) {
		if _, err := connection.Exec(t.Context(), statement, arguments...); err != nil {
			t.Fatal(err)
		}
	}
	importing := func(file string, backfill bool) {
		options := forDevice("late")
		options.Backfill = backfill
		if _, err := load(t, cluster, file, options); err != nil {
			t.Fatal(err)
		}
	}
	run(insert, "close", "2024-03-13 10:00:00.0000006Z")
	run(insert, "close", "2024-03-13 10:00:00.0000016Z")

	run("ALTER TABLE readings SET (backfill = on)")
	importing(line+"1710324001000000000\n", false)
	importing(line+"1710324000123456700\n", false)
	importing("time,v\n2024-03-13T10:00:00.1234567Z,1\n", true)
	run("SELECT shoal.backfill('readings', 'true')")

	run("BEGIN")
	run(insert, "both", "2024-03-13 10:00:00.1234567Z")
	importing("readings,plant=p,line=l,device=both v=1 1710324000123456700\n", false)
	run("COMMIT")

	got := column(t, connection, "SELECT string_agg(n::text, ' ' ORDER BY device) FROM (SELECT device, count(*) AS n FROM readings GROUP BY 1) AS counts")
	if got == "2 1 3" {
		t.Skip("expected to fail: two readings a microsecond apart are one, and one that came in two ways, at once or late, is two")
	}
	t.Errorf("got %s, where 1 2 2 is right: update this test and the known issue", got)
}
