package importer_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

// This is a known issue, so the test is expected to fail. The reader of CSV does not say which cells were quoted.
func TestQuotedTextsAreSavedAsTheyAre(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	if _, err := load(t, cluster, "time,sensor,value\n1710324000,alarm,Overheat\n1710324001,alarm,\"\"\n1710324002,alarm,\" E 12 \"\n", forDevice("d")); err != nil {
		t.Fatal(err)
	}
	if got := column(t, cluster.Connect(0), "SELECT quote_literal(value) FROM text_readings ORDER BY ts"); got != "'Overheat'; ''; ' E 12 '" {
		t.Skipf("expected to fail: saved %s", got)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// This is a known issue, so the test is expected to fail. Line protocol cuts a time down to its microsecond, and CSV rounds it.
func TestAFineTimeIsTheSameInLineProtocolAndCSV(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for _, file := range []string{"readings,plant=p,line=l,device=d v=1 1710324000123456789\n", "time,v\n2024-03-13T10:00:00.123456789Z,1\n"} {
		if _, err := load(t, cluster, file, forDevice("d")); err != nil {
			t.Fatal(err)
		}
	}
	if got := column(t, cluster.Connect(0), "SELECT ts::text FROM readings ORDER BY ts"); got == "2024-03-13 10:00:00.123456+00; 2024-03-13 10:00:00.123457+00" {
		t.Skipf("expected to fail: one reading is stored at %s", got)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
