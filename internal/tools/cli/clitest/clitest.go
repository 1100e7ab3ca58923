// Package clitest lets a test binary stand in for the shoal program, so that a
// test can start real node processes without building anything. It has no state.
package clitest

import (
	"os"
	"strings"
	"testing"

	"shoal/internal/tools/cli"
)

// Main is the body of TestMain. If the binary was started with a command rather
// than with test flags, it runs that command.
func Main(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// Program returns the path to run.
func Program(t testing.TB) string {
	t.Helper()
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
