package segments

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/storage"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Readings that stay in memory only for want of a seal may take overduePercent of a node's, up to maxOverdueBytes.
const overduePercent, maxOverdueBytes = 10, 1 << 30

// sealJob is a span to seal, which has about some bytes unsealed. With an empty span, the range only has a cut to give up.
type sealJob struct {
	led
	span   keys.Span
	bytes  int64
	urgent bool
}

// progress is what a node knows of the seals of one of its replicas.
type progress struct {
	led
	leads bool
	// total is of the spans whose history is in segments. fullest is the one that has most, which is most.
	total, most series.Unsealed
	fullest     keys.Span
	// since is when the range was last seen to be sealed.
	since time.Time
	// running says that it has a job, and migrates that this is a first seal.
	running, migrates bool
	began             time.Time
	// After failures in a row, the next try is at retry.
	failures int
	retry    time.Time
}

// Backlog is how far a node's replicas are behind with their seals.
type Backlog struct {
	series.Unsealed
	// Limit is the Overdue at which writers are held back, and Behind lists the ranges whose writers are.
	Limit  int64
	Behind []topology.RangeID
	// Unmigrated counts those that still have history in Pebble.
	Unmigrated int
}

// presses reports whether clients wait for seals, or soon may.
func (b *Backlog) presses() bool {
	return b.Overdue > b.Limit/2 || len(b.Behind) > 0 || b.Unmigrated > 0
}

// Steps are up to hurry times as short while there is a backlog.
const hurry = 10

// pauseAfter returns how long to wait for the next measurement, if the one of this backlog took so long.
func (b *Backlog) pauseAfter(took, step time.Duration) time.Duration {
	// A measurement visits every column. Until the backlog presses, a step is up to measureRatio times as long as one.
	const measureRatio = 200
	switch {
	case b.Overdue <= b.Limit/64:
		return step
	case b.presses():
		return step / hurry
	}
	return min(max(measureRatio*took, step/hurry), step)
}

// Backlog returns the last that was measured.
func (sl *sealer) Backlog() *Backlog { return sl.backlog.Load() }

// Behind implements serve.Sealer.
func (sl *sealer) Behind(id topology.RangeID) bool { return slices.Contains(sl.Backlog().Behind, id) }

// schedule belongs to sealRanges.
type schedule map[topology.RangeID]*progress

// sealRanges seals the led ranges as they come due, the fullest first, until ctx ends.
func (sl *sealer) sealRanges(ctx context.Context) {
	// Pauses after failures double, up to 1<<mostDoublings of the shortest steps.
	const mostDoublings = 7
	// After a bulk load all ranges are due at once. So a job that is not urgent waits for the others, unless they take over usualSteps.
	const usualSteps = 5
	type ending struct {
		*progress
		err error
	}
	all, free, step := schedule{}, max(2, cpu.Cores()/2), sl.config.Tuning.Step
	ended := make(chan ending, free)
	var running sync.WaitGroup
	defer running.Wait()
	for pause := step / hurry; ; {
		select {
		case <-ctx.Done():
			return
		case e := <-ended:
			free++
			if e.running = false; e.err == nil {
				e.failures = 0
				if !e.migrates {
					e.since = time.Now()
				}
			} else {
				e.failures, e.retry = min(e.failures+1, mostDoublings), time.Now().Add(step/hurry<<e.failures)
			}
		case <-time.After(wait.UntilTick(pause)):
		}
		began := time.Now()
		sl.measure(all)
		backlog := all.backlog(sl.config.Memory.Share(overduePercent, maxOverdueBytes))
		sl.backlog.Store(backlog)
		pause = backlog.pauseAfter(time.Since(began), step)
		for _, job := range sl.dueJobs(all, backlog) {
			if free == 0 || !job.urgent && all.hasJobSince(time.Now().Add(-usualSteps*step)) {
				continue
			}
			p := all[job.ID]
			p.running, p.began, p.migrates, free = true, time.Now(), job.span != p.fullest, free-1
			running.Go(func() {
				var err error
				if job.span.Empty() {
					sl.uncut(ctx, job.led)
					err = errNoEffect
				} else {
					err = sl.seal(ctx, job)
				}
				sl.note(ctx, "sealing", job.ID, err)
				ended <- ending{p, err}
			})
		}
	}
}

