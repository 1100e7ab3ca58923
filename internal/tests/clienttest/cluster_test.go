package clienttest

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func startEmpty(t *testing.T) *nodetest.Cluster {
	t.Parallel()
	return nodetest.Start(t, 1)
}

// startCluster returns one node that holds testdata/plant.sql.
func startCluster(t *testing.T) *nodetest.Cluster {
	cluster := startEmpty(t)
	script, err := os.ReadFile("testdata/plant.sql")
	must(t, err)
	for statement := range strings.SplitSeq(string(script), ";\n") {
		_, err := cluster.Connect(0).Exec(t.Context(), statement)
		must(t, err)
	}
	return cluster
}

// need skips the test unless a command that probes for its client succeeds.
func need(t *testing.T, probe ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), probe[0], probe[1:]...).CombinedOutput()
	switch {
	case err == nil:
	case os.Getenv("CI") != "":
		t.Fatalf("the client is missing: %v\n%s", err, output)
	default:
		t.Skipf("the client is missing; .ci/install-clients installs it: %v", err)
	}
}

// run runs a client, and returns what it printed.
func run(t *testing.T, command ...string) string {
	t.Helper()
	client := exec.CommandContext(t.Context(), command[0], command[1:]...)
	client.Env = append(os.Environ(), "LC_ALL=C.UTF-8", "TZ=Europe/Berlin")
	output, err := client.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command[0], err, output)
	}
	return string(output)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
