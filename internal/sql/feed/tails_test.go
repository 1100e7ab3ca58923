package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// failingReader has no changes. Once its good reads are used up, each is refused after as long as a range with no majority takes.
type failingReader struct {
	catalog   *catalog.Catalog
	stamp     atomic.Uint64
	goodReads atomic.Int64
}

func (r *failingReader) Snapshot(context.Context) (backend.Snapshot, error) {
	return backend.Snapshot{Stamp: topology.Stamp(r.stamp.Add(1)), Catalog: r.catalog}, nil
}

func (r *failingReader) Read(context.Context, *backend.Read, func([]byte) error) (backend.ReadStats, error) {
	if r.goodReads.Add(-1) >= 0 {
		return backend.ReadStats{}, nil
	}
	time.Sleep(1500 * time.Millisecond)
	return backend.ReadStats{}, sqlstate.Errorf(sqlstate.Unavailable, "no majority")
}

// Each request has waited 1.35 s for the clock, when a range loses its majority.
func TestAWaitingReaderThatMeetsTwoOutagesHasItsReplyInTime(t *testing.T) {
	for name, c := range map[string]struct {
		isAtEnd   bool
		goodReads int64
		isRefused bool
	}{"after its own read": {false, 1, false}, "after a shared read": {true, 1, false}, "before any read": {true, 0, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reader := &failingReader{catalog: catalog.New()}
				table := &catalog.Table{ID: 1, Name: "t", Feed: catalog.Feed{Period: time.Hour}}
				reader.catalog.Tables["t"] = table
				tails, f, position := &Tails{Reader: reader}, Of(reader.catalog, table, nil), Position{}
				call := func(ctx context.Context) (Page, error) {
					snapshot, _ := reader.Snapshot(ctx)
					return tails.Await(ctx, f, snapshot, position, 200*time.Millisecond, func() {})
				}
				if c.isAtEnd {
					reader.goodReads.Store(1000)
					page, _ := call(t.Context())
					position = page.End
				}
				reader.goodReads.Store(c.goodReads)
				arrived, newest := time.Now().Add(-1350*time.Millisecond), topology.Stamp(reader.stamp.Load())
				page, err := call(backend.WithArrival(t.Context(), backend.ArrivedAt(arrived)))
				if took := time.Since(arrived); took > backend.RefusalLimit || (err != nil) != c.isRefused || err == nil && page.End.Stamp <= newest {
					t.Errorf("after %v it has %v, %v", took, page.End, err)
				}
				time.Sleep(time.Minute) // The tail ends.
			})
		})
	}
}
