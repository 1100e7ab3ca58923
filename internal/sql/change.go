package sql

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/rules"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	maxKeyBytes = 8 << 10
	maxRowBytes = 1 << 20
)

// maxStarts bounds how often a statement reads its rows anew.
const maxStarts = 50

// errStartAgain means that the newest rows do not say what a statement should do, and that
// a new snapshot will.
var errStartAgain = errors.New("the statement must start again")

// change is the plan of an INSERT, UPDATE or DELETE.
type change struct {
	*bind.Change
	// query is the one to run first, and keeping the one that revision agrees with. They differ only in an UPDATE
	// or DELETE that has parts to keep, which costs memory, and is of no use unless there is a conflict.
	query, keeping, revision, key, returning *program
	kept                                     []*program
	// lookup finds rows by their keys.
	lookup   *program
	literals *bind.Literals
	// uses is what the plan took from its catalog.
	uses    *dependencies
	returns bool
	// repeatable is set if the rows can be worked out again after the statement has ended.
	repeatable bool
	// updatedLast says that the plan's last upsert of one row found its key taken.
	updatedLast *atomic.Bool
}

// newChange takes the program of bound.Query.
func newChange(from *catalog.Catalog, bound *bind.Statement, whole *program) *change {
	optional := func(n plan.Node) *program {
		if n == nil {
			return nil
		}
		return newProgram(n)
	}
	b := bound.Change
	c := &change{
		Change: b, query: whole, keeping: cmp.Or(optional(b.Query), whole), revision: optional(b.Revision), key: optional(b.Key), returning: optional(b.Returning),
		kept: keptPrograms(b.Kept), literals: &bound.Literals, returns: bound.Result != nil,
		uses:        newDependencies(from, append(slices.Clip(bound.Relations), b.Table.Name)),
		repeatable:  dependsOnlyOnInput(b.Revision) && dependsOnlyOnInput(b.Returning),
		updatedLast: new(atomic.Bool),
	}
	if b.Kind == bind.Insert {
		c.query = c.keeping
	}
	if b.Table.Kind != catalog.SeriesTable {
		c.lookup = newProgram(bind.Lookup(b.Table, rules.FixedKeyParts(b.Table)))
	}
	return c
}

// rowChange is what a statement does to one row. Either old or new may be nil, and
// old may be empty.
type rowChange struct {
	old, new     []types.Value
	oldID, newID commit.RowID
	returning    []types.Value
	// oldExcess is excessOf the old row, even if that is not kept.
	oldExcess int
	// hidden says that the table's retention hides the old row.
	hidden bool
}

// moves reports whether the change needs a key that was not the row's before.
func (r *rowChange) moves() bool { return r.new != nil && r.newID != r.oldID }

func (c *change) run(x *execution) (tag string, err error) {
	if err := cmp.Or(x.checkWritable(string(c.Kind)), x.admitWrite(c.Table)); err != nil {
		return "", err
	}
	x.change = c
	if c.returns && (c.Kind != bind.Insert || c.OnConflict == bind.DoUpdate) {
		// It may find its rows by their keys, with no query.
		x.noteRead(c.Table.ID)
	}
	defer x.dropKept()
	defer func() { x.overlays = nil }()
	switch {
	case c.Table.Kind != catalog.SeriesTable:
		err = c.changeRows(x)
	case c.Kind == bind.Delete:
		err = c.deleteReadings(x)
	default:
		err = c.insertReadings(x)
	}
	if x.alone() {
		err = x.mayWait(err)
	}
	if c.Kind == bind.Insert {
		return countTag("INSERT 0", x.rows), err
	}
	return countTag(string(c.Kind), x.rows), err
}

