package sql

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/backup"
	"shoal/internal/sql/growth"
	"shoal/internal/sql/load"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/sequence"
	"shoal/internal/sql/settings"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/waits"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	maxPreparedStatements = 10_000
	maxPreparedWeight     = 16 << 20
)

// Session is one client's connection. A statement is canceled
// through its context, and a cause that is a *sqlstate.Error is what the client gets.
// Every error that its methods return has already failed the transaction.
type Session struct {
	// console and polls are as MarkConsole says.
	console, polls bool
	restore        backup.Restore
	advisory       map[string]*advisoryLock
	// deadline is by when its writes and commits must begin.
	deadline backend.Deadline
	// rounded is what parsing has rounded in the running statement's parameters.
	rounded load.RoundedIntegers
	// sender is nil unless a client is attached.
	sender backend.Sender
	// address is the client's.
	address string

	engine  *Engine
	user    string
	isToken bool
	role    roleFunc
	entry   *activity.Entry
	// owner marks the session's statements, and trace gathers the waits of the next to end. See observe.go for the rest.
	owner               string
	trace               waits.Trace
	input               input
	resumed, clientWait time.Time
	lastFailed          bool
	// task and running are those of the statement which is running.
	task    *cpu.Task
	running *execution
	// textBytes is the length of the client's whole text, which any part of it keeps in memory.
	textBytes int
	// loginInDoubt, which role shares, is nil once the password is known to have been current.
	loginInDoubt *atomic.Bool
	// confirmed is the catalog that the role was last confirmed in. rightsAreFresh says that
	// the running statement has done so.
	confirmed      *catalog.Catalog
	rightsAreFresh bool
	rights         rights
	// changes is the memory of the transaction's writes, and prepared that of statements.
	changes, prepared memory.Reservation
	// These are its places in the engine's lines.
	growing, reading growth.Place
	// timeouts are those of the session's user, as of that version of the catalog.
	timeouts        catalog.Timeouts
	timeoutsVersion uint64

	// startup is what RESET returns to, and reported what the client was last told.
	startup, reported *settings.Values
	settings          sessionSettings
	transaction       transaction

	message message
	// ahead may be nil.
	ahead Lookahead
	taken sequence.Taken
	// held has the snapshots that are in lasting use.
	held holds

	statements     map[string]*Prepared
	preparedWeight int
	scanned        parse.Statement

	// pipelined is set once the caller reports what it receives. Then recent holds what was
	// asked for after the last input arrived and after the session's last commit.
	pipelined    bool
	recent       sharedSnapshot
	tookSnapshot bool
}

// sharedSnapshot is a snapshot that several statements may use while it is young.
type sharedSnapshot struct {
	// taken has no Catalog until it is known. prefetched, unless it is nil, will give it.
	taken      backend.Snapshot
	prefetched backend.SnapshotFunc
	since      time.Time
}

// Prepared is a prepared statement. It belongs to its session.
type Prepared struct {
	Parameters []types.Type
	// Columns is nil if the statement returns no rows.
	Columns []Column

	// source is nil if the text held no statement.
	source *parse.Statement
	// rows is set if source is a long INSERT. Then statement is the plan of its first row.
	rows     *parse.Rows
	declared []types.Type
	// statement is the newest plan.
	statement *statement
	// described is set if the client may know Parameters and Columns. Otherwise the sink
	// is told the columns.
	described bool
	weight    int
	// written is when and in which zone it was described.
	written moment
	// bytes and the plan charged count toward the budget while a name or a portal keeps the statement.
	bytes   int64
	charged *statement
	keepers int
	// age and waited are those of the preparing's deadline when that ended, at describedAt.
	age, waited time.Duration
	describedAt time.Time
}

// Run runs the statements of a simple-protocol query, up to the first that fails.
// Unless they say otherwise, they are one transaction.
func (s *Session) Run(ctx context.Context, text string, sink Sink) error {
	task := s.begin(ctx, text)
	defer s.end(task)
	return s.run(task, text, sink)
}

