package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 60, "the number of seeds of TestRandomFaults")
)

const testKeys = 24

// TestRandomFaults overlaps faults with constant changes to ranges. Afterwards the
// cluster must come to rest by itself, and agree with every answer that it gave.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+tier.Seeds(*seedCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBothVersions(t, seed, 5, 3, func(c *cluster) { c.sufferRandomFaults() })
		})
	}
}

// These seeds each found a bug. They reach it again only while the Host draws the
// same random numbers, so the bugs have direct tests too.
func TestSeedsThatFoundBugs(t *testing.T) {
	for _, seed := range []uint64{275, 1430, 2818} {
		inBothVersions(t, seed, 5, 3, func(c *cluster) { c.sufferRandomFaults() })
	}
}

func TestASeedRepeatsItsRun(t *testing.T) {
	first, second := runRandomFaults(t, 7), runRandomFaults(t, 7)
	if first.serial != second.serial || first.String() != second.String() {
		t.Fatalf("%d events ended in\n%s\nbut %d events in\n%s", first.serial, first, second.serial, second)
	}
}

func runRandomFaults(t *testing.T, seed uint64) *cluster {
	return newCluster(t, seed, 5, 3).sufferRandomFaults()
}

func (c *cluster) sufferRandomFaults() *cluster {
	c.chaos = []float64{0, 0.01, 0.05}[c.random.IntN(3)]
	c.tuning.RetainBytes = []int64{1, 1 << 20}[c.random.IntN(2)]
	for _, n := range c.nodes {
		n.host.tuning = c.tuning
	}
	end := c.now + 8*time.Second
	every := func(gap time.Duration, act func()) {
		for at := c.upTo(2 * gap); c.now+at < end; at += c.upTo(2 * gap) {
			c.after(at, act)
		}
	}
	every(15*time.Millisecond, c.randomWrite)
	every([]time.Duration{10, 400}[c.random.IntN(2)]*time.Millisecond, c.randomRead)
	every(60*time.Millisecond, c.randomChange)
	every([]time.Duration{250, 1500}[c.random.IntN(2)]*time.Millisecond, c.randomFault)
	c.run(end - c.now + 3*time.Second)
	c.chaos = 0
	c.check()
	c.restoreOldDiskUnderLoad()
	return c
}

// restoreOldDiskUnderLoad rolls one node back over some changes.
func (c *cluster) restoreOldDiskUnderLoad() {
	id := c.randomNode().id
	old := c.image(id)
	old.inode += c.random.Uint64N(2)
	c.churn(time.Second)
	c.settle()
	for _, r := range c.node(id).host.ordered {
		if !r.state.members.majority(func(m *member) bool { return m.Node != id }) {
			return
		}
	}
	c.crash(id)
	c.node(id).testDisk = old
	c.start(id)
	c.run(c.upTo(time.Second))
	for range 20 {
		c.randomWrite()
		c.randomRead()
		c.run(20 * time.Millisecond)
	}
	c.check()
}

func (c *cluster) churn(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.run(c.upTo(50 * time.Millisecond)) {
		c.randomWrite()
		c.randomChange()
	}
}

func (c *cluster) randomNode() *testNode { return c.nodes[c.random.IntN(len(c.nodes))] }

func (c *cluster) randomRead() {
	if n := c.randomNode(); n.host != nil {
		// Some reads are ahead of the clock, so that closed stamps are tried to their edge.
		c.read(n.id, testKey(c.random.IntN(testKeys)), c.clock()+topology.Stamp(c.random.IntN(15)), func(bool) {})
	}
}

// randomRange returns a range, and the node that one of its replicas takes for its leader.
func (c *cluster) randomRange(key int) (*topology.Range, topology.NodeID) {
	for range 4 {
		if host := c.randomNode().host; host != nil {
			if local := host.Lookup(testKey(key)); local != nil && local.Leader() != 0 && c.node(local.Leader()).host != nil {
				return local.Range, local.Leader()
			}
		}
	}
	return nil, 0
}

func (c *cluster) randomWrite() {
	key := c.random.IntN(testKeys)
	if desc, leader := c.randomRange(key); desc != nil {
		c.propose(leader, desc.ID, testKey(key))
	}
}

func (c *cluster) randomChange() {
	key := c.random.IntN(testKeys)
	desc, leader := c.randomRange(key)
	if desc == nil {
		return
	}
	member, other := desc.Replicas[c.random.IntN(len(desc.Replicas))], c.randomNode().id
	var change Change
	switch c.random.IntN(12) {
	case 0, 1:
		change = Split{Cuts: []Cut{c.newCut(testKey(key)), c.newCut(testKey(key + 2))}[:1+c.random.IntN(2)]}
	case 2, 3:
		change = Move{From: member.Node, To: other}
	case 4:
		change = TransferLeader{other}
	case 5:
		change = AddVoter{other}
	default:
		change = c.stepTowardMerge(desc)
	}
	c.node(leader).host.StartChange(desc.ID, change, func(error) {})
}

// stepTowardMerge lines a range up with its right neighbour.
func (c *cluster) stepTowardMerge(desc *topology.Range) Change {
	var voters []topology.NodeID
	for _, m := range desc.Replicas {
		if m.Role == topology.Voter {
			voters = append(voters, m.Node)
		}
	}
	if len(voters) > 3 && len(voters) == len(desc.Replicas) {
		return Remove{Node: voters[c.random.IntN(len(voters))]}
	}
	for _, n := range c.nodes {
		if n.host == nil || n.host.Lookup(desc.Span.End) == nil {
			continue
		}
		right := n.host.Lookup(desc.Span.End).Range
		from := slices.IndexFunc(voters, func(node topology.NodeID) bool { _, has := right.ReplicaOn(node); return !has })
		if from >= 0 && !slices.Contains(voters, n.id) {
			return Move{From: voters[from], To: n.id}
		}
	}
	return Merge{}
}

// randomFault starts a fault that ends by itself within two seconds.
func (c *cluster) randomFault() {
	n, length := c.randomNode(), c.upTo([]time.Duration{100, 2000}[c.random.IntN(2)]*time.Millisecond)
	restart := func(n *testNode) {
		if n.host != nil {
			c.crash(n.id)
			c.after(length, func() { c.start(n.id) })
		}
	}
	switch c.random.IntN(9) {
	case 0, 1, 2:
		restart(n)
	case 3:
		c.isolate(n.id)
		c.after(length, func() { clear(c.cut) })
	case 4:
		for range 6 {
			c.cut[[2]topology.NodeID{c.randomNode().id, c.randomNode().id}] = true
		}
		c.after(length, func() { clear(c.cut) })
	case 5:
		n.pausedUntil = max(n.pausedUntil, c.now+length)
	case 6:
		n.diskDelay = c.upTo(500 * time.Millisecond)
		// Applying may have to read the disk, or may not.
		n.computeDelay = n.diskDelay / 4 * (n.diskDelay % 2)
		c.after(length, func() { n.diskDelay, n.computeDelay = 0, 0 })
	case 7:
		n.networkDelay = c.upTo(100 * time.Millisecond)
		c.after(length, func() { n.networkDelay = 0 })
	default:
		for _, n := range c.nodes {
			restart(n)
		}
	}
}
