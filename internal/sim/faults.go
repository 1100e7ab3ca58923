package sim

import (
	"slices"
	"time"

	"shoal/internal/keys"
	"shoal/internal/replica"
	"shoal/internal/topology"
)

// fault starts something bad for a node, and returns how to end it.
type fault func(c *simulation, victim *node) (end func())

func allFaults() []fault {
	return []fault{
		(*simulation).killNode, (*simulation).killNode, (*simulation).killAll, (*simulation).pauseNode,
		(*simulation).isolate, (*simulation).cutOneWay, (*simulation).cutAtRandom, (*simulation).storm,
		(*simulation).slowNetwork, (*simulation).slowDisk, (*simulation).skewTimer, (*simulation).stepWall,
		(*simulation).stopMeta, (*simulation).changeLead, (*simulation).changeLead,
	}
}

// strike inflicts one of the run's kinds of fault, for a while.
func (c *simulation) strike(victim *node) {
	if c.windingDown || c.calm || victim.retired {
		return
	}
	c.report.Faults++
	c.faults++
	end := pick(c.world, c.setup.faults...)(c, victim)
	c.after(c.between(0, pick(c.world, 30*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond, 2*time.Second)), func() {
		end()
		c.faults--
	})
}

func (c *simulation) restart(n *node) {
	if n.server == nil && !n.retired {
		c.start(n)
	}
}

func (c *simulation) killNode(victim *node) func() {
	c.crash(victim, c.chance(0.5))
	return func() { c.restart(victim) }
}

func (c *simulation) killAll(*node) func() {
	for _, n := range c.nodes {
		c.crash(n, false)
	}
	return func() {
		for _, n := range c.nodes {
			c.faults++
			c.after(c.between(0, 100*time.Millisecond), func() {
				c.restart(n)
				c.faults--
			})
		}
	}
}

func (c *simulation) pauseNode(victim *node) func() {
	s := victim.server
	if s == nil {
		return func() {}
	}
	c.logf("node %d pauses", victim.id)
	s.paused = true
	return func() {
		c.logf("node %d resumes", victim.id)
		s.resume()
	}
}

// cut blocks the links that choose returns true for.
func (c *simulation) cut(choose func(from, to topology.NodeID) bool) func() {
	var links []link
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if from != to && choose(from.id, to.id) {
				links = append(links, link{from.id, to.id})
				c.cuts[link{from.id, to.id}]++
			}
		}
	}
	c.logf("links %v are cut", links)
	return func() {
		c.logf("links %v heal", links)
		for _, healed := range links {
			c.cuts[healed]--
		}
	}
}

func (c *simulation) isolate(victim *node) func() {
	return c.cut(func(from, to topology.NodeID) bool { return from == victim.id || to == victim.id })
}

func (c *simulation) cutOneWay(victim *node) func() {
	deaf := c.chance(0.5)
	return c.cut(func(from, to topology.NodeID) bool { return (deaf && to == victim.id) || (!deaf && from == victim.id) })
}

func (c *simulation) cutAtRandom(*node) func() {
	return c.cut(func(_, _ topology.NodeID) bool { return c.chance(0.3) })
}

func (c *simulation) storm(*node) func() {
	c.weather = weather{loss: pick(c.world, 0, 0.05, 0.3), duplication: pick(c.world, 0, 0.2), straggling: pick(c.world, 0, 0.05, 0.4)}
	c.logf("the network has %+v", c.weather)
	return func() {
		c.logf("the storm ends")
		c.weather = c.setup.weather
	}
}

func (c *simulation) slowNetwork(victim *node) func() {
	victim.networkDelay = pick(c.world, 5*time.Millisecond, 50*time.Millisecond)
	c.logf("node %d's messages take %v longer", victim.id, victim.networkDelay)
	return func() { victim.networkDelay = 0 }
}

func (c *simulation) slowDisk(victim *node) func() {
	victim.diskDelay = pick(c.world, 20*time.Millisecond, 500*time.Millisecond)
	c.logf("node %d's disk takes %v longer", victim.id, victim.diskDelay)
	return func() { victim.diskDelay = 0 }
}

func (c *simulation) skewTimer(victim *node) func() {
	s := victim.server
	if s == nil {
		return func() {}
	}
	s.setTimerRate(pick(c.world, 0, 0.3, 3, 10))
	c.logf("node %d's timer runs at %v", victim.id, s.timerRate)
	return func() { s.setTimerRate(1) }
}