func (all schedule) hasJobSince(since time.Time) bool {
	for _, p := range all {
		if p.running && p.began.After(since) {
			return true
		}
	}
	return false
}

// measure brings a schedule up to date with the node's replicas.
func (sl *sealer) measure(all schedule) {
	seen := map[topology.RangeID]bool{}
	for _, local := range sl.replicas.Host.Overlapping(keyspace.Everything, nil) {
		data, ok := local.Data.(*storage.Range)
		if !ok {
			continue
		}
		p := cmp.Or(all[local.Range.ID], &progress{since: time.Now()})
		all[local.Range.ID], seen[local.Range.ID] = p, true
		before := p.total.Bytes
		p.led, p.leads, p.total, p.most = led{local.Range, data}, local.Leader() == sl.config.Node, series.Unsealed{}, series.Unsealed{}
		for _, span := range data.Sealed().Copy().Spans {
			own := data.Unsealed(span)
			if p.total.Add(own); cmp.Or(cmp.Compare(own.Overdue, p.most.Overdue), cmp.Compare(own.Bytes, p.most.Bytes)) > 0 {
				p.fullest, p.most = span, own
			}
		}
		if p.total.Bytes <= before/2 {
			p.since = time.Now()
		}
	}
	maps.DeleteFunc(all, func(id topology.RangeID, _ *progress) bool { return !seen[id] })
}

// backlog holds back a range that has half of a limit. So one that cannot be sealed leaves room for the others.
// Past the limit, it holds back all but those that have under half of the average.
func (all schedule) backlog(limit int64) *Backlog {
	b := &Backlog{Limit: limit}
	for _, p := range all {
		if b.Add(p.total); !storage.IsMigrated(p.data) {
			b.Unmigrated++
		}
	}
	for id, p := range all {
		if own := 2 * p.total.Overdue; own > limit || b.Overdue > limit && own*int64(len(all)) >= b.Overdue {
			b.Behind = append(b.Behind, id)
		}
	}
	return b
}

// dueJobs returns the fullest first.
func (sl *sealer) dueJobs(all schedule, backlog *Backlog) (due []sealJob) {
	for _, p := range all {
		if !p.leads || p.running || time.Now().Before(p.retry) {
			continue
		}
		age, urgent := sl.config.Tuning.sealAge(p.ID, p.total, backlog, len(all))
		switch span, bytes := p.data.NextToMigrate(sl.config.Tuning.SealBytes); {
		case p.total.Bytes > 0 && time.Since(p.since) >= age:
			due = append(due, sealJob{p.led, p.fullest, p.most.Bytes, urgent})
		case !span.Empty() && !storage.IsHoled(p.data):
			// The node serves no client until these are done.
			due = append(due, sealJob{p.led, span, bytes, true})
		case !p.data.Sealed().Copy().Cut.Span.Empty():
			due = append(due, sealJob{led: p.led})
		}
	}
	slices.SortFunc(due, func(a, b sealJob) int {
		return cmp.Compare(all[b.ID].total.Overdue+b.bytes, all[a.ID].total.Overdue+a.bytes)
	})
	return due
}

// sealAge returns how long a range goes between seals, on a node that has some replicas.
func (t Tuning) sealAge(id topology.RangeID, own series.Unsealed, node *Backlog, replicas int) (age time.Duration, urgent bool) {
	// A range with a part in overdueShare of SealBytes is sealed as many times sooner. One with under a part in slowShare waits slowAge times as long.
	const overdueShare, slowShare, slowAge = 32, 128, 96
	enough := min(t.SealBytes, node.Limit/8)
	switch age = t.SealAge; {
	case own.Overdue >= enough, node.Overdue > node.Limit/4 && 2*own.Overdue*int64(replicas) >= node.Overdue:
		return 0, true
	case own.Overdue >= t.SealBytes/overdueShare:
		age /= overdueShare
	case own.Bytes < t.SealBytes/slowShare:
		age *= slowAge
	}
	// Each range has its own period, so that ranges born together drift apart.
	return age - age/64*time.Duration(id*7%16), false
}
