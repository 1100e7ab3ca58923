package commit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// saver stores a transaction's work. Definitions, rows and readings cannot share one atomic write, so
// they go in an order in which nothing is destroyed until all that may replace it is stored:
//
//  1. The commit becomes pending in the catalog. Its new tables get ids but no names, and no other
//     definition can come in the way of its own. The tables that it will destroy are locked already,
//     and every lock lasts until the last step.
//  2. Its rows are checked and held.
//  3. Whatever its writes need of the definitions is stored, with new columns hidden, and then its readings.
//  4. Its rows are committed, all at once.
//  5. Its definitions are stored, all at once. If others can see those rows, this is certain by now:
//     they come with a verdict, by which any node can take this step. A reader that comes between the two waits for it: see Whole.
//
// Steps with nothing to do are left out. Readings that replace nothing follow the rows instead.
type saver struct {
	*Work
	*Committer
	session Session
	by      backend.Author
	// draft is the definitions.
	draft catalog.Draft
	// defined says that there are any to store.
	defined bool
	// fresh lists the pending tables. Nobody else can see what is written to them.
	fresh []catalog.TableID
	// saved names the parts that others can see already, the last since savedAt. inDoubt says that they may see one more.
	saved      []string
	savedAt    time.Time
	inDoubt    bool
	rejections []backend.Rejection
}

// Save stores a transaction's work, and uses it up. It also reports whether that had any rows or definitions.
func (e *Committer) Save(ctx context.Context, w *Work, s Session, by backend.Author) (_ []backend.Rejection, savedMore bool, _ error) {
	v := &saver{Work: w, Committer: e, session: s, by: by}
	if err := v.save(ctx); err != nil {
		return nil, false, v.fail(ctx, err)
	}
	return v.rejections, v.defined || len(v.Writes.Log) > 0, nil
}

// author holds the locks of the pending commit, which may have begun or ended since Save did.
func (v *saver) author() backend.Author {
	by := v.by
	by.Holder = v.Pending.Holder()
	if by.Sender != nil {
		by.Sender = v
	}
	return by
}

// finishWithin is how soon after a step that others can see the next one goes ahead although its sender has left.
const finishWithin = 5 * time.Second

// Gone implements backend.Sender. A sender that leaves between two steps halves the commit only if that has stalled as well.
func (v *saver) Gone() bool {
	return (v.saved == nil || time.Since(v.savedAt) > finishWithin) && v.by.Sender.Gone()
}

func (v *saver) save(ctx context.Context) error {
	if err := v.begin(ctx); err != nil {
		return err
	}
	if err := v.saveWrites(ctx); err != nil {
		return err
	}
	if v.Pending != nil {
		// Nothing but a fault may stop a commit that has come this far.
		ctx = context.WithoutCancel(ctx)
		if backend.TimesheetOf(ctx).Age() >= backend.RefusalLimit {
			// Its own writes have taken that long.
			ctx = backend.Afresh(ctx)
		}
		if err := v.saveDefinitions(ctx); err != nil {
			return err
		}
		v.forgetPending()
	}
	return nil
}

// changeCatalog stores an edit, if the session may still do all that its transaction did, and still wants to.
func (v *saver) changeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	wanted := func() error { return v.by.CheckWantedNow(ctx, v.Reader.Snapshot) }
	return AwaitClaims(ctx, func() error {
		return v.Schema.ChangeCatalog(backend.WhileWanted(ctx, wanted), func(c *catalog.Catalog) error {
			if err := cmp.Or(v.session.Authorize(c), backend.CheckTables(c, v.Writes.Tables...), CheckUnclaimed(c, v.Pending.Holder(), v.draft)); err != nil {
				return err
			}
			if err := edit(c); err != nil {
				return err
			}
			return cmp.Or(v.by.CheckClaims(c), wanted())
		})
	})
}

// begin takes the first step. If the transaction has nothing but definitions, that stores them.
func (v *saver) begin(ctx context.Context) error {
	if v.Pending != nil && len(v.Pending.locked) == 0 {
		// The statement that asked for its locks has failed.
		v.abandon(ctx, backend.Forever)
	}
	if v.Catalog == nil {
		if v.Pending == nil {
			return nil
		}
		// It has rolled back its definitions, but its writes may rest on their locks.
		v.Base = v.session.NewestCatalog()
		v.Catalog = v.Base
	} else {
		v.defined = v.Pending != nil || v.Writes.Empty() || len(v.Draft().Subjects()) > 0
	}
	v.draft = v.Draft()
	if err := cmp.Or(v.discardWrites(), v.checkDropped(), v.deleteEmptied(ctx)); err != nil {
		return err
	}
	if v.Writes.Empty() {
		var closed map[string]catalog.TableID
		err := v.changeCatalog(ctx, func(c *catalog.Catalog) error {
			if v.Pending != nil && !c.EndPending(v.Pending.key, false, 0) {
				return errLapsed
			}
			ids := v.draft.IssueIDs(c)
			closed = v.draft.Closed(ids)
			return ApplyDraft(c, v.draft.Renumbered(ids), v.Schema.Now())
		})
		if err == nil {
			v.session.NoteClosed(closed)
			v.forgetPending()
		}
		return err
	}
	if v.Pending == nil && !v.defined {
		return nil
	}
	var ids map[catalog.TableID]catalog.TableID
	err := v.changeCatalog(ctx, func(c *catalog.Catalog) error {
		ids = v.draft.IssueIDs(c)
		numbered := v.draft.Renumbered(ids)
		if err := ApplyDraft(c.Clone(), numbered, v.Schema.Now()); err != nil {
			return err
		}
		return v.record(v.Work, c, func(p *catalog.Pending) {
			p.Changes, p.Subjects = numbered.Changes(), slices.Concat(p.Subjects, numbered.Subjects())
		})
	})
	if err != nil {
		return unseen(ctx, err)
	}
	v.draft, v.fresh, v.Pending.recorded = v.draft.Renumbered(ids), slices.Collect(maps.Values(ids)), true
	v.Writes.renumber(ids)
	return nil
}

