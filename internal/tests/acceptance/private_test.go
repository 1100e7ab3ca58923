package acceptance

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestOtherUsersCanReadNothingInADataFolder(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	dir := t.TempDir()
	first := startCluster(t, dir, 1)
	check(t, stop(first.process))
	// So mkdir leaves a folder, and an earlier release its entries.
	folder := first.Nodes[0].Dir
	for _, name := range []string{".", "meta", "view", "log", "data"} {
		check(t, os.Chmod(filepath.Join(folder, name), 0o755))
	}
	second := startCluster(t, dir, 1)
	_, err := second.connect(t, 0).Exec(t.Context(), "CREATE USER planner PASSWORD 'secret'")
	check(t, err)
	check(t, stop(second.process))
	entries, err := fs.ReadDir(os.DirFS(folder), ".")
	check(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || info.Mode()&0o077 != 0 && info.Size() > 0 {
			t.Errorf("others can read %s", entry.Name())
		}
	}
}
