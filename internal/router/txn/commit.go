package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// A commit that others abort starts again for up to blockedLimit, since one older commit can abort it any
	// number of times. However long they take, a large one gets minAttempts.
	minAttempts = 8
	// snapshotServesFor keeps a commit that starts from its statement's snapshot nearly all of its lifetime.
	snapshotServesFor = 100 * time.Millisecond
	// maxCommitBytes bounds the rows of one commit, as they were and as they will be.
	maxCommitBytes = 256 << 20
	// A commit that replaces rows of slowExcessBytes takes long to apply, however short its commands are.
	slowExcessBytes = 4 << 20
	// No budget counts the rows that an attempt's conflicts bring. It takes learnedRowBytes for each of its own, and leastLearnedBytes more.
	leastLearnedBytes, learnedRowBytes = 16 << 20, 1 << 10
)

// errRestart means that an attempt has certainly failed, and that another may succeed.
var errRestart = errors.New("the attempt to commit was aborted")

// errOutlived ends an attempt whose prelude has left it too little of its lifetime.
var errOutlived = fmt.Errorf("%w: its prelude took too long", errRestart)

// commit is one call of Save.
//
// A few rows in one range take one command. Otherwise each range gets intents, as a part with a record
// of its own. A lone part then records the outcome. Several first all record that they are ready, and
// the highest of those stamps is the commit's. It has committed once all have confirmed that, or by a verdict.
type commit struct {
	coordinator *Coordinator
	// rows are sorted. order holds their positions in the caller's list.
	rows   []backend.Mutation
	order  []int
	tables []catalog.TableID
	// request is the attempt's first part.
	request command.Request
	ticket  backend.Ticket
	// tickets are the request's, in which a conflict leaves this one.
	tickets *sync.Map
	parts   parts
	// floor is at or above the clock at the start, and every stamp seen since.
	floor    topology.Stamp
	blockers Blockers
	// large commits need more than one command, wherever their rows are.
	large bool
	// patient ones, which include those, wait for a leader that is only slow.
	patient bool
	// step is the prelude's, until it has run.
	step func() error
	by   backend.Author
	// fenced has the claims whose fences end the caller's list.
	fenced []backend.Claim
	// admitted is the version of the catalog in which the tables were last checked.
	admitted uint64
	// guard is that of the next command that decides, and lookHolds how far ahead the next one ends.
	guard     command.Guard
	lookHolds topology.Stamp
}

// Save applies all the mutations or none, as backend.Writer describes.
func (co *Coordinator) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	return co.SaveAfter(ctx, mutations, backend.Prelude{}, by)
}

// SaveAfter is Save after a prelude, as backend.Writer describes. There must be a mutation.
func (co *Coordinator) SaveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	if len(mutations) == 0 {
		return 0, nil
	}
	var ticket admission.Ticket
	if err := co.admission.Admit(&ticket, admission.Work{Kind: admission.Write}); err != nil {
		return 0, err
	}
	defer ticket.Leave(0)
	fenced := co.fencesFor(mutations, after, by)
	c, size := newCommit(cpu.From(ctx), co, withFences(mutations, fenced))
	if size > maxCommitBytes {
		return 0, sqlstate.Errorf(sqlstate.PastLimit, "the transaction changes %d MiB of rows, and the limit is %d MiB", size>>20, maxCommitBytes>>20)
	}
	if err := co.awaitRoom(ctx, mutations, c.patient); err != nil {
		return 0, err
	}
	request := backend.TimesheetOf(ctx)
	ctx = deadline.WithArrival(ctx, co.scheduler, c.patient)
	c.floor, c.step, c.by, c.fenced = after.Stamp, after.Step, by, fenced
	if err := c.begin(ctx, request); err != nil {
		return 0, err
	}
	c.keepToLeases()
	// A large commit's deadline is its own, but its rank is its request's.
	c.tickets = &cmp.Or(request, backend.TimesheetOf(ctx)).Tickets
	c.takeTicket(ctx)
	stamp, err := c.attempt(ctx)
	err = c.blameClaims(err)
	c.keepOrLeave(err)
	if err == nil {
		request.EndContest()
	}
	return stamp, err
}

