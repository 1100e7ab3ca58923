package sql

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/rules"
	"shoal/internal/sql/sequence"
	"shoal/internal/sql/settings"
	"shoal/internal/sql/system"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// execution is one run of one statement. It is the builtin.Session and the
// system.Session of the statement's queries.
type execution struct {
	*arrival
	session *Session
	ctx     context.Context
	source  *parse.Statement
	// shape is source without its literals.
	shape string
	// longInsert is set if source is run a row at a time.
	longInsert *parse.Rows
	// proposing is set meanwhile.
	proposing bool
	// returnsRows is set if the statement has a result.
	returnsRows bool
	// inKeyOrder has every read return its devices in order, so that no sort need hold them.
	inKeyOrder bool
	// only is set while a DELETE starts again for some devices.
	only *exec.Devices
	sink Sink
	// vectors is the sink again, while a query is answered.
	vectors VectorSink
	// last is set if an implicit transaction ends with this statement.
	last bool
	// first is set if no earlier statement of the transaction took a snapshot.
	first bool
	// timer ends the statement after timeout, unless it is nil.
	timer   *time.Timer
	timeout time.Duration
	// awaitFetch is set for a query that is opened, until its first fetch.
	awaitFetch func(struct{}) bool
	used
	// audited is what it has in the audit log, and draws what it has of sequences.
	audited audit.Statement
	draws   sequence.Draws

	snapshot backend.Snapshot
	// catalog includes the transaction's own changes.
	catalog *catalog.Catalog
	env     builtin.Env
	// heldSettings is set for the query of a cursor that has outlived its transaction. It sees those, and not the session's.
	heldSettings *settings.Values
	// written is what the times in the statement's text are read by.
	written moment
	// args holds the parameters and then the lifted literals.
	args []types.Value
	// parameters are as the client gave them, and executeText is that of the EXECUTE which did, if any.
	parameters  []types.Value
	executeText string
	// input is the rows of bind.InputTable.
	input [][]types.Value
	// change is the plan of an INSERT, UPDATE or DELETE, and kept the results of its bind.Change.Kept so far.
	change *change
	kept   map[int]*keptResult
	// feed is set once the statement has called shoal.changes, and mayFollow if that may go on for ever.
	feed      *feedCall
	mayFollow bool
	// overlays is set for a long INSERT.
	overlays *overlays
	// building has the indexes that it may have stored ahead. They are unfinished until it commits.
	building []rules.Demands
	// saved is set once the statement has committed by itself.
	saved bool

	// unsentColumns are held back until a guessed snapshot is confirmed.
	unsentColumns []Column

	// planning is the memory of a large statement's tree and plan.
	planning memory.Reservation
	runEnv   exec.Env
	// rows counts those returned or changed.
	rows int64
	// held is set once the result is long enough to hold the snapshot.
	held *hold
	// writes is set once the statement has needed more than the right to read.
	writes bool
}

// continueFrom gives one deadline to the preparing of a statement and to a run that follows at
// once. Drivers send them as one call, though some wait for a reply in between.
func (x *execution) continueFrom(p *Prepared) {
	const atOnce = 250 * time.Millisecond
	if p.age > 0 && x.started.Sub(p.describedAt) < atOnce {
		x.inherited = max(p.age, p.waited)
		backend.TimesheetOf(x.ctx).Waited.Add(int64(p.waited))
	}
	p.age, p.waited = 0, 0
}

func (x *execution) config() *Config { return &x.session.engine.config }

// describe plans a statement that is being prepared.
func (x *execution) describe(p *Prepared) (err error) {
	defer contain(&err)
	defer x.planning.Release()
	defer x.startTimeout()()
	if err = x.plan(p); err == nil {
		err = x.fixTimes(p)
	}
	if err = x.withCause(err); err != nil {
		x.observe(p, err)
		return err
	}
	p.Parameters, p.Columns, p.described = p.statement.parameters, x.columns(p.statement), true
	p.age, p.waited, p.describedAt = x.Age(), time.Duration(backend.TimesheetOf(x.ctx).Waited.Load()), time.Now()
	return nil
}

func (x *execution) columns(s *statement) []Column {
	if s.borrowedColumns != nil {
		return s.borrowedColumns(x.session)
	}
	return s.columns
}

// contain turns a bug in one statement into its error, so that the node lives on.
func contain(err *error) {
	if cause := recover(); cause != nil {
		*err = sqlstate.FromPanic(cause)
	}
}

