package ask

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/router/protocol"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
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
//
// A snapshot's stamp, time and catalog version all come from one reading, since only a reading's
// version is that of its stamp. Any later reading is as good for the statement.
func (a *Asker) SnapshotAt(ctx context.Context, reading clock.Reading) (backend.Snapshot, error) {
	// The node's clients may have heard of a change that the clock does not carry yet.
	least, began := a.config.Catalogs.Catalog(), time.Duration(0)
	request := deadline.Of(ctx)
	for attempt := 0; ; attempt++ {
		exact, err := a.catalogOf(ctx, reading.Version, least, attempt > 0)
		if err != nil {
			return backend.Snapshot{}, err
		}
		if exact != nil {
			return backend.Snapshot{Stamp: reading.Stamp, Now: reading.Wall, SafeNow: reading.SafeWall, Catalog: exact}, nil
		}
		if began = cmp.Or(began, a.now()); attempt > 0 && (a.now()-began > deadline.GiveUpAfter || request.Ended()) {
			return backend.Snapshot{}, deadline.OutOfTime()
		}
		asked := a.now()
		a.config.Clock.Raise(0, a.config.Catalogs.Catalog().Version)
		if reading, err = a.ReadClock(ctx); err != nil {
			return backend.Snapshot{}, err
		}
		// Even a prompt answer is a wait, if it is one of many.
		request.NoteWait(min(a.now()-asked, deadline.PromptAnswer))
	}
}

// Guess returns a snapshot with no stamp, as backend.Guesser describes, if another node would read the clock for it.
func (a *Asker) Guess(context.Context) (backend.Snapshot, bool) {
	wall, safe := a.config.Clock.Walls()
	if !a.config.View.Forwards() || wall == 0 {
		return backend.Snapshot{}, false
	}
	return backend.Snapshot{Now: wall, SafeNow: safe, Catalog: a.NewestCatalog(), Guess: &backend.Guess{At: a.now()}}, true
}

// Confirm gives a guess its stamp, as backend.Guesser describes.
func (a *Asker) Confirm(ctx context.Context, snapshot *backend.Snapshot) error {
	if !snapshot.Unconfirmed() {
		return nil
	}
	reading, err := a.ReadClock(ctx)
	if err != nil {
		return err
	}
	return gather.Confirm(snapshot, reading, a.now())
}

// catalogOf returns exactly the given version of the catalog, or nil if that is older than least or
// cannot be had. Another read of the clock is usually cheaper than a fetch, but may be overtaken too.
func (a *Asker) catalogOf(ctx context.Context, version uint64, least *catalog.Catalog, fetch bool) (*catalog.Catalog, error) {
	if version < least.Version {
		return nil, nil
	} else if version == least.Version {
		return least, nil
	}
	current, err := a.catalogAt(ctx, version)
	if err != nil || current.Version == version {
		return current, err
	}
	if recent := a.config.Catalogs.RecentCatalog(version); recent != nil || !fetch {
		return recent, nil
	}
	return within(ctx, a, deadline.ForwardLimit, func(ctx context.Context) (*catalog.Catalog, error) {
		return a.config.Catalogs.FetchCatalog(ctx, version), nil
	})
}

// majorityLimit is how long a step waits for a majority.
const majorityLimit = deadline.GiveUpAfter + deadline.Grace

// errNoClock ends a wait for a clock that is known to have no majority.
var errNoClock = sqlstate.Errorf(sqlstate.Unavailable, "the cluster clock has no majority that this node can reach, so no span from (min) to max can be read or written")

// within takes a step that needs a majority of the clock or of the meta range, within limit and the
// request's deadline. If time runs out, the clock is blamed only if it has long been silent.
func within[T any](ctx context.Context, a *Asker, limit time.Duration, step func(context.Context) (T, error)) (T, error) {
	p := deadline.Of(ctx)
	began, left := a.now(), min(p.Left(), limit)
	bounded, cancel := a.config.Scheduler.WithTimeout(ctx, left)
	defer cancel()
	cpu.StepAside(ctx)
	result, err := step(bounded)
	// A wait that outlasts its limit was this node's own stall.
	took := a.now() - began
	stalled, timedOut := took > left+deadline.ElectionTime, errors.Is(err, context.DeadlineExceeded)
	if !stalled {
		p.NoteWait(took - deadline.PromptAnswer)
		if err == nil {
			p.NoteStep(took - deadline.PromptAnswer)
		}
	}
	switch {
	case err == nil || ctx.Err() != nil || (!timedOut && !sqlstate.Is(err, sqlstate.Unavailable)):
	case a.config.Admission.RefusedAfter(began):
		// This node may only have been too busy to hear the answer.
		err = a.config.Admission.Shed()
	case stalled || (timedOut && a.config.Clock.Silence() < clock.MissingAfter):
		err = deadline.OutOfTime()
	case timedOut:
		err = p.Explain(errNoClock)
	default:
		err = p.Explain(err)
	}
	return result, err
}

