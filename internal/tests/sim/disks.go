package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// diskLoss is a way for one node to forget.
type diskLoss uint8

const (
	// emptyDisk puts a new node in the old one's place.
	emptyDisk diskLoss = iota
	// oldFiles restores an older copy of the files, which shows in their identity.
	oldFiles
	// oldVolume rolls back the whole volume, which only the peers can tell.
	oldVolume
	// oldStore restores an older copy of the ranges' data, or sets it aside as damaged, and leaves the log.
	oldStore
	// oldMachine is oldVolume while the peers that could tell are silent.
	oldMachine
)

// loseDisks blocks the calling client until it has inflicted the run's losses. Two at
// once could take a majority, so the cluster heals in between, undisturbed at the end.
func (c *simulation) loseDisks() {
	for i, loss := range c.setup.diskLosses {
		if i > 0 {
			c.clients.sleep(c.between(0, time.Second))
			c.healBetweenLosses()
		}
		if loss == oldMachine {
			c.rollBackMachine()
		} else {
			c.loseDisk(loss, c.setup.length/time.Duration(len(c.setup.diskLosses)))
		}
	}
}

func (c *simulation) healBetweenLosses() {
	c.calm, c.healing = true, true
	c.heal()
	c.calm, c.healing = false, false
}

// loseDisk strikes within about the given time, and sooner if some data is exposed.
func (c *simulation) loseDisk(loss diskLoss, within time.Duration) {
	c.clients.sleep(c.between(0, within/3))
	var backups []*disk
	for _, n := range c.nodes {
		backups = append(backups, n.disk.clone())
	}
	victim := pick(c.world, slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.retired })...)
	wait := c.between(0, within/2)
	if c.chance(0.3) {
		c.clients.Go(c.keepAway)
		wait = 2 * time.Second
	}
	c.clients.await(func(done func()) {
		c.after(wait, done)
		c.onExposure = func(holders []topology.NodeID) {
			if chosen := c.node(pick(c.world, holders...)); !chosen.retired {
				victim = chosen
				done()
			}
		}
	})
	c.onExposure = nil
	c.report.DiskLosses++
	victim = cmp.Or(c.unexposed, victim)
	backup := backups[victim.id-1]
	switch loss {
	case emptyDisk:
		c.retire(victim)
	case oldFiles:
		backup.inode = c.random.Uint64()
		c.restore(victim, backup)
	case oldStore:
		mixed := victim.disk.clone()
		if c.chance(0.5) {
			backup = newDisk()
		}
		mixed.ranges, mixed.archive = backup.ranges, backup.archive
		c.restore(victim, mixed)
	case oldVolume:
		c.unexposed, victim.rolledBackIn = victim, victim.epoch
		if !c.setup.unfinalized {
			c.restore(victim, backup)
			break
		}
		// Until its ranges have recorded lives, the promise holds only while a peer that saw the newer writes can be asked.
		c.calm = true
		for c.faults > 0 {
			c.clients.sleep(10 * time.Millisecond)
		}
		c.weather = weather{}
		c.clients.sleep(time.Second)
		c.restore(victim, backup)
		c.clients.sleep(time.Second)
		c.calm, c.weather = false, c.setup.weather
	}
}

// retire destroys a node's disk, and starts a new node.
func (c *simulation) retire(victim *node) {
	c.logf("node %d loses its disk", victim.id)
	c.crash(victim, c.chance(0.5))
	victim.retired, c.wounded = true, true
	c.start(c.addNode())
}

func (c *simulation) restore(victim *node, backup *disk) {
	c.crash(victim, true)
	c.logf("node %d gets an older copy of its disk", victim.id)
	victim.disk, c.wounded = backup, true
	c.start(victim)
}

