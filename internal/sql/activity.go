package sql

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/parse"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// enlist shows a new session in pg_stat_activity, until it is closed.
func (s *Session) enlist() {
	caller := activity.Caller{Name: s.user, Token: s.isToken}
	if token := s.confirmed.Tokens[s.user]; s.isToken && token != nil {
		caller.TokenHash = token.Hash
	} else if user := s.confirmed.Users[s.user]; !s.isToken && user != nil {
		caller.UserID = user.ID
	}
	s.owner = caller.Owner()
	s.entry = s.engine.sessions.Add(caller, func(c *catalog.Catalog) bool { return s.role(c) != 0 })
	s.growing.User, s.reading.User = s.user, s.user
	s.changes, s.prepared = s.Reserve(memory.Transactions), s.Reserve(memory.Statements)
	s.entry.Update(s.state())
}

// ProcessID returns the value of pg_backend_pid, which is unique in the cluster.
func (s *Session) ProcessID() uint32 { return s.entry.PID() }

// CancelKey returns the secret with which the session's client can cancel its statement.
func (s *Session) CancelKey() []byte { return s.entry.Key() }

// Cancel ends the statement of a session on any node, if the key is that session's.
func (e *Engine) Cancel(ctx context.Context, pid uint32, key []byte) {
	_, _ = e.sessions.Send(ctx, activity.Signal{PID: pid, Key: key}) // The protocol has no reply.
}

// Attach lets the session be canceled and ended from outside.
func (s *Session) Attach(client activity.Client, address string) {
	s.address, s.sender = address, client
	s.entry.Attach(client, address)
}

// Reserve returns an empty reservation that counts as the session's.
func (s *Session) Reserve(use memory.Use) memory.Reservation { return s.entry.Memory.Reserve(use) }

// Pause gives up the running statement's core. A Sink calls it before it waits for its client.
func (s *Session) Pause() { s.task.Pause() }

// Yield lets other work run if the running statement has had its turn. It fails once that is canceled or has timed out.
func (s *Session) Yield() error {
	if err := s.task.Yield(); err != nil || s.running == nil {
		return err
	}
	return s.running.ctx.Err()
}

// TakeTurn waits until the node has time for a piece of a large input, and returns what ends the turn.
func (s *Session) TakeTurn(ctx context.Context) (end func()) {
	// After a cancel the input is still read, and the statement fails by itself.
	if s.task != nil {
		_ = s.task.Yield()
		return func() {}
	}
	s.task = new(cpu.Task)
	s.task.Reset(ctx, s.engine.config.CPU, s.user, cpu.CostlyWork)
	_ = s.task.Enter()
	return func() {
		s.task.Pause()
		s.task = nil
	}
}

// scan finds a text's first statement. A long text waits for its turn.
func (s *Session) scan(text string, source *parse.Statement) (next int, found bool, err error) {
	if len(text) >= largeTextBytes {
		defer s.Pause()
		err = s.task.Claim()
	}
	err = cmp.Or(err, types.CheckString(text))
	if err == nil {
		next, found = source.Scan(text, 0)
	}
	return next, found, err
}

// begin starts the work on a client's text. end must follow.
func (s *Session) begin(ctx context.Context, text string) *cpu.Task {
	if current := s.engine.config.Schema.Catalog(); current.Version != s.timeoutsVersion {
		s.timeouts, s.timeoutsVersion = current.TimeoutsOf(s.user, s.isToken), current.Version
	}
	s.textBytes, s.transaction.text = len(text), text
	now := time.Now()
	s.entry.Begin(text, now)
	s.task, s.resumed = s.engine.config.CPU.Start(ctx, s.user), cmp.Or(s.resumed, now)
	s.task.Trace = &s.trace
	return s.task
}

func (s *Session) end(task *cpu.Task) {
	task.End(!s.lastFailed)
	task.Recycle()
	s.task = nil
	s.chargeText()
	s.entry.End(s.state(), time.Now())
}

func (s *Session) state() activity.State {
	current, t := s.settings.current, &s.transaction
	state := activity.State{Application: current.Application, InTransaction: t.explicit || t.HasWork(), Failed: t.failed, IdleTimeout: activity.Inherited}
	if own := current.OwnTimeouts.IdleInTransaction; own != nil {
		state.IdleTimeout = *own
	}
	return state
}

// Sessions implements system.Session.
func (x *execution) Sessions() *activity.Registry {
	x.session.Pause()
	return x.session.engine.sessions
}

// Caller implements system.Session.
func (x *execution) Caller() (caller activity.Caller, isAdmin bool) {
	s := x.session
	if !s.rightsAreFresh {
		s.refreshRights(x.ctx)
	}
	return s.entry.Caller(), s.role(s.newestCatalog()) == catalog.AdminRole
}

// Warn implements system.Session.
func (x *execution) Warn(message string) { x.warn(pgerrcode.Warning, message) }

// Signal implements builtin.Signaler.
func (x *execution) Signal(pid uint32, terminate bool) (found bool, err error) {
	if err := x.CheckWanted(); err != nil {
		return false, err
	}
	signal := activity.Signal{PID: pid, Terminate: terminate}
	signal.From, signal.Admin = x.Caller()
	found, err = x.Sessions().Send(x.ctx, signal)
	if !found && err == nil {
		x.Warn(fmt.Sprintf("PID %d is not a PostgreSQL backend process", int32(pid)))
	}
	return found, err
}

// pausingWriter frees a statement's core while its writes wait for other nodes.
type pausingWriter struct{ backend.Writer }

func (w pausingWriter) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	cpu.From(ctx).Pause()
	return w.Writer.WriteReadings(ctx, readings, options)
}

func (w pausingWriter) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	cpu.From(ctx).Pause()
	return w.Writer.Save(ctx, mutations, by)
}

func (w pausingWriter) AwaitVisible(ctx context.Context, stamp topology.Stamp) error {
	cpu.From(ctx).Pause()
	return w.Writer.AwaitVisible(ctx, stamp)
}
