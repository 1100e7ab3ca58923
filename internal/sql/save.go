package sql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/load"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// saver stores a transaction's work. Definitions, rows and readings cannot share one atomic write, so
// they go in an order in which nothing is destroyed until all that may replace it is stored:
//
//  1. The commit becomes pending in the catalog. Its new tables get ids but no names, and no other
//     definition can come in the way of its own. The tables that it will destroy are locked already.
//  2. Its rows are checked and held.
//  3. Whatever its writes need of the definitions is stored, and then its readings.
//  4. Its rows are committed, all at once.
//  5. Its definitions are stored, all at once. If others can see those rows, this is certain by now:
//     they come with a verdict, by which any node can take this step.
//
// Steps with nothing to do are left out. Readings that replace nothing follow the rows instead.
type saver struct {
	*transaction
	session *Session
	config  *Config
	// draft is the definitions.
	draft catalog.Draft
	// defined says that there are any to store.
	defined bool
	// fresh lists the pending tables. Nobody else can see what is written to them.
	fresh []catalog.TableID
	// truncated lists the tables whose rows it deletes.
	truncated []catalog.TableID
	// saved names the parts that others can see already, and inDoubt says that they may see one more.
	saved      []string
	inDoubt    bool
	rejections []backend.Rejection
}

// save stores the transaction's work, and uses it up.
func (s *Session) save(ctx context.Context) error {
	v := &saver{transaction: &s.transaction, session: s, config: &s.engine.config}
	if err := v.begin(ctx); err != nil {
		return v.fail(err)
	}
	if err := v.saveWrites(ctx); err != nil {
		return v.fail(err)
	}
	if v.pending != nil {
		// Nothing but a fault may stop a commit that has come this far.
		ctx = context.WithoutCancel(ctx)
		if backend.TimesheetOf(ctx).Age() >= refusalLimit {
			// Its own writes have taken that long.
			ctx = backend.Afresh(ctx)
		}
		if err := v.saveDefinitions(ctx); err != nil {
			return v.fail(err)
		}
		v.forgetPending()
	}
	return v.reportRejections()
}

// changeCatalog stores an edit, if the session may still do all that its transaction did.
func (v *saver) changeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	return awaitLocks(ctx, func(bool) error {
		return v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			if err := cmp.Or(v.session.authorize(c, v.role), backend.CheckTables(c, v.writes.tables...), checkUnclaimed(c, v.pending.holder(), v.draft)); err != nil {
				return err
			}
			return edit(c)
		})
	})
}

// begin takes the first step. If the transaction has nothing but definitions, that stores them.
func (v *saver) begin(ctx context.Context) error {
	if v.draft = v.definitions.draft(); v.catalog == nil || len(v.draft.Removed())+len(v.pending.named()) == 0 {
		// Its locks were taken under savepoints that it has rolled back to.
		v.session.abandonPending(true)
	}
	if v.catalog == nil {
		return nil
	}
	if err := cmp.Or(v.discardWrites(), v.deleteEmptied(ctx)); err != nil {
		return err
	}
	if v.writes.empty() {
		err := v.changeCatalog(ctx, func(c *catalog.Catalog) error {
			if v.pending != nil && !c.EndPending(v.pending.key, false, 0) {
				return errLapsed
			}
			return applyDraft(c, v.draft.Renumbered(v.draft.IssueIDs(c)), v.config.Schema.Now())
		})
		if err == nil {
			v.forgetPending()
		}
		v.defined = true
		return err
	}
	if v.pending == nil && len(v.draft.Subjects()) == 0 {
		return nil
	}
	var ids map[catalog.TableID]catalog.TableID
	err := v.changeCatalog(ctx, func(c *catalog.Catalog) error {
		ids = v.draft.IssueIDs(c)
		numbered := v.draft.Renumbered(ids)
		if err := applyDraft(c.Clone(), numbered, v.config.Schema.Now()); err != nil {
			return err
		}
		return v.session.record(c, func(p *catalog.Pending) {
			p.Changes, p.Subjects, p.Locked = numbered.Changes(), slices.Concat(p.Subjects, numbered.Subjects()), slices.Concat(v.truncated, v.pending.explicit)
		})
	})
	if err != nil {
		return unseen(err)
	}
	v.draft, v.fresh, v.defined, v.pending.recorded = v.draft.Renumbered(ids), slices.Collect(maps.Values(ids)), true, true
	v.writes.renumber(ids)
	return nil
}

