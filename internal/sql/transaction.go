package sql

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const maxSavepoints = 1000

// transaction is a session's open transaction. The zero value is none.
type transaction struct {
	// open is set from the first statement on, and explicit from BEGIN on.
	open, explicit, failed bool
	// started is the value of now(), or 0 while no statement has had a time.
	started int64
	// queried is set once a statement has taken a snapshot. The first is kept in
	// snapshot if the isolation level asks for that.
	queried  bool
	snapshot backend.Snapshot
	// settingsBefore is what a rollback restores.
	settingsBefore *settings.Values
	savepoints     []savepoint
	cursors        []*cursor
	// role is the strongest that a statement has needed.
	role      catalog.Role
	heldBytes int
	// steps are the statements that changed rows. rigid is set instead once the client
	// may know something of a row that the commit does not check.
	steps []step
	rigid bool
	work
}

// work is what a transaction will save when it commits.
type work struct {
	writes writeSet
	// edits are its changes to the catalog, and catalog a private copy that has them.
	edits   []func(*catalog.Catalog) error
	catalog *catalog.Catalog
}

func (w *work) hasWork() bool { return !w.writes.empty() || len(w.edits) > 0 }

// A private catalog has a version that no plan is cached under, and gives its new
// tables ids that no stored data has.
const (
	privateVersion = math.MaxUint64
	firstPrivateID = catalog.TableID(1 << 31)
)

type savepoint struct {
	name     string
	settings sessionSettings
	writes   writeMark
	edits    int
	catalog  *catalog.Catalog
}

// join makes a statement part of the transaction, and starts one if none is open.
// The snapshot has only a time if the statement needs no more.
func (s *Session) join(snapshot backend.Snapshot) {
	t := &s.transaction
	if !t.open {
		t.open, t.settingsBefore = true, s.settings.lasting
	}
	t.started = cmp.Or(t.started, snapshot.Now)
	if !t.queried && snapshot.Catalog != nil {
		t.queried = true
		if level := s.settings.current.Isolation; level == settings.RepeatableRead || level == settings.Serializable {
			t.snapshot = snapshot
			s.hold(snapshot)
		}
	}
}

// alone reports whether the statement is all that its transaction writes, and that
// transaction ends with it, so that it can write directly.
func (x *execution) alone() bool {
	t := &x.session.transaction
	return x.last && !t.explicit && t.snapshot.Catalog == nil && t.writes.empty() && len(t.edits) == 0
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
	if s.transaction.open {
		before := s.transaction.settingsBefore
		s.settings = sessionSettings{before, before}
		s.endTransaction()
	}
}

// commit ends the transaction, whether or not its work can be saved.
func (s *Session) commit(ctx context.Context) error {
	t := &s.transaction
	if t.hasWork() {
		if backend.TimesheetOf(ctx) == nil {
			ctx = backend.WithArrival(ctx, arrival(time.Now()))
		}
		err := s.confirmRole(ctx, t.role)
		if err == nil {
			err = t.save(ctx, s.engine)
		}
		if err != nil {
			s.rollback()
			return err
		}
	}
	s.settings.current = s.settings.lasting
	t.holdCursors()
	s.endTransaction()
	return nil
}

// save stores the catalog's changes, then the rows, and then the readings. Each of
// the first two is atomic. It succeeds only if the tables outlast it.
func (t *transaction) save(ctx context.Context, e *Engine) error {
	// Each step checks its own tables, but must not start if a later one is bound to fail.
	if len(t.edits) == 0 && len(t.writes.log) > 0 && len(t.writes.readings) > 0 {
		if err := t.checkTablesNow(ctx, e); err != nil {
			return err
		}
	}
	if err := t.saveInSteps(ctx, e); err != nil || len(t.writes.tables) < 2 {
		return err
	}
	// A drop does not wait for commits, so readers may have seen it before the other tables' rows.
	if err := t.checkTablesNow(ctx, e); err != nil {
		return partly("the transaction was saved", err)
	}
	return nil
}

// checkTablesNow fails if another session has dropped a table that the work writes to.
func (w *work) checkTablesNow(ctx context.Context, e *Engine) error {
	snapshot, err := e.config.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	return backend.CheckTables(snapshot.Catalog, w.writes.tables...)
}

func (t *transaction) saveInSteps(ctx context.Context, e *Engine) error {
	saved := ""
	if len(t.edits) > 0 {
		if err := t.saveCatalog(ctx, e.config.Schema); err != nil {
			return err
		}
		saved = "the transaction's definitions were saved"
	}
	if len(t.writes.log) > 0 {
		err := e.saveRows(ctx, func(newest storedRows, _ bool) ([]backend.Mutation, error) { return t.mutations(ctx, newest) })
		if err != nil {
			return partly(saved, err)
		}
		saved = "the transaction's rows were saved"
	}
	if len(t.writes.readings) == 0 {
		return nil
	}
	var outcome readingsOutcome
	rejections, err := e.config.Writer.WriteReadings(ctx, t.writes.readings)
	if err != nil {
		return partly(saved, err)
	}
	outcome.add(len(t.writes.readings), rejections)
	err = outcome.err("reading")
	if err != nil && saved != "" {
		// The client must not take this for a rollback, and run the transaction again.
		told := sqlstate.From(err)
		told.Message = saved + "; " + told.Message
		return told
	}
	return err
}

// partly returns the error of work that failed after some of it was saved, if any was.
func partly(saved string, err error) error {
	if saved == "" {
		return err
	}
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "%s, and then: %v", saved, sqlstate.From(err))
}

// saveCatalog applies the edits to the newest catalog, and gives the writes to new
// tables the ids that those get.
func (w *work) saveCatalog(ctx context.Context, schema backend.Schema) error {
	ids := map[catalog.TableID]catalog.TableID{}
	err := schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if err := backend.CheckTables(c, w.writes.tables...); err != nil {
			return err
		}
		for _, edit := range w.edits {
			if err := edit(c); err != nil {
				return err
			}
		}
		for _, id := range w.writes.tables {
			if own := w.catalog.TableByID(id); own != nil {
				stored := c.Tables[own.Name]
				if stored == nil || !sameLayout(own, stored) || id < firstPrivateID && stored.ID != id {
					return errConflict()
				}
				ids[id] = stored.ID
			}
		}
		return nil
	})
	w.writes.renumber(ids)
	return err
}

func sameLayout(a, b *catalog.Table) bool {
	sameColumn := func(a, b catalog.Column) bool { return a.Name == b.Name && a.Type == b.Type }
	return a.Kind == b.Kind && slices.Equal(a.PrimaryKey, b.PrimaryKey) && slices.EqualFunc(a.Columns, b.Columns, sameColumn)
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
	if x.session.transaction.explicit {
		x.warn(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress")
	}
	x.session.transaction.explicit = true
	return x.setCharacteristics("", options)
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
		s.rollback()
		return "ROLLBACK", nil
	}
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
	t.savepoints = append(t.savepoints, savepoint{name, s.settings, t.writes.mark(), len(t.edits), t.catalog})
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
	t.savepoints = t.savepoints[:len(t.savepoints)-1]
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
	t.writes.undo(point.writes)
	t.rigid = true
	t.closeCursors(func(c *cursor) bool { return c.savepoints >= len(t.savepoints) })
	t.edits, t.catalog, t.failed, s.settings = t.edits[:point.edits], point.catalog, false, point.settings
	return nil
}
