package readings

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// oldestChange is the earliest time at which a batch changes a table. Nothing stops a batch that a roll-up's
// freezing overtakes. So it is acknowledged only if a catalog that was read after its stamp had not frozen that time.
type oldestChange struct {
	table catalog.TableID
	time  int64
	// stamp is 0 until the batch is saved.
	stamp topology.Stamp
}

// oldestChanges lists those that have not been checked yet.
type oldestChanges []oldestChange

func (all *oldestChanges) note(table catalog.TableID, time int64) {
	for i := len(*all) - 1; i >= 0 && (*all)[i].stamp == 0; i-- {
		if change := &(*all)[i]; change.table == table {
			change.time = min(change.time, time)
			return
		}
	}
	*all = append(*all, oldestChange{table: table, time: time})
}

func (all *oldestChanges) noteReadings(readings []backend.Reading) {
	for i := 0; i < len(readings); {
		table, oldest := readings[i].Table, readings[i].Time
		for ; i < len(readings) && readings[i].Table == table; i++ {
			oldest = min(oldest, readings[i].Time)
		}
		all.note(table, oldest)
	}
}

// check takes the highest stamp of the changes so far, and a catalog that was read once the stamps up to visible had been reached.
func (all *oldestChanges) check(c *catalog.Catalog, highest, visible topology.Stamp) error {
	for i, change := range *all {
		if frozen := c.FrozenAt(change.table, change.time); frozen != nil {
			return sqlstate.Errorf(sqlstate.Conflict, "some of the readings expired meanwhile, and the roll-up %q has frozen their buckets", frozen.RollupName())
		}
		if change.stamp == 0 {
			(*all)[i].stamp = highest
		}
	}
	*all = slices.DeleteFunc(*all, func(change oldestChange) bool { return change.stamp <= visible })
	return nil
}
