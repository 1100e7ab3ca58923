package router

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"shoal/internal/keys"
	"shoal/internal/sqlstate"
	"shoal/internal/storage/command"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

const (
	// blockerPatience is how long a senior request's intent is left to its
	// coordinator before that is presumed dead.
	blockerPatience = 500 * time.Millisecond
	// blockedLimit is how long one write may wait for others' intents in all.
	blockedLimit = 10 * time.Second
	// maxFinishing bounds the requests that a node is finishing in the background.
	maxFinishing = 1024
)

// decide proposes an outcome for a request, and returns the one that stands. The
// Stamp of any outcome but Committed is that of the entry which found it. With an
// error, doubtful says whether the proposal may take effect all the same.
func (r *Router) decide(ctx context.Context, request command.Request, outcome command.Outcome, floor topology.Stamp) (decision command.Decision, doubtful bool, err error) {
	work := broadcast{Change: command.Change{Kind: command.Decide, Request: request, Decision: command.Decision{Outcome: outcome}}}
	// A large commit waits for a slow leader at its last step as it did at the others.
	p := patienceOf(ctx)
	large := p.request != nil && p.long()
	j := writeJob{commands: &work, floor: floor, urgent: true, large: large, patient: large}
	if err := j.write(ctx, r, keys.Point(request.Anchor)); err != nil {
		return command.Decision{}, j.doubtful, err
	}
	if work.last.Decision.Outcome == command.Committed {
		return work.last.Decision, false, nil
	}
	return command.Decision{Outcome: command.Aborted, Stamp: j.highest}, false, nil
}

// finish aborts a request unless it has committed, and resolves its intents in span.
func (r *Router) finish(ctx context.Context, request command.Request, span keys.Span) error {
	decision, _, err := r.decide(ctx, request, command.Aborted, 0)
	if err != nil {
		return err
	}
	work := broadcast{Change: command.Change{Kind: command.Resolve, Request: request, Decision: decision}}
	j := writeJob{commands: &work, urgent: true}
	if decision.Outcome == command.Committed {
		// Later versions of the rows must not be stamped below this one.
		j.floor = decision.Stamp
	}
	return j.write(ctx, r, span)
}

// blockers decides what one write does about the intents in its way. A senior
// request aborts a junior one at once, and a junior one waits, so no two wait for
// each other.
type blockers struct {
	// since is when each request was first met.
	since map[command.RequestID]time.Duration
	began time.Duration
}

// wait returns when it is worth trying again. own is nil for a write that has no request.
func (b *blockers) wait(ctx context.Context, r *Router, own *command.Request, blocked []blockage) error {
	now := r.now()
	patienceOf(ctx).noteContention()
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
		if now-b.since[met.request.ID] < blockerPatience && (own == nil || !isSenior(*own, met.request)) {
			continue
		}
		if err := r.finish(ctx, met.request, met.span); err != nil {
			return err
		}
		finished = true
	}
	if finished {
		return nil
	}
	return r.sleep(ctx, min(max((now-b.began)/4, minPause), maxSleep))
}

func isSenior(a, b command.Request) bool {
	return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), bytes.Compare(a.ID[:], b.ID[:])) < 0
}

// decide looks up the requests whose intents a scan met in span, as of the scan's
// stamp. It waits for no coordinator: a request that has not committed by a stamp
// which its anchor's range has closed can only commit above it.
func (s *scanner) decide(ctx context.Context, requests []command.Request, span keys.Span) error {
	r := s.router
	if s.decisions == nil {
		s.decisions = map[command.RequestID]command.Decision{}
	}
	for _, request := range requests {
		var decision command.Decision
		anchor := keys.Point(request.Anchor)
		asked := query{task: taskDecision, stamp: s.query.stamp, cutoff: noCutoff, extent: anchor, args: request.Append(nil)}
		_, err := r.gather(ctx, &asked, []keys.Span{anchor}, func(served part) error {
			in := wire.NewReader(served.result)
			decision = command.ReadDecision(&in)
			return in.Err()
		})
		if err != nil {
			return err
		}
		if decision.Outcome != command.Undecided || s.query.stamp > request.Deadline {
			r.inBackground(request.ID, func(ctx context.Context) error { return r.finish(ctx, request, span) })
		}
		if decision.Outcome != command.Committed {
			decision = command.Decision{Outcome: command.Aborted}
		}
		s.decisions[request.ID] = decision
	}
	return nil
}

// readDecision appends the record of the request that args holds.
func readDecision(args []byte, view View, out []byte) ([]byte, error) {
	in := wire.NewReader(args)
	request := command.ReadRequest(&in)
	decision, err := view.Decision(request)
	return decision.Append(out), cmp.Or(in.Err(), err)
}

// requestSet holds the requests that a node is finishing in the background.
type requestSet struct {
	mutex sync.Mutex
	ids   map[command.RequestID]struct{}
}

// inBackground starts work on a request's intents, unless the node is at it already
// or has too much of such work. The work is only a tidying, so it may also fail.
func (r *Router) inBackground(id command.RequestID, work func(context.Context) error) {
	set := &r.finishing
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if _, busy := set.ids[id]; busy || len(set.ids) >= maxFinishing {
		return
	}
	set.ids[id] = struct{}{}
	r.config.Scheduler.Go(func() {
		if work(r.background) != nil {
			r.counters.unfinished.Add(1)
		}
		set.mutex.Lock()
		defer set.mutex.Unlock()
		delete(set.ids, id)
	})
}
