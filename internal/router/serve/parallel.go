package serve

import (
	"context"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/router/sched"
	"shoal/internal/values/keys"
)

// maxParallelism bounds the cores that one read uses at once.
const maxParallelism = 8

// longHistory is how far back a read must go for one line to be worth several cores.
const longHistory = 72 * time.Hour

// parallelism leaves out the cores that other costly reads have. More parts would only take more turns and memory.
func (s *serving) parallelism() int {
	if !s.query.Heavy || s.query.Ordered {
		return 1
	}
	return min(s.server.config.CPU.SpareCores(), maxParallelism)
}

// scanInParallel divides what was found among several cores.
func (s *serving) scanInParallel(ctx context.Context, slots int) {
	spans := s.found
	if len(spans) < 2*slots {
		spans = nil
		for _, whole := range s.found {
			spans = s.appendLines(spans, whole)
		}
	}
	if len(spans) == 0 {
		return
	}
	groups := slices.Collect(slices.Chunk(spans, (len(spans)+slots-1)/slots))
	done := sched.NewLatch(s.server.config.Scheduler, len(groups))
	for i, group := range groups {
		worker := s.scanner(i)
		s.server.config.Scheduler.Go(func() {
			defer done.CountDown()
			worker.run(ctx, joinNeighbours(group))
		})
	}
	done.Wait()
	for _, worker := range s.scans[:len(groups)] {
		worker.report(&s.reply)
	}
}

// appendLines appends whole, cut where each of its lines begins, or for much work each of its batches.
func (s *serving) appendLines(spans []held, whole held) []held {
	view, err := s.server.openView(whole, s.query, nil, nil)
	if err != nil {
		return append(spans, whole)
	}
	defer view.Close()
	rest, first := whole, true
	var lastPlant, lastLine string
	executor, knowsLines := s.server.config.Executor.(scan.LineExecutor)
	byBatch := (s.query.Costly || s.query.Window >= longHistory) && (!knowsLines || !executor.ReadsTotals(s.query.Fragment))
	// Whatever stops this walk will stop the scan too, and is reported there.
	_ = view.Batches(func(batch scan.Batch) error {
		plant, line := batch.Line()
		var cut keys.Key
		switch {
		case first:
		case plant != lastPlant || line != lastLine:
			cut = keys.Prefix(plant, line).Start
		case byBatch:
			cut = keys.Device(plant, line, batch.Devices()[0])
		}
		if rest.span.Start < cut && cut < rest.span.End {
			spans = append(spans, held{keys.Span{Start: rest.span.Start, End: cut}, rest.local})
			rest.span.Start = cut
		}
		lastPlant, lastLine, first = plant, line, false
		return nil
	})
	return append(spans, rest)
}

// joinNeighbours undoes the cuts that appendLines made within one group.
func joinNeighbours(spans []held) []held {
	joined := []held{spans[0]}
	for _, next := range spans[1:] {
		if last := &joined[len(joined)-1]; last.local == next.local && last.span.End == next.span.Start {
			last.span.End = next.span.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