// propose runs the statement's query. In a long INSERT, each row has its own, and c is the
// plan of the first.
func (c *change) propose(x *execution, emit func([][]types.Value) error) error {
	if c.key != nil {
		return c.proposeByKey(x, emit)
	}
	if x.longInsert == nil {
		return x.query(c.query, emit)
	}
	x.proposing, x.overlays = true, &overlays{writes: x.session.transaction.Writes}
	defer func() {
		x.proposing = false
		x.session.Pause()
	}()
	var source parse.Statement
	var s *statement
	var shape []byte
	for row := range x.longInsert.Len() {
		x.longInsert.Select(row, &source)
		if s == nil || !bytes.Equal(shape, source.Shape) || !s.literals.Fit(source.Literals) {
			var err error
			if s, err = x.rowStatement(&source, nil); err != nil {
				return err
			}
			if err := cmp.Or(x.authorizeWith(s.role, s.smallReads), x.checkReadable(s)); err != nil {
				return err
			}
			shape = append(shape[:0], source.Shape...)
		}
		var err error
		if x.args, err = x.appendLiterals(x.args[:0], &s.literals, &source); err != nil {
			return err
		}
		if err := x.query(s.change.query, emit); err != nil {
			return err
		}
	}
	// The cache's plan for the first row may lift other literals than c.
	x.longInsert.Select(0, &source)
	var err error
	x.args, err = x.appendLiterals(x.args[:0], c.literals, &source)
	return err
}

