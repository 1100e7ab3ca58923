package serve

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/readings"
	"shoal/internal/router/txn"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// View is a scan.View that stays right until it is closed, whatever happens to its replica.
type View interface {
	scan.View
	// Decision returns the record of a request whose anchor lies in the span.
	Decision(request command.Request) (command.Decision, error)
	// Records visits all the records in the span.
	Records(visit func(command.Request, command.Decision)) error
	// Precede is a hint that another view is read next, which stays open as long as this one.
	Precede(next scan.View)
	Close()
}

// OpenFunc opens a view of a replica's data.
type OpenFunc func(data statemachine.Range, read storage.Read) (View, error)

// OpenStorage is the OpenFunc for the ranges of a storage.Store.
func OpenStorage(data statemachine.Range, read storage.Read) (View, error) {
	stored, ok := data.(*storage.Range)
	if !ok {
		return nil, fmt.Errorf("%s is held in a %T, which cannot be queried", read.Span, data)
	}
	return stored.Open(read)
}

// scanner runs a query over some local replicas, on one task.
type scanner struct {
	server *Server
	query  *protocol.Query
	of     *serving
	task   cpu.Task
	// decisions holds what has been looked up about the intents that were met.
	decisions map[command.RequestID]command.Decision

	// end is where an ordered read must stop, because those keys were refused.
	end keys.Key

	open  []openView
	views []scan.View

	covered  []keys.Span
	result   []byte
	refusals []protocol.Refusal
	failure  *sqlstate.Error
	work     time.Duration
}

// openView is a View that paces and times its scan.
type openView struct {
	View
	held
	task    *cpu.Task
	elapsed time.Duration
	// err is what the last scan of the view returned.
	err error
}

func (v *openView) Batches(visit func(scan.Batch) error) error {
	began := v.task.Worked()
	v.err = v.View.Batches(func(batch scan.Batch) error {
		if err := v.task.Yield(); err != nil {
			return err
		}
		return visit(batch)
	})
	v.task.Tick()
	v.elapsed += v.task.Worked() - began
	return v.err
}

func (s *scanner) reset(of *serving) {
	*s = scanner{
		server: of.server, query: of.query, of: of, task: s.task, end: keys.Max,
		open: s.open[:0], views: s.views[:0], covered: s.covered[:0], result: s.result[:0],
	}
}

// report adds what run did to a reply, which then aliases the scanner.
func (s *scanner) report(reply *protocol.ReadReply) {
	if s.failure != nil {
		reply.Failure = s.failure
	}
	if len(s.covered) > 0 {
		reply.Parts = append(reply.Parts, protocol.Part{Spans: s.covered, Result: s.result})
	}
	reply.Refusals = append(reply.Refusals, s.refusals...)
	reply.Work += s.work
}

// run covers or refuses at least the first of spans, or else fails.
func (s *scanner) run(ctx context.Context, spans []held) {
	for len(spans) > 0 {
		s.openViews(spans)
		err := s.execute(ctx)
		if err == nil {
			s.closeViews()
			return
		}
		// If no view is to blame, the first stands for them all.
		blamed := max(slices.IndexFunc(s.open, func(v openView) bool { return v.err != nil }), 0)
		spans = make([]held, len(s.open))
		for i := range s.open {
			spans[i] = s.open[i].held
		}
		met := s.intentsMet(err, blamed)
		s.closeViews()
		if len(met) > 0 {
			if s.decisions == nil {
				s.decisions = map[command.RequestID]command.Decision{}
			}
			err = s.server.config.Transactions.LookUp(ctx, met, s.query.Stamp, s.decisions)
			if err == nil {
				continue
			}
			s.refuse(spans[blamed].span, sqlstate.From(err))
		} else if s.of.runner != nil || !s.blameReplica(err, spans[blamed]) {
			s.failure = sqlstate.From(err)
			return
		}
		spans = slices.Delete(spans, blamed, blamed+1)
	}
}

// intentsMet lists the requests that have ended a scan with some error. It may have gone on to further views after the blamed one.
func (s *scanner) intentsMet(err error, blamed int) (met []txn.Blockage) {
	for i := blamed; i < len(s.open); i++ {
		if i > blamed {
			err = s.open[i].err
		}
		intents, isMet := errors.AsType[*command.IntentError](err)
		if !isMet && i == blamed {
			return nil
		}
		for j := 0; isMet && j < len(intents.Requests); j++ {
			met = append(met, txn.BlockedBy(intents.Requests[j], s.open[i].span))
		}
	}
	return met
}

func (s *scanner) refuse(span keys.Span, lasting *sqlstate.Error) {
	s.refusals = append(s.refusals, protocol.Refusal{Span: span, Lasting: lasting})
	if s.query.Ordered {
		s.end = min(s.end, span.Start)
	}
}

// blameReplica refuses a span, and returns true, if another replica might not give err.
func (s *scanner) blameReplica(err error, at held) bool {
	span := at.span
	switch coded := sqlstate.From(err); {
	case errors.Is(err, errBehind), errors.Is(err, storage.ErrRetired), errors.Is(err, scan.ErrHistoryMissing):
		s.refuse(span, nil)
	case errors.Is(err, storage.ErrTooOld):
		s.refuse(span, sqlstate.Errorf(sqlstate.SnapshotTooOld, "the snapshot is too old for a range that the query reads"))
	case errors.Is(err, backend.ErrSnapshotLost), protocol.IsFault(coded):
		s.refuse(span, coded)
	default:
		return false
	}
	return true
}

