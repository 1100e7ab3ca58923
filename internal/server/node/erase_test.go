package node_test

import (
	"bytes"
	"context"
	"errors"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
)

func TestReadingsExpireWhileASearchForTextsWaitsForHistory(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var stalls, searching atomic.Bool
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.WrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, nodetest.SegmentsDir) && stalls.Load() {
				searching.CompareAndSwap(false, bytes.Contains(debug.Stack(), []byte(").EraseTexts(")))
				<-t.Context().Done()
			}
			return nil
		}))
	}
	c.Stop(0)
	c.Restart(0)
	c.Await(0, "", "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '1 s', (n / 20000)::text FROM generate_series(1, 20000) n")
	c.SealHistory(0, "readings", "d", "2024-01-01")
	stalls.Store(true)
	c.Await(0, "", "DELETE FROM text_readings WHERE ts = timestamptz '2024-01-01' + interval '20000 s'")
	c.Eventually(func(context.Context) error {
		if !searching.Load() {
			return errors.New("no search has begun")
		}
		return nil
	})
	c.Await(0, "", "CREATE TABLE brief (LIKE readings INCLUDING ALL) WITH (retention = '1 hour')")
	c.Eventually(func(context.Context) error {
		for _, retention := range c.Node(0).Meta().Catalog().Retentions {
			if retention.Freed != catalog.NoCutoff {
				return nil
			}
		}
		return errors.New("nothing has expired")
	})
}
