package sql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// A commit is taken to have died after pendingLease, and leasePerByte more for each byte of its changes.
	pendingLease, leasePerByte = 10 * time.Second, 500 * time.Nanosecond
	// settleWait is how long a commit that a fault has ended waits to be tidied away. Its refusal must not be late.
	settleWait = 100 * time.Millisecond
)

// saver stores a transaction's work. Definitions, rows and readings cannot share one atomic write, so
// they go in an order in which nothing is destroyed until all that may replace it is stored:
//
//  1. The commit becomes pending in the catalog. Its new tables get ids but no names, and no other
//     definition can come in the way of its own. The tables that it will destroy take no more writes.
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
	// draft is the definitions, and pending the commit's key in the catalog, or 0.
	draft   catalog.Draft
	pending uint64
	// fresh lists the pending tables. Nobody else can see what is written to them.
	fresh []catalog.TableID
	// truncated lists the tables whose rows it deletes.
	truncated []catalog.TableID
	// discarded has its first change to each row of the stored tables that it then dropped or truncated.
	discarded map[catalog.TableID][]backend.Mutation
	// saved names the parts that others can see already, and inDoubt says that they may see one more.
	saved   []string
	inDoubt bool
	// decided is set once the verdict may have been saved.
	decided    bool
	rejections []backend.Rejection
}

// save stores the transaction's work, and uses it up. It succeeds only if the tables outlast it.
func (s *Session) save(ctx context.Context) error {
	v := &saver{transaction: &s.transaction, session: s, config: &s.engine.config}
	if v.catalog != nil {
		defer func() { s.engine.closing.Delete(v.pending) }()
		if err := v.begin(ctx); err != nil {
			return v.fail(ctx, err)
		}
	}
	if err := v.saveWrites(ctx); err != nil {
		return v.fail(ctx, err)
	}
	if v.pending != 0 {
		// Nothing but a fault may stop a commit that has come this far.
		ctx = context.WithoutCancel(ctx)
		if backend.TimesheetOf(ctx).Age() >= refusalLimit {
			// Its own writes have taken that long.
			ctx = backend.WithArrival(ctx, arrival(time.Now()))
		}
		if err := v.saveDefinitions(ctx); err != nil {
			return v.fail(ctx, err)
		}
	}
	if err := v.finish(ctx); err != nil {
		return partly("the transaction was saved", err)
	}
	return v.reportRejections()
}

// changeCatalog stores an edit, if the session may still do all that its transaction did.
func (v *saver) changeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	return awaitClaims(ctx, func() error {
		return v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			if err := cmp.Or(v.session.authorize(c, v.role), backend.CheckTables(c, v.writes.tables...), checkUnclaimed(c, v.draft)); err != nil {
				return err
			}
			return edit(c)
		})
	})
}

// begin takes the first step. If the transaction has nothing but definitions, that stores them.
func (v *saver) begin(ctx context.Context) (err error) {
	v.draft = v.definitions.draft()
	v.discardWrites()
	if err := v.deleteEmptied(ctx); err != nil {
		return err
	}
	if v.writes.empty() && len(v.replaced)+len(v.discarded) == 0 {
		return v.changeCatalog(ctx, func(c *catalog.Catalog) error {
			return applyDraft(c, v.draft.Renumbered(v.draft.IssueIDs(c)), v.config.Schema.Now())
		})
	}
	if len(v.draft.Subjects()) == 0 {
		return nil
	}
	var ids map[catalog.TableID]catalog.TableID
	key, lease := rand.Uint64()|1, pendingLease+time.Duration(v.heldBytes)*leasePerByte
	err = v.changeCatalog(ctx, func(c *catalog.Catalog) error {
		now := v.config.Schema.Now()
		ids = v.draft.IssueIDs(c)
		numbered := v.draft.Renumbered(ids)
		if err := applyDraft(c.Clone(), numbered, now); err != nil {
			return err
		}
		v.pending, v.fresh = key, slices.Collect(maps.Values(ids))
		for _, id := range v.copied() {
			c.LastCopied = max(c.LastCopied, id)
		}
		c.AddPending(key, numbered, now+lease.Microseconds())
		return nil
	})
	if err != nil {
		return unseen(err)
	}
	v.draft = v.draft.Renumbered(ids)
	v.writes.renumber(ids)
	if err := v.sealDoomed(ctx); err != nil {
		return err
	}
	return v.checkDiscarded(ctx)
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
	failure.Detail, failure.Hint = sqlstate.From(err).Message, retryHint
	return failure
}

// visible reports whether others can see one of the tables.
func (v *saver) visible(tables []catalog.TableID) bool {
	return slices.ContainsFunc(tables, func(id catalog.TableID) bool { return !slices.Contains(v.fresh, id) })
}