// awaitRoom keeps a flood of rows from taking the cores that queries need.
func (co *Coordinator) awaitRoom(ctx context.Context, mutations []backend.Mutation, large bool) error {
	return co.admission.AwaitRows(ctx, len(mutations), func() admission.Watch {
		cpu.StepAside(ctx)
		return co.asker.Watch(ctx, large, func(yield func(keys.Key) bool) {
			for i := range mutations {
				if (i == 0 || mutations[i].Device != mutations[i-1].Device) && !yield(mutations[i].Device) {
					return
				}
			}
		})
	})
}

// begin is checkTables, but takes the request's own snapshot if that will do. request may be nil.
func (c *commit) begin(ctx context.Context, request *backend.Timesheet) error {
	if request != nil {
		if taken := request.Snapshot.Swap(nil); taken != nil && request.Age() < snapshotServesFor && c.admit(taken) == nil {
			return nil
		}
	}
	return c.checkTables(ctx)
}

// checkTables raises the floor to the clock, and fails if one of the rows' tables is dropped or locked by then.
func (c *commit) checkTables(ctx context.Context) error {
	snapshot, err := c.coordinator.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	return c.admit(&snapshot)
}

func (c *commit) admit(snapshot *backend.Snapshot) error {
	c.floor, c.admitted = max(c.floor, snapshot.Stamp), snapshot.Catalog.Version
	backend.MarkLogged(snapshot.Catalog, c.tables, c.rows)
	return backend.AdmitWrite(c.by, snapshot.Catalog, c.tables...)
}

// getPast returns when it is worth sending commands again that met intents or a barrier.
func (c *commit) getPast(ctx context.Context, work *Changes) error {
	if !work.outdated {
		return c.blockers.Wait(ctx, c.coordinator, &c.request, work.Blocked)
	}
	if err := c.checkTables(ctx); err != nil || c.admitted > work.Catalog {
		return err
	}
	return sqlstate.Errorf(sqlstate.Internal, "a range asks for a later catalog than version %d, which is the newest", c.admitted)
}

// Commit is Save, followed by the wait until the change is visible.
func (co *Coordinator) Commit(ctx context.Context, mutations []backend.Mutation) error {
	stamp, err := co.Save(ctx, mutations, backend.Author{})
	if err != nil || len(mutations) == 0 {
		return err
	}
	if err := co.asker.AwaitVisible(ctx, stamp); err != nil {
		return ask.Unknown("the change is saved, but is not known to be visible", err)
	}
	return nil
}

// newCommit yields the task as it sorts the rows, and leaves it paused. If the task is canceled,
// the commit's next step fails.
func newCommit(task *cpu.Task, co *Coordinator, mutations []backend.Mutation) (c *commit, size int) {
	const stepsPerYield = 1024
	defer task.Pause()
	steps, excess := 0, 0
	step := func() {
		steps++
		if steps%stepsPerYield == 0 {
			_ = task.Yield()
		}
	}
	c = &commit{coordinator: co, rows: make([]backend.Mutation, len(mutations)), order: make([]int, len(mutations)), tables: backend.TablesChangedBy(mutations)}
	for i := range c.order {
		c.order[i] = i
	}
	slices.SortFunc(c.order, func(a, b int) int {
		step()
		return compareMutations(mutations[a], mutations[b])
	})
	for i, position := range c.order {
		step()
		c.rows[i] = mutations[position]
		size, excess = size+mutationBytes(&c.rows[i]), excess+c.rows[i].StoredExcess
	}
	c.large = size > changeBytes
	c.patient = c.large || excess >= slowExcessBytes
	return c, size
}

// attempt tries to commit until the outcome is one for the caller. Every attempt
// has its own id, and all have the same deadline, so the commit gains seniority.
func (c *commit) attempt(ctx context.Context) (stamp topology.Stamp, err error) {
	scheduler := c.coordinator.scheduler
	for made, began := 0, scheduler.Now(); made < minAttempts || scheduler.Now()-began < blockedLimit; made++ {
		c.request.ID = c.newID()
		span := mutationSpan(c.rows)
		if within, _ := c.coordinator.asker.Locate(span); !c.slow() && within.Span == span {
			stamp, err = c.inOneRange(ctx)
		} else {
			stamp, err = c.withIntents(ctx)
		}
		if errors.Is(err, errRestart) && c.request.Deadline == topology.Stamp(c.by.Deadline) {
			err = cmp.Or(c.by.Deadline.Check(c.floor), err)
		}
		if errors.Is(err, errRestart) && c.hasTakenTooLong(ctx) {
			return 0, errTooSlow(len(c.rows))
		}
		if _, lost := errors.AsType[*backend.ConflictError](err); lost || errors.Is(err, errRestart) && !errors.Is(err, errOutlived) {
			if err := deadline.Of(ctx).Contend(); err != nil {
				return 0, err
			}
		}
		if !errors.Is(err, errRestart) {
			return stamp, err
		}
		c.noteRestart()
	}
	return 0, sqlstate.Errorf(sqlstate.Conflict, "could not commit, because other transactions kept changing the same rows")
}

