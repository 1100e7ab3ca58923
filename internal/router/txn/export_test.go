package txn

import (
	"context"
	"math"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/router/gather"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
)

// Stalling returns a Coordinator on the same node, whose first commit runs meanwhile once it has been admitted.
func (co *Coordinator) Stalling(meanwhile func()) *Coordinator {
	return New(co.asker, co.judge, co.admission, stalling{co.scheduler, sync.OnceFunc(meanwhile)})
}

type stalling struct {
	sched.Scheduler
	meanwhile func()
}

// Random is first called for the commit's ticket.
func (s stalling) Random() uint64 {
	s.meanwhile()
	return s.Scheduler.Random()
}

// Abandon leaves an intent on a row, as a commit does whose coordinator has died.
func (co *Coordinator) Abandon(ctx context.Context, id command.RequestID, row backend.Mutation) error {
	dead := command.Request{ID: id, Anchor: row.Device, Deadline: math.MaxInt64}
	work := Changes{Change: command.Change{Kind: command.Prepare, Request: dead, Catalog: math.MaxUint32}, Rows: []backend.Mutation{row}}
	return co.asker.Write(ctx, &gather.Write{Commands: &work, Urgent: true}, work.Span())
}

// TryAbort does what a senior commit does to the request that has an intent on a row, and returns that one's record.
func (co *Coordinator) TryAbort(ctx context.Context, row backend.Mutation) (command.Outcome, error) {
	senior := command.Request{Anchor: row.Device, Deadline: math.MaxUint32}
	work := Changes{Change: command.Change{Kind: command.Commit, Request: senior, Catalog: math.MaxUint32}, Rows: []backend.Mutation{row}, whole: true}
	if err := co.asker.Write(ctx, &gather.Write{Commands: &work, Urgent: true}, work.Span()); err != nil || len(work.Blocked) == 0 {
		return command.Undecided, err
	}
	record, _, err := co.decide(ctx, work.Blocked[0].request, command.Aborted, 0)
	return record.Outcome, err
}
