package sweep

import (
	"context"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

type fixedCluster struct {
	state    backend.NodeState
	diverged []topology.NodeID
}

func (c fixedCluster) Nodes(context.Context) ([]backend.NodeStatus, error) {
	return []backend.NodeStatus{{State: backend.NodeLive}, {State: c.state}}, nil
}

func (c fixedCluster) Ranges(context.Context) ([]backend.RangeStatus, error) {
	return []backend.RangeStatus{{Diverged: c.diverged}}, nil
}

func TestNoTableIsFreedWhileAnUpgradedClusterMayHaveAnotherHistory(t *testing.T) {
	upgraded := &catalog.Catalog{Version: versionLeap, ClusterVersion: version.V6, NextTableID: 2000}
	finalized := &catalog.Catalog{Version: versionLeap, ClusterVersion: version.V7, NextTableID: 2000}
	neverLeapt := &catalog.Catalog{Version: 9, ClusterVersion: version.V6, NextTableID: 2000}
	away := fixedCluster{state: backend.NodeDead}
	for name, each := range map[string]struct {
		current *catalog.Catalog
		cluster fixedCluster
		freed   bool
	}{
		"a replica has stopped":   {upgraded, fixedCluster{backend.NodeLive, []topology.NodeID{1}}, false},
		"a member is away":        {upgraded, away, false},
		"all have one history":    {upgraded, fixedCluster{state: backend.NodeLive}, true},
		"the holder is removed":   {upgraded, fixedCluster{state: backend.NodeRemoved}, true},
		"it has been finalized":   {finalized, away, true},
		"no id was ever left out": {neverLeapt, away, true},
	} {
		d, freed := &Dropped{Cluster: each.cluster}, false
		for hour := range int64(2) {
			freed = len(d.due(t.Context(), each.current, []catalog.TableID{5}, time.Unix(3600*hour, 0), time.Minute)) > 0
		}
		if freed != each.freed {
			t.Errorf("if %s, the table is freed: %t", name, freed)
		}
	}
}

func TestOneRoundFreesAllTablesThatAreDue(t *testing.T) {
	d, current := new(Dropped), &catalog.Catalog{ClusterVersion: version.V8, NextTableID: 100, Tables: map[string]*catalog.Table{"kept": {ID: 6}}}
	d.due(t.Context(), current, []catalog.TableID{5, 6, 7, 8}, time.Unix(0, 0), time.Minute)
	if due := d.due(t.Context(), current, []catalog.TableID{5, 6, 7, 8, 9}, time.Unix(61, 0), time.Minute); !slices.Equal(due, []catalog.TableID{5, 7, 8}) {
		t.Errorf("it frees %v", due)
	}
}