// hasTakenTooLong reports whether a large commit has used up its lifetime with no rival in its way.
func (c *commit) hasTakenTooLong(ctx context.Context) bool {
	return c.patient && c.floor >= c.request.Deadline && !backend.TimesheetOf(ctx).Contended.Load()
}

func errTooSlow(rows int) error {
	err := sqlstate.Errorf(sqlstate.Overloaded, "the nodes could not store %d changed rows within the 30 s that a commit has, so none was saved", rows)
	err.Hint = "Change fewer rows at a time. TRUNCATE and DROP TABLE take no time."
	return err
}

// log gets commands logged, and raises the floor past them.
func (c *commit) log(ctx context.Context, work *Changes) (doubtful bool, err error) {
	j := gather.Write{Commands: work, Floor: c.floor, Interim: c.large, Large: c.patient, Bulk: c.patient, Whole: work.whole, KeepsPlace: c.keepsPlace(ctx)}
	// A patient client's commit of one step goes at the beat, unless it has met a rival or the client is behind.
	j.Urgent = !j.Whole || backend.TimesheetOf(ctx).Contended.Load() || wait.Follows(ctx) || !c.coordinator.asker.MayKeep(ctx)
	err = c.coordinator.asker.Write(ctx, &j, work.Span())
	c.floor = max(c.floor, j.Highest)
	return j.Doubtful, err
}

func (c *commit) inOneRange(ctx context.Context) (topology.Stamp, error) {
	if err := c.lookAtSender(); err != nil {
		return 0, err
	}
	work := Changes{Change: command.Change{Kind: command.Commit, Request: c.request, Catalog: c.admitted, Guard: c.guard}, Rows: c.rows, whole: true}
	doubtful, err := c.log(ctx, &work)
	if work.decision.Outcome == command.Committed {
		return work.decision.Stamp, nil
	}
	if doubtful && (err == nil || errors.Is(err, gather.ErrSeveralRanges)) {
		// Another copy of the command has been applied, or may still be. Only a record
		// can tell, and can stop it.
		decision, _, fenceErr := c.coordinator.decide(ctx, c.request, command.Aborted, c.floor)
		if decision.Outcome == command.Committed {
			return decision.Stamp, nil
		}
		doubtful = fenceErr != nil || decision.Stamp > c.request.Deadline
		if doubtful {
			err = errors.Join(fenceErr, errRecordGone)
		}
	}
	switch {
	case doubtful:
		return 0, ask.Unknown("the change may or may not have been saved", err)
	case err != nil && !errors.Is(err, gather.ErrSeveralRanges):
		return 0, err
	case len(work.conflicts) > 0:
		return 0, c.conflictError(work.conflicts)
	case work.heldUp():
		if err := c.getPast(ctx, &work); err != nil {
			return 0, err
		}
		return c.inOneRange(ctx)
	}
	return 0, errRestart
}

// conflictError reports conflicts that are numbered by their positions in rows.
func (c *commit) conflictError(conflicts []backend.Conflict) error {
	for i := range conflicts {
		conflicts[i].Mutation = c.order[conflicts[i].Mutation]
	}
	slices.SortFunc(conflicts, func(a, b backend.Conflict) int { return a.Mutation - b.Mutation })
	return &backend.ConflictError{Conflicts: conflicts, Stamp: c.floor}
}

// slow reports whether the next attempt has more to do than one command can.
func (c *commit) slow() bool { return c.large || c.step != nil }

