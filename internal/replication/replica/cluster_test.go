package replica

import (
	"container/heap"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock/clocktest"
	"shoal/internal/storage/wal"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// cluster runs Hosts on one goroutine, with simulated time, network and disks.
type cluster struct {
	// unfinalized keeps the nodes at cluster version 6.
	unfinalized bool

	t       testing.TB
	random  *rand.Rand
	now     time.Duration
	keepers clocktest.Clock
	// behind is how far the clients lag the keepers.
	behind topology.Stamp
	events eventQueue
	serial int
	nodes  []*testNode
	tuning Tuning

	// cut holds the directions in which nothing arrives. filter may drop more.
	cut    map[[2]topology.NodeID]bool
	filter frameFilter
	// lose picks single messages to drop, and leaves the rest of their frames.
	lose func(from, to topology.NodeID, m message) bool
	// link, unless it is nil, carries the bulk frames.
	link *thinLink
	// chaos is the share of frames that are lost, repeated and late, each.
	chaos float64
	// Of the frames, riders could wait for another packet.
	messages, frames, riders int

	nextRange topology.RangeID
	nextValue int
	history   history
	// directory holds the newest description of each range that a leader reported.
	directory map[topology.RangeID]*topology.Range
}

type frameFilter func(from, to topology.NodeID, messages []message) (keep bool)

type testNode struct {
	id topology.NodeID
	// host and process are nil while the node is down.
	host    *Host
	process *process
	store   *testStore
	testDisk
	diskDelay, networkDelay, computeDelay time.Duration
	pausedUntil, missedTime               time.Duration
	trustFiles                            bool
	// messageCost is how long each message that arrives keeps the node from its next step.
	messageCost time.Duration
	// anchorDisk, unless it is nil, holds the node's anchor, and is no part of its images.
	anchorDisk *vfs.MemFS
	verdicts   []Epoch
	shared     SharedMemory
	// lastNote is Anchors.Last.
	lastNote []byte
	// lives counts those that have ended.
	lives, vouched Life
}

func (n *testNode) Current() Life   { return Life(n.id)<<32 | n.lives }
func (n *testNode) Renew(string)    { n.lives++ }
func (n *testNode) Vouch(life Life) { n.vouched = life }
func (n *testNode) Vouched() Life   { return n.vouched }

type testDisk struct {
	fs    *vfs.MemFS
	saved map[topology.RangeID]savedRange
	// inode is the identity of all its files.
	inode uint64
}

type event struct {
	at     time.Duration
	serial int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// process is one run of a node: its Scheduler and its Network.
type process struct {
	c      *cluster
	node   *testNode
	steps  []func()
	riders map[topology.NodeID][][]byte
}

func (p *process) Now() time.Duration { return p.c.now - p.node.missedTime }

func (p *process) Post(step func()) {
	p.steps = append(p.steps, step)
	p.c.after(max(p.node.pausedUntil-p.c.now, 0), p.runStep)
}

func (p *process) Run(step func()) { p.Post(step) }

func (p *process) runStep() {
	switch {
	case p.node.process != p:
	case p.c.now < p.node.pausedUntil:
		p.c.after(p.node.pausedUntil-p.c.now, p.runStep)
	default:
		step := p.steps[0]
		p.steps = p.steps[1:]
		step()
	}
}

func (p *process) After(delay time.Duration, step func()) { p.c.after(delay, func() { p.Post(step) }) }

func (p *process) Go(work func()) { p.runAfter(p.node.diskDelay+p.c.upTo(time.Millisecond), work) }

func (p *process) Compute(work func()) {
	p.runAfter(p.node.computeDelay+p.c.upTo(200*time.Microsecond), work)
}

func (p *process) runAfter(delay time.Duration, work func()) {
	p.c.after(delay, func() {
		if p.node.process == p {
			work()
		}
	})
}

func (p *process) SendBulk(to topology.NodeID, frame []byte) { p.send(to, frame, p.c.link) }

func (p *process) Send(to topology.NodeID, frame []byte) {
	p.sendRiders(to)
	p.send(to, frame, nil)
}

// SendWithin takes all the time that it may, unless the Host sends the peer another frame.
func (p *process) SendWithin(to topology.NodeID, frame []byte, delay time.Duration) {
	frame = slices.Clone(frame)
	p.riders[to] = append(p.riders[to], frame)
	p.c.riders++
	p.c.after(delay, func() {
		if p.node.process == p {
			p.sendRiders(to)
		}
	})
}

func (p *process) sendRiders(to topology.NodeID) {
	for _, frame := range p.riders[to] {
		p.send(to, frame, nil)
	}
	delete(p.riders, to)
}

func (p *process) send(to topology.NodeID, frame []byte, link *thinLink) {
	c, from := p.c, p.node.id
	head, messages, err := decodeFrame(from, frame, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	c.messages, c.frames = c.messages+len(messages), c.frames+1
	if int(to) > len(c.nodes) || c.cut[[2]topology.NodeID{from, to}] || c.chance(c.chaos) || c.filter != nil && !c.filter(from, to, messages) {
		return
	}
	frame = head.append(nil)
	for _, m := range messages {
		if c.lose == nil || !c.lose(from, to, m) {
			frame = m.append(frame)
		}
	}
	var queued time.Duration
	if link != nil {
		queued = link.delay(c.now, messages)
	}
	for again := true; again; again = c.chance(c.chaos) {
		delay := 200*time.Microsecond + p.node.networkDelay + queued
		if c.chance(c.chaos) {
			delay += c.upTo(300 * time.Millisecond)
		}
		c.after(delay, func() {
			if host := c.node(to).host; host != nil {
				host.Receive(from, frame)
				c.charge(c.node(to), len(messages))
			}
		})
	}
}

func (c *cluster) charge(n *testNode, messages int) {
	if n.messageCost > 0 {
		n.process.Post(func() { n.pausedUntil = c.now + time.Duration(messages)*n.messageCost })
	}
}

// newCluster starts nodes, and gives every range voters on the first ones.
func newCluster(t testing.TB, seed uint64, nodes, voters int) *cluster {
	return foundCluster(t, seed, nodes, voters, false)
}

// inBothVersions runs a test at cluster versions 6 and 7.
func inBothVersions(t *testing.T, seed uint64, nodes, voters int, test func(*cluster)) {
	for _, unfinalized := range []bool{true, false} {
		t.Run(fmt.Sprint("unfinalized ", unfinalized), func(t *testing.T) { test(foundCluster(t, seed, nodes, voters, unfinalized)) })
	}
}

func foundCluster(t testing.TB, seed uint64, nodes, voters int, unfinalized bool) *cluster {
	c := &cluster{
		unfinalized: unfinalized,
		t:           t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, nextRange: 10,
		cut: map[[2]topology.NodeID]bool{}, directory: map[topology.RangeID]*topology.Range{},
		tuning: Tuning{CheckpointAge: 2 * time.Second, CheckpointBytes: 64 << 10, SegmentBytes: 8 << 10, RetainBytes: 1 << 20, HistoryBytesPerSecond: 1 << 10},
	}
	c.keepers.Now = func() time.Duration { return c.now }
	for i := range nodes {
		c.nodes = append(c.nodes, &testNode{id: topology.NodeID(i + 1), testDisk: emptyDisk()})
	}
	for _, n := range c.nodes {
		c.start(n.id)
	}
	for id := topology.MetaRange; id <= topology.FirstDeviceRange; id++ {
		for _, n := range c.nodes[1:voters] {
			c.mustChange(id, AddVoter{n.id})
		}
	}
	c.awaitLeader(devices)
	c.settle()
	return c
}

func emptyDisk() testDisk {
	return testDisk{fs: vfs.NewCrashableMem(), saved: map[topology.RangeID]savedRange{}}
}

func (c *cluster) node(id topology.NodeID) *testNode { return c.nodes[id-1] }

func (c *cluster) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) chance(share float64) bool { return share > 0 && c.random.Float64() < share }

func (c *cluster) clock() topology.Stamp { return c.keepers.Reached() - c.behind }

// leap lets the hosts close that far ahead of the floors and stamps that clients use, and returns that stamp.
func (c *cluster) leap(ticks topology.Stamp) topology.Stamp {
	c.behind += ticks
	c.keepers.Raise(c.keepers.Reached()+ticks, 0)
	return c.keepers.Reached()
}

func (c *cluster) after(delay time.Duration, run func()) {
	c.serial++
	heap.Push(&c.events, event{c.now + delay, c.serial, run})
}

// reaches runs until the condition holds, and reports whether it came to in time.
func (c *cluster) reaches(limit time.Duration, condition func() bool) bool {
	for deadline := c.now + limit; !condition(); {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return condition()
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	return true
}

func (c *cluster) run(duration time.Duration) { c.reaches(duration, func() bool { return false }) }

func (c *cluster) await(what string, limit time.Duration, condition func() bool) {
	c.t.Helper()
	if !c.reaches(limit, condition) {
		c.t.Fatalf("at %v, waited %v for %s\n%s", c.now, limit, what, c)
	}
}

func (c *cluster) start(id topology.NodeID) {
	n := c.node(id)
	n.process = &process{c: c, node: n, riders: map[topology.NodeID][][]byte{}}
	n.store = &testStore{scheduler: n.process, disk: n.saved, pieces: 2}
	inode := n.inode
	host, err := Open(Config{
		Node: id, Store: n.store, FS: n.fs, Dir: "/log", Bootstrap: id == 1 && len(c.directory) == 0, Shared: n.shared, TrustFiles: n.trustFiles,
		Anchors: c.openAnchors(n),
		Lives:   n, Finalized: !c.unfinalized,
		Identify:  func(string) (wal.FileIdentity, error) { return wal.FileIdentity{Inode: inode}, nil },
		Scheduler: n.process, Network: n.process, Clock: &c.keepers, Seed: c.random.Uint64(), Tuning: c.tuning,
		OnVerdict: func(epoch Epoch) { n.verdicts = append(n.verdicts, epoch) },
		OnChange: func(u Update) {
			if known := c.directory[u.Range.ID]; u.Leader == id && (known == nil || known.Generation < u.Range.Generation) {
				c.directory[u.Range.ID] = u.Range
			}
		},
	})
	if err != nil {
		c.t.Fatal(err)
	}
	n.host = host
}

// image returns what a node's disk would hold after a power cut.
func (c *cluster) image(id topology.NodeID) testDisk {
	n := c.node(id)
	return testDisk{fs: n.fs.CrashClone(vfs.CrashCloneCfg{}), saved: maps.Clone(n.saved), inode: n.inode}
}

// crash cuts a node's power. Its peers notice only the silence.
func (c *cluster) crash(id topology.NodeID) {
	c.kill(id)
	c.node(id).lives++
}

// kill loses as much of the disk as crash does, but not the node's life.
func (c *cluster) kill(id topology.NodeID) {
	n := c.node(id)
	n.host, n.process, n.testDisk = nil, nil, c.image(id)
	if n.anchorDisk != nil {
		n.anchorDisk = n.anchorDisk.CrashClone(vfs.CrashCloneCfg{})
	}
}

// vouch gives an operator's word for some nodes.
func (c *cluster) vouch(ids ...topology.NodeID) {
	for _, id := range ids {
		c.node(id).host.StartVouch(c.node(id).Current(), func(bool) {})
	}
}

// stallStore makes a node's store save nothing more in this run, by giving it a
// process that is not the node's.
func (c *cluster) stallStore(id topology.NodeID) {
	c.node(id).store.scheduler = &process{c: c, node: c.node(id)}
}

func (c *cluster) isolate(id topology.NodeID) {
	for _, other := range c.nodes {
		c.cut[[2]topology.NodeID{id, other.id}], c.cut[[2]topology.NodeID{other.id, id}] = true, true
	}
}

// replica returns a node's replica of a range, or nil.
func (c *cluster) replica(node topology.NodeID, id topology.RangeID) *replica {
	if host := c.node(node).host; host != nil {
		return host.replicas[id]
	}
	return nil
}

// leader returns the node that leads a range in the highest term, or 0.
func (c *cluster) leader(id topology.RangeID) (leader topology.NodeID) {
	var term uint64
	for _, n := range c.nodes {
		if r := c.replica(n.id, id); r != nil && r.leading != nil && !n.host.stopped && r.leading.term > term {
			leader, term = n.id, r.leading.term
		}
	}
	return leader
}

func (c *cluster) awaitLeader(id topology.RangeID) topology.NodeID {
	c.t.Helper()
	c.await(fmt.Sprintf("a leader of range %d", id), 5*time.Second, func() bool { return c.leader(id) != 0 })
	return c.leader(id)
}

func (c *cluster) changeAt(node topology.NodeID, id topology.RangeID, change Change) (err error) {
	c.t.Helper()
	over := false
	c.node(node).host.StartChange(id, change, func(result error) { over, err = true, result })
	c.await(fmt.Sprintf("%T%+v of range %d", change, change, id), 20*time.Second, func() bool { return over })
	return err
}

func (c *cluster) mustChange(id topology.RangeID, change Change) {
	c.t.Helper()
	if err := c.changeAt(c.awaitLeader(id), id, change); err != nil {
		c.t.Fatalf("%T%+v: %v\n%s", change, change, err, c)
	}
}

func (c *cluster) newCut(key keys.Key) Cut {
	c.nextRange++
	return Cut{Key: key, ID: c.nextRange}
}

// split cuts a range at a key, and returns the new range.
func (c *cluster) split(id topology.RangeID, key keys.Key) topology.RangeID {
	c.t.Helper()
	cut := c.newCut(key)
	c.mustChange(id, Split{Cuts: []Cut{cut}})
	c.awaitLeader(cut.ID)
	return cut.ID
}

func testKey(n int) keys.Key { return keys.Device("p", "l", fmt.Sprintf("d%02d", n)) }

func reasonOf(err error) Reason {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Reason
	}
	return 0
}

func (c *cluster) String() string {
	var out strings.Builder
	for _, n := range c.nodes {
		if n.host == nil {
			fmt.Fprintf(&out, "node %d is down\n", n.id)
			continue
		}
		fmt.Fprintf(&out, "node %d: verified %t, %d epochs\n", n.id, n.host.identity.verified, len(slices.Compact(slices.Clone(n.verdicts))))
		for _, r := range n.host.ordered {
			s := &r.state
			fmt.Fprintf(&out, "  range %d/%d %s generation %d condition %d usable %t complete %t leader %d applied %d locked %t merge %v members",
				r.id, r.self, s.desc.Span, s.desc.Generation, r.condition, r.usable(), r.complete, r.leader, s.index, s.mergeLocked, s.merge)
			for _, m := range s.members {
				fmt.Fprintf(&out, " %d@%d:%d/%t", m.ID, m.Node, m.Role, m.leaving)
			}
			if r.log != nil {
				fmt.Fprintf(&out, " term %d log (%d, %d]", r.log.term, r.log.baseIndex, r.log.lastIndex())
			}
			out.WriteString("\n")
		}
	}
	return out.String()
}