// discardWrites drops the writes to the tables that the transaction has removed. But the client was told that it had changed their
// stored rows, and its other writes may rest on that. So those rows are written as they were, which fails if another has changed them.
func (v *saver) discardWrites() error {
	removed := func(id catalog.TableID) bool {
		return v.catalog.TableByID(id) == nil && (id >= catalog.FirstPrivateID || v.base.TableByID(id) != nil)
	}
	checked := slices.DeleteFunc(slices.Clone(v.writes.mutations()), func(m backend.Mutation) bool { return m.Table >= catalog.FirstPrivateID || !removed(m.Table) })
	v.writes.discard(removed)
	locked := func(id catalog.TableID) bool { return removed(id) || slices.Contains(v.pending.named(), id) }
	for _, id := range v.writes.tables {
		if table := v.catalog.TableByID(id); table != nil && hasReadings(table) && (locked(id) || locked(cmp.Or(v.base.TableByID(id), table).Rejected)) {
			err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a transaction cannot write readings to table %q if it has locked that, or locked or truncated its rejected readings", table.Name)
			err.Hint = "Use DELETE, or two transactions."
			return err
		}
	}
	for _, m := range checked {
		m.New, m.Moves = m.Old[:min(len(m.Old), len(v.base.TableByID(m.Table).Columns))], false
		v.writes.setRow(mutationID(&m), m)
	}
	return nil
}

// deletesRows reports whether the transaction deletes a stored row.
func (v *saver) deletesRows() bool {
	return slices.ContainsFunc(v.writes.log, func(m backend.Mutation) bool { return m.Old != nil && m.New == nil && !m.Moves })
}

// unseen returns the error of a step that nobody can see, whatever its outcome.
func unseen(err error) error {
	if !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		return err
	}
	failure := sqlstate.Errorf(sqlstate.Conflict, "could not commit, because a step that prepares for it was cut short")
	failure.Detail, failure.Hint = sqlstate.From(err).Message, sqlstate.RetryHint
	return failure
}

// visible reports whether others can see one of the tables.
func (v *saver) visible(tables []catalog.TableID) bool {
	return slices.ContainsFunc(tables, func(id catalog.TableID) bool { return !slices.Contains(v.fresh, id) })
}

// saveWrites takes the steps from the second to the fourth.
func (v *saver) saveWrites(ctx context.Context) error {
	var needed catalog.Changes
	if v.pending != nil {
		needed = v.draft.Needed(v.widened(), len(v.writes.readings) > 0)
	}
	defines := len(needed.Relations) > 0 || needed.Settings != nil
	third := func() error {
		if defines {
			if err := v.saveNeeded(ctx, needed); err != nil {
				return err
			}
		}
		err := v.saveReadings(ctx)
		if refused := backend.CountRefused(v.rejections); err == nil && refused > 0 && (v.pending != nil || len(v.writes.log) > 0) {
			return sqlstate.Errorf(pgerrcode.OutOfMemory, "%d readings were of new sensors or layers that a node has no memory for, so the commit went no further", refused)
		}
		return err
	}
	if len(v.writes.log) == 0 {
		return third()
	}
	switch {
	case !defines && len(v.writes.readings) == 0:
		third = nil
	case v.pending == nil && !v.copiesReadings && !v.deletesRows():
		return v.saveRowsFirst(ctx)
	}
	decides := v.pending != nil && v.visible(backend.TablesChangedBy(v.writes.log))
	if decides {
		m := verdict(v.pending.key, verdictCommitted)
		v.writes.setRow(mutationID(&m), m)
	}
	err := v.saveRows(ctx, third)
	if decides {
		v.pending.decided = err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown)
	} else if v.pending != nil && !v.inDoubt {
		return unseen(err)
	}
	return err
}

// errSpared ends an attempt that would delete rows which keep the commit's own rejected readings.
var errSpared = errors.New("some of the rows must stay")

// saveRows commits the rows. A reading that step rejects may find its row there already, so that row is not deleted.
func (v *saver) saveRows(ctx context.Context, step func() error) error {
	var kept map[rowID]bool
	deletesKept := func(m backend.Mutation) bool { return m.New == nil && kept[mutationID(&m)] }
	work := func(newest storedRows, _ bool) ([]backend.Mutation, error) {
		mutations, err := v.mutations(ctx, newest)
		if len(kept) > 0 {
			mutations = slices.DeleteFunc(slices.Clone(mutations), deletesKept)
		}
		return mutations, err
	}
	plain := backend.Prelude{Holder: v.pending.holder()}
	if step == nil {
		return v.session.engine.saveRowsAfter(ctx, plain, work)
	}
	err := v.session.engine.saveRowsAfter(ctx, backend.Prelude{Holder: plain.Holder, Step: func() error {
		if err := step(); err != nil {
			return err
		}
		if kept = v.rejectedRows(); slices.ContainsFunc(v.writes.log, deletesKept) {
			return errSpared
		}
		return nil
	}}, work)
	if errors.Is(err, errSpared) {
		return v.session.engine.saveRowsAfter(ctx, plain, work)
	}
	return err
}