func (c *commit) withIntents(ctx context.Context) (topology.Stamp, error) {
	if err := c.by.CheckWanted(c.floor); err != nil {
		return 0, err
	}
	c.parts = parts{{c.request, keys.Point(c.request.Anchor)}}
	err := c.prepare(ctx)
	isReady := c.step != nil && slices.ContainsFunc(c.rows, func(m backend.Mutation) bool { return m.Old != nil })
	if err == nil && isReady {
		err = c.getReady(ctx)
	}
	if err == nil && c.step != nil {
		err = c.takeStep(ctx)
	}
	if err == nil {
		err = c.lookAtSender()
	}
	if err != nil {
		// Nobody else proposes to commit, so the intents are dead even if they stay.
		c.cleanUp(command.Decision{Outcome: command.Aborted})
		if errors.Is(err, errOutlived) {
			c.request.Deadline = c.withinSendersDeadline(c.floor + command.RequestLifetime)
		}
		return 0, err
	}
	decision, doubtful, err := c.decide(ctx, isReady)
	if err != nil && doubtful {
		return 0, ask.Unknown("the transaction may or may not have committed", err)
	}
	if decision.Outcome != command.Committed {
		c.cleanUp(command.Decision{Outcome: command.Aborted})
		if err == nil {
			err = errRestart
		}
		return 0, err
	}
	c.cleanUp(decision)
	return decision.Stamp, nil
}

// decide commits a prepared attempt, as decideParts describes.
func (c *commit) decide(ctx context.Context, isReady bool) (decision command.Decision, doubtful bool, err error) {
	switch {
	case isReady && c.floor >= c.request.Deadline:
		return command.Decision{Outcome: command.Aborted}, false, c.by.Deadline.Check(c.floor + 1)
	case isReady:
		return c.confirmParts(ctx, c.floor+1)
	case len(c.parts) > 1:
		return c.decideParts(ctx)
	}
	decision, doubtful, err = c.coordinator.propose(ctx, command.Change{Request: c.request, Decision: command.Decision{Outcome: command.Committed}, Guard: c.guard}, c.floor)
	c.floor = max(c.floor, decision.Stamp)
	return decision, doubtful, err
}

// getReady comes before a step. Rivals abort a junior that only has intents, which would leave that step by itself. A pending one they leave to its coordinator.
func (c *commit) getReady(ctx context.Context) error {
	if err := c.lookAtSender(); err != nil {
		return err
	}
	ready, stamp, err := c.pollParts(ctx, command.Decision{Outcome: command.Ready})
	if c.floor = max(c.floor, stamp); !ready {
		return cmp.Or(err, errRestart)
	}
	return nil
}

// takeStep runs the prelude's step, and raises the floor past what that did.
func (c *commit) takeStep(ctx context.Context) error {
	step := c.step
	c.step = nil
	if err := step(); err != nil {
		return err
	}
	if err := c.checkTables(ctx); err != nil {
		return err
	}
	if c.floor+command.RequestLifetime/2 > c.ticket.Deadline {
		return errOutlived
	}
	return nil
}

// prepare leaves an intent on every row. It goes on after a conflict, because a caller who
// learned of one wave's at a time would send the earlier waves again for each.
func (c *commit) prepare(ctx context.Context) error {
	var conflicts []backend.Conflict
	offset, learnedBytes, mostBytes := 0, 0, min(leastLearnedBytes+len(c.rows)*learnedRowBytes, maxCommitBytes)
	for wave := range waves(c.rows) {
		for {
			work := Changes{Change: command.Change{Kind: command.Prepare, Catalog: c.admitted}, Rows: wave, requestFor: c.requestFor}
			if _, err := c.log(ctx, &work); err != nil {
				return err
			}
			for _, conflict := range work.conflicts {
				conflict.Mutation += offset
				conflicts, learnedBytes = append(conflicts, conflict), learnedBytes+mutationBytes(&backend.Mutation{Old: conflict.Newest})
			}
			switch {
			case conflicts != nil && (work.ended || work.heldUp() || learnedBytes > mostBytes):
				return c.conflictError(conflicts)
			case work.ended:
				return errRestart
			}
			if !work.heldUp() {
				break
			}
			if err := c.getPast(ctx, &work); err != nil {
				return err
			}
		}
		offset += len(wave)
	}
	if conflicts != nil {
		return c.conflictError(conflicts)
	}
	return nil
}

// cleanUp resolves the attempt's intents in the background. Whatever it leaves is
// finished by the next reader or writer of those rows.
func (c *commit) cleanUp(decision command.Decision) {
	co, floor := c.coordinator, max(c.floor, decision.Stamp)
	for _, each := range c.parts {
		work := resolution{Change: command.Change{Request: each.request, Decision: decision}, rows: c.rows}
		co.inBackground(tidying{each.request.ID, true}, func(ctx context.Context) error {
			highest, err := work.persist(ctx, co, each.span, floor)
			if err != nil || decision.Outcome != command.Committed {
				return err
			}
			return co.release(ctx, each.request, highest)
		})
	}
}