func (s *Session) run(ctx context.Context, text string, sink Sink) error {
	s.CloseStatement("")
	source := &s.scanned
	source.Borrow()
	defer source.Release()
	next, found, err := s.scan(text, source)
	if err != nil {
		return s.failed(err)
	}
	if !found {
		s.task.Keep()
		return s.runEmpty(ctx, sink, true)
	}
	later, err := s.checkSyntax(text, next)
	if err != nil {
		return s.failed(err)
	}
	s.Expect(1 + later)
	defer s.SetLookahead(nil)
	for ; found; next, found = source.Scan(text, next) {
		if later > 0 {
			s.SetLookahead(&restOfText{source, text, next})
		}
		x := s.newExecution(ctx, source, sink)
		x.last = parse.SkipEmpty(text, next) == len(text)
		if err := s.executeInMessage(x, &Prepared{source: source, rows: source.Rows()}, nil); err != nil {
			return s.failed(locate(err, text[:source.Offset]))
		}
	}
	return nil
}

// checkSyntax parses the later statements of a text, so that none runs if one is malformed, and counts them.
func (s *Session) checkSyntax(text string, from int) (count int, _ error) {
	if parse.SkipEmpty(text, from) == len(text) {
		return 0, nil
	}
	var source parse.Statement
	var held memory.Reservation
	defer held.Release()
	defer s.Pause()
	for from, found := source.Scan(text, from); found; from, found = source.Scan(text, from) {
		count++
		if s.engine.cache.knows(source.Shape) {
			continue
		}
		if rows := source.Rows(); rows != nil {
			if err := s.checkRows(rows, &held); err != nil {
				return 0, err
			}
			continue
		}
		if err := s.admitPlanning(&source, &held); err != nil {
			return 0, err
		}
		if _, err := parseWithin(&held, &source); err != nil {
			return 0, locate(err, text[:source.Offset])
		}
	}
	return count, nil
}

// checkRows parses one row of each shape that a long INSERT has.
func (s *Session) checkRows(rows *parse.Rows, held *memory.Reservation) error {
	var row parse.Statement
	seen, pacer := map[string]bool{}, cpu.Pacer{Task: s.task}
	for i := range rows.Len() {
		pacer.Step()
		if rows.Select(i, &row); seen[string(row.Shape)] {
			continue
		}
		if len(seen) == maxRowShapes {
			clear(seen)
		}
		if seen[string(row.Shape)] = true; s.engine.cache.knows(row.Shape) {
			continue
		}
		if err := s.admitPlanning(&row, held); err != nil {
			return err
		}
		if _, err := parseWithin(held, row.Rebuilt()); err != nil {
			return withoutPosition(err)
		}
	}
	return nil
}

// maxRowShapes bounds the shapes that checkRows remembers.
const maxRowShapes = 256

// locate makes an error's position count the text before its statement too.
func locate(err error, before string) error {
	coded, ok := errors.AsType[*sqlstate.Error](err)
	if !ok || coded.Position == 0 {
		return err
	}
	located := *coded
	located.Position += parse.Position(before, len(before)) - 1
	return &located
}

func (s *Session) runEmpty(ctx context.Context, sink Sink, last bool) error {
	if last {
		if err := s.Sync(ctx); err != nil {
			return err
		}
	}
	return sink.Complete("")
}

// Prepare plans a statement and keeps it under a name. The empty name can be used again
// without closing it. Parameter types that are missing or types.Unknown are inferred.
func (s *Session) Prepare(ctx context.Context, name, text string, parameterTypes []types.Type) (*Prepared, error) {
	task := s.begin(ctx, text)
	defer s.end(task)
	prepared, err := s.prepare(task, name, text, parameterTypes)
	return prepared, s.failed(err)
}

