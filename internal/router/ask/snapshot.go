package ask

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/router/deadline"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Snapshot fixes what a statement that has already arrived will see.
func (a *Asker) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	return a.SnapshotBy(ctx, a.config.Clock.Read)
}

// ClockRead returns a reading of the clock.
type ClockRead = func(context.Context) (clock.Reading, error)

// SnapshotBy is Snapshot with a read of the clock that began after the statement arrived.
func (a *Asker) SnapshotBy(ctx context.Context, read ClockRead) (backend.Snapshot, error) {
	reading, err := a.readClock(ctx, read)
	if err != nil {
		return backend.Snapshot{}, err
	}
	return a.SnapshotAt(ctx, reading)
}

// SnapshotAt is SnapshotBy with a read that has already been answered.
func (a *Asker) SnapshotAt(ctx context.Context, reading clock.Reading) (backend.Snapshot, error) {
	current, err := a.catalogAt(ctx, reading.Version)
	if err != nil {
		return backend.Snapshot{}, err
	}
	return backend.Snapshot{Stamp: reading.Stamp, Now: reading.Wall, SafeNow: reading.SafeWall, Catalog: current}, nil
}

// majorityLimit is how long a step waits for a majority.
const majorityLimit = deadline.GiveUpAfter + deadline.Grace

// within takes a step that needs a majority of the clock or of the meta range, within
// limit and the request's deadline.
func within[T any](ctx context.Context, a *Asker, what string, limit time.Duration, step func(context.Context) (T, error)) (T, error) {
	p := deadline.Of(ctx)
	began, left := a.now(), min(p.Left(), limit)
	bounded, cancel := a.config.Scheduler.WithTimeout(ctx, left)
	defer cancel()
	result, err := step(bounded)
	// A wait that outlasts its limit was this node's own stall.
	if took := a.now() - began; took <= left+deadline.ElectionTime {
		p.NoteWait(took - deadline.PromptAnswer)
	}
	switch {
	case err == nil || ctx.Err() != nil:
	case !errors.Is(err, context.DeadlineExceeded) && !sqlstate.Is(err, sqlstate.Unavailable):
	case a.admission.RefusedAfter(began):
		// This node may only have been too busy to hear the answer.
		err = a.admission.Shed()
	case bounded.Err() == nil:
		err = p.Explain(err)
	case left < deadline.ElectionTime:
		err = deadline.OutOfTime()
	default:
		err = p.Explain(sqlstate.Errorf(sqlstate.Unavailable, "%s has no majority that this node can reach", what))
	}
	return result, err
}

// Within runs a change of the catalog, whose steps each have a deadline of their own, within the request's.
func (a *Asker) Within(ctx context.Context, change func(context.Context) error) error {
	_, err := within(ctx, a, "the meta range or the cluster clock", majorityLimit, func(ctx context.Context) (struct{}, error) { return struct{}{}, change(ctx) })
	return err
}

// ReadClock reads the clock within the request's deadline.
func (a *Asker) ReadClock(ctx context.Context) (clock.Reading, error) {
	return a.readClock(ctx, a.config.Clock.Read)
}

// Once a read has waited outageAfter in vain, others wait only outageWait.
const outageAfter, outageWait = time.Second, 10 * time.Millisecond

// outage is a node's knowledge that the clock has no majority.
type outage struct {
	// probes counts the reads that wait in full, and lastFailure is when one last did so in vain, or 0.
	probes      atomic.Int32
	lastFailure atomic.Int64
}

// readClock refuses quickly once the clock is known to have no majority. Otherwise clients with few
// connections would queue seconds of requests, and be slow long after it had returned. One read at a
// time still waits in full, so that a clock which answers slowly is heard.
func (a *Asker) readClock(ctx context.Context, read ClockRead) (clock.Reading, error) {
	o, began := &a.outage, a.now()
	failed := time.Duration(o.lastFailure.Load())
	if failed != 0 && began-failed < 2*majorityLimit {
		if o.probes.Add(1) > 1 {
			o.probes.Add(-1)
			return a.readClockBriefly(ctx, read)
		}
		defer o.probes.Add(-1)
	}
	reading, err := within(ctx, a, "the cluster clock", majorityLimit, read)
	switch took := a.now() - began; {
	case err == nil && o.lastFailure.Load() != 0:
		o.lastFailure.Store(0)
	case sqlstate.Is(err, sqlstate.Unavailable) && took >= outageAfter && took <= majorityLimit+deadline.ElectionTime:
		// A longer wait was this node's own stall.
		o.lastFailure.Store(int64(a.now()))
	}
	return reading, err
}

func (a *Asker) readClockBriefly(ctx context.Context, read ClockRead) (clock.Reading, error) {
	bounded, cancel := a.config.Scheduler.WithTimeout(ctx, outageWait)
	defer cancel()
	reading, err := read(bounded)
	switch {
	case err == nil:
		a.outage.lastFailure.Store(0)
	case ctx.Err() == nil && bounded.Err() != nil:
		err = sqlstate.Errorf(sqlstate.Unavailable, "the cluster clock has no majority that this node can reach, so no span from (min) to max can be read or written")
	}
	return reading, err
}

func (a *Asker) catalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error) {
	if current := a.config.Catalogs.Catalog(); current.Version >= version {
		return current, nil
	}
	return within(ctx, a, "the meta range", majorityLimit, func(ctx context.Context) (*catalog.Catalog, error) {
		return a.config.Catalogs.CatalogAt(ctx, version)
	})
}

// AwaitVisible returns once every later snapshot is at or above stamp.
func (a *Asker) AwaitVisible(ctx context.Context, stamp topology.Stamp) error {
	if uint64(stamp) <= a.visible.Load() {
		return nil
	}
	ctx = deadline.WithArrival(ctx, a.config.Scheduler, false)
	p, began := deadline.Of(ctx), a.now()
	for {
		limit := max(min(p.Left(), deadline.ElectionTime), minPause)
		bounded, cancel := a.config.Scheduler.WithTimeout(ctx, limit)
		err := a.config.Clock.Await(bounded, stamp)
		timedOut := bounded.Err() != nil
		cancel()
		if err == nil || !timedOut {
			return err
		}
		// The wait may rightly last a whole lead, but not for a clock that has stopped.
		p.NoteWait(min(limit, a.now()-began-replica.MaxLead))
		if p.Ended() {
			return deadline.OutOfTime()
		}
		if _, err := a.ReadClock(ctx); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}
