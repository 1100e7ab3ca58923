package txn

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"shoal/internal/clock"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// The pending records of a commit form a ring, so that all its parts together can settle it while the Judge is silent.
// No verdict can differ from theirs: a proposal to commit needs a part that is Confirmed or Disputed, and any other one
// that is Disputed or Withdrawn. So the commit stands if all are Confirmed, and falls if all are Withdrawn.

// appealOrConfer is appeal, but turns to the commit's other parts once the Judge counts as missing.
func (co *Coordinator) appealOrConfer(ctx context.Context, request command.Request, record, ifDisputed command.Decision) (command.Decision, error) {
	if !record.Linked() {
		return co.appeal(ctx, request, record, ifDisputed)
	}
	asking, stopAsking := co.scheduler.WithTimeout(ctx, blockedLimit)
	defer stopAsking()
	silence, endSilence := co.scheduler.WithTimeout(co.background, blockedLimit)
	var agreed atomic.Pointer[command.Decision]
	co.scheduler.Go(func() {
		defer endSilence()
		if sched.Sleep(silence, co.scheduler, clock.MissingAfter) != nil {
			return
		}
		// A long ring can outlast the request, and is then settled for the next.
		if decision := co.confer(co.background, request); decision.Outcome.Final() {
			agreed.Store(&decision)
			stopAsking()
		}
	})
	verdict, err := co.appeal(asking, request, record, ifDisputed)
	if !sqlstate.Is(err, sqlstate.Unavailable) {
		endSilence()
	}
	if decision := agreed.Load(); decision != nil {
		return *decision, nil
	}
	return verdict, err
}

// confer returns what a commit's parts agree on, if anything, and has them record it.
func (co *Coordinator) confer(ctx context.Context, request command.Request) command.Decision {
	ring, decision := co.walkRing(ctx, request)
	if decision.Outcome.Pending() {
		work := poll{parts: ring, proposal: decision}
		switch err := work.do(ctx, co, decision.Stamp); {
		case err != nil || !work.unanimous():
			decision = work.dissent
		case decision.Outcome == command.Confirmed:
			decision.Outcome = command.Committed
		default:
			decision.Outcome = command.Aborted
		}
	}
	if !decision.Outcome.Final() {
		return command.Decision{}
	}
	for _, each := range ring {
		co.inBackground(tidying{each.request.ID, true}, func(ctx context.Context) error {
			_, err := co.resolve(ctx, Blockage{request: each.request, span: each.span}, decision)
			return err
		})
	}
	return decision
}

// walkRing returns a commit's pending parts, with its final decision or the proposal that they could all take.
// That is Undecided if only the Judge can tell. A part that is not yet ready is aborted.
func (co *Coordinator) walkRing(ctx context.Context, first command.Request) (ring parts, _ command.Decision) {
	found := map[command.Outcome]command.Decision{}
	for request := first; !slices.ContainsFunc(ring, func(p part) bool { return p.request.ID == request.ID }); {
		record, _, err := co.decide(ctx, request, command.Aborted, 0)
		if err != nil || !record.Outcome.Pending() {
			return ring, record
		}
		ring, found[record.Outcome] = append(ring, part{request, keys.Point(request.Anchor)}), record
		request.ID, request.Anchor = first.ID.Commit().Part(record.Next.Part), record.Next.Anchor
	}
	slices.SortFunc(ring, func(a, b part) int { return cmp.Compare(a.request.Anchor, b.request.Anchor) })
	has := func(outcome command.Outcome) bool { return found[outcome].Outcome == outcome }
	switch {
	case has(command.Disputed), has(command.Confirmed) && has(command.Withdrawn):
		return ring, command.Decision{}
	case has(command.Confirmed):
		return ring, command.Decision{Outcome: command.Confirmed, Stamp: found[command.Confirmed].Stamp}
	}
	return ring, command.Decision{Outcome: command.Withdrawn}
}
