package wal

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/system/durable"
)

// refusing returns a disk that refuses its first reads from the position of a file. A disk that is away refuses all others too.
func refusing(reads int, away bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if away && op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		if op.Kind != errorfs.OpFileRead || reads == 0 {
			return nil
		}
		reads--
		return syscall.EIO
	}))
}

func TestOnlyASectorThatStaysBadIsDamageToALogAnAnchorOrASmallFile(t *testing.T) {
	for refusals, damaged := range map[int]bool{1: false, 1000: true} {
		options := onDisk(t)
		log, _, _ := open(t, options)
		appendSome(t, log, 3)
		options.FS = refusing(refusals, false)
		if _, findings, batches := open(t, options); (findings.Damage != nil) != damaged || !damaged && len(batches) != 3 {
			t.Errorf("after %d refusals the log has %d batches, and the damage %v", refusals, len(batches), findings.Damage)
		}

		path := filepath.Join(t.TempDir(), "file")
		anchor, err := OpenAnchor(vfs.Default, path, false)
		must(t, err)
		must(t, errors.Join(anchor.Write([]byte("note")), anchor.Close()))
		if note, err := ReadAnchor(refusing(refusals, false), path); err != nil || (note == nil) != damaged {
			t.Errorf("after %d refusals the anchor gives %q and %v", refusals, note, err)
		}

		must(t, durable.File{FS: vfs.Default, Path: path}.Write([]byte("contents")))
		if _, err := (durable.File{FS: refusing(refusals, false), Path: path}).Read(); errors.Is(err, durable.ErrDamaged) != damaged || !damaged && err != nil {
			t.Errorf("after %d refusals the small file gives %v", refusals, err)
		}
	}
}

func TestADiskThatIsAwayCostsNoLog(t *testing.T) {
	options := onDisk(t)
	log, _, _ := open(t, options)
	appendSome(t, log, 3)
	away := options
	away.FS = refusing(1000, true)
	if _, findings, err := Open(away, func([]byte) error { return nil }); !errors.Is(err, syscall.EIO) {
		t.Errorf("opening gave %v and %+v", err, findings)
	}
	if _, _, batches := open(t, options); len(batches) != 3 {
		t.Errorf("the log has %d batches", len(batches))
	}
}
