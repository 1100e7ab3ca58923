package sim

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/router/directory"
	"shoal/internal/values/topology"
)

// rollBackMachine blocks the calling client while one voter of a range misses some time, and another is then rolled back over that.
// From then on that one hears, for a while, only from the nodes that missed the same time. None of them can expose it.
func (c *simulation) rollBackMachine() {
	// The ranges of a new cluster have only one voter, and an image from then would not know better.
	c.healBetweenLosses()
	c.clients.sleep(c.between(0, time.Second))
	ranges := slices.DeleteFunc(c.ranges(), func(e directory.Entry) bool {
		return c.unexposed != nil && !slices.Contains(nodesOf(e.Range, true), c.unexposed.id)
	})
	if len(ranges) == 0 {
		return
	}
	entry := pick(c.world, ranges...)
	voters := nodesOf(entry.Range, true)
	victim := cmp.Or(c.unexposed, c.node(pick(c.world, voters...)))
	// A leader that is left behind does not know that it has been deposed.
	behind := pick(c.world, slices.DeleteFunc(append(slices.Clone(voters), entry.Leader(), entry.Leader()), func(id topology.NodeID) bool { return id == victim.id || id == 0 })...)
	missed := map[topology.NodeID]bool{behind: true}
	for _, n := range c.nodes {
		missed[n.id] = missed[n.id] || !slices.Contains(voters, n.id) && c.chance(0.3)
	}
	// If only the replicas are kept apart, both sides have the clock and clients.
	cut := pick(c.world, c.cut, c.cutReplicas, c.cutReplicas)
	apart := func(from, to topology.NodeID) bool { return missed[from] != missed[to] }
	c.unexposed, victim.rolledBackIn = victim, victim.epoch
	image, heal := victim.disk.clone(), cut(apart)
	c.clients.sleep(c.between(0, pick(c.world, 200*time.Millisecond, 1500*time.Millisecond, 1500*time.Millisecond)))

	c.report.DiskLosses, c.report.Rollbacks = c.report.DiskLosses+1, c.report.Rollbacks+1
	// The memory outlasts the rollback of a volume.
	pick(c.world, c.crash, c.crash, c.endProcess)(victim, false)
	c.logf("node %d is rolled back, and its witnesses are silent", victim.id)
	victim.disk, c.wounded, missed[victim.id] = image, true, true
	// Its last frames would be witnesses too.
	isolated := c.cutReplicas(func(from, to topology.NodeID) bool { return from == victim.id || to == victim.id })
	c.clients.sleep(c.between(time.Millisecond, 60*time.Millisecond))
	defer cut(apart)()
	heal()
	isolated()
	c.restart(victim)
	if c.chance(0.3) {
		c.inflict((*simulation).killSome, victim, c.between(0, 100*time.Millisecond))
	}
	c.clients.sleep(c.between(time.Second, pick(c.world, 2*time.Second, 2*time.Second, 5*time.Second)))
}

// finalize raises the cluster's version to 7. Nodes hear of that one by one.
func (c *simulation) finalize() {
	c.logf("the upgrade is finalized")
	c.finalized = true
	for _, s := range c.servers() {
		s.do(c.between(0, time.Second), s.host.Finalize)
	}
}
