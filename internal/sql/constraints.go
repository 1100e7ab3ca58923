package sql

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/rules"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// This file is where statements and commits meet package rules.

// deferrals is what SET CONSTRAINTS has said, by name. The empty name stands for ALL. It is replaced, not changed.
type deferrals map[string]bool

func (d deferrals) defers(key *catalog.ForeignKey) bool {
	for _, name := range [...]string{key.Name, ""} {
		if deferred, said := d[name]; said {
			return deferred && key.Deferrable
		}
	}
	return key.Deferred
}

// keeper works on the statement's snapshot and some writes.
func (x *execution) keeper(writes *commit.WriteSet) *rules.Keeper {
	return x.keeperWith(*x.storedEnv(nil), writes)
}

func (x *execution) keeperWith(env exec.Env, writes *commit.WriteSet) *rules.Keeper {
	s := x.session
	return &rules.Keeper{
		Context: x.ctx, Env: env, Catalog: x.catalog, Writes: writes, Plans: &s.engine.rulePlans, Deferred: s.transaction.deferrals.defers,
		Charge: func(row []types.Value) (int, error) {
			return excessOf(row), s.chargeRow(types.RowFootprint(row))
		},
		ChargeFound: s.chargeFound,
	}
}

// runnable returns what runs a program over what the transaction sees. It asks the indexes that are of use, and has a line about each.
func (x *execution) runnable(p *program) (compiled *exec.Query, env *exec.Env, indexes []string, err error) {
	if compiled, err = x.compile(p); err != nil {
		return nil, nil, nil, err
	}
	if env, err = x.queryEnv(p); err != nil || p.narrowed == nil {
		return compiled, env, nil, err
	}
	narrowed, indexes, err := x.keeperWith(*env, &x.session.transaction.Writes).Resolve(p.narrowed, env)
	return cmp.Or(narrowed, compiled), env, indexes, err
}

// checkProposed holds the rows of an ON CONFLICT to the table's checks, even those that will conflict and so never reach keepRules.
func (c *change) checkProposed(x *execution, proposed []*rowChange) error {
	if c.OnConflict == bind.ConflictFails || c.Table.Rules.Checks == nil {
		return nil
	}
	return x.keeper(&x.session.transaction.Writes).Check(c.Table, plan.Map(proposed, func(r *rowChange) []types.Value { return r.new }))
}

// keepRules follows the addition of a statement's changes to some writes.
func (c *change) keepRules(x *execution, writes *commit.WriteSet, changes []*rowChange) error {
	if !c.Table.Rules.Any() {
		return nil
	}
	k, t := x.keeper(writes), &x.session.transaction
	// A statement that is a whole transaction checks its foreign keys once, as a commit does.
	alone := writes != &t.Writes && !t.HasWork()
	if alone {
		k.Deferred = func(*catalog.ForeignKey) bool { return true }
	}
	err := k.Apply(c.Table, plan.Map(changes, func(r *rowChange) rules.Change { return rules.Change{Old: r.old, New: r.new} }))
	t.rigid, t.upserts = t.rigid || k.Acted, t.upserts || c.OnConflict != bind.ConflictFails
	if err == nil && alone {
		err = k.Close()
	}
	if err == nil && c.cascades() {
		err = x.announceDeletion(k.Deleted)
	}
	return err
}

// cascades reports whether foreign keys may add to the rows that the statement deletes. keepRules then announces them all.
func (c *change) cascades() bool {
	return c.Kind == bind.Delete && slices.ContainsFunc(c.Table.Rules.References, func(r catalog.Reference) bool { return r.Key.OnDelete == catalog.Cascade })
}

// canRevise reports whether the conflicts of a statement that is a whole transaction are all over rows that it has proposed.
// Others are over what its table's rules entail, which must be read anew.
func (c *change) canRevise(proposed []*rowChange, newest commit.StoredRows) bool {
	if !c.Table.Rules.Any() || len(newest) == 0 {
		return true
	}
	others := maps.Clone(newest)
	for _, r := range proposed {
		delete(others, r.oldID)
		delete(others, r.newID)
	}
	return len(others) == 0 && c.Arbiters == nil
}

// closeRules comes before a commit of some writes. It checks their foreign keys, and makes the commit rely on what it found.
func (s *Session) closeRules(ctx context.Context, writes *commit.WriteSet) (err error) {
	t := &s.transaction
	if !t.touchesForeignKeys(writes) {
		return nil
	}
	x := &execution{session: s, ctx: ctx}
	if x.snapshot, err = s.snapshotNow(ctx); err != nil {
		return err
	}
	if x.catalog, err = x.snapshotCatalog(); err != nil {
		return err
	}
	stored := x.snapshot.Catalog
	if err := cmp.Or(backend.CheckTables(stored, writes.Tables...), backend.CheckNames(t.named, stored, writes.Tables...)); err != nil {
		return err
	}
	x.plants, x.env.Zone = stored.PlantsOf(s.user, s.isToken), s.Zone()
	return x.keeper(writes).Close()
}

