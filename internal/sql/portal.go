package sql

import (
	"cmp"
	"context"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// IsQuery reports whether the statement only returns rows, and so can be opened.
func (p *Prepared) IsQuery() bool { return p.statement != nil && p.statement.isQuery }

// CanOpen reports whether a statement is a query, or the EXECUTE of one.
func (s *Session) CanOpen(p *Prepared) bool {
	if p.statement != nil && p.statement.executes != "" {
		p = s.statements[p.statement.executes]
	}
	return p != nil && p.IsQuery()
}

// Savepoints returns how many the transaction has.
func (s *Session) Savepoints() int { return len(s.transaction.savepoints) }

// Open is Execute for a query whose rows will be asked for later. It fixes what the query sees, and
// then suspends it as Suspend does, before anything is read or computed.
func (s *Session) Open(ctx context.Context, p *Prepared, args []types.Value, sink Sink, wait func(struct{}) bool) error {
	task := s.begin(ctx, p.source.Text)
	defer s.end(task)
	x := s.newExecution(task, p.source, sink)
	x.awaitFetch = wait
	x.continueFrom(p)
	return s.failed(s.executeInMessage(x, p, args))
}

// answer sends a query's rows. The error and the calls of a row belong to the fetch that reaches it.
func (x *execution) answer(p *program) (err error) {
	if p.feed != nil {
		held := x.session.Reserve(memory.Results)
		defer held.Release()
		if p, err = x.withChanges(p, &held); err != nil {
			return err
		}
	}
	compiled, env, _, err := x.runnable(p)
	if err != nil {
		return err
	}
	if err := x.pauseIfOpened(); err != nil {
		return err
	}
	defer x.holdForCalls(p)()
	env.Shares = x.held == nil && x.session.transaction.snapshot.Catalog == nil
	sink, ok := x.sink.(LimitedSink)
	if env.InParts = ok && sink.HasLimit(); !env.InParts {
		if vectors, ok := x.sink.(VectorSink); ok && vectors.TakesVectors() {
			x.vectors, env.Vectors = vectors, x
		}
		return compiled.Run(x.ctx, env, x.emit)
	}
	awaitRoom := func() error {
		x.session.held.noteIdle()
		defer func() { x.session.held.noteWork() }()
		return sink.AwaitRoom()
	}
	// Other queries look one row ahead, so that one whose rows have all been fetched ends at once.
	err = compiled.Run(x.ctx, env, func(rows [][]types.Value) error {
		if err := x.emit(rows); err != nil || !p.changesSession {
			return err
		}
		return awaitRoom()
	})
	if err == nil || x.ctx.Err() != nil {
		return err
	}
	return cmp.Or(awaitRoom(), err)
}

// pauseIfOpened holds an opened query's snapshot until its first fetch.
func (x *execution) pauseIfOpened() error {
	wait := x.awaitFetch
	if wait == nil {
		return nil
	}
	s := x.session
	x.awaitFetch, x.held = nil, s.hold(x.snapshot)
	s.held.noteIdle()
	defer func() { s.held.noteWork() }()
	err := s.Suspend(wait)
	x.started = time.Now()
	return err
}

// Suspend is for a Sink that lets other statements run before it returns. The statement's timeout
// starts anew afterwards. It returns ErrAbandoned if wait returns false.
func (s *Session) Suspend(wait func(struct{}) bool) error {
	task, x := s.task, s.running
	x.settleSequences(task)
	s.task, s.running = nil, nil
	if x.timer != nil {
		x.timer.Stop()
	}
	resumed := wait(struct{}{})
	s.task, s.running, s.rightsAreFresh = task, x, false
	if x.timer != nil {
		x.timer.Reset(x.timeout)
	}
	if !resumed {
		return ErrAbandoned
	}
	return x.reauthorize(x.role)
}

// settleSequences comes before other statements run, whose values must follow those that this one has shown. It leaves task paused.
func (x *execution) settleSequences(task *cpu.Task) {
	task.Pause()
	x.draws.Settle(x.ctx)
	task.Pause()
}

// startTimeout applies statement_timeout until stop is called.
func (x *execution) startTimeout() (stop func()) {
	if x.timeout = x.session.settings.current.Timeouts().Statement; x.timeout <= 0 {
		return func() {}
	}
	var cancel context.CancelCauseFunc
	x.ctx, cancel = context.WithCancelCause(x.ctx)
	x.timer = time.AfterFunc(x.timeout, func() {
		cancel(sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to statement timeout"))
	})
	return func() {
		x.timer.Stop()
		cancel(nil)
	}
}

// Footprint returns the memory that rows take.
func Footprint(rows [][]types.Value) (bytes int64) {
	for _, row := range rows {
		bytes += int64(types.RowFootprint(row))
	}
	return bytes
}
