package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// readerPatience is how long a reader leaves a pending request to its coordinator.
	readerPatience = 50 * time.Millisecond
	// readerLimit is the age at which a reader aborts it. Until then its rows' readers all depend on the Judge.
	readerLimit = 4 * time.Second
	// maxPostponement is how far past its own stamp a reader puts a commit off, for the readers that follow it.
	maxPostponement = 250 * time.Millisecond
	// maxLookUps is how many requests one scan looks up at a time.
	maxLookUps = 64
)

var errRecordGone = errors.New("its record could not be found in time")

// waitsForSlowLeaders reports whether ctx is that of a large commit, which does so at its last steps as at the others.
func waitsForSlowLeaders(ctx context.Context) bool {
	p := deadline.Of(ctx)
	return p.OfClient() && p.Long()
}

// decide proposes an outcome for a request, and returns its record. That is Undecided if it has expired, or never
// was. Its Stamp is then, and if it is Aborted, that of the entry which found it. With an
// error, doubtful says whether the proposal may take effect all the same.
func (co *Coordinator) decide(ctx context.Context, request command.Request, outcome command.Outcome, floor topology.Stamp) (decision command.Decision, doubtful bool, err error) {
	return co.propose(ctx, command.Change{Request: request, Decision: command.Decision{Outcome: outcome}}, floor)
}

// propose is decide for the Request, Decision and Guard of a command.
func (co *Coordinator) propose(ctx context.Context, change command.Change, floor topology.Stamp) (decision command.Decision, doubtful bool, err error) {
	change.Kind, change.Limit = command.Decide, resolveRows
	work := broadcast{Change: change}
	large := waitsForSlowLeaders(ctx)
	j := gather.Write{Commands: &work, Floor: floor, Urgent: true, Large: large, Bulk: large}
	if err := co.asker.Write(ctx, &j, keys.Point(change.Request.Anchor)); err != nil {
		return command.Decision{}, j.Doubtful, err
	}
	if decision = work.last.Decision; decision.Outcome == command.Committed || decision.Outcome.Pending() {
		return decision, false, nil
	}
	if change.Decision.Outcome == command.Committed && j.Doubtful && work.last.Status == command.Expired {
		// An earlier copy may have committed, and its record may have been released since.
		return command.Decision{}, true, errRecordGone
	}
	return command.Decision{Outcome: decision.Outcome, Stamp: j.Highest}, false, nil
}

// settle ends the wait for a request's coordinator. It aborts the request unless that has committed or is
// confirmed, and returns the decision, which is Undecided if the record has expired.
func (co *Coordinator) settle(ctx context.Context, request command.Request) (command.Decision, error) {
	record, _, err := co.decide(ctx, request, command.Aborted, 0)
	if err != nil || !record.Outcome.Pending() {
		return record, err
	}
	abort := command.Decision{Outcome: command.Aborted, Stamp: record.Stamp}
	if verdict, err := co.appeal(ctx, request, record, abort); err != nil || verdict.Outcome.Final() {
		return verdict, err
	}
	if record, _, err = co.decide(ctx, request, command.Disputed, 0); record.Outcome.Pending() {
		// Only a range that was recovered from an old copy has a pending record that the ledger has left behind.
		return proposalFor(record, abort), nil
	}
	return record, err
}

// appeal gets a verdict for a pending record, which may be out of date.
func (co *Coordinator) appeal(ctx context.Context, request command.Request, record, ifDisputed command.Decision) (command.Decision, error) {
	if record.Outcome == command.Ready {
		// A dispute takes from the coordinator its only way to commit while the Judge is down.
		verdict, err := co.verdict(ctx, request, command.Decision{})
		if err != nil || verdict.Outcome.Final() {
			return verdict, err
		}
		if record, _, err = co.decide(ctx, request, command.Disputed, 0); err != nil || !record.Outcome.Pending() {
			return record, err
		}
	}
	return co.verdict(ctx, request, proposalFor(record, ifDisputed))
}

// proposalFor takes a record that is Confirmed or Disputed. If it is Confirmed, the client may have been told of the commit.
func proposalFor(record, ifDisputed command.Decision) command.Decision {
	if record.Outcome == command.Confirmed {
		return command.Decision{Outcome: command.Committed, Stamp: record.Stamp}
	}
	return ifDisputed
}

// verdict asks the Judge, within the deadline of the client's request.
func (co *Coordinator) verdict(ctx context.Context, request command.Request, proposal command.Decision) (command.Decision, error) {
	limit, began := deadline.Of(ctx), co.scheduler.Now()
	bounded, cancel := co.scheduler.WithTimeout(ctx, limit.Left())
	defer cancel()
	verdict, err := co.judge.Verdict(bounded, request.ID.Commit(), proposal)
	limit.NoteWait(co.scheduler.Now() - began - deadline.PromptAnswer)
	return verdict, err
}

// LookUp adds to decisions those of the requests whose intents a scan met, as of the scan's stamp.
// A request that had no record at a stamp which its anchor's range has closed can only commit above it.
func (co *Coordinator) LookUp(ctx context.Context, met []Blockage, stamp topology.Stamp, decisions map[command.RequestID]command.Decision) error {
	began, found := co.scheduler.Now(), make([]command.Decision, len(met))
	// A node that stops may leave hundreds pending, and each takes some rounds of a log.
	err := co.inParallel(len(met), maxLookUps, func(_, i int) (err error) {
		found[i], err = co.lookUp(ctx, met[i].request, met[i].span, stamp, began)
		return err
	})
	if err != nil {
		return err
	}
	for i := range met {
		decisions[met[i].request.ID] = found[i]
	}
	return nil
}

