package main

import (
	"os/exec"
	"strings"
	"testing"
)

// startNode returns the arguments that the program would get, or the refusal.
func startNode(t *testing.T, settings ...string) (string, error) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "../../deploy/shoal-node", "1")
	command.Env = append([]string{"SHOAL_PROGRAM=/bin/echo"}, settings...)
	said, err := command.CombinedOutput()
	return string(said), err
}

func TestANodeGetsTheFolderAndPortsOfItsIndex(t *testing.T) {
	said, err := startNode(t, "SHOAL_DATA=/data", "SHOAL_BASE_PORT=8000")
	if want := "node --dir /data/1 --sql :8003 --http :8004 --peer :8005\n"; err != nil || said != want {
		t.Errorf("got %q and %v, want %q", said, err, want)
	}
}

func TestASettingThatWouldBeOverriddenIsRefused(t *testing.T) {
	for _, name := range []string{"SHOAL_DIR", "SHOAL_SQL", "SHOAL_HTTP", "SHOAL_PEER"} {
		if said, err := startNode(t, name+"=other"); err == nil || !strings.Contains(said, name) {
			t.Errorf("with %s, got %q and %v", name, said, err)
		}
	}
}
