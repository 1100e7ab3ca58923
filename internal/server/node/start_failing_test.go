package node_test

import (
	"context"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/network/pki"
	"shoal/internal/server/node"
	"shoal/internal/tests/tier"
)

// A file system that has met an error turns read-only, or refuses what it finds corrupt.
func TestANodeThatIsStartedOnAFailingFileSystemWaitsForIt(t *testing.T) {
	tier.Long(t)
	for _, cause := range []error{syscall.EROFS, syscall.EBADMSG} {
		keys := t.TempDir()
		if _, err := pki.Init(keys, nil); err != nil {
			t.Fatal(err)
		}
		var mended atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && !mended.Load() {
				return &fs.PathError{Op: "open", Path: op.Path, Err: cause}
			}
			return nil
		}))
		const anyPort = "127.0.0.1:0"
		lines, ended := make(logLines, 1000), make(chan error, 1)
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			ended <- node.Run(ctx, node.Config{
				Dir: "node", KeysDir: keys, FS: disk, Logger: slog.New(slog.NewTextHandler(lines, nil)), Listen: node.Addresses{Peer: anyPort, SQL: anyPort, HTTP: anyPort},
			})
		}()
		for line := ""; !strings.Contains(line, "msg=started"); {
			select {
			case line = <-lines:
				mended.CompareAndSwap(false, strings.Contains(line, "once the disk takes writes"))
			case err := <-ended:
				t.Fatalf("the node ended with %v", err)
			}
		}
		stop()
		if err := <-ended; err != nil || !mended.Load() {
			t.Fatalf("the node ended with %v, or never met %v", err, cause)
		}
	}
}