// saveWrites takes the steps from the second to the fourth.
func (v *saver) saveWrites(ctx context.Context) error {
	var needed catalog.Changes
	if v.pending != 0 {
		needed = v.draft.Needed(v.widened(), len(v.writes.readings) > 0)
	}
	defines := len(needed.Relations) > 0 || needed.Settings != nil
	third := func() error {
		if err := v.checkReplaced(ctx, len(v.writes.readings) == 0); err != nil {
			return err
		}
		if defines || len(v.writes.readings) > 0 {
			// The fence comes after these are saved, and a conflict is better found before.
			if err := v.checkNoneArrived(ctx); err != nil {
				return err
			}
		}
		if defines {
			if err := v.saveNeeded(ctx, needed); err != nil {
				return err
			}
		}
		err := v.saveReadings(ctx)
		if refused := backend.CountRefused(v.rejections); err == nil && refused > 0 && (v.pending != 0 || len(v.writes.log) > 0) {
			return sqlstate.Errorf(pgerrcode.OutOfMemory, "%d readings were of new sensors or layers that a node has no memory for, so the commit went no further", refused)
		}
		if err == nil && len(v.writes.readings) > 0 {
			// Saving them may have taken long.
			return v.checkReplaced(ctx, true)
		}
		return err
	}
	if len(v.writes.log) == 0 {
		return third()
	}
	switch {
	case len(v.truncated)+len(v.replaced) > 0:
	case !defines && len(v.writes.readings) == 0:
		third = nil
	case v.pending == 0 && !v.copiesReadings && !v.deletesRows():
		return v.saveRowsFirst(ctx)
	}
	decides := v.pending != 0 && v.visible(backend.TablesChangedBy(v.writes.log))
	if decides {
		m := verdict(v.pending, verdictCommitted)
		v.writes.setRow(mutationID(&m), m)
	}
	err := v.saveRows(ctx, third)
	v.decided = decides && (err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown))
	if v.pending != 0 && !decides && !v.inDoubt {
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
	fenced := backend.Prelude{Fence: v.truncationFence(ctx)}
	if step == nil {
		return v.session.engine.saveRowsAfter(ctx, fenced, work)
	}
	err := v.session.engine.saveRowsAfter(ctx, backend.Prelude{Fence: fenced.Fence, Step: func() error {
		if err := step(); err != nil {
			return err
		}
		if kept = v.rejectedRows(); slices.ContainsFunc(v.writes.log, deletesKept) {
			return errSpared
		}
		return nil
	}}, work)
	if errors.Is(err, errSpared) {
		return v.session.engine.saveRowsAfter(ctx, fenced, work)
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
	if err := backend.AdmitWrite(v.session.newestCatalog(), v.writes.tables...); err != nil {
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

var errLapsed = sqlstate.Errorf(sqlstate.Conflict, "the commit took so long that it was taken to have died")

func (v *saver) saveNeeded(ctx context.Context, needed catalog.Changes) error {
	err := v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if c.Pending[v.pending] == nil {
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
	v.rejections, err = v.config.Writer.WriteReadings(ctx, v.writes.readings)
	if v.pending == 0 || v.visible(backend.TablesOf(nil, v.writes.readings)) {
		err = v.note("readings", err)
	} else {
		err = unseen(err)
	}
	return err
}

func (v *saver) saveDefinitions(ctx context.Context) error {
	if v.decided {
		if err := v.session.engine.endPending(ctx, v.pending, true); err != nil {
			v.saved = nil
			return partly("the transaction has committed, and its definitions will take effect once the cluster can store them", err)
		}
		return nil
	}
	return v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if !c.EndPending(v.pending, true, v.config.Schema.Now()) {
			return errLapsed
		}
		return nil
	})
}

// fail ends a commit that could not take a step, and returns an error that says what it leaves.
func (v *saver) fail(ctx context.Context, err error) error {
	if len(v.saved) > 0 {
		err = partly("the transaction's "+strings.Join(v.saved, " and ")+" were saved", err)
	}
	if v.pending == 0 {
		return err
	}
	done, e, key, decided := make(chan struct{}), v.session.engine, v.pending, v.decided
	go func() {
		defer close(done)
		// If this fails, the commit lapses.
		if own := backend.WithArrival(context.Background(), arrival(time.Now())); decided {
			_ = e.Settle(own, key)
		} else {
			_ = e.endPending(own, key, false)
		}
	}()
	v.session.Pause()
	var limit <-chan time.Time
	if !sqlstate.Is(err, sqlstate.Conflict) {
		limit = time.After(settleWait)
	}
	select {
	case <-done:
	case <-ctx.Done():
	case <-limit:
	}
	return err
}

// finish follows the last step.
func (v *saver) finish(ctx context.Context) error {
	tables := slices.DeleteFunc(slices.Clone(v.writes.tables), func(id catalog.TableID) bool { return id == catalog.SequenceTable })
	if len(tables) < 2 {
		return nil
	}
	// A drop does not wait for commits, so readers may have seen it before the other tables' rows.
	snapshot, err := v.config.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	return backend.CheckTables(snapshot.Catalog, tables...)
}

func (v *saver) reportRejections() error {
	var outcome readingsOutcome
	outcome.add(len(v.writes.readings), v.rejections)
	err := outcome.err("reading")
	if err == nil || v.pending == 0 && len(v.writes.log) == 0 {
		return err
	}
	// The client must not take this for a rollback, and run the transaction again.
	told := sqlstate.From(err)
	if len(v.writes.log) > 0 {
		told.Message = "the transaction's rows were saved; " + told.Message
	} else {
		told.Message = "the transaction's definitions were saved; " + told.Message
	}
	return told
}

// partly returns the error of work that failed after some of it was saved, if any was.
func partly(saved string, err error) error {
	if saved == "" {
		return err
	}
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "%s, and then: %v", saved, sqlstate.From(err))
}
