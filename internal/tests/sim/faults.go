package sim

import (
	"errors"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// fault starts something bad for a node, and returns how to end it.
type fault func(c *simulation, victim *node) (end func())

func allFaults() []fault {
	return []fault{
		(*simulation).killNode, (*simulation).killNode, (*simulation).killAll, (*simulation).pauseNode,
		(*simulation).isolate, (*simulation).cutOneWay, (*simulation).cutAtRandom, (*simulation).storm,
		(*simulation).slowNetwork, (*simulation).slowDisk, (*simulation).skewTimer, (*simulation).stepWall,
		(*simulation).stopMeta, (*simulation).changeLead, (*simulation).changeLead, (*simulation).stopNode, (*simulation).failDisk,
		(*simulation).stallDisks, (*simulation).killSome, (*simulation).killProcesses,
	}
}

// strike inflicts one of the run's kinds of fault, for a while.
func (c *simulation) strike(victim *node) {
	if c.windingDown || c.calm || victim.retired {
		return
	}
	length := c.between(0, pick(c.world, 30*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond, 2*time.Second))
	c.inflict(pick(c.world, c.setup.faults...), victim, length)
}

func (c *simulation) inflict(kind fault, victim *node, length time.Duration) {
	c.report.Faults++
	c.faults++
	end := kind(c, victim)
	c.after(length, func() {
		end()
		c.faults--
	})
}

// keepAway blocks the calling client while one node is gone for long enough to miss
// splits, and to need snapshots.
func (c *simulation) keepAway() {
	if victim := pick(c.world, c.nodes...); !c.calm && !victim.retired {
		length := c.between(time.Second/2, 3*time.Second/2)
		c.inflict(pick[fault](c.world, (*simulation).killNode, (*simulation).isolate), victim, length)
		c.clients.sleep(length)
	}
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

// killProcesses spares the machines of the victim and of any others.
func (c *simulation) killProcesses(victim *node) func() {
	struck := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n != victim && c.chance(0.4) })
	for _, n := range struck {
		c.endProcess(n, true)
	}
	return func() {
		for _, n := range struck {
			c.restart(n)
		}
	}
}

// stopNode shuts a node down as SIGTERM does, and kills it if that is not over in time.
func (c *simulation) stopNode(victim *node) func() {
	s := victim.server
	if s == nil {
		return func() {}
	}
	c.logf("node %d is told to stop", victim.id)
	s.host.StartHandover(func(error) { s.host.StartClose(func(error) { c.after(0, s.exit) }) })
	return s.restartInPlace
}

var errDiskFailed = errors.New("the disk has failed")

// failDisk stops a node's replicas, and leaves it passing on its clients' work.
func (c *simulation) failDisk(victim *node) func() {
	s := victim.server
	if s == nil {
		return func() {}
	}
	s.host.Fail(errDiskFailed)
	return s.restartInPlace
}

func (s *server) exit() {
	if !s.dead {
		s.cluster.endProcess(s.node, true)
	}
}

func (s *server) restartInPlace() {
	s.exit()
	s.cluster.restart(s.node)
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

// killSome cuts the power of any subset of the nodes.
func (c *simulation) killSome(*node) func() {
	struck := slices.DeleteFunc(slices.Clone(c.nodes), func(*node) bool { return c.chance(0.5) })
	for _, n := range struck {
		c.crash(n, false)
	}
	return func() {
		for _, n := range struck {
			c.restart(n)
		}
	}
}

// stallDisks stops every disk at once, as when nodes share one.
func (c *simulation) stallDisks(*node) func() {
	length := pick(c.world, 30*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond, 1700*time.Millisecond)
	c.logf("all disks stall for %v", length)
	c.stalledUntil = max(c.stalledUntil, c.now+length)
	return func() {}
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
		s.machine.continuedAt = s.machine.Uptime()
		s.resume()
	}
}

// cut blocks the links that choose returns true for.
func (c *simulation) cut(choose func(from, to topology.NodeID) bool) func() {
	return c.block(c.cuts, "links", choose)
}

func (c *simulation) cutReplicas(choose func(from, to topology.NodeID) bool) func() {
	return c.block(c.replicaCuts, "the replicas' links", choose)
}

func (c *simulation) block(cuts map[link]int, what string, choose func(from, to topology.NodeID) bool) func() {
	var links []link
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if from != to && choose(from.id, to.id) {
				links = append(links, link{from.id, to.id})
				cuts[link{from.id, to.id}]++
			}
		}
	}
	c.logf("%s %v are cut", what, links)
	return func() {
		c.logf("%s %v heal", what, links)
		for _, healed := range links {
			cuts[healed]--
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
