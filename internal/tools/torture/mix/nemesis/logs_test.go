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
		r := &traffic.Run{Cluster: traffic.Connect(&runner.Cluster{Dir: t.TempDir(), Nodes: []*runner.Node{{ID: 1}}})}
		path := r.Log(r.Nodes[0].Node)
		if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(c.log), 0o600)); err != nil {
			t.Fatal(err)
		}
		CheckLogs(r)
		mixtest.Expect(&r.History, t, c.name, c.want)
	}
}
