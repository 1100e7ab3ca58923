package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// defaultStateDir follows systemd's StateDirectory, and else the XDG base directories. A user who cannot write there gets a temporary folder of their own.
func defaultStateDir() string {
	ofService, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	usual := filepath.Join(cmp.Or(ofService, os.Getenv("XDG_STATE_HOME"), filepath.Join(os.Getenv("HOME"), ".local", "state")), "shoal", "mqtt")
	// One that has become read-only still names the session.
	if kept, _ := os.ReadDir(usual); len(kept) > 0 || os.MkdirAll(usual, 0o700) == nil && unix.Access(usual, unix.W_OK) == nil {
		return usual
	}
	var found unix.Stat_t
	spare := filepath.Join(os.TempDir(), fmt.Sprint("shoal-mqtt-", os.Getuid()))
	if os.MkdirAll(spare, 0o700) == nil && unix.Lstat(spare, &found) == nil && int(found.Uid) == os.Getuid() {
		return spare
	}
	return usual
}
