package sql

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/define"
	"shoal/internal/sql/rules"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// A definition that is a whole transaction builds its indexes first, beside others' writes. If just such an index is being built
// already, it joins in, since filling is safe to repeat. So it need not know whether the other statement is still alive.

// buildAhead stores the indexes that a definition would add to stored columns as Building, and fills them.
// It returns those that it may have stored, also with an error.
func (x *execution) buildAhead(s *define.Statement, action audit.Action, text string) (begun []rules.Demands, _ error) {
	planned := x.foreseeIndexes(s)
	if planned == nil {
		return nil, nil
	}
	if err := x.checkWhole(x.catalog, planned, nil); err != nil {
		return nil, err
	}
	if err := x.audited.AnnounceText(x.ctx, x.session.actor(), action, text); err != nil {
		return nil, err
	}
	if err := x.editPrivately(func(c *catalog.Catalog) error { return addBuilding(c, planned) }); errors.Is(err, errOutdated) {
		x.session.abandonPending(backend.Forever)
		return nil, x.mayWaitFor(sqlstate.LostConflict())
	} else if err != nil {
		return nil, err
	}
	// The edit's lock has ended the writes that do not know of the indexes.
	if err := x.saveSoFar(); err != nil {
		return planned, err
	}
	if err := x.renewCatalog(); err != nil {
		return planned, err
	}
	return planned, x.fill(s, planned)
}

func (x *execution) fill(s *define.Statement, planned []rules.Demands) error {
	defer x.session.hold(x.snapshot).drop()
	for _, d := range planned {
		var building []*catalog.Index
		table := x.catalog.Tables[d.Table.Name]
		if table == nil {
			continue
		}
		if slices.ContainsFunc(d.Indexes, func(index *catalog.Index) bool { return !hasIndex(table, index) }) {
			// An earlier statement that failed has dropped it only now. Going on would build it under the table's lock.
			return x.mayWaitFor(sqlstate.LostConflict())
		}
		for i := range table.Rules.Indexes {
			if index := &table.Rules.Indexes[i]; index.Building && slices.ContainsFunc(d.Indexes, index.IsLike) {
				building, s.Built = append(building, index), append(s.Built, index.ID)
			}
		}
		if building == nil {
			continue
		}
		if err := x.keeper(&commit.WriteSet{}).Fill(&x.session.engine.committer, x.session.author(nil), table, building); err != nil {
			return err
		}
	}
	x.ctx = backend.Afresh(x.ctx)
	return x.renewCatalog()
}

func hasIndex(table *catalog.Table, like *catalog.Index) bool {
	return slices.ContainsFunc(table.Rules.Indexes, func(index catalog.Index) bool { return index.IsLike(like) })
}

// foreseeIndexes tries a definition on a copy of the catalog. If that fails, so will the statement.
func (x *execution) foreseeIndexes(s *define.Statement) (planned []rules.Demands) {
	if s.Tree.GetIndexStmt() == nil && s.Tree.GetAlterTableStmt() == nil && s.Tree.GetCreateStmt() == nil && s.Tree.GetReindexStmt() == nil {
		return nil
	}
	tried := x.catalog.Clone()
	tried.NextTableID = catalog.FirstPrivateID
	if _, err := x.completed(s).Apply(tried); err != nil {
		return nil
	}
	for _, d := range rules.DemandsOf(x.catalog, tried) {
		stored := x.catalog.Tables[d.Table.Name]
		d.Indexes = slices.DeleteFunc(d.Indexes, func(index *catalog.Index) bool {
			// The statement may also drop what has the name.
			named := slices.ContainsFunc(stored.Rules.Indexes, func(old catalog.Index) bool { return old.Name == index.Name && !old.Building })
			return named || slices.Max(index.Columns) >= len(stored.Columns)
		})
		if d.Table = stored; len(d.Indexes) > 0 {
			planned = append(planned, d)
		}
	}
	return planned
}

// errOutdated says that a table was changed while the statement waited for its lock.
var errOutdated = errors.New("the indexes were planned for another definition")

func addBuilding(c *catalog.Catalog, planned []rules.Demands) error {
	for _, d := range planned {
		table := c.Tables[d.Table.Name]
		if !reflect.DeepEqual(table, d.Table) {
			return errOutdated
		}
		for _, index := range d.Indexes {
			building, others := *index, slices.Clone(table.Rules.Indexes)
			if i := slices.IndexFunc(others, func(old catalog.Index) bool { return old.Name == index.Name }); i >= 0 {
				if others[i].IsUnfinished() && others[i].IsLike(index) {
					continue
				}
				building.Lost = others[i].Lost
				others = slices.Delete(others, i, i+1)
			}
			building.ID, building.Building = c.NewID(), true
			table.Rules.Indexes = append(others, building)
		}
	}
	return nil
}

const (
	// The indexes of a failed statement are dropped for up to dropFor, with dropPause between the attempts.
	dropFor, dropPause = time.Minute, 100 * time.Millisecond
	// dropPatience is what the refusal for an outage waits for that.
	dropPatience = 100 * time.Millisecond
)

// mayComeOfOutage is also true of a step that was left in doubt or cut short, since those do not always name their cause.
func mayComeOfOutage(failure error) bool {
	return sqlstate.OutageBehind(failure) != nil || sqlstate.Is(failure, sqlstate.OutcomeUnknown) || sqlstate.Is(failure, sqlstate.Conflict)
}

// dropBuilding drops the indexes of a statement that has failed, and waits for the first attempt at that.
// If all fail, the indexes stay until they are dropped or made again.
func (x *execution) dropBuilding(failure error) {
	begun, schema, patience := x.building, x.config().Schema, backend.Forever
	if begun == nil {
		return
	}
	if x.building = nil; mayComeOfOutage(failure) {
		patience = dropPatience
	}
	x.session.abandonPending(patience)
	x.session.recent = sharedSnapshot{}
	x.session.Pause()
	tried, noteTried := context.WithCancel(context.Background())
	go func() {
		defer noteTried()
		drop := func() error {
			ctx := backend.Afresh(context.Background())
			return commit.AwaitClaims(ctx, func() error { return schema.ChangeCatalog(ctx, commit.Unclaimed(0, dropUnfinished(begun))) })
		}
		for began := time.Now(); commit.MayPass(drop()) && time.Since(began) < dropFor; time.Sleep(dropPause) {
			noteTried()
		}
	}()
	wait.Sleep(tried, patience)
}

func dropUnfinished(begun []rules.Demands) func(*catalog.Catalog) error {
	return func(c *catalog.Catalog) error {
		for _, d := range begun {
			table := c.TableByID(d.Table.ID)
			if table == nil {
				table = c.Tables[d.Table.Name]
			}
			if table != nil {
				isOwn := func(index catalog.Index) bool {
					return index.IsUnfinished() && slices.ContainsFunc(d.Indexes, index.IsLike)
				}
				table.Rules.Indexes = append([]catalog.Index(nil), slices.DeleteFunc(slices.Clone(table.Rules.Indexes), isOwn)...)
			}
		}
		return nil
	}
}
