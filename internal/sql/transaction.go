package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/sequence"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const maxSavepoints = 1000

// transaction is a session's open transaction. The zero value is none.
type transaction struct {
	// open is set from the first statement on, and explicit from BEGIN on.
	open, explicit, failed bool
	// started is the value of now(), or 0 while no statement has read the clock.
	started int64
	// queried is set once a statement has taken a snapshot. The first is kept in
	// snapshot if the isolation level asks for that.
	queried  bool
	snapshot backend.Snapshot
	held     *hold
	// settingsBefore is what a rollback restores.
	settingsBefore *settings.Values
	savepoints     []savepoint
	cursors        []*cursor
	// role has all the rights that its statements have needed.
	role      catalog.Role
	heldBytes int
	// copyBytes is what the commit will take besides.
	copyBytes int
	// foundBytes is the part of heldBytes for the stored rows that its last change has met.
	foundBytes int
	// named is a stored catalog in which the tables that it has written have the names by which it did so.
	named   *catalog.Catalog
	audited audit.Transaction
	// text is the client's text that is running, and keepsText says that changes came from it.
	// keptTexts holds the earlier such texts, by their memory.
	text      string
	keepsText bool
	keptTexts map[*byte]bool
	// steps are the statements that changed rows. rigid is set instead once the client
	// may know something of a row that the commit does not check.
	steps []step
	rigid bool
	// upserts is set once a statement with ON CONFLICT has written a table that has rules.
	upserts   bool
	deferrals deferrals
	// read lists the stored tables that its statements have read.
	read      []catalog.TableID
	sequences sequence.Used
	// deadline, unless it is nil, takes the place of the session's.
	deadline *backend.Deadline
	// lostLock is the error of an advisory lock that has passed on. What was read or written before any savepoint may rest on that.
	lostLock error
	// sink is that of its last statement.
	sink Sink
	commit.Work
}

type savepoint struct {
	name        string
	settings    sessionSettings
	writes      commit.WriteMark
	definitions commit.Definitions
	deferrals   deferrals
}

// join makes a statement part of the transaction, and starts one if none is open.
// The snapshot has only a time if the statement needs no more.
func (s *Session) join(snapshot backend.Snapshot, readsTime bool) {
	t := &s.transaction
	if !t.open {
		t.open, t.settingsBefore = true, s.settings.lasting
	}
	// The node's own time may lag, so it counts only once a statement has shown it.
	if snapshot.Catalog != nil || readsTime {
		t.started = cmp.Or(t.started, snapshot.Now)
	}
	if !t.queried && snapshot.Catalog != nil {
		t.queried = true
		if s.keepsSnapshot() {
			t.snapshot, t.held = snapshot, s.hold(snapshot)
		}
	}
}

// Now returns the transaction's now(), for an argument that needs it before its statement runs. It fixes no snapshot.
func (s *Session) Now(ctx context.Context) (int64, error) {
	if s.transaction.started == 0 {
		began := time.Now()
		snapshot, err := s.freshSnapshot(backend.WithArrival(ctx, backend.ArrivedAt(began)), began)
		if err != nil {
			return 0, err
		}
		s.join(backend.Snapshot{Now: snapshot.Now}, true)
	}
	return s.transaction.started, nil
}

// keepsSnapshot reports whether the isolation level gives the transaction one snapshot.
func (s *Session) keepsSnapshot() bool {
	level := s.settings.current.Isolation
	return level == settings.RepeatableRead || level == settings.Serializable
}

// alone reports whether the statement is all that its transaction writes, and that
// transaction ends with it, so that it can write directly.
func (x *execution) alone() bool {
	t := &x.session.transaction
	return x.last && !t.explicit && t.snapshot.Catalog == nil && !t.HasWork()
}

// aloneWithReadings is alone for a statement that writes only readings. A commit checks none of those
// against its snapshot, so the isolation level makes no difference if that snapshot is the statement's own.
func (x *execution) aloneWithReadings() bool {
	t := &x.session.transaction
	return x.alone() || x.first && x.last && !t.explicit && !t.HasWork()
}