func (co *Coordinator) lookUp(ctx context.Context, request command.Request, span keys.Span, stamp topology.Stamp, began time.Duration) (command.Decision, error) {
	if co.postponed.past(request.ID.Commit(), stamp) {
		return command.Decision{Outcome: command.Aborted}, nil
	}
	decision, err := co.readRecord(ctx, request, stamp)
	for err == nil && decision.Outcome.Pending() && decision.Stamp <= stamp {
		decision, err = co.awaitDecision(ctx, request, decision, stamp, co.scheduler.Now()-began)
	}
	if err != nil {
		return decision, err
	}
	if decision.Outcome.Final() || stamp > request.Deadline {
		co.inBackground(tidying{request: request.ID}, func(ctx context.Context) error {
			_, err := co.finish(ctx, request, span, nil)
			return err
		})
	}
	if decision.Outcome != command.Committed {
		decision = command.Decision{Outcome: command.Aborted}
	}
	return decision, nil
}

// awaitDecision returns a later state of a record that is pending at a reader's stamp. The reader first waits, and
// then has the commit put off. Its coordinator may only be slow, and so has until readerLimit.
func (co *Coordinator) awaitDecision(ctx context.Context, request command.Request, record command.Decision, stamp topology.Stamp, waited time.Duration) (command.Decision, error) {
	limit := deadline.Of(ctx)
	switch age := stamp + clock.Ticks(waited) - record.Stamp; {
	case limit.Ended() || waited > blockedLimit:
		return record, deadline.OutOfTime()
	case age >= clock.Ticks(readerLimit) || stamp >= request.Deadline:
		// A record that has expired still shows to this reader, once a replica has caught up.
		if decision, err := co.settle(ctx, request); err != nil || decision.Outcome.Final() {
			return decision, err
		}
	case age >= clock.Ticks(readerPatience):
		// If the Judge is silent, a young record's coordinator may still settle it.
		young, asking := age < clock.Ticks(blockerTimeout), ctx
		if young {
			var cancel context.CancelFunc
			asking, cancel = co.scheduler.WithTimeout(ctx, blockerTimeout)
			defer cancel()
		}
		until := min(stamp+1+min(age/4, clock.Ticks(maxPostponement)), request.Deadline)
		verdict, err := co.appeal(asking, request, record, command.Decision{Outcome: command.Ready, Stamp: until})
		if err == nil && verdict.Outcome == command.Ready {
			co.postponed.note(request.ID.Commit(), verdict.Stamp)
		}
		if err == nil && verdict.Outcome != command.Undecided || err != nil && !young {
			return verdict, err
		}
	}
	pause := pollAfter(waited)
	limit.NoteWait(pause)
	if err := sched.Sleep(ctx, co.scheduler, pause); err != nil {
		return record, err
	}
	return co.readRecord(ctx, request, stamp)
}

func (co *Coordinator) readRecord(ctx context.Context, request command.Request, stamp topology.Stamp) (record command.Decision, err error) {
	anchor := keys.Point(request.Anchor)
	asked := protocol.Query{Task: protocol.TaskDecision, Stamp: stamp, Extent: anchor, Args: request.Append(nil)}
	_, err = co.asker.Gather(ctx, &asked, []keys.Span{anchor}, func(served protocol.Part) error {
		in := wire.NewReader(served.Result)
		record = command.ReadDecision(&in)
		return in.Err()
	})
	return record, err
}

// ReadDecision appends the record of the request that args holds.
func ReadDecision(args []byte, record func(command.Request) (command.Decision, error), out []byte) ([]byte, error) {
	in := wire.NewReader(args)
	request := command.ReadRequest(&in)
	decision, err := record(request)
	return decision.Append(out), cmp.Or(in.Err(), err)
}

// PendingFloor asks every range for a stamp at or below that of each record that is pending, or ever will be.
func (co *Coordinator) PendingFloor(ctx context.Context) (topology.Stamp, error) {
	reading, err := co.asker.ReadClock(ctx)
	if err != nil {
		return 0, err
	}
	floor, all := reading.Stamp, keys.Span{Start: keys.Min, End: keys.Max}
	asked := protocol.Query{Task: protocol.TaskPending, Stamp: reading.Stamp, Heavy: true, Extent: all}
	_, err = co.asker.Gather(ctx, &asked, []keys.Span{all}, func(served protocol.Part) error {
		in := wire.NewReader(served.Result)
		for in.Len() > 0 {
			floor = min(floor, topology.Stamp(in.Uint()))
		}
		return in.Err()
	})
	return floor, err
}

// ReadPending is one view's part in PendingFloor.
func ReadPending(records func(visit func(command.Request, command.Decision)) error, out []byte) ([]byte, error) {
	err := records(func(_ command.Request, record command.Decision) {
		if record.Outcome.Pending() {
			out = wire.AppendUint(out, record.Stamp)
		}
	})
	return out, err
}