// rejectedRows returns the rows that keep the readings which were rejected.
func (v *saver) rejectedRows() map[rowID]bool {
	rows, lines, c := map[rowID]bool{}, map[int32]bool{}, cmp.Or(v.draft.Edited, v.session.newestCatalog())
	for _, rejection := range v.rejections {
		lines[rejection.Line] = true
	}
	for _, r := range v.writes.readings {
		if series := c.TableByID(r.Table); series != nil && lines[r.Line] {
			plant, line, device := r.Device.Names()
			row := []types.Value{types.NewText(plant), types.NewText(line), types.NewText(device), types.NewText(r.Sensor), types.NewTimestamp(r.Time), r.Datum()}
			rows[identify(c.TableByID(series.Rejected), row)] = true
		}
	}
	return rows
}

// saveRowsFirst lets whoever sees a reading find the rows that came with it.
func (v *saver) saveRowsFirst(ctx context.Context) error {
	// Each step checks its own tables, but must not start if a later one is bound to fail.
	if err := backend.AdmitWrite(v.session.newestCatalog(), 0, v.writes.tables...); err != nil {
		return err
	}
	if err := v.note("rows", v.saveRows(ctx, nil)); err != nil {
		return err
	}
	return v.saveReadings(ctx)
}

// widened lists the tables that get rows with columns which the transaction added.
func (v *saver) widened() (tables []catalog.TableID) {
	for _, id := range v.writes.tables {
		old := v.draft.Base.TableByID(id)
		if old != nil && slices.ContainsFunc(v.writes.log, func(m backend.Mutation) bool { return m.Table == id && len(m.New) > len(old.Columns) }) {
			tables = append(tables, id)
		}
	}
	return tables
}

func (v *saver) saveNeeded(ctx context.Context, needed catalog.Changes) error {
	err := v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if c.Pending[v.pending.key] == nil {
			return errLapsed
		}
		needed.Apply(c, v.config.Schema.Now())
		return nil
	})
	return v.note("new columns or longer limits", err)
}

// note records the outcome of a step that others can see, and returns its error.
func (v *saver) note(part string, err error) error {
	if err == nil {
		v.saved = append(v.saved, part)
	}
	v.inDoubt = sqlstate.Is(err, sqlstate.OutcomeUnknown)
	return err
}

func (v *saver) saveReadings(ctx context.Context) (err error) {
	if len(v.writes.readings) == 0 {
		return nil
	}
	v.rejections, err = v.config.Writer.WriteReadings(ctx, v.writes.readings, backend.WriteOptions{})
	if v.pending == nil || v.visible(backend.TablesOf(nil, v.writes.readings)) {
		err = v.note("readings", err)
	} else {
		err = unseen(err)
	}
	return err
}

func (v *saver) saveDefinitions(ctx context.Context) error {
	if v.pending.decided {
		if err := v.session.engine.endPending(ctx, v.pending.key, true); err != nil {
			v.saved = nil
			return sqlstate.Partly("the transaction has committed, and its definitions will take effect once the cluster can store them", err)
		}
		return nil
	}
	return v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if !c.EndPending(v.pending.key, true, v.config.Schema.Now()) {
			return errLapsed
		}
		return nil
	})
}

// fail ends a commit that could not take a step, and returns an error that says what it leaves.
func (v *saver) fail(err error) error {
	if len(v.saved) > 0 {
		err = sqlstate.Partly("the transaction's "+strings.Join(v.saved, " and ")+" were saved", err)
	}
	v.session.abandonPending(sqlstate.Is(err, sqlstate.Conflict))
	return err
}

// reportRejections fails a commit only if it has saved nothing, since clients take an ordinary error for a rollback.
func (v *saver) reportRejections() error {
	var outcome load.Outcome
	outcome.Add(len(v.writes.readings), v.rejections)
	err := outcome.Err("reading")
	switch {
	case err == nil || outcome.Saved == 0 && !v.defined && len(v.writes.log) == 0:
		return err
	case outcome.Refused > 0:
		return sqlstate.Partly("part of the transaction was saved", err)
	}
	if !v.session.settings.current.HidesWarnings {
		v.sink.Notice("WARNING", sqlstate.From(err))
	}
	return nil
}