// deletesRows reports whether the transaction deletes a stored row.
func (v *saver) deletesRows() bool {
	return slices.ContainsFunc(v.Writes.Log, func(m backend.Mutation) bool { return m.Old != nil && m.New == nil && !m.Moves })
}

// unseen returns the error of a step that nobody can see, whatever its outcome.
func unseen(ctx context.Context, err error) error {
	if !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		return err
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	failure := sqlstate.Errorf(sqlstate.Conflict, "could not commit, because a step that prepares for it was cut short")
	failure.Detail, failure.Hint = "Nobody can see what that step did. It reported: "+sqlstate.From(err).Message, sqlstate.RetryHint
	return failure
}

// visible reports whether others can see one of the tables.
func (v *saver) visible(tables []catalog.TableID) bool {
	return slices.ContainsFunc(tables, func(id catalog.TableID) bool { return !slices.Contains(v.fresh, id) })
}

// saveWrites takes the steps from the second to the fourth.
func (v *saver) saveWrites(ctx context.Context) error {
	var needed catalog.Changes
	if v.Pending != nil {
		widened := v.widened()
		needed = v.draft.Needed(widened, v.followedByOlderNodes(ctx, widened), v.ChosenAhead, len(v.Writes.Readings) > 0)
	}
	defines := len(needed.Relations) > 0 || needed.Settings != nil
	third := func() error {
		if defines {
			if err := v.saveNeeded(ctx, needed); err != nil {
				return err
			}
		}
		err := v.saveReadings(ctx)
		if refused := backend.CountRefused(v.rejections); err == nil && refused > 0 && (v.Pending != nil || len(v.Writes.Log) > 0) {
			return sqlstate.Errorf(pgerrcode.OutOfMemory, "%d readings were of new sensors or layers that a node has no memory for, so the commit went no further", refused)
		}
		return err
	}
	if len(v.Writes.Log) == 0 {
		return third()
	}
	switch {
	case !defines && len(v.Writes.Readings) == 0:
		third = nil
	case v.Pending == nil && !v.CopiesReadings && !v.GuardsReadings && !v.deletesRows():
		return v.saveRowsFirst(ctx)
	}
	decides := v.Pending != nil && v.visible(backend.TablesChangedBy(v.Writes.Log))
	if decides {
		m := verdict(v.Pending.key, verdictCommitted)
		v.Writes.SetRow(MutationID(&m), m)
		receipt := receiptRow(v.Pending.key)
		v.Writes.SetRow(Identify(receipts, receipt), backend.Mutation{New: receipt})
	}
	err := v.saveOwnRows(ctx, third)
	if decides {
		v.Pending.decided = err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown)
	} else if v.Pending != nil && !v.inDoubt {
		return unseen(ctx, err)
	}
	return err
}

// errSpared ends an attempt that would delete rows which keep the commit's own rejected readings.
var errSpared = errors.New("some of the rows must stay")

// saveOwnRows commits the rows. A reading that step rejects may find its row there already, so that row is not deleted.
func (v *saver) saveOwnRows(ctx context.Context, step func() error) error {
	var kept map[RowID]bool
	deletesKept := func(m backend.Mutation) bool { return m.New == nil && kept[MutationID(&m)] }
	work := func(newest StoredRows, _ bool) ([]backend.Mutation, error) {
		mutations, err := v.session.Mutations(ctx, newest)
		if len(kept) > 0 {
			mutations = slices.DeleteFunc(slices.Clone(mutations), deletesKept)
		}
		return mutations, err
	}
	if step == nil {
		return v.SaveRows(ctx, v.author(), work)
	}
	by := v.author()
	err := v.saveRowsAfter(ctx, by, backend.Prelude{Step: func() error {
		if err := step(); err != nil {
			return err
		}
		if kept = v.rejectedRows(); slices.ContainsFunc(v.Writes.Log, deletesKept) {
			return errSpared
		}
		return nil
	}}, work)
	if errors.Is(err, errSpared) {
		return v.SaveRows(ctx, by, work)
	}
	return err
}

