package segment

import (
	"context"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
)

// sheetHelpers make on spare cores the sheets that a reader of a line will need next, which then finds them in the cache.
// They go from the line's end, and so stay out of its way.
type sheetHelpers struct {
	// ctx is nil unless some have been started since the last stop.
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

var helperSheets = sync.Pool{New: func() any { return new(Sheets) }}

// start leaves errors to the reader, which meets them again.
func (h *sheetHelpers) start(files Files, sensor string, part Part, runs []run, window scan.Window, only scan.Need) {
	const mostHelpers, leastRuns = 3, 2
	if len(runs) < leastRuns || !files.holds(part.ID) {
		return
	}
	left := new(atomic.Int32)
	left.Store(int32(len(runs)))
	for range min(files.Task.SpareCores(), mostHelpers, len(runs)/leastRuns) {
		if h.ctx == nil {
			h.ctx, h.cancel = context.WithCancel(context.Background())
		}
		own := Files{Source: files.Source, Cache: files.Cache, Task: files.Task.Fork(h.ctx)}
		own.Task.Reads, own.Task.Trace = files.Task.Reads, nil
		h.running.Go(func() {
			s := helperSheets.Get().(*Sheets)
			defer helperSheets.Put(s)
			defer own.Task.Pause()
			defer s.Release()
			for i := left.Add(-1); i >= 0 && own.Task.Enter() == nil; i = left.Add(-1) {
				if top, err := own.topTable(part.Ref, &runs[i], true); err == nil {
					s.only = only
					_, _ = s.cut(own, sensor, &sheetRun{&part, runs[i:], sheet{table: top}}, []Member{{Window: window}}, window)
				}
			}
		})
	}
}

// stop returns once each has ended, which is within one sheet.
func (h *sheetHelpers) stop() {
	if h.ctx != nil {
		h.cancel()
		h.running.Wait()
		h.ctx, h.cancel = nil, nil
	}
}