func (t *transaction) touchesForeignKeys(writes *commit.WriteSet) bool {
	c := cmp.Or(t.Catalog, t.named)
	return c != nil && slices.ContainsFunc(writes.Tables, func(id catalog.TableID) bool { return rules.IsLinked(c.TableByID(id)) })
}

// snapshotNow returns the transaction's own snapshot, or else one that no other statement has had.
func (s *Session) snapshotNow(ctx context.Context) (backend.Snapshot, error) {
	if fixed := s.transaction.snapshot; fixed.Catalog != nil {
		return fixed, nil
	}
	s.Pause()
	return s.engine.config.Reader.Snapshot(ctx)
}

// blameEntries returns the error of a commit whose conflict is over an index's entry, or else nil.
func (s *Session) blameEntries(newest commit.StoredRows) error {
	t := &s.transaction
	c := s.newestCatalog()
	err := rules.Blame(c, t.Writes.Mutations(), rules.WithoutFollowers(c, newest), s.Zone())
	if t.upserts && sqlstate.Is(err, pgerrcode.UniqueViolation) {
		return sqlstate.LostConflict()
	}
	return err
}

func (p *planner) planSetConstraints(node *pg.ConstraintsSetStmt) {
	p.needs = bind.NeedsData
	p.run = func(x *execution) (string, error) { return "SET CONSTRAINTS", x.setConstraints(node) }
}

func (x *execution) setConstraints(node *pg.ConstraintsSetStmt) error {
	t, said := &x.session.transaction, deferrals{"": node.Deferred}
	if x.alone() {
		x.warn(pgerrcode.NoActiveSQLTransaction, "SET CONSTRAINTS can only be used in transaction blocks")
	}
	if len(node.Constraints) > 0 {
		said = deferrals{}
		maps.Copy(said, t.deferrals)
	}
	for _, item := range node.Constraints {
		name := item.GetRangeVar().Relname
		exists, deferrable := x.catalog.FindConstraint(name)
		if !exists {
			return sqlstate.Errorf(pgerrcode.UndefinedObject, "constraint %q does not exist", name)
		} else if node.Deferred && !deferrable {
			return sqlstate.Errorf(pgerrcode.WrongObjectType, "constraint %q is not deferrable", name)
		}
		said[name] = node.Deferred
	}
	before := t.deferrals
	t.deferrals = said
	if t.named != nil {
		if err := backend.CheckNames(t.named, x.snapshot.Catalog, t.Writes.Tables...); err != nil {
			return err
		}
	}
	return x.keeper(&t.Writes).Verify(func(key *catalog.ForeignKey) bool { return before.defers(key) && !said.defers(key) })
}

// reviseByArbiters is reviseInsert for an ON CONFLICT that concerns unique indexes. stored has what lies under the rows' own keys.
func (c *change) reviseByArbiters(x *execution, proposed []*rowChange, stored commit.StoredRows) (changes []*rowChange, err error) {
	t := &x.session.transaction
	k, rows := x.keeper(&t.Writes), plan.Map(proposed, func(r *rowChange) []types.Value { return r.new })
	t.rigid = true
	holders := make([][][]types.Value, len(c.Arbiters))
	for i := 0; i < len(holders) && err == nil; i++ {
		holders[i], err = k.Holders(c.Table, c.Arbiters[i], rows)
	}
	if err != nil {
		return nil, err
	}
	var pairs [][]types.Value
	used, positions := map[commit.RowID]bool{}, map[commit.RowID]int{}
	for i, r := range proposed {
		ids, holder := c.arbitrated(r), []types.Value(nil)
		for _, found := range holders {
			if holder == nil {
				holder = found[i]
			}
		}
		switch repeats := slices.ContainsFunc(ids, func(id commit.RowID) bool { return used[id] }); {
		case c.OnConflict == bind.DoNothing && (repeats || holder != nil || !c.OnlyArbiters && stored[r.newID] != nil):
			continue
		case repeats:
			return nil, errAffectedTwice()
		case holder == nil && stored[r.newID] != nil:
			return nil, c.errDuplicate(x, r.new)
		case holder == nil:
			changes, positions[r.newID] = append(changes, r), i
		case len(holder) == 0:
			return nil, rules.ErrDuplicate(c.Table, c.Arbiters[0], r.new, x.env.Zone)
		default:
			pairs, positions[commit.Identify(c.Table, holder)] = append(pairs, slices.Concat(holder, r.new)), i
		}
		for _, id := range ids {
			used[id] = true
		}
	}
	inserted := len(changes)
	if changes, err = c.withRevisions(x, changes, bind.Update, pairs); err != nil {
		return nil, err
	}
	return c.finishUpsert(x, changes, inserted, positions)
}

// arbitrated returns the keys and entries that a row would take, of those whose conflicts ON CONFLICT is for.
func (c *change) arbitrated(r *rowChange) (ids []commit.RowID) {
	if !c.OnlyArbiters {
		ids = append(ids, r.newID)
	}
	for _, index := range c.Arbiters {
		if digest := c.Table.Digest(index.Columns, r.new); digest != "" {
			ids = append(ids, commit.RowID{Table: index.ID, Key: digest})
		}
	}
	return ids
}