// openViews opens the spans whose replicas can answer for the stamp, and refuses the others.
func (s *scanner) openViews(spans []held) {
	// The views point into open, so it must not move.
	s.open = slices.Grow(s.open[:0], len(spans))
	for _, next := range spans {
		if next.span.Start >= s.end {
			return
		}
		view, err := s.server.openView(next, s.query, s.decisions, &s.task)
		if err == nil {
			if len(s.open) > 0 {
				s.open[len(s.open)-1].Precede(view)
			}
			s.open = append(s.open, openView{View: view, held: next, task: &s.task})
			s.views = append(s.views, &s.open[len(s.open)-1])
		} else if !s.blameReplica(err, next) {
			s.failure = sqlstate.From(err)
		}
	}
}

var errBehind = errors.New("the replica has not closed the stamp")

func (srv *Server) openView(at held, asked *protocol.Query, decisions map[command.RequestID]command.Decision, task *cpu.Task) (View, error) {
	switch at.local.Pin(asked.Stamp) {
	case replica.Readable:
		defer at.local.Unpin()
		return srv.config.Open(at.local.Data, storage.Read{Span: at.span, Stamp: asked.Stamp, Known: decisions, Task: task, Uncertain: at.local})
	case replica.Behind:
		return nil, errBehind
	case replica.TooOld:
		return nil, storage.ErrTooOld
	case replica.Lost:
		return nil, backend.ErrSnapshotLost
	default:
		return nil, storage.ErrRetired
	}
}

func (s *scanner) closeViews() {
	for i := range s.open {
		s.open[i].Close()
	}
	clear(s.open)
	s.open, s.views = s.open[:0], s.views[:0]
}

// execute sets result and covered from the open views.
func (s *scanner) execute(ctx context.Context) error {
	if len(s.open) == 0 {
		return nil
	}
	s.task.Reset(ctx, s.server.config.CPU, s.query.User, s.query.Worked)
	s.task.Expect(s.of.expected)
	s.task.Watcher, s.task.Reads = s, s.query.Task == protocol.TaskQuery
	resume, err := s.runTask()
	s.task.Pause()
	s.meter(s.task.Worked() - s.query.Worked)
	s.task.Reset(context.Background(), nil, "", 0)
	if err != nil {
		return err
	}
	if resume <= s.open[0].span.Start {
		return fmt.Errorf("a scan of %s made no progress", s.open[0].span)
	}
	for i := range s.open {
		if span := s.open[i].span.Intersect(keys.Span{End: resume}); !span.Empty() {
			s.covered = append(s.covered, span)
		}
	}
	return nil
}

// TurnEnded implements cpu.Watcher.
func (s *scanner) TurnEnded(elapsed time.Duration) error {
	deadline.Of(&s.task).NoteWork(elapsed)
	if s.query.Task != protocol.TaskQuery {
		return nil
	}
	worked := s.task.Worked() - s.query.Worked
	if !s.task.Costly() {
		// One long turn may have been the machine's stall.
		worked = min(worked, cpu.CostlyWork-1)
	}
	s.of.charging.Lock()
	defer s.of.charging.Unlock()
	return s.of.admit(worked)
}

func (s *scanner) runTask() (resume keys.Key, err error) {
	if err := s.task.Enter(); err != nil {
		return keys.Max, err
	}
	// A query that trips over a bug goes on to every replica, and must not stop them all.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a query failed on node %d: %v", s.server.config.Node, cause)
		}
	}()
	if resume = keys.Max; s.of.runner != nil {
		return resume, s.of.runner.Run(&s.task, s.views)
	}
	switch asked := s.query; asked.Task {
	case protocol.TaskQuery:
		s.result, resume, err = s.server.config.Executor.Execute(&s.task, asked.Fragment, asked.Args, s.views, s.result[:0])
	case protocol.TaskClassic, protocol.TaskDeviceCodes:
		s.result, err = readings.FindCodes(asked.Task, asked.Args, s.views, s.result[:0])
	case protocol.TaskSettle, protocol.TaskSettleSealed:
		s.result, err = readings.Compare(asked.Task, asked.Args, s.views, s.result[:0])
	case protocol.TaskReceipts:
		s.result, err = readings.FindReceipts(asked.Args, s.views, s.result[:0])
	case protocol.TaskLocate:
		s.result, err = readings.Locate(asked.Args, s.views, s.result[:0])
	case protocol.TaskLastCorrections:
		s.result, err = readings.FindLastCorrections(s.views, s.result[:0])
	case protocol.TaskNewestTime:
		s.result, err = readings.FindNewestTime(asked.Args, s.views, s.result[:0])
	case protocol.TaskDecision:
		s.result, err = txn.ReadDecision(asked.Args, s.open[0].Decision, s.result[:0])
	case protocol.TaskPending:
		s.result = s.result[:0]
		for i := 0; i < len(s.open) && err == nil; i++ {
			s.result, err = txn.ReadPending(s.open[i].Records, s.result)
		}
	case protocol.TaskExportLines, protocol.TaskExport:
		s.result, err = s.export(s.result[:0])
	case protocol.TaskPing:
	default:
		err = fmt.Errorf("a read asks for task %d, which this program does not know", asked.Task)
	}
	return resume, err
}

// meter charges each range for its own scan, and for an equal share of the rest. A read of very many
// charges only some, drawn at random, each for as many reads as it stands for.
func (s *scanner) meter(total time.Duration) {
	const mostCharged = 16
	s.work += total
	for i := range s.open {
		total -= s.open[i].elapsed
	}
	shared := max(total, 0) / time.Duration(len(s.open))
	first, stride := 0, (len(s.open)+mostCharged-1)/mostCharged
	if stride > 1 {
		first = rand.IntN(stride)
	}
	for i := first; i < len(s.open); i += stride {
		view := &s.open[i]
		s.server.config.Meter.RecordReads(view.local.Range.ID, s.query.Extent, view.span, view.elapsed+shared, stride)
	}
}
