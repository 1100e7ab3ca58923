package node

import (
	"testing"
	"time"

	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

func TestNoTableOfALostHistoryCountsAsDroppedBeforeAnUpgradeIsFinalized(t *testing.T) {
	const earlier, kept, own, lost = 2, 3, 4, 5
	leapt := &catalog.Catalog{
		Version: catalog.VersionLeap + 9, ClusterVersion: version.V6 - 1, NextTableID: lost,
		Tables: map[string]*catalog.Table{"kept": {ID: kept}, "own": {ID: own}},
	}
	other := &catalog.Catalog{Version: 9, NextTableID: lost + 1, Tables: map[string]*catalog.Table{"lost": {ID: lost}}}
	leapt.SkipIDs(lost + catalog.LeastSkip)
	if leapt.Skipped != nil {
		t.Fatal("release 0.4.0 cannot read the catalog")
	}
	later := leapt.Clone()
	later.ClusterVersion = version.V6
	delete(later.Tables, "own")
	newer := later.NewID()

	var w dropWatch
	now := time.Unix(1, 0)
	for i, step := range []struct {
		current             *catalog.Catalog
		id                  catalog.TableID
		oneHistory, deleted bool
	}{
		{other, lost, false, false}, {leapt, lost, false, false}, {leapt, earlier, false, true}, {later, lost, false, false},
		{later, own, false, true}, {later, newer, false, true}, {later, kept, true, false}, {later, lost, true, true},
	} {
		var deleted bool
		for range 2 {
			now = now.Add(time.Hour)
			_, deleted = w.due(step.current, []catalog.TableID{step.id}, now, time.Minute, func() bool { return step.oneHistory })
		}
		if deleted != step.deleted {
			t.Errorf("in step %d, table %d is deleted: %t", i, step.id, deleted)
		}
	}
}
