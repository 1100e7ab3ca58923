package parse_test

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"shoal/internal/sql/parse"
)

const smallStack = "SHOAL_TEST_SMALL_STACK"

func parseDeepest() {
	for _, text := range []string{"SELECT " + strings.Repeat("+-", 3990) + "1", "SELECT " + strings.Repeat("(SELECT ", 2600) + "1" + strings.Repeat(")", 2600)} {
		_, _ = parse.One(text) // A refusal is as good as a tree.
	}
}

// Only init is sure to run on the process's first thread.
func init() {
	if os.Getenv(smallStack) == "" {
		return
	}
	runtime.LockOSThread()
	parseDeepest()
	done := make(chan bool)
	go func() {
		parseDeepest()
		close(done)
	}()
	<-done
	os.Exit(0)
}

func TestParsingDoesNotDependOnTheStackLimit(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -s 512 && exec "$0"`, os.Args[0])
	command.Env = append(os.Environ(), smallStack+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %.200s", err, output)
	}
}
