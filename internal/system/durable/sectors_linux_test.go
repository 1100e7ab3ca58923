package durable

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// readThrough reads a sound file from a disk that fails as it is told.
func readThrough(t *testing.T, fail func(errorfs.Op) error) error {
	disk := vfs.NewMem()
	if err := (File{FS: disk, Path: "file"}).Write([]byte("contents")); err != nil {
		t.Fatal(err)
	}
	_, err := File{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(fail)), Path: "file"}.Read()
	return err
}

func isRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
}

func TestReadsThatFailNowAndThenAreNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for _, test := range []struct {
			share    float64
			onlyFile bool
		}{{0.3, false}, {0.55, false}, {0.9, false}, {0.5, true}} {
			for range 2000 {
				err := readThrough(t, func(op errorfs.Op) error {
					if isRead(op) && (op.Path == "file" || !test.onlyFile) && random.Float64() < test.share {
						return syscall.EIO
					}
					return nil
				})
				if errors.Is(err, ErrDamaged) {
					t.Fatalf("%+v: %v", test, err)
				}
			}
		}
	})
}

func TestWhatAFileSystemFindsCorruptIsDamageUnlessAllOfItFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, cause := range []error{syscall.EUCLEAN, syscall.EBADMSG} {
			for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead} {
				for _, readOnly := range []bool{false, true} {
					err := readThrough(t, func(op errorfs.Op) error {
						switch {
						case op.Kind == kind && op.Path == "file":
							return cause
						case op.Kind == errorfs.OpCreate && readOnly:
							return syscall.EROFS
						}
						return nil
					})
					if errors.Is(err, ErrDamaged) == readOnly || readOnly && !IsFailing(err) {
						t.Errorf("%v in operation %d, with a read-only disk %t, gave %v", cause, kind, readOnly, err)
					}
				}
			}
		}
	})
}
