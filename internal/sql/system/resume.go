package system

import (
	"encoding/json"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A backup has the readings that a table hides and its roll-ups have yet to freeze. Once they are restored, they must be hidden again.

// resumption is where a table and its roll-ups stood, in Unix microseconds.
type resumption struct {
	Hidden  int64
	Rollups map[string]rollupState
}

type rollupState struct{ Hidden, Frozen int64 }

// resumeStatement returns the one that ends the restore of a table's roll-ups, or "" if none is needed.
func resumeStatement(c *catalog.Catalog, table *catalog.Table, hidden func(catalog.TableID) int64) string {
	r := resumption{hidden(table.ID), map[string]rollupState{}}
	if r.Hidden == catalog.NoCutoff {
		return ""
	}
	for _, frozen := range c.FrozenTables(table.ID) {
		r.Rollups[frozen.RollupName()] = rollupState{hidden(frozen.ID), c.Freeze(frozen.ID, table.ID).Before}
	}
	if len(r.Rollups) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(r)
	return "SELECT shoal.resume_rollups(" + literal(table.Name) + ", " + literal(string(encoded)) + ")"
}

// resumeRollups reports false if the table has given up readings already, as after an earlier call.
func resumeRollups(s Session, args []types.Value) (types.Value, error) {
	var r resumption
	if err := json.Unmarshal([]byte(args[1].Text()), &r); err != nil {
		return types.Null(), sqlstate.Errorf(pgerrcode.InvalidParameterValue, "no backup has that state of roll-ups: %v", err)
	}
	resumed := false
	err := s.ChangeCatalog(func(c *catalog.Catalog) error {
		table := c.Tables[args[0].Text()]
		if table == nil || table.Kind != catalog.SeriesTable {
			return sqlstate.Errorf(pgerrcode.UndefinedTable, "no table of readings is named %q", args[0].Text())
		}
		if resumed = c.Retention(table.ID).Freed == catalog.NoCutoff; !resumed {
			return nil
		}
		for _, frozen := range c.FrozenTables(table.ID) {
			if state, restored := r.Rollups[frozen.RollupName()]; restored {
				before := min(state.Frozen, r.Hidden)
				c.SetFreeze(frozen.ID, catalog.Freeze{Source: table.ID, Before: before, Next: before})
				giveUp(c, frozen.ID, state.Hidden)
			}
		}
		giveUp(c, table.ID, r.Hidden)
		return nil
	})
	return types.NewBool(resumed), err
}

func giveUp(c *catalog.Catalog, table catalog.TableID, before int64) {
	retention := c.Retention(table)
	retention.Freed = max(retention.Freed, before)
	c.SetRetention(table, retention)
}
