package importer_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

// This is a known issue, so the test is expected to fail. Line protocol does not look for a reading at the time that CSV rounded it to.
func TestAnImportedReadingWithAFineTimeIsARepeatInLineProtocol(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for _, file := range []string{"time,v\n2024-03-13T10:00:00.123456789Z,1\n", "readings,plant=p,line=l,device=d v=1 1710324000123456789\n"} {
		if _, err := load(t, cluster, file, forDevice("d")); err != nil {
			t.Fatal(err)
		}
	}
	if got := column(t, cluster.Connect(0), "SELECT reason FROM rejected_readings"); got == "late" {
		t.Skip("expected to fail: the repeat is rejected as late")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