func (x *execution) checkWritable(command string) error {
	switch current := x.session.settings.current; {
	case current.ReadOnly:
		return sqlstate.Errorf(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	case current.Isolation == settings.Serializable:
		return sqlstate.NotSupported("writing in a SERIALIZABLE transaction")
	}
	return nil
}

func (s *Session) rollback() {
	s.transaction.audited.Rollback(s.actor())
	if s.transaction.open {
		before := s.transaction.settingsBefore
		s.settings = sessionSettings{before, before}
		s.endTransaction()
	}
}

// commit ends the transaction, whether or not its work can be saved.
func (s *Session) commit(ctx context.Context) error {
	t := &s.transaction
	if t.HasWork() {
		if backend.TimesheetOf(ctx) == nil {
			ctx = backend.Afresh(ctx)
		}
		err := s.auditedCommit(ctx, func() error {
			defer backend.TimesheetOf(ctx).Snapshot.Store(nil)
			if err := s.confirmCommit(ctx); err != nil {
				return err
			}
			if err := s.checkWanted(ctx); err != nil {
				return err
			}
			return s.save(ctx)
		})
		if err != nil {
			s.noteForAdvisory(err)
			s.rollback()
			return s.newestCatalog().PlantsOf(s.user, s.isToken).Redact(err)
		}
	} else if t.explicit {
		if err := s.checkAdvisory(); err != nil {
			s.rollback()
			return err
		}
	}
	t.holdCursors(s.settings.current)
	s.settings.current = s.settings.lasting
	s.endTransaction()
	return nil
}

func (p *planner) planTransaction(node *pg.TransactionStmt) {
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		p.run = func(x *execution) (string, error) { return "BEGIN", x.begin(node.Options) }
	case pg.TransactionStmtKind_TRANS_STMT_START:
		p.run = func(x *execution) (string, error) { return "START TRANSACTION", x.begin(node.Options) }
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		p.endsTransaction = true
		p.run = func(x *execution) (string, error) { return x.end(node) }
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		p.run = func(x *execution) (string, error) { return "SAVEPOINT", x.session.addSavepoint(node.SavepointName) }
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		p.run = func(x *execution) (string, error) { return "RELEASE", x.session.release(node.SavepointName) }
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		p.endsTransaction = true
		p.run = func(x *execution) (string, error) { return "ROLLBACK", x.session.rollbackTo(node.SavepointName) }
	default:
		p.run = func(*execution) (string, error) { return "", sqlstate.NotSupported("a prepared transaction") }
	}
}

func (x *execution) begin(options []*pg.Node) error {
	t := &x.session.transaction
	wasExplicit := t.explicit
	if wasExplicit {
		x.warn(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress")
	}
	t.explicit = true
	err := x.setCharacteristics("", options)
	// A BEGIN that fails opens no block.
	t.explicit = wasExplicit || err == nil
	return err
}

func (x *execution) end(node *pg.TransactionStmt) (tag string, err error) {
	s := x.session
	if node.Chain {
		return "", sqlstate.NotSupported("AND CHAIN")
	}
	if !s.transaction.explicit {
		x.warn(pgerrcode.NoActiveSQLTransaction, "there is no transaction in progress")
	}
	if s.transaction.failed || node.Kind == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK {
		// A driver may have passed over every error since a savepoint, and would take a silent rollback for a commit.
		if node.Kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT {
			err = s.transaction.lostLock
		}
		s.abandonPending(backend.Forever)
		s.rollback()
		return "ROLLBACK", err
	}
	s.transaction.sink = x.sink
	return "COMMIT", s.commit(x.ctx)
}

func errNoBlock(command string) error {
	return sqlstate.Errorf(pgerrcode.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
}

func (s *Session) addSavepoint(name string) error {
	t := &s.transaction
	if !t.explicit {
		return errNoBlock("SAVEPOINT")
	}
	if len(t.savepoints) == maxSavepoints {
		return sqlstate.Errorf(sqlstate.PastLimit, "a transaction can have at most %d savepoints", maxSavepoints)
	}
	t.savepoints = append(t.savepoints, savepoint{name, s.settings, t.Writes.Mark(), t.Definitions, t.deferrals})
	return nil
}

// dropLaterSavepoints makes the savepoint with the given name the last.
func (t *transaction) dropLaterSavepoints(command, name string) error {
	if !t.explicit {
		return errNoBlock(command)
	}
	for i, point := range slices.Backward(t.savepoints) {
		if point.name == name {
			t.savepoints = t.savepoints[:i+1]
			return nil
		}
	}
	return sqlstate.Errorf(pgerrcode.InvalidSavepointSpecification, "savepoint %q does not exist", name)
}

func (s *Session) release(name string) error {
	t := &s.transaction
	if err := t.dropLaterSavepoints("RELEASE SAVEPOINT", name); err != nil {
		return err
	}
	// Of the settings, only this mode does not outlast its savepoint.
	current := *s.settings.current
	current.ReadOnly = t.savepoints[len(t.savepoints)-1].settings.current.ReadOnly
	s.settings.current, t.savepoints = &current, t.savepoints[:len(t.savepoints)-1]
	for _, c := range t.cursors {
		c.savepoints = min(c.savepoints, len(t.savepoints))
	}
	return nil
}

func (s *Session) rollbackTo(name string) error {
	t := &s.transaction
	if err := t.dropLaterSavepoints("ROLLBACK TO SAVEPOINT", name); err != nil {
		return err
	}
	point := t.savepoints[len(t.savepoints)-1]
	t.Writes.Undo(point.writes)
	t.rigid, t.deferrals = true, point.deferrals
	t.closeCursors(func(c *cursor) bool { return c.savepoints >= len(t.savepoints) })
	t.Definitions, t.failed, s.settings = point.definitions, false, point.settings
	return nil
}