// execute runs a statement, and tells the sink if it succeeds.
func (x *execution) execute(p *Prepared, args []types.Value) error {
	defer x.startTimeout()()
	x.session.running, x.session.rightsAreFresh = x, false
	defer func() { x.session.running = nil }()
	t := &x.session.transaction
	unsaved := t.HasWork()
	x.session.held.noteWork()
	defer x.endHold()
	ctx, task := x.ctx, x.session.task
	x.draws.Begin(x.source, &x.session.message.drawn)
	tag, err := x.planAndRun(p, args)
	x.session.noteForAdvisory(err)
	if x.saved {
		x.session.Pause()
		x.ctx, x.session.task = ctx, task
		if err != nil && !errors.Is(err, ErrAbandoned) {
			err = sqlstate.Partly("the statement was committed", err)
		}
	}
	x.draws.End(x.ctx, x.source, &x.session.message.drawn, err)
	t.sink = x.sink
	if x.last && (err == nil || errors.Is(err, ErrAbandoned)) {
		err = cmp.Or(x.session.Sync(x.ctx), err)
	}
	if err != nil {
		x.dropBuilding(err)
	}
	x.writes = x.writes || unsaved && !t.HasWork()
	err = x.withCause(err)
	x.observe(p, err)
	x.auditOutcome(err)
	switch {
	case errors.Is(err, ErrAbandoned):
		return err
	case err != nil:
		return x.plants.Redact(err)
	}
	return x.sink.Complete(tag)
}

// withCause replaces a cancellation with the reason for it.
func (x *execution) withCause(err error) error {
	if sqlstate.Is(err, sqlstate.Canceled) {
		if cause, ok := errors.AsType[*sqlstate.Error](context.Cause(x.ctx)); ok {
			return cause
		}
	}
	return err
}

// noteSaved says that the statement has committed. From then on it cannot be canceled, since its
// client would take that for a rollback, and may never get its rows again.
func (x *execution) noteSaved() {
	s := x.session
	s.Pause()
	s.task = s.task.Fork(context.WithoutCancel(x.ctx))
	x.saved, x.ctx = true, s.task
}

func (x *execution) planAndRun(p *Prepared, args []types.Value) (tag string, err error) {
	defer contain(&err)
	defer x.planning.Release()
	if err := x.shed(p); err != nil {
		return "", err
	}
	if x.awaitFetch == nil && x.guess(p) {
		tag, err = x.runGuessed(p, args)
		if !errors.Is(err, backend.ErrWrongGuess) {
			return tag, err
		}
	}
	if err := x.plan(p); err != nil {
		return "", err
	}
	if columns := x.columns(p.statement); p.described && p.statement.borrowedColumns != nil && columns != nil && !slices.Equal(columns, p.Columns) {
		return "", errResultChanged()
	} else if !p.described && columns != nil {
		if err := x.sink.Columns(columns); err != nil {
			return "", err
		}
	}
	return x.runUnlocked(p, args)
}

