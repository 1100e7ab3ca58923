// Package clitest lets a test binary stand in for the shoal program, so that a
// test can start real node processes without building anything. It has no state.
package clitest

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/shm"
	"shoal/internal/tools/cli"
)

// Main is the body of TestMain. If the binary was started with a command rather
// than with test flags, it runs that command.
func Main(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	if os.Getenv("CI") != "" {
		keepFilesInMemory()
	}
	os.Exit(m.Run())
}

// keepFilesInMemory moves temporary folders to shared memory, if that has room. The disk of a shared
// machine can stall for seconds, and nodes then rightly refuse writes. A test that wants that injects it.
func keepFilesInMemory() {
	const room = 6 << 30
	if usage, err := vfs.Default.GetDiskUsage(shm.Root); err == nil && usage.AvailBytes >= room {
		_ = os.Setenv("TMPDIR", shm.Root) // It fails only for a bad name.
	}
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
