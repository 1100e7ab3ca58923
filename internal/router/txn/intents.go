package txn

import (
	"context"
	"sync"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
	"shoal/internal/values/sqlstate"
)

const (
	// blockerTimeout is how long a senior or pending request's intent is left to its
	// coordinator before that is presumed dead.
	blockerTimeout = 500 * time.Millisecond
	// blockedLimit is how long even a large or long write may wait for others' intents in all.
	blockedLimit = 10 * time.Second
	// A blocked write tries again after minPoll to maxPoll.
	minPoll, maxPoll = 2 * time.Millisecond, 30 * time.Millisecond
	// A node finishes no other's request in the background while it is at maxFinishing, and none
	// of its own at maxFinishingOwn.
	maxFinishing, maxFinishingOwn = 1024, 16384
)

// Blockers decides what one write does about the intents in its way. A senior
// request aborts a junior one at once, and a junior one waits, so no two wait for
// each other. A pending one waits for none, and is left to its coordinator.
type Blockers struct {
	// since is when each request was first met.
	since map[command.RequestID]time.Duration
	began time.Duration
	// barred means that no intent can have come since the first was met, so each has been there for that long.
	barred bool
}

// Wait returns when it is worth trying again. own is nil for a write that has no request.
func (b *Blockers) Wait(ctx context.Context, co *Coordinator, own *command.Request, blocked []Blockage) error {
	now := co.scheduler.Now()
	if err := deadline.Of(ctx).Contend(); err != nil {
		return err
	}
	if b.since == nil {
		b.since, b.began = map[command.RequestID]time.Duration{}, now
	}
	if now-b.began > blockedLimit {
		return sqlstate.Errorf(sqlstate.Conflict, "gave up waiting for other transactions that change the same rows")
	}
	finished, pause := false, minPoll
	var overdue []Blockage
	for _, met := range blocked {
		if met.ahead > 0 {
			pause = max(pause, min(time.Duration(met.ahead)*minPoll, maxPoll))
			continue
		}
		_, known := b.since[met.request.ID]
		if b.barred {
			b.since[met.request.ID] = b.began
		} else if !known {
			b.since[met.request.ID] = now
		}
		if waited := now - b.since[met.request.ID]; waited < blockerTimeout {
			pause = max(pause, pollAfter(waited))
			// An intent of the same rank is an earlier attempt's, whose end is most likely on its way.
			if own == nil || own.Rank(met.request) > 0 || own.Rank(met.request) == 0 && !known {
				continue
			}
			aborted, err := co.abort(ctx, met)
			if err != nil {
				return err
			}
			finished = finished || aborted
			continue
		}
		overdue = append(overdue, met)
	}
	if len(overdue) > 0 {
		return co.finishAll(ctx, overdue)
	}
	if finished {
		return nil
	}
	return sched.Sleep(ctx, co.scheduler, pause)
}

// finishAll ends requests whose coordinators are presumed dead. One may have left a part in every range.
func (co *Coordinator) finishAll(ctx context.Context, all []Blockage) error {
	finish := func(_, i int) error {
		_, err := co.finish(ctx, all[i].request, all[i].span, all[i].rows)
		return err
	}
	if len(all) == 1 {
		return finish(0, 0)
	}
	return co.inParallel(len(all), maxLookUps, finish)
}

// pollAfter returns the pause before the next look at what has been waited for.
func pollAfter(waited time.Duration) time.Duration { return min(max(waited/4, minPoll), maxPoll) }

// tidying is work on a request's intents. Its coordinator's is its own, as only that reaches all their ranges.
type tidying struct {
	request command.RequestID
	own     bool
}

// requestSet holds the requests that a node is finishing in the background.
type requestSet struct {
	mutex sync.Mutex
	ids   map[tidying]struct{}
}

// inBackground starts work on a request's intents, unless the node is at it already
// or has too much of such work. The work is only a tidying, so it may also fail.
func (co *Coordinator) inBackground(id tidying, work func(context.Context) error) {
	set := &co.finishing
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if _, busy := set.ids[id]; busy || len(set.ids) >= maxFinishingOwn || (!id.own && len(set.ids) >= maxFinishing) {
		return
	}
	set.ids[id] = struct{}{}
	co.scheduler.Go(func() {
		if work(co.background) != nil {
			co.unfinished.Add(1)
		}
		set.mutex.Lock()
		defer set.mutex.Unlock()
		delete(set.ids, id)
	})
}