// planAtSnapshot brings p's plan up to date, and takes a snapshot if it needs one.
func (x *execution) planAtSnapshot(p *Prepared) error {
	t := &x.session.transaction
	x.catalog = cmp.Or(t.Catalog, x.config().Schema.Catalog())
	err := x.replan(p)
	switch {
	case t.failed && (err != nil || !p.statement.endsTransaction):
		return sqlstate.Errorf(pgerrcode.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	case sqlstate.Is(err, sqlstate.PastLimit):
		return err
	case err == nil && p.statement.needs == bind.NeedsNothing && !p.statement.readsTime && !x.fixesSnapshot(p.statement) && x.takeOwnTime(p.statement):
		return nil
	}
	// Even an error may be due to a catalog that is out of date.
	if x.snapshot.Catalog == nil {
		var failure error
		x.snapshot, failure = x.session.snapshot(x.ctx, x.started)
		if err == nil && p.statement.needs <= bind.WantsClock && sqlstate.Is(failure, sqlstate.Unavailable) && x.takeOwnTime(p.statement) {
			x.warn(sqlstate.Unavailable, "the cluster clock has no majority, so this node's catalog may be out of date")
			return nil
		}
		if failure != nil {
			// err may be wrong, and the node cannot find out.
			return failure
		}
	}
	current, clash := x.snapshotCatalog()
	if clash != nil || current == x.catalog || t.Catalog == nil && current.Version == x.catalog.Version {
		return cmp.Or(clash, err)
	}
	x.catalog = current
	return x.replan(p)
}

// fixesSnapshot reports whether a statement is to take the snapshot that later ones will read.
func (x *execution) fixesSnapshot(s *statement) bool {
	t := &x.session.transaction
	return s.holdsQuery && !t.queried && (t.explicit || !x.last) && x.session.keepsSnapshot()
}

// takeOwnTime dates a statement without a snapshot, and reports whether that will do. A
// node that has just started has no time until it has heard from the clock's keepers.
func (x *execution) takeOwnTime(s *statement) bool {
	x.snapshot.Now = x.Clock()
	return x.snapshot.Now != 0 || !s.readsTime
}

func (x *execution) replan(p *Prepared) error {
	p.source.Path, p.source.Limited = x.SearchPath(), x.isLimited()
	if p.statement != nil && p.statement.isForSenderOf(p.source) && p.statement.fits(x.catalog) {
		return nil
	}
	declared := p.declared
	if p.described {
		declared = p.Parameters
	}
	var s *statement
	var err error
	if p.rows != nil {
		var first parse.Statement
		p.rows.Select(0, &first)
		s, err = x.rowStatement(&first, declared)
	} else if s = x.session.engine.cache.find(x.catalog, p.source, declared); s == nil {
		defer x.session.Pause()
		if err := x.session.admitPlanning(p.source, &x.planning); err != nil {
			return err
		}
		s, err = x.session.engine.statement(plan.NewEffort(x.ctx, &x.planning), x.catalog, p.source, declared)
	}
	if err != nil {
		return err
	}
	if p.described && !slices.Equal(x.columns(s), p.Columns) {
		return errResultChanged()
	}
	if p.keepers > 0 {
		if err := x.session.keepPlan(p, s); err != nil {
			return err
		}
	}
	p.statement = s
	return nil
}

// errResultChanged has the routine at which drivers prepare the statement anew and run it again, so nothing of it may have run.
func errResultChanged() error {
	return &sqlstate.Error{Code: pgerrcode.FeatureNotSupported, Message: "cached plan must not change result type", Routine: revalidation}
}

const revalidation = "RevalidateCachedQuery"

// IsResultChanged reports whether a prepared statement was not run because its columns are no longer those that were described.
func IsResultChanged(err error) bool { return err != nil && sqlstate.From(err).Routine == revalidation }

func (x *execution) run(p *Prepared, args []types.Value) (tag string, err error) {
	if err := x.checkRestored(p.statement); err != nil {
		return "", err
	}
	s := p.statement
	if len(args) != len(s.parameters) {
		return "", sqlstate.Errorf(pgerrcode.UndefinedParameter, "the statement has %d parameters, and %d were given", len(s.parameters), len(args))
	}
	if err := x.admit(s); err != nil {
		return "", err
	}
	if x.mayMissRevocation(s) {
		x.session.refreshRights(x.ctx)
	}
	x.first = x.first || !x.session.transaction.queried
	if s.role.Writes() || x.session.transaction.hasBegun() {
		x.sheet.Begun.Store(true)
	}
	x.session.join(x.snapshot, s.readsTime)
	if err := x.authorizeWith(s.role, s.smallReads); err != nil {
		return "", err
	}
	if s.usesTables && x.snapshot.Catalog != nil {
		// The table that has taken such a one's name lacks the transaction's own writes.
		t, stored := &x.session.transaction, x.snapshot.Catalog
		if err := cmp.Or(backend.CheckTables(stored, t.Writes.Tables...), backend.CheckNames(t.named, stored, t.Writes.Tables...), t.sequences.Check(stored)); err != nil {
			return "", err
		}
		t.named = stored
	}
	if err := x.checkFresh(s.refreshed...); err != nil {
		return "", err
	}
	x.env.Now, x.env.StatementStart = cmp.Or(x.session.transaction.started, x.snapshot.Now), x.snapshot.Now
	x.env.Zone, x.env.Session = x.session.Zone(), x
	if x.written = p.written; !p.described {
		x.written = moment{x.env.Now, x.env.Zone}
	}
	x.source, x.longInsert, x.parameters, x.returnsRows = p.source, p.rows, args, s.columns != nil
	x.shape, x.audited.Tables = s.shape, s.changedTables
	if err := x.Audit(s.audited); err != nil {
		return "", err
	}
	if p.rows != nil {
		return s.run(x)
	}
	x.args = append(slices.Grow(x.args[len(x.args):], len(args)+len(x.source.Literals)), args...)
	if x.args, err = x.appendLiterals(x.args, &s.literals, x.source); err != nil {
		return "", err
	}
	return s.run(x)
}

// admit fails if the session has lost what a statement relies on: its client, or an advisory lock.
func (x *execution) admit(s *statement) error {
	if !s.endsTransaction {
		if err := x.session.checkAdvisory(); err != nil {
			return err
		}
	}
	if s.changes {
		return x.CheckWanted()
	}
	return nil
}

// emit sends rows of the result.
func (x *execution) emit(rows [][]types.Value) error {
	if err := x.beforeRows(len(rows)); err != nil {
		return err
	}
	defer x.session.held.noteWork()
	return x.sink.Rows(rows)
}

// Vectors implements exec.VectorSink.
func (x *execution) Vectors(columns []*types.Vector, picked []int32, n int) error {
	if err := x.beforeRows(n); err != nil {
		return err
	}
	defer x.session.held.noteWork()
	return x.vectors.Vectors(columns, picked, n)
}

// beforeRows checks that so many more may be sent, which the client may then take any time over.
func (x *execution) beforeRows(n int) error {
	if err := x.confirm(); err != nil {
		return err
	}
	if err := x.authorizeMoreRows(); err != nil {
		return err
	}
	x.rows += int64(n)
	x.holdForResult()
	x.session.held.noteIdle()
	return nil
}

func (x *execution) notice(format string, args ...any) {
	if !x.session.settings.current.HidesNotices {
		x.sink.Notice("NOTICE", sqlstate.Errorf(pgerrcode.SuccessfulCompletion, format, args...))
	}
}

func (x *execution) warn(code sqlstate.Code, message string) {
	if x.sink != nil && !x.session.settings.current.HidesWarnings {
		x.sink.Notice("WARNING", &sqlstate.Error{Code: code, Message: message})
	}
}

// Context implements system.Session.
func (x *execution) Context() context.Context { return x.ctx }

// Admin implements system.Session.
func (x *execution) Admin() backend.Admin { return x.config().Admin }

// ChangeCatalog implements system.Session.
func (x *execution) ChangeCatalog(edit func(*catalog.Catalog) error) error {
	return x.changeCatalog(x.ctx, edit)
}

// changeCatalog stores an edit, unless the statement has been given up or has lost a lock by the version that the edit follows.
func (x *execution) changeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	wanted := func() error { return x.session.checkWanted(ctx) }
	return x.tidyCatalog(backend.WhileWanted(ctx, wanted), func(c *catalog.Catalog) error {
		if err := edit(c); err != nil {
			return err
		}
		return cmp.Or(x.session.author(nil).CheckClaims(c), wanted())
	})
}