// rejectedRows returns the rows that keep the readings which were rejected.
func (v *saver) rejectedRows() map[RowID]bool {
	rows, lines, c := map[RowID]bool{}, map[int32]bool{}, cmp.Or(v.draft.Edited, v.session.NewestCatalog())
	for _, rejection := range v.rejections {
		lines[rejection.Line] = true
	}
	for _, r := range v.Writes.Readings {
		if series := c.TableByID(r.Table); series != nil && lines[r.Line] {
			rows[Identify(c.TableByID(series.Rejected), rowOf(&r))] = true
		}
	}
	return rows
}

// saveRowsFirst lets whoever sees a reading find the rows that came with it.
func (v *saver) saveRowsFirst(ctx context.Context) error {
	// Each step checks its own tables, but must not start if a later one is bound to fail.
	if err := backend.AdmitWrite(v.author(), v.session.NewestCatalog(), v.Writes.Tables...); err != nil {
		return err
	}
	if err := v.note("rows", v.saveOwnRows(ctx, nil)); err != nil {
		return err
	}
	return v.saveReadings(ctx)
}

// widened lists the tables that get rows with columns which the transaction added.
func (v *saver) widened() (tables []catalog.TableID) {
	for _, id := range v.Writes.Tables {
		old := v.draft.Base.TableByID(id)
		if old != nil && slices.ContainsFunc(v.Writes.Log, func(m backend.Mutation) bool { return m.Table == id && len(m.New) > len(old.Columns) }) {
			tables = append(tables, id)
		}
	}
	return tables
}

// followedByOlderNodes picks the tables whose feed a node of release 0.6.0 may read. That one looks for no receipt,
// so it would pass over the updates of a column that is still hidden, and never tell of them.
func (v *saver) followedByOlderNodes(ctx context.Context, tables []catalog.TableID) (followed []catalog.TableID) {
	for _, id := range tables {
		if v.draft.Base.TableByID(id).Feed.Period != 0 && v.session.MayHaveOlderNodes(ctx) {
			followed = append(followed, id)
		}
	}
	return followed
}

func (v *saver) saveNeeded(ctx context.Context, needed catalog.Changes) error {
	err := v.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if c.Pending[v.Pending.key] == nil {
			return errLapsed
		}
		needed.Apply(c, v.Schema.Now())
		return v.by.CheckClaims(c)
	})
	if len(v.Writes.Readings) == 0 {
		// Only readings need more than hidden columns.
		return unseen(ctx, err)
	}
	return v.note("options", err)
}

// note records the outcome of a step that others can see, and returns its error.
func (v *saver) note(part string, err error) error {
	if err == nil {
		v.saved, v.savedAt = append(v.saved, part), time.Now()
	}
	v.inDoubt = sqlstate.Is(err, sqlstate.OutcomeUnknown)
	return err
}

func (v *saver) saveReadings(ctx context.Context) (err error) {
	if len(v.Writes.Readings) == 0 {
		return nil
	}
	by := v.author()
	if len(v.Writes.Log) > 0 || v.Pending != nil {
		// Its leaving would stop the step halfway, and readings that come late undo no deletion.
		by.Sender = nil
	}
	v.rejections, err = v.Writer.WriteReadings(ctx, v.Writes.Readings, backend.WriteOptions{By: by, Since: v.Writes.since, Commits: true})
	switch refused := backend.CountRefused(v.rejections); {
	case v.Pending != nil && !v.visible(backend.TablesOf(nil, v.Writes.Readings)):
		return unseen(ctx, err)
	case err != nil || refused == 0:
		return v.note("readings", err)
	case refused < len(v.Writes.Readings):
		return v.note("other readings", nil)
	}
	return nil
}

func (v *saver) saveDefinitions(ctx context.Context) error {
	if v.Pending.decided {
		if err := v.endPending(ctx, v.Pending.key, true); err != nil {
			v.saved = nil
			return sqlstate.Partly("the transaction has committed, and its definitions will take effect once the cluster can store them", err)
		}
		return nil
	}
	return v.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if !c.EndPending(v.Pending.key, true, v.Schema.Now()) {
			return errLapsed
		}
		return v.by.CheckClaims(c)
	})
}

func (v *saver) abandon(ctx context.Context, patience time.Duration) {
	if v.Pending != nil {
		cpu.From(ctx).Pause()
		v.Abandon(v.Work, patience)
	}
}

// fail ends a commit that could not take a step, and returns an error that says what it leaves.
func (v *saver) fail(ctx context.Context, err error) error {
	if len(v.saved) > 0 {
		err = sqlstate.Partly("the transaction's "+strings.Join(v.saved, " and ")+" were saved", err)
	}
	var patience time.Duration
	if sqlstate.Is(err, sqlstate.Conflict) {
		// A retry should not meet these locks, but an outage may be the cause, or have begun since.
		patience = backend.EndAfter - backend.TimesheetOf(ctx).Age()
	}
	v.abandon(ctx, patience)
	return err
}
