package cpu

import (
	"errors"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncIsRepeatedAfterASignalButNotAfterAFailure(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	opened, err := vfs.Default.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	for last, want := range map[syscall.Errno]error{0: nil, syscall.EIO: syscall.EIO} {
		answers := []syscall.Errno{syscall.EINTR, syscall.EINTR, last, 0}
		interrupted := file{opened, func(_, _ uintptr) (errno syscall.Errno) {
			errno, answers = answers[0], answers[1:]
			return errno
		}}
		if err := interrupted.SyncData(); !errors.Is(err, want) || len(answers) != 1 {
			t.Errorf("the sync gave %v after %d calls, want %v after 3", err, 4-len(answers), want)
		}
	}
}