// Within runs a change of the catalog, whose steps each have a deadline of their own, within the request's.
func (a *Asker) Within(ctx context.Context, change func(context.Context) error) error {
	defer a.charge(ctx, waits.Commit, a.now())
	_, err := within(ctx, a, majorityLimit, func(ctx context.Context) (struct{}, error) { return struct{}{}, change(ctx) })
	return err
}

func (a *Asker) charge(ctx context.Context, kind waits.Kind, since time.Duration) {
	waits.Of(ctx).Add(kind, a.now()-since)
}

// ReadClock reads the clock within the request's deadline.
func (a *Asker) ReadClock(ctx context.Context) (clock.Reading, error) {
	return a.readClock(ctx, a.config.Clock.Read)
}

// ReadClockFor reads the clock for a node whose request has arrived. It soon gives up, since that node has others to ask.
func (a *Asker) ReadClockFor(ctx context.Context) (clock.Reading, error) {
	defer a.charge(ctx, waits.Clock, a.now())
	reading, err := within(ctx, a, deadline.ForwardLimit, a.config.Clock.Read)
	if sqlstate.Is(err, sqlstate.Overloaded) {
		return reading, protocol.ErrCutOff
	}
	return reading, err
}

// outageWait is how long a read waits for a clock that is known to have no majority.
const outageWait = 10 * time.Millisecond

// readClock refuses quickly once the clock is known to have no majority. Otherwise clients with few
// connections would queue seconds of requests, and be slow long after it had returned.
func (a *Asker) readClock(ctx context.Context, read ClockRead) (clock.Reading, error) {
	defer a.charge(ctx, waits.Clock, a.now())
	if a.config.Clock.Silence() >= clock.MissingAfter {
		reading, err := within(ctx, a, outageWait, read)
		if !sqlstate.Is(err, sqlstate.Overloaded) {
			return reading, err
		}
	}
	return within(ctx, a, majorityLimit, read)
}

func (a *Asker) catalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error) {
	if current := a.config.Catalogs.Catalog(); current.Version >= version {
		return current, nil
	}
	return within(ctx, a, majorityLimit, func(ctx context.Context) (*catalog.Catalog, error) {
		return a.config.Catalogs.CatalogAt(ctx, version)
	})
}

// NoteReached takes another node's word that the clock has reached a stamp, with the catalog at some version or below.
func (a *Asker) NoteReached(reading clock.Reading) {
	if seen := a.visible.Load(); seen == nil || reading.Stamp > seen.Stamp {
		a.visible.Store(&clock.Reading{Stamp: reading.Stamp, Version: reading.Version})
	}
}

// AwaitVisible returns once every later snapshot is at or above stamp, and NewestCatalog is at least that of stamp.
// So a write that some commit's check came too early to see finds that commit in the catalog.
func (a *Asker) AwaitVisible(ctx context.Context, stamp topology.Stamp) error {
	if check := a.config.CheckMember; check != nil {
		if err := check(); err != nil {
			return err
		}
	}
	ctx = deadline.WithArrival(ctx, a.config.Scheduler, false)
	if seen := a.visible.Load(); seen != nil && stamp <= seen.Stamp {
		_, err := a.catalogAt(ctx, seen.Version)
		return err
	}
	if err := a.awaitStamp(ctx, stamp); err != nil {
		return err
	}
	_, err := a.catalogAt(ctx, a.config.Clock.Version())
	return err
}

// leastWait is the shortest for a stamp.
const leastWait = 2 * time.Millisecond

func (a *Asker) awaitStamp(ctx context.Context, stamp topology.Stamp) error {
	p, began := deadline.Of(ctx), a.now()
	defer a.charge(ctx, waits.Clock, began)
	// The wait may rightly last a whole lead, but not for a clock that has stopped.
	// A request that is too old to be refused in time gets the longest that any range can have.
	lead, charged := replica.MaxLead, time.Duration(0)
	if p.Age() < backend.RefusalLimit {
		lead = a.NewestCatalog().Settings.Lead
	}
	for {
		limit := max(min(p.Left(), deadline.ElectionTime), leastWait)
		bounded, cancel := a.config.Scheduler.WithTimeout(ctx, limit)
		err := a.config.Clock.Await(bounded, stamp)
		timedOut := bounded.Err() != nil
		cancel()
		if err == nil && charged > 0 {
			p.NoteStep(charged)
		}
		if err == nil || !timedOut {
			return err
		}
		late := max(min(limit, a.now()-began-lead), 0)
		charged += late
		p.NoteWait(late)
		if p.Ended() {
			return deadline.OutOfTime()
		}
		if _, err := a.ReadClock(ctx); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}