// proposeByKey shows the query only the one row's changes, however many the transaction has.
func (c *change) proposeByKey(x *execution, emit func([][]types.Value) error) error {
	var changes exec.Changes
	if writes := &x.session.transaction.Writes; !writes.Empty() {
		err := x.query(c.key, func(rows [][]types.Value) error {
			if !slices.ContainsFunc(c.Table.PrimaryKey, func(position int) bool { return rows[0][position].IsNull() }) {
				changes = writes.RowChanges(c.Table, commit.Identify(c.Table, rows[0]))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	compiled, err := x.compile(c.query)
	if err != nil {
		return err
	}
	env := x.storedEnv(x.args)
	env.Virtual, env.Growing = x.virtualRows, x.keptRows
	if len(changes.Added)+len(changes.Removed) > 0 {
		env.Changes = map[catalog.TableID]exec.Changes{c.Table.ID: changes}
	}
	return compiled.Run(x.ctx, env, emit)
}

func (c *change) changeRows(x *execution) error {
	held := x.session.changes.Bytes()
	if err := x.awaitRoom(held); err != nil {
		return err
	}
	changes, err := c.proposeAndWrite(x)
	if err == nil {
		x.noteGrowth(x.session.changes.Bytes() - held)
	}
	for starts := 1; errors.Is(err, errStartAgain); starts++ {
		if starts == maxStarts {
			return sqlstate.LostConflict()
		}
		again := *c
		c, again.query = &again, c.keeping
		err = c.startAgain(x)
		if err == nil {
			changes, err = c.proposeAndWrite(x)
		}
		err = commit.BlameContention(x.ctx, err)
	}
	x.dropKept()
	if err == nil && len(changes) > 0 && x.alone() {
		x.noteSaved()
	}
	if isHidden := func(r *rowChange) bool { return r.hidden }; err == nil && slices.ContainsFunc(changes, isHidden) {
		// The transaction may hold the list.
		shown := slices.DeleteFunc(slices.Clone(changes), isHidden)
		c.noteHidden(x, int64(len(changes)-len(shown)))
		changes = shown
	}
	x.rows += int64(len(changes))
	if err != nil || !c.returns {
		return err
	}
	return x.sink.Rows(plan.Map(changes, func(r *rowChange) []types.Value { return r.returning }))
}

func (c *change) proposeAndWrite(x *execution) ([]*rowChange, error) {
	batch := c.newBatch(x, c.Kind)
	if err := c.propose(x, batch.add); err != nil {
		return nil, err
	}
	batch.hidden = true
	if err := c.queryHidden(x, batch.add); err != nil {
		return nil, err
	}
	if c.Kind == bind.Update {
		x.audited.NoteUpdate(len(batch.changes), x.shape)
	}
	if c.Kind == bind.Delete && !c.cascades() {
		if err := x.announceDeletion(len(batch.changes)); err != nil {
			return nil, err
		}
	}
	changes, err := c.write(x, batch.changes)
	if c.OnConflict == bind.DoUpdate {
		x.audited.NoteUpdate(countUpdates(changes), x.shape)
	}
	return changes, err
}

func countUpdates(changes []*rowChange) (count int) {
	for _, r := range changes {
		if r.old != nil {
			count++
		}
	}
	return count
}

// startAgain makes ready for another run of a statement that is a whole transaction.
func (c *change) startAgain(x *execution) error {
	x.dropKept()
	return cmp.Or(x.renewSnapshot(c.uses), x.session.charge(-x.session.transaction.heldBytes))
}

// changeBatch collects the output of a query in the form that bind.Change describes.
type changeBatch struct {
	table   *catalog.Table
	kind    bind.ChangeKind
	changes []*rowChange
	// seen holds the old rows so far, if a join may return one several times.
	seen map[commit.RowID]bool
	// keepsOld is unset if only the old rows' keys and versions matter.
	keepsOld bool
	// payer is charged for the rows. It is nil if they replace rows that it has paid for.
	payer *Session
	// copyBytes is what the commit takes for each.
	copyBytes int
	// keyPrefix starts the hidden keys of the rows that the batch inserts.
	keyPrefix []byte
	keyLimit  int
	plants    catalog.Plants
	// anySize lets in rows past the limit, and anyPadding keys that hasPaddedKey.
	anySize, anyPadding bool
	// hidden is set once the rows are those that a retention hides.
	hidden bool
}

func (c *change) newBatch(x *execution, kind bind.ChangeKind) *changeBatch {
	b := &changeBatch{table: c.Table, kind: kind, keepsOld: !x.alone() || c.Table.Rules.Any(), payer: x.session, plants: x.plants, keyLimit: maxKeyBytes}
	b.anySize, b.anyPadding = c.AnySize, c.AnySize
	if b.copyBytes = rowCopyBytes; c.OnConflict == bind.DoUpdate {
		b.copyBytes += metRowBytes + metValueBytes*len(c.Table.Columns)
	}
	if c.Joins {
		b.seen = map[commit.RowID]bool{}
	}
	if x.catalog.Owner(c.Table) != nil {
		// The key of a rejected reading has its value, which can be a long text.
		b.keyLimit = maxRowBytes
	}
	if c.Table.HasHiddenKey() {
		// Keys that rise with time keep the rows roughly in the order of their insertion.
		b.keyPrefix = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(x.Clock())), rand.Uint64())
	}
	return b
}

func (b *changeBatch) add(rows [][]types.Value) error {
	width := len(b.table.Columns)
	for _, row := range rows {
		r := &rowChange{hidden: b.hidden}
		if b.kind != bind.Insert {
			r.oldID = commit.Identify(b.table, row)
			if b.seen[r.oldID] {
				continue
			} else if b.seen != nil {
				b.seen[r.oldID] = true
			}
			r.old, r.oldExcess = []types.Value{}, excessOf(row[:width])
			if b.keepsOld {
				r.old = slices.Clone(row[:width])
			}
			row = row[width:]
		}
		if b.payer != nil {
			b.payer.expectCopies(b.copyBytes)
			if err := b.payer.chargeGathered(rowBytes + len(r.oldID.Key) + types.RowFootprint(r.old) + types.RowFootprint(row)); err != nil {
				return err
			}
		}
		r.returning = slices.Clone(row)
		if b.kind != bind.Delete {
			r.new, r.returning = r.returning[:width:width], r.returning[width:]
			if b.kind == bind.Insert && b.keyPrefix != nil {
				r.new[b.table.PrimaryKey[0]] = types.NewText(string(binary.BigEndian.AppendUint32(b.keyPrefix, uint32(len(b.changes)))))
			}
			if err := b.table.CheckRow(r.new, b.plants); err != nil {
				return err
			}
			r.newID = commit.Identify(b.table, r.new)
			// A key that is stored already, or is being restored, stays as it is.
			if r.newID != r.oldID && !b.anyPadding && hasPaddedKey(b.table, r.new) {
				return sqlstate.NotSupported("a trailing space in a primary key of type bpchar with no length")
			}
			if len(r.newID.Key) > b.keyLimit || !b.anySize && types.RowFootprint(r.new) > maxRowBytes {
				return sqlstate.Errorf(sqlstate.PastLimit, "a row can take at most %d bytes, and its primary key %d", maxRowBytes, maxKeyBytes)
			}
		}
		b.changes = cpu.Append(b.changes, r)
	}
	return nil
}

// hasPaddedKey reports whether a row's key equals one that is spelled, and so stored, differently.
func hasPaddedKey(table *catalog.Table, row []types.Value) bool {
	padded := func(v types.Value) bool { return strings.HasSuffix(v.Text(), " ") }
	return slices.ContainsFunc(table.PrimaryKey, func(i int) bool {
		c := &table.Columns[i]
		return len(c.Modifiers) == 0 && (c.Type == types.Bpchar && padded(row[i]) || c.Type == types.BpcharArray && slices.ContainsFunc(row[i].Elements(), padded))
	})
}

// write saves changes, or adds them to the transaction. It returns those that were made.
func (c *change) write(x *execution, proposed []*rowChange) ([]*rowChange, error) {
	if err := c.checkProposed(x, proposed); err != nil {
		return nil, err
	}
	if x.alone() {
		return c.commit(x, proposed)
	}
	t := &x.session.transaction
	t.foundBytes = 0
	changes, stored, err := c.atSnapshot(x, proposed)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.addTo(x, &t.Writes, changes), t.remember(step{c, x, proposed, stored, changes})); err != nil {
		return changes, err
	}
	// A rigid transaction keeps no steps, so only a change of a stored row keeps what the statement has found.
	if t.rigid && c.Kind == bind.Insert && !slices.ContainsFunc(changes, func(r *rowChange) bool { return r.old != nil }) {
		return changes, x.session.refundFound()
	}
	return changes, nil
}

// commit saves the changes of a statement that is a whole transaction. It assumes that old rows
// are still the newest, and as a rule that an INSERT's keys are free.
func (c *change) commit(x *execution, proposed []*rowChange) (changes []*rowChange, err error) {
	if c.Kind == bind.Update {
		taken, err := c.findTaken(x, proposed)
		if err == nil {
			err = c.checkMoves(x, proposed, taken)
		}
		if err != nil {
			return nil, err
		}
	}
	x.session.recent = sharedSnapshot{}
	known, err := c.findTakenFirst(x, proposed)
	if err != nil {
		return nil, err
	}
	heldBytes, ruled := x.session.transaction.heldBytes, c.Table.Rules.Any()
	// A row must not become visible before the counter that numbered it.
	if request := backend.TimesheetOf(x.ctx); request != nil && x.snapshot.Stamp != 0 && !x.draws.HasChanged() {
		request.Snapshot.Store(new(x.snapshot))
		defer request.Snapshot.Store(nil)
	}
	err = x.session.engine.committer.SaveRows(x.ctx, x.session.author(x.snapshot.Catalog), func(shown commit.StoredRows, moved bool) (mutations []backend.Mutation, err error) {
		newest := shown
		if ruled {
			// Each attempt pays for what it entails.
			newest, _ = rules.WithoutFollowers(x.catalog, shown), x.session.charge(heldBytes-x.session.transaction.heldBytes)
		}
		// A statement that names one key acts on whichever row has it.
		if moved && c.Kind != bind.Insert && c.key == nil || len(newest) > 0 && c.query != c.keeping || !c.canRevise(proposed, newest) {
			return nil, errStartAgain
		}
		for id, row := range newest {
			if known[id] == nil {
				if err := x.session.chargeFound(row); err != nil {
					return nil, err
				}
			}
			known[id] = row
		}
		changes, err = c.revise(x, proposed, known)
		if err != nil && c.OnConflict != bind.ConflictFails && (c.returning != nil || sqlstate.Is(err, pgerrcode.CardinalityViolation)) {
			// RETURNING may have failed, or a repeat been refused, for a row whose key is taken.
			if known, err = c.findTaken(x, proposed); err == nil {
				maps.Copy(known, newest)
				changes, err = c.revise(x, proposed, known)
			}
		}
		if err == nil {
			mutations, err = c.mutations(x, changes)
		}
		for i := range mutations {
			mutations[i].Blind = c.Kind == bind.Insert && c.OnConflict != bind.DoUpdate
		}
		// A conflict need not show every row that has changed, so only a snapshot can prove a duplicate.
		if (c.Kind == bind.Update || ruled) && len(newest) > 0 && (sqlstate.Is(err, pgerrcode.UniqueViolation) || sqlstate.Is(err, pgerrcode.ForeignKeyViolation)) {
			return nil, errStartAgain
		}
		if ruled && !rules.Agree(x.catalog, mutations, shown) {
			return nil, errStartAgain
		}
		return mutations, err
	})
	if c.upsertsOne(proposed) {
		c.updatedLast.Store(known[proposed[0].newID] != nil)
	}
	return changes, err
}

func (c *change) upsertsOne(proposed []*rowChange) bool {
	return c.OnConflict == bind.DoUpdate && len(proposed) == 1
}

// findTakenFirst is findTaken for a lone INSERT that should not assume its keys to be free. With rules, a row that will not be
// inserted must have no entries. And an upsert that is likely to update would need a whole commit to learn what a read tells it.
func (c *change) findTakenFirst(x *execution, proposed []*rowChange) (commit.StoredRows, error) {
	if c.Kind == bind.Insert && (c.Table.Rules.Any() || c.upsertsOne(proposed) && c.updatedLast.Load()) {
		return c.findTaken(x, proposed)
	}
	return commit.StoredRows{}, nil
}

// mutations returns the net change of each row. Unless a change takes a key, no two concern one row.
func (c *change) mutations(x *execution, changes []*rowChange) ([]backend.Mutation, error) {
	var writes commit.WriteSet
	if c.Table.Rules.Any() || slices.ContainsFunc(changes, (*rowChange).moves) {
		err := c.addTo(x, &writes, changes)
		return writes.Mutations(), err
	}
	mutations, task := make([]backend.Mutation, len(changes)), cpu.From(x.ctx)
	for i, r := range changes {
		if err := task.Yield(); err != nil {
			return nil, err
		}
		mutations[i] = backend.Mutation{Table: r.oldID.Table, Device: r.oldID.Device, RowKey: r.oldID.Key, Old: r.old, Seen: x.snapshot.Stamp, New: r.new, StoredExcess: r.oldExcess}
	}
	return mutations, nil
}

// atSnapshot returns what the statement does to the rows that its transaction sees, and what
// lies under its new keys.
func (c *change) atSnapshot(x *execution, proposed []*rowChange) (changes []*rowChange, taken commit.StoredRows, err error) {
	taken, err = c.findTaken(x, proposed)
	if err == nil {
		changes, err = c.revise(x, proposed, taken)
	}
	return changes, taken, err
}

// addTo frees the old keys before it takes the new, so rows can swap keys.
func (c *change) addTo(x *execution, writes *commit.WriteSet, changes []*rowChange) error {
	writes.Log = cpu.Grown(writes.Log, len(changes))
	task := cpu.From(x.ctx)
	for _, r := range changes {
		if err := task.Yield(); err != nil {
			return err
		}
		if r.old == nil {
			continue
		}
		m := backend.Mutation{Old: r.old, Seen: x.snapshot.Stamp, New: r.new, Moves: r.moves(), StoredExcess: r.oldExcess}
		if m.Moves {
			m.New = nil
		}
		writes.SetRow(r.oldID, m)
	}
	for _, r := range changes {
		if err := task.Yield(); err != nil {
			return err
		}
		if !r.moves() {
			continue
		}
		if r.old == nil && c.Table.HasHiddenKey() {
			writes.AddRow(r.newID, backend.Mutation{New: r.new})
			continue
		}
		if taken, _ := writes.Row(r.newID); taken != nil {
			return c.errDuplicate(x, r.new)
		}
		writes.SetRow(r.newID, backend.Mutation{New: r.new})
	}
	return c.keepRules(x, writes, changes)
}

func (c *change) errDuplicate(x *execution, row []types.Value) error {
	return rules.ErrDuplicate(c.Table, nil, row, x.env.Zone)
}