func (s *Session) prepare(ctx context.Context, name, text string, parameterTypes []types.Type) (*Prepared, error) {
	if name == "" {
		s.CloseStatement(name)
	} else if s.statements[name] != nil {
		return nil, sqlstate.Errorf(pgerrcode.DuplicatePreparedStatement, "prepared statement %q already exists", name)
	}
	p, source := &Prepared{weight: len(name) + len(text), declared: slices.Clone(parameterTypes)}, &parse.Statement{}
	if len(s.statements) >= maxPreparedStatements || name != "" && s.preparedWeight+p.weight > maxPreparedWeight {
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "a session can have %d prepared statements, of %d bytes in all", maxPreparedStatements, maxPreparedWeight)
	}
	source.Grow(len(text))
	next, found, err := s.scan(text, source)
	if err != nil {
		return nil, err
	}
	if found {
		if parse.SkipEmpty(text, next) < len(text) {
			return nil, sqlstate.Errorf(pgerrcode.SyntaxError, "cannot insert multiple commands into a prepared statement")
		}
		p.source, p.rows = source, source.Rows()
		x := s.newExecution(ctx, source, nil)
		if err := s.inMessage(x, func() error { return x.describe(p) }); err != nil {
			return nil, locate(err, text[:source.Offset])
		}
		x.recycle(p)
	}
	if err := s.chargePrepared(p, source); err != nil {
		return nil, err
	}
	s.statements[strings.Clone(name)], s.preparedWeight = p, s.preparedWeight+p.weight
	return p, nil
}

// Statement returns the prepared statement with the given name.
func (s *Session) Statement(name string) (*Prepared, error) {
	if p := s.statements[name]; p != nil {
		return p, nil
	}
	return nil, s.failed(sqlstate.Errorf(pgerrcode.InvalidSQLStatementName, "prepared statement %q does not exist", name))
}

// CloseStatement forgets a prepared statement, if there is one with the given name.
func (s *Session) CloseStatement(name string) {
	if p := s.statements[name]; p != nil {
		s.preparedWeight -= p.weight
		s.Release(p)
		delete(s.statements, name)
	}
}

// Execute runs a prepared statement with a value for each of its parameters. It may
// keep their strings. Outside a transaction block, its changes wait for Sync.
func (s *Session) Execute(ctx context.Context, p *Prepared, args []types.Value, sink Sink) error {
	return s.execute(ctx, p, args, sink, false)
}

// ExecuteAndSync is Execute followed by Sync. It lets a statement that is a whole
// transaction stream its writes, and be worked out again if it meets a conflict.
func (s *Session) ExecuteAndSync(ctx context.Context, p *Prepared, args []types.Value, sink Sink) error {
	return s.execute(ctx, p, args, sink, true)
}

func (s *Session) execute(ctx context.Context, p *Prepared, args []types.Value, sink Sink, last bool) error {
	if p.source == nil {
		return s.runEmpty(ctx, sink, last)
	}
	task := s.begin(ctx, p.source.Text)
	defer s.end(task)
	x := s.newExecution(task, p.source, sink)
	x.last = last
	x.continueFrom(p)
	return s.failed(s.executeInMessage(x, p, args))
}

// Sync commits what has run since the last Sync, unless a transaction block is open.
func (s *Session) Sync(ctx context.Context) error {
	ctx = s.endMessage(ctx)
	if s.transaction.explicit {
		return nil
	}
	if s.transaction.HasWork() {
		defer func() { s.entry.Update(s.state()) }()
	}
	return s.commit(ctx)
}

// Close rolls back the transaction, which frees its memory and stops its cursors.
func (s *Session) Close() {
	s.rollback()
	s.unlockAllAdvisory(0)
	s.transaction.closeCursors(everyCursor)
	s.releaseUnused()
	for name := range s.statements {
		s.CloseStatement(name)
	}
	s.EndInput()
	s.entry.Remove()
}

