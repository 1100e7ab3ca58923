package retention

import (
	"testing"

	"shoal/internal/control/gossip"
	"shoal/internal/replication/replica"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

func TestANodeFreesNoReadingBeforeItsReplicasHaveTheFrozenParts(t *testing.T) {
	c := catalog.New().Clone()
	const source, stored = 100, 50
	frozen := c.AddFrozen("daily", source)
	c.SetRetention(source, catalog.Retention{Freed: 900})
	c.SetFreeze(frozen.ID, catalog.Freeze{Source: source, Before: 700, Next: 700})
	var f frozenHere
	for _, step := range []struct {
		closed topology.Stamp
		want   int64
	}{{0, catalog.NoCutoff}, {stored - 1, catalog.NoCutoff}, {stored, 700}} {
		ranges := []replica.RangeStatus{{Range: &topology.Range{ID: topology.MetaRange + 1}, Closed: step.closed}}
		err := f.follow(c, ranges, func() (topology.Stamp, error) { return stored, nil })
		if got := f.deletable(c, source); err != nil || got != step.want {
			t.Errorf("with a replica at %d, readings before %d may go: %v", step.closed, got, err)
		}
	}
}

func TestFreeingWaitsAWhileForOneOfOverThreeNodes(t *testing.T) {
	members := make([]gossip.Member, 4)
	for i := range members {
		members[i].ID = topology.NodeID(i + 1)
	}
	members[2].Silent = true
	if _, awaited := awaitedNodes(members); !awaited[3] || awaited[1] {
		t.Errorf("it waits for %v", awaited)
	}
	if _, awaited := awaitedNodes(members[:3]); awaited[3] {
		t.Errorf("three nodes wait for %v", awaited)
	}
	members[0].DiskFull, members[2].DownFor = true, 2*MendPatience
	if _, awaited := awaitedNodes(members); awaited[3] {
		t.Errorf("at last it still waits for %v", awaited)
	}
}
