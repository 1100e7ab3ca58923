package txn

import (
	"context"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/router/sched"
	"shoal/internal/router/tiling"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// resolveRows is the most intents that one command ends, which takes about a millisecond.
const resolveRows = 256

// resolution is the commands that apply a decision to a request's intents.
type resolution struct {
	command.Change
	// rows are sorted. Unless they are nil, only their ranges are asked. If only is set, only
	// their intents are ended.
	rows []backend.Mutation
	only bool
	// finished holds the keys that have no intent left, and steps counts the commands that were applied.
	finished tiling.SpanSet
	steps    int
	// highest is the highest stamp of those commands.
	highest topology.Stamp
}

// do ends the intents in a span, and returns the highest stamp that it took. Each range goes a
// step at a time, at its own pace.
func (r *resolution) do(ctx context.Context, co *Coordinator, span keys.Span, floor topology.Stamp) (highest topology.Stamp, _ error) {
	r.Kind, r.Limit = command.Resolve, resolveRows
	if r.Decision.Outcome == command.Committed {
		// Later versions of the rows must not be stamped below this one.
		floor = max(floor, r.Decision.Stamp)
	}
	j := gather.Write{Commands: r, Floor: floor, Urgent: true, Interim: true, Repeats: true}
	err := co.asker.Write(ctx, &j, span)
	r.highest = max(r.highest, j.Highest)
	return r.highest, err
}

// persist is do that goes on after one range has failed, while any other takes steps or may only be slow.
func (r *resolution) persist(ctx context.Context, co *Coordinator, span keys.Span, floor topology.Stamp) (topology.Stamp, error) {
	for progressAt := co.scheduler.Now(); ; {
		before := r.steps
		highest, err := r.do(ctx, co, span, floor)
		switch now := co.scheduler.Now(); {
		case err == nil:
			return highest, nil
		case r.steps > before:
			progressAt = now
		case sqlstate.Is(err, sqlstate.Unavailable) || clock.Ticks(now-progressAt) > command.RequestLifetime:
			return 0, err
		}
		if sched.Sleep(ctx, co.scheduler, deadline.ElectionTime) != nil {
			return 0, err
		}
	}
}

func (r *resolution) First(from keys.Key) keys.Key {
	for {
		if r.rows != nil {
			from = firstDevice(r.rows, from)
		}
		next := r.finished.Skip(from)
		if next == from {
			return from
		}
		from = next
	}
}

func (r *resolution) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	change := r.Change
	change.Span = within
	if r.only {
		for _, m := range r.rows[position(r.rows, within.Start):position(r.rows, within.End)] {
			change.Mutations = append(change.Mutations, backend.Mutation{Table: m.Table, Device: m.Device, RowKey: m.RowKey})
		}
	}
	return change.Encode(dst), within, 0
}

func (r *resolution) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if r.steps++; result.Status != command.Unfinished {
		r.finished.Add(covered)
	}
	return nil
}

// finish settles a request, and resolves its intents in span: those on the given rows, or all if they are nil.
func (co *Coordinator) finish(ctx context.Context, request command.Request, span keys.Span, rows []backend.Mutation) (topology.Stamp, error) {
	decision, err := co.settle(ctx, request)
	if err != nil {
		return 0, err
	}
	return co.resolve(ctx, Blockage{request: request, span: span, rows: rows}, decision)
}

// abort is finish for a request that is not pending, and reports whether it was not.
func (co *Coordinator) abort(ctx context.Context, met Blockage) (ended bool, _ error) {
	decision, _, err := co.decide(ctx, met.request, command.Aborted, 0)
	if err != nil || decision.Outcome.Pending() {
		return false, err
	}
	_, err = co.resolve(ctx, met, decision)
	return true, err
}

func (co *Coordinator) resolve(ctx context.Context, met Blockage, decision command.Decision) (topology.Stamp, error) {
	work := resolution{Change: command.Change{Request: met.request, Decision: decision}, rows: met.rows, only: met.rows != nil}
	return work.do(ctx, co, met.span, 0)
}

// release lets a committed request's record expire. floor is the highest stamp of its Resolves.
func (co *Coordinator) release(ctx context.Context, request command.Request, floor topology.Stamp) error {
	work := gather.Write{Commands: &broadcast{Change: command.Change{Kind: command.Release, Request: request}}, Floor: floor}
	return co.asker.Write(ctx, &work, keys.Point(request.Anchor))
}

// FinishAbandoned resolves and releases the requests whose coordinators stopped while or after deciding.
// unreleased lists those that a range recorded before a stamp, each with its stamp as its deadline.
func (co *Coordinator) FinishAbandoned(ctx context.Context, now topology.Stamp, unreleased func(before topology.Stamp) ([]command.Request, error)) error {
	requests, err := unreleased(now - min(now, 2*command.RequestLifetime))
	if err != nil {
		return err
	}
	for _, request := range requests {
		// The record does not say where the intents are, but none is below the anchor.
		request.Deadline += command.RequestLifetime
		highest, err := co.finish(ctx, request, keys.Span{Start: request.Anchor, End: keys.Max}, nil)
		if err == nil {
			err = co.release(ctx, request, highest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