// Fail fails the transaction, after an error that the caller raised itself.
func (s *Session) Fail() {
	if s.transaction.explicit {
		if s.transaction.failed = true; len(s.transaction.savepoints) == 0 {
			s.abandonPending(0)
		}
	} else {
		s.rollback()
	}
	s.entry.Update(s.state())
}

// failed fails the transaction if err says so, and returns err.
func (s *Session) failed(err error) error {
	if err != nil && !errors.Is(err, ErrAbandoned) {
		s.Fail()
	}
	if sqlstate.Is(err, sqlstate.Unavailable) {
		// Those that wait for their turn may need the same range, and must be refused in time.
		s.engine.growth.OpenFor(backend.RefusalLimit)
		s.engine.inputs.OpenFor(backend.RefusalLimit)
	}
	if full := s.engine.config.DiskFull; sqlstate.Is(err, sqlstate.Unavailable) && full != nil && full() {
		return sqlstate.Errorf(sqlstate.Unavailable, "this node's disk is full, and its reserve is used up; %v", err)
	}
	return backend.ExplainWait(err, s.engine.config.DescribeWait)
}

// StatementChanges reports whether the statement that is completing has made changes which a rollback would undo.
// A query's calls of the functions of shoal act at once.
func (s *Session) StatementChanges() bool {
	x := s.running
	return x != nil && (x.change != nil || x.writes && !x.returnsRows && s.transaction.HasWork())
}

// Status returns the state of the session's transaction.
func (s *Session) Status() TransactionStatus {
	switch {
	case s.transaction.failed:
		return FailedTransaction
	case s.transaction.explicit:
		return InTransaction
	}
	return Idle
}

// Zone returns the time zone in which the client reads and writes timestamps.
func (s *Session) Zone() *types.Zone { return s.settings.current.Zone }

// ReportParameters passes on the parameters that clients track: all of them the first
// time, and then those that have changed.
func (s *Session) ReportParameters(report func(name, value string)) {
	if current := s.settings.current; current != s.reported {
		current.Report(s.reported, report)
		s.reported = current
	}
}

// Received tells the session that more input has arrived. A caller that calls it once
// must do so after every read from the client. Statements that had all arrived before
// a snapshot was asked for can then share it. If prefetched is not nil, it is such a
// snapshot, and no statement has run since it was asked for.
func (s *Session) Received(prefetched backend.SnapshotFunc) {
	s.pipelined, s.recent = true, sharedSnapshot{prefetched: prefetched, since: time.Now()}
	s.tookSnapshot = false
}

// TookSnapshot reports whether a new one has been needed since the last input.
func (s *Session) TookSnapshot() bool { return s.tookSnapshot }

// maxSharedAge keeps a statement's snapshot fresh when it waited behind a slow one.
const maxSharedAge = 20 * time.Millisecond

// snapshot returns the snapshot for a statement that started at the given time.
func (s *Session) snapshot(ctx context.Context, started time.Time) (backend.Snapshot, error) {
	if s.transaction.snapshot.Catalog != nil {
		return s.transaction.snapshot, nil
	}
	return s.freshSnapshot(ctx, started)
}

// freshSnapshot returns one that holds all that was acknowledged before the statement arrived.
func (s *Session) freshSnapshot(ctx context.Context, started time.Time) (backend.Snapshot, error) {
	if s.tookSnapshot = true; started.Sub(s.recent.since) >= maxSharedAge {
		s.recent = sharedSnapshot{}
	}
	if s.recent.taken.Catalog != nil {
		return s.recent.taken, nil
	}
	take := s.recent.prefetched
	if take == nil {
		take = s.engine.config.Reader.Snapshot
	}
	snapshot, err := take(ctx)
	if err == nil && s.loginInDoubt != nil && s.role(snapshot.Catalog) != 0 {
		s.loginInDoubt.Store(false)
		s.loginInDoubt = nil
	}
	s.recent = (sharedSnapshot{})
	if err == nil && s.pipelined {
		s.recent = sharedSnapshot{taken: snapshot, since: time.Now()}
	}
	return snapshot, err
}
