package durable

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badInode refuses to look at a path, or to replace it.
type badInode struct {
	vfs.FS
	path string
}

func (b badInode) Stat(path string) (vfs.FileInfo, error) {
	if path == b.path {
		return nil, syscall.EBADMSG
	}
	return b.FS.Stat(path)
}

func (b badInode) Rename(from, to string) error {
	if to == b.path {
		return syscall.EBADMSG
	}
	return b.FS.Rename(from, to)
}

func TestARepairedInodeBringsBackNoOldContents(t *testing.T) {
	disk := vfs.NewCrashableMem()
	repaired := func() ([]byte, error) { return File{disk.CrashClone(vfs.CrashCloneCfg{}), "/f", 1}.Read() }
	for _, damaged := range []string{"none yet", "/f", "/f+", "none any more"} {
		if err := (File{badInode{disk, damaged}, "/f", 1}).Write([]byte(damaged)); err != nil {
			t.Fatal(err)
		}
		if got, err := repaired(); string(got) != damaged {
			t.Errorf("wrote %q, and read %q, %v", damaged, got, err)
		}
	}
	// A repair may also delete a name.
	if err := errors.Join(disk.Remove("/f+"), File{badInode{disk, "/f"}, "/f", 1}.Remove()); err != nil {
		t.Fatal(err)
	}
	if got, err := repaired(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a removed file gave %q, %v", got, err)
	}
}