// noteExposure aims a disk loss that is still to come at a range of which one voter
// has just given up its data or its history.
func (s *store) noteExposure(given keys.Span) {
	c, id := s.server.cluster, s.server.node.id
	for _, device := range devicesIn(given) {
		entry, found := c.published.Lookup(deviceKey(device))
		whole := slices.ContainsFunc(s.live, func(r *storedRange) bool { return r.span.Contains(deviceKey(device)) && r.History().Complete() })
		if found && c.onExposure != nil && !whole && entry.Leader() != 0 && slices.Contains(nodesOf(entry.Range, true), id) {
			c.logf("node %d gives up device %d, for which it votes", id, device)
			others := slices.DeleteFunc(nodesOf(entry.Range, true), func(other topology.NodeID) bool { return other == id })
			c.onExposure(append(others, entry.Leader()))
		}
	}
}

// noteReshaping sometimes aims a disk loss at the first node that applies a split or merge.
func (s *store) noteReshaping(span keys.Span) {
	if c := s.server.cluster; c.onExposure != nil && c.chance(0.03) {
		c.logf("node %d has reshaped %s", s.server.node.id, span)
		c.onExposure([]topology.NodeID{s.server.node.id})
	}
}

// checkCopies fails the run if losing one disk would take the last whole history of a
// device. So a run need not lose the right disk at the right moment to show that.
func (c *simulation) checkCopies() {
	for device := 0; device < deviceCount && !c.wounded; device++ {
		copies := 0
		for _, n := range c.nodes {
			if !n.retired && n.disk.holdsWhole(device) {
				copies++
			}
		}
		if copies < 2 {
			c.failf("%d disks hold the whole history of device %d", copies, device)
		}
	}
}

func (d *disk) holdsWhole(device int) bool {
	for saved := range maps.Values(d.ranges) {
		if saved.part.Span.Contains(deviceKey(device)) {
			_, lacking := d.archive.firstLack(device, &saved.contents[device])
			return !lacking
		}
	}
	return false
}

// repair takes the replicas off the nodes that have lost their disks, and adds voters where there are too few.
func (c *simulation) repair() {
	for _, entry := range c.ranges() {
		if voters := nodesOf(entry.Range, true); len(voters) < voterCount && c.settled(entry.Range, voters[0]) {
			c.change(entry, replica.AddVoter{Node: pick(c.world, c.outsiders(entry.Range)...)}, time.Second)
		}
		for _, member := range entry.Range.Replicas {
			switch outsiders := c.outsiders(entry.Range); {
			case !c.node(member.Node).retired:
			case member.Role == topology.Voter && len(outsiders) > 0:
				c.change(entry, replica.Move{From: member.Node, To: pick(c.world, outsiders...)}, time.Second)
			default:
				c.change(entry, replica.Remove{Node: member.Node, Generation: entry.Range.Generation}, time.Second)
			}
		}
	}
}

// heal blocks the calling client until every range and the clock could lose another disk.
// It does what the balancer and the meta range would.
func (c *simulation) heal() {
	for {
		if n := c.unexposed; n != nil && (n.retired || n.epoch != n.rolledBackIn) {
			c.unexposed = nil
		}
		if c.healed() {
			break
		}
		if slices.ContainsFunc(c.keepers.Nodes(), func(id topology.NodeID) bool { return c.node(id).retired }) {
			c.replaceKeepers()
		}
		c.repair()
		c.clients.sleep(50 * time.Millisecond)
	}
	c.logf("the cluster has healed")
	c.wounded = false
}

// healed reports whether the keepers answer, and every voter of every range is at the range's
// generation, with all of its history, no suspicion and no change under way.
func (c *simulation) healed() bool {
	held := map[topology.NodeID][]replica.RangeStatus{}
	for _, n := range c.nodes {
		held[n.id] = c.replicasOn(n.id)
	}
	for _, id := range c.keepers.Nodes() {
		if s := c.node(id).server; s == nil || !s.clock.Ready() || c.sealing {
			return false
		}
	}
	for _, entry := range c.ranges() {
		voters := nodesOf(entry.Range, true)
		for _, id := range voters {
			if len(voters) < voterCount || !slices.ContainsFunc(held[id], func(r replica.RangeStatus) bool {
				return sameVersion(r.Range, entry.Range) && r.Complete && !r.Lost && !r.Suspect && r.Leader != 0 && !r.Busy
			}) {
				return false
			}
		}
	}
	return true
}