// tidyCatalog stores an edit whether or not the statement is still wanted. It is for taking back what that has begun.
// It waits a little for the transactions that are in its way.
func (x *execution) tidyCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	s := x.session
	s.recent = sharedSnapshot{}
	return commit.AwaitClaims(ctx, func() error {
		return x.config().Schema.ChangeCatalog(ctx, s.asRole(x.role, commit.Unclaimed(s.transaction.Pending.Holder(), edit)))
	})
}

// SafeNow implements system.Session.
func (x *execution) SafeNow() (int64, error) {
	snapshot, err := x.config().Reader.Snapshot(x.ctx)
	return snapshot.SafeNow, err
}

// AgreedNow implements system.Session.
func (x *execution) AgreedNow() (int64, error) {
	snapshot, err := x.config().Reader.Snapshot(x.ctx)
	if apart := time.Duration(snapshot.Now-snapshot.SafeNow) * time.Microsecond; err == nil && apart > time.Minute {
		err = sqlstate.Errorf(sqlstate.Unavailable, "the wall clocks of the keepers that answer are %v apart; put the wrong one right, or start another keeper", apart.Round(time.Second))
	}
	return snapshot.SafeNow, err
}

// Catalog implements builtin.Session.
func (x *execution) Catalog() *catalog.Catalog { return x.catalog }

// ClusterViews implements builtin.Session.
func (*execution) ClusterViews() map[string][]catalog.Column { return system.Columns() }

// User implements builtin.Session.
func (x *execution) User() string { return x.session.user }

// ProcessID implements builtin.Session.
func (x *execution) ProcessID() uint32 { return x.session.ProcessID() }

// Clock implements builtin.Session.
func (x *execution) Clock() int64 { return x.config().Schema.Now() }

// Sleep implements builtin.Session.
func (x *execution) Sleep(d time.Duration) error {
	x.session.recent = sharedSnapshot{}
	cpu.From(x.ctx).Pause()
	select {
	case <-time.After(d):
		if x.role.Writes() {
			return x.reauthorize(x.role)
		}
		return nil
	case <-x.ctx.Done():
		return x.ctx.Err()
	}
}

func (x *execution) visibleSettings() *settings.Values {
	return cmp.Or(x.heldSettings, x.session.settings.current)
}

// SearchPath implements builtin.Session.
func (x *execution) SearchPath() pgcatalog.SearchPath { return x.visibleSettings().Path }

// Settings implements builtin.Session.
func (x *execution) Settings() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for name, value := range x.visibleSettings().All() {
			if !yield(name, value) {
				return
			}
		}
		settings.Cluster(x.catalog)(yield)
	}
}

// Setting implements builtin.Session.
func (x *execution) Setting(name string) (value string, ok bool) {
	if strings.HasPrefix(name, settings.ClusterPrefix) {
		return settings.GetCluster(x.catalog, name)
	}
	return x.visibleSettings().Get(name)
}
