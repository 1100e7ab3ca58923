package sim

import (
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/control/balance/policy"
	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// voterCount is how many voters each range has once the cluster is set up, at least.
const voterCount = 3

// publish records what a range's leader says of it, as the meta range would.
func (c *simulation) publish(from *node, update replica.Update) {
	c.logf("node %d has %s, leader %d, term %d", from.id, describe(update.Range), update.Leader, update.Term)
	// A deposed leader that wakes from a pause may report last.
	if update.Leader == from.id && update.Term >= c.publishedTerms[update.Range.ID] {
		c.publishedTerms[update.Range.ID] = update.Term
		c.published.Learn(update.Range, from.id)
	}
}

func (c *simulation) ranges() []directory.Entry {
	return slices.Collect(c.published.Overlapping(everything()))
}

// change asks a range's leader for a change, and blocks the calling client until
// that ends or limit has passed. It reports whether the change was made.
func (c *simulation) change(entry directory.Entry, change replica.Change, limit time.Duration) (made bool) {
	if entry.Leader() == 0 || c.node(entry.Leader()).server == nil {
		return false
	}
	c.logf("asking node %d for %T%+v of %s", entry.Leader(), change, change, describe(entry.Range))
	c.clients.await(func(done func()) {
		c.after(limit, done)
		c.node(entry.Leader()).server.host.StartChange(entry.Range.ID, change, func(err error) {
			c.logf("%T of range %d: %v", change, entry.Range.ID, err)
			made = err == nil
			done()
		})
	})
	return made
}

func (c *simulation) cutsAt(at ...keys.Key) (split replica.Split) {
	for _, key := range at {
		c.lastRange++
		split.Cuts = append(split.Cuts, replica.Cut{Key: key, ID: c.lastRange})
	}
	return split
}

func nodesOf(described *topology.Range, voters bool) (nodes []topology.NodeID) {
	for _, member := range described.Replicas {
		if member.Role.Votes() == voters {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// outsiders returns the nodes that could become voters of a range.
func (c *simulation) outsiders(described *topology.Range) (nodes []topology.NodeID) {
	for _, n := range c.nodes {
		if !n.retired && !slices.Contains(nodesOf(described, true), n.id) {
			nodes = append(nodes, n.id)
		}
	}
	return nodes
}

// reshape makes one change to some range. It plays a balancer that has no sense, and
// often aims a fault at the middle of the change.
func (c *simulation) reshape() {
	if c.healing {
		return
	}
	entries := c.ranges()
	position := c.random.IntN(len(entries))
	entry := entries[position]
	var change replica.Change
	var made *int
	switch kind := c.random.IntN(10); {
	case kind < 3:
		change, made = c.randomSplit(entry.Range.Span), &c.report.Splits
	case kind < 6 && position > 0 && position+1 < len(entries):
		if !c.align(entry.Span.Start, entries[position+1].Span.Start) {
			return
		}
		change, made = replica.Merge{}, &c.report.Merges
		entry, _ = c.published.Lookup(entry.Span.Start)
	default:
		change, made = c.randomMembership(entry.Range)
	}
	if change == nil {
		return
	}
	if c.chance(c.setup.aimedFaults) {
		victim := c.node(pick(c.world, entry.Range.Replicas...).Node)
		c.after(c.between(0, pick(c.world, 3*time.Millisecond, 30*time.Millisecond)), func() { c.strike(victim) })
	}
	if c.change(entry, change, c.between(0, time.Second)) {
		*made++
	}
}

func (c *simulation) randomSplit(span keys.Span) replica.Change {
	var at []keys.Key
	for _, device := range devicesIn(span) {
		if key := deviceKey(device); device > 1 && key > span.Start && c.chance(0.3) {
			at = append(at, key)
		}
	}
	if len(at) == 0 {
		return nil
	}
	return c.cutsAt(at...)
}

func (c *simulation) randomMembership(described *topology.Range) (replica.Change, *int) {
	voter, others, outsiders := pick(c.world, nodesOf(described, true)...), nodesOf(described, false), c.outsiders(described)
	switch kind := c.random.IntN(6); {
	case kind > 3 && len(nodesOf(described, true)) > voterCount && c.settled(described, voter):
		return replica.Remove{Node: voter, Generation: described.Generation}, new(int)
	case kind == 5 && len(outsiders) > 0 && c.chance(0.5):
		return replica.AddVoter{Node: pick(c.world, outsiders...)}, new(int)
	case kind == 0 && len(others) > 0:
		return replica.Remove{Node: pick(c.world, others...), Generation: described.Generation}, new(int)
	case kind > 1 && len(outsiders) > 0:
		return replica.Move{From: voter, To: pick(c.world, outsiders...)}, &c.report.Moves
	default:
		return replica.TransferLeader{To: voter}, new(int)
	}
}

// replicasOn blocks the calling client for an instant. A node that is down or paused has none.
func (c *simulation) replicasOn(id topology.NodeID) (held []replica.RangeStatus) {
	if s := c.node(id).server; s != nil {
		s.host.Inspect(func(status replica.Status) { held = status.Ranges })
		c.clients.sleep(0)
	}
	return held
}

// settled reports whether a node sees a range as described, with no change under way.
func (c *simulation) settled(described *topology.Range, id topology.NodeID) bool {
	return slices.ContainsFunc(c.replicasOn(id), func(r replica.RangeStatus) bool { return sameVersion(r.Range, described) && !r.Busy })
}

func sameVersion(a, b *topology.Range) bool { return a.ID == b.ID && a.Generation == b.Generation }

// align takes the balancer's steps toward a merge of a range and its right neighbour,
// and reports whether they are then on the same nodes.
func (c *simulation) align(left, right keys.Key) bool {
	moved, model := left, right
	if c.chance(0.5) {
		moved, model = right, left
	}
	for range 2 * voterCount {
		entry, _ := c.published.Lookup(moved)
		other, _ := c.published.Lookup(model)
		step, needed := new(policy.Cluster).Align(entry.Range, other.Range)
		if !needed {
			return true
		}
		if step.Range != entry.Range.ID {
			entry = other
		}
		// A Move from node 0 adds a voter.
		if !c.change(entry, replica.Move{From: step.From, To: step.To}, 500*time.Millisecond) {
			return false
		}
		if step.Kind == policy.Move {
			c.report.Moves++
		}
	}
	return false
}

// replaceKeepers seals the clock's keepers and starts another set. The clock has no
// majority in between, so it keeps trying until it is done.
func (c *simulation) replaceKeepers() {
	if c.sealing {
		return
	}
	c.sealing = true
	defer func() { c.sealing = false }()
	old := c.keepers
	for sealed := false; !sealed; c.clients.sleep(20 * time.Millisecond) {
		s := c.anyServer()
		c.logf("node %d seals the keepers %v", s.node.id, old.Nodes())
		c.clients.await(func(done func()) {
			s.callers = append(s.callers, done)
			s.Post(func() {
				s.clock.SealFunc(old, func(handoff clock.Handoff, err error) {
					sealed = err == nil
					if sealed {
						c.keepers = old.Next(handoff, c.chooseKeepers())
						c.logf("the keepers are now %v", c.keepers.Nodes())
						s.clock.Adopt(c.keepers)
						s.clock.Spread(old)
					}
					done()
				})
			})
		})
	}
}

func (c *simulation) chooseKeepers() (keepers []topology.NodeID) {
	for _, i := range c.random.Perm(len(c.nodes)) {
		if !c.nodes[i].retired && len(keepers) < c.setup.keepers {
			keepers = append(keepers, c.nodes[i].id)
		}
	}
	slices.Sort(keepers)
	return keepers
}
