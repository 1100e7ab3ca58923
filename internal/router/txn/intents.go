package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"shoal/internal/router/ask"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// blockerTimeout is how long a senior request's intent is left to its
	// coordinator before that is presumed dead.
	blockerTimeout = 500 * time.Millisecond
	// blockedLimit is how long one write may wait for others' intents in all.
	blockedLimit = 10 * time.Second
	// A blocked write tries again after minPoll to maxPoll.
	minPoll, maxPoll = 2 * time.Millisecond, 30 * time.Millisecond
	// A node finishes no other's request in the background while it is at maxFinishing, and none
	// of its own at maxFinishingOwn.
	maxFinishing, maxFinishingOwn = 1024, 16384
)

var errRecordGone = errors.New("its record could not be found in time")

// decide proposes an outcome for a request, and returns the one that stands. The
// Stamp of any outcome but Committed is that of the entry which found it. With an
// error, doubtful says whether the proposal may take effect all the same.
func (co *Coordinator) decide(ctx context.Context, request command.Request, outcome command.Outcome, floor topology.Stamp) (decision command.Decision, doubtful bool, err error) {
	work := broadcast{Change: command.Change{Kind: command.Decide, Request: request, Decision: command.Decision{Outcome: outcome}, Limit: resolveRows}}
	// A large commit waits for a slow leader at its last step as it did at the others.
	p := deadline.Of(ctx)
	large := p.OfClient() && p.Long()
	j := ask.Write{Commands: &work, Floor: floor, Urgent: true, Large: large, Bulk: large}
	if err := j.Do(ctx, co.asker, keys.Point(request.Anchor)); err != nil {
		return command.Decision{}, j.Doubtful, err
	}
	if work.last.Decision.Outcome == command.Committed {
		return work.last.Decision, false, nil
	}
	if outcome == command.Committed && j.Doubtful && work.last.Status == command.Expired {
		// An earlier copy may have committed, and its record may have been released since.
		return command.Decision{}, true, errRecordGone
	}
	return command.Decision{Outcome: command.Aborted, Stamp: j.Highest}, false, nil
}

// Blockers decides what one write does about the intents in its way. A senior
// request aborts a junior one at once, and a junior one waits, so no two wait for
// each other.
type Blockers struct {
	// since is when each request was first met.
	since map[command.RequestID]time.Duration
	began time.Duration
}

// Wait returns when it is worth trying again. own is nil for a write that has no request.
func (b *Blockers) Wait(ctx context.Context, co *Coordinator, own *command.Request, blocked []Blockage) error {
	now := co.scheduler.Now()
	deadline.Of(ctx).NoteContention()
	if b.since == nil {
		b.since, b.began = map[command.RequestID]time.Duration{}, now
	}
	if now-b.began > blockedLimit {
		return sqlstate.Errorf(sqlstate.Conflict, "gave up waiting for other transactions that change rows in %s", blocked[0].span)
	}
	finished := false
	for _, met := range blocked {
		if _, known := b.since[met.request.ID]; !known {
			b.since[met.request.ID] = now
		}
		if now-b.since[met.request.ID] < blockerTimeout && (own == nil || !isSenior(*own, met.request)) {
			continue
		}
		if _, err := co.finish(ctx, met.request, met.span, met.rows); err != nil {
			return err
		}
		finished = true
	}
	if finished {
		return nil
	}
	return sched.Sleep(ctx, co.scheduler, min(max((now-b.began)/4, minPoll), maxPoll))
}

func isSenior(a, b command.Request) bool {
	return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), bytes.Compare(a.ID[:], b.ID[:])) < 0
}

// LookUp adds to decisions the records of the requests whose intents a scan met in span, as of the scan's
// stamp. It waits for no coordinator: a request that has not committed by a stamp
// which its anchor's range has closed can only commit above it.
func (co *Coordinator) LookUp(ctx context.Context, requests []command.Request, span keys.Span, stamp topology.Stamp, decisions map[command.RequestID]command.Decision) error {
	for _, request := range requests {
		var decision command.Decision
		anchor := keys.Point(request.Anchor)
		asked := protocol.Query{Task: protocol.TaskDecision, Stamp: stamp, Extent: anchor, Args: request.Append(nil)}
		_, err := co.asker.Gather(ctx, &asked, []keys.Span{anchor}, func(served protocol.Part) error {
			in := wire.NewReader(served.Result)
			decision = command.ReadDecision(&in)
			return in.Err()
		})
		if err != nil {
			return err
		}
		if decision.Outcome != command.Undecided || stamp > request.Deadline {
			co.inBackground(tidying{request: request.ID}, func(ctx context.Context) error {
				_, err := co.finish(ctx, request, span, nil)
				return err
			})
		}
		if decision.Outcome != command.Committed {
			decision = command.Decision{Outcome: command.Aborted}
		}
		decisions[request.ID] = decision
	}
	return nil
}

// ReadDecision appends the record of the request that args holds.
func ReadDecision(args []byte, record func(command.Request) (command.Decision, error), out []byte) ([]byte, error) {
	in := wire.NewReader(args)
	request := command.ReadRequest(&in)
	decision, err := record(request)
	return decision.Append(out), cmp.Or(in.Err(), err)
}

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
