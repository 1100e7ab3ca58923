// Package clitest lets a test binary stand in for the shoal program, so that a
// test can start real node processes without building anything.
package clitest

import (
	"encoding/json"
	"errors"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/fault"
	"shoal/internal/system/shm"
	"shoal/internal/tools/cli"
)

// Main is the body of TestMain. If the binary was started with a command rather
// than with test flags, it runs that command.
func Main(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	if os.Getenv("CI") == "" || !hasRoomInMemory() {
		os.Exit(m.Run())
	}
	faultsFile, err := keepFilesInMemory()
	if err != nil {
		log.Fatal(err)
	}
	status := m.Run()
	_ = os.Remove(faultsFile) // It is only a few bytes.
	os.Exit(status)
}

// SyncDelay is added to each sync of a node that keeps its files in memory. A kill would otherwise seldom fall between a write and its sync.
var SyncDelay time.Duration

func hasRoomInMemory() bool {
	const room = 6 << 30
	usage, err := vfs.Default.GetDiskUsage(shm.Root)
	return err == nil && usage.AvailBytes >= room
}

// keepFilesInMemory moves temporary folders to shared memory, and gives nodes a faults file with SyncDelay. The disk
// of a shared machine can stall for seconds, and nodes then rightly refuse writes. A test that wants that injects it.
func keepFilesInMemory() (faultsFile string, err error) {
	SyncDelay = time.Millisecond
	file, err := os.CreateTemp("", "shoal-faults")
	if err != nil {
		return "", err
	}
	err = json.NewEncoder(file).Encode(fault.Plan{SyncDelayMillis: SyncDelay.Milliseconds()})
	return file.Name(), errors.Join(err, file.Close(), os.Setenv("SHOAL_FAULTS_FILE", file.Name()), os.Setenv("TMPDIR", shm.Root))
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