func (c *simulation) stepWall(victim *node) func() {
	victim.wallOffset = pick(c.world, -24*time.Hour, 24*time.Hour)
	return func() { victim.wallOffset = 0 }
}

func (c *simulation) stopMeta(*node) func() {
	c.metaOutages++
	return func() { c.metaOutages-- }
}

// changeLead gives one node another lead, as while a new setting spreads. Ranges then
// close less far than they had, and only their records keep them from going back.
func (c *simulation) changeLead(victim *node) func() {
	if s := victim.server; s != nil {
		settings := c.setup.settings
		settings.Lead = pick(c.world, 0, 0, 400*time.Millisecond)
		c.logf("node %d's lead is %v", victim.id, settings.Lead)
		s.host.Configure(settings)
	}
	return func() {}
}

// diskLoss is a way for one node to forget. A run has at most one, since two could
// take a majority.
type diskLoss uint8

const (
	noDiskLoss diskLoss = iota
	// emptyDisk puts a new node in the old one's place.
	emptyDisk
	// oldFiles restores an older copy of the files, which shows in their identity.
	oldFiles
	// oldVolume rolls back the whole volume, which only the peers can tell.
	oldVolume
)

// loseDisk blocks the calling client until it has inflicted the run's diskLoss.
func (c *simulation) loseDisk() {
	c.clients.sleep(c.between(0, c.setup.length/3))
	var backups []*disk
	for _, n := range c.nodes {
		backups = append(backups, n.disk.clone())
	}
	victim := pick(c.world, c.nodes...)
	wait := c.between(0, c.setup.length/2)
	if c.chance(0.3) {
		// A node that stays away this long may miss splits, and then needs snapshots.
		absence := c.between(time.Second, 2*time.Second)
		c.faults++
		end := pick(c.world, (*simulation).killNode, (*simulation).isolate)(c, pick(c.world, c.nodes...))
		c.after(absence, func() {
			end()
			c.faults--
		})
		wait = absence + 500*time.Millisecond
	}
	c.clients.await(func(done func()) {
		c.after(wait, done)
		c.onExposure = func(leader *node) {
			victim = leader
			done()
		}
	})
	c.onExposure = nil
	backup := backups[victim.id-1]
	switch c.setup.diskLoss {
	case emptyDisk:
		c.logf("node %d loses its disk", victim.id)
		c.crash(victim, c.chance(0.5))
		victim.retired = true
		c.start(c.addNode())
	case oldFiles:
		backup.inode++
		c.restore(victim, backup)
	case oldVolume:
		// The promise holds only while a peer that saw the newer writes can be asked.
		c.calm = true
		for c.faults > 0 {
			c.clients.sleep(10 * time.Millisecond)
		}
		c.weather = weather{}
		c.clients.sleep(time.Second)
		c.restore(victim, backup)
		c.clients.sleep(time.Second)
		c.calm, c.weather = false, c.setup.weather
	case noDiskLoss:
	}
}

// noteExposure aims a disk loss that is still to come at a range which one of its
// voters has just given up.
func (s *store) noteExposure(given keys.Span) {
	c, id := s.server.cluster, s.server.node.id
	for _, device := range devicesIn(given) {
		entry, found := c.published.Lookup(deviceKey(device))
		if found && c.onExposure != nil && !s.holds(deviceKey(device)) && entry.Leader() != 0 && slices.Contains(nodesOf(entry.Range, true), id) {
			c.logf("node %d gives up device %d, for which it votes", id, device)
			c.onExposure(c.node(entry.Leader()))
		}
	}
}

func (c *simulation) restore(victim *node, backup *disk) {
	c.crash(victim, true)
	c.logf("node %d gets an older copy of its disk", victim.id)
	victim.disk = backup
	c.start(victim)
}

// repair moves the ranges off a node that has lost its disk.
func (c *simulation) repair() {
	for _, entry := range c.ranges() {
		voters, outsiders := nodesOf(entry.Range, true), c.outsiders(entry.Range)
		if i := slices.IndexFunc(voters, func(id topology.NodeID) bool { return c.node(id).retired }); i >= 0 && len(outsiders) > 0 {
			c.change(entry, replica.Move{From: voters[i], To: pick(c.world, outsiders...)}, time.Second)
		}
	}
}
