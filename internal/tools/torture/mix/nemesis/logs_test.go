package nemesis

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

func TestALogMayTellOfNoCrashAndNoDifferenceBetweenVoters(t *testing.T) {
	for _, c := range []struct{ name, want, log string }{
		{"quiet log", "", "level=INFO msg=\"no panic: all is well\"\n"},
		{"panic of a connection", "crash", "level=ERROR msg=\"a statement crashed\" panic=x\n"},
		{"panic in a log", "crash", "level=INFO\npanic: runtime error\n"},
		{"voters agree", "", `msg="slow statement"`},
		{"voters differ", "diverged", `msg="the voters of a range have different readings, so it is not sealed"`},
	} {
		mixtest.Expect(&checkedLog(t, c.log).History, t, c.name, c.want)
	}
}

func TestOnlyACopyBelowAnotherCountsAsFedByOne(t *testing.T) {
	r := checkedLog(t, "msg=\"follows a range\" range=3 feeder=2 depth=1 bytes=22\nmsg=\"follows a range\" range=4 feeder=9 depth=2 bytes=11\n")
	if got := r.Counted(traffic.FedByCopy); got != 1 {
		t.Errorf("counted %d, want 1", got)
	}
}

// checkedLog returns a run of one node with that log, after CheckLogs.
func checkedLog(t *testing.T, log string) *traffic.Run {
	r := &traffic.Run{Cluster: traffic.Connect(&runner.Cluster{Dir: t.TempDir(), Nodes: []*runner.Node{{ID: 1}}})}
	path := r.Log(r.Nodes[0].Node)
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(log), 0o600)); err != nil {
		t.Fatal(err)
	}
	CheckLogs(r)
	return r
}
