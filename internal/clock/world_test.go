package clock

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"shoal/internal/system/life"
	"shoal/internal/values/topology"
)

// epochMicros is the true wall time at which a world starts.
const epochMicros = 1_800_000_000_000_000

// world runs Clocks on one goroutine, with simulated time, network and disks.
type world struct {
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	events []event
	nodes  []*testNode
	// set is what the meta range would hold.
	set Set

	loss     float64
	maxDelay time.Duration
	sent     int
}

type event struct {
	at  time.Duration
	run func()
}

// testNode is a Clock's Env. Its clock is nil while it is down.
type testNode struct {
	*world
	id              topology.NodeID
	clock           *Clock
	speed           float64
	wallError       time.Duration
	syncTime        time.Duration
	sendDelay       time.Duration
	cutOff          bool
	record, note    []byte
	life            life.ID
	diskEpoch       uint64
	wakes, received int
	askers          map[topology.NodeID]bool
	// machine is nil if the node's work takes no time.
	machine *machine
}

func newWorld(t testing.TB, seed uint64, nodes int, keepers ...topology.NodeID) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), set: FirstSet(keepers...), maxDelay: 200 * time.Microsecond}
	for i := range nodes {
		n := &testNode{world: w, id: topology.NodeID(i + 1), speed: 1, syncTime: time.Millisecond, diskEpoch: 1, life: 1, askers: map[topology.NodeID]bool{}}
		w.nodes = append(w.nodes, n)
		n.start()
	}
	return w
}

func (w *world) node(id topology.NodeID) *testNode { return w.nodes[id-1] }

func (w *world) after(delay time.Duration, run func()) {
	at := w.now + delay
	w.events = slices.Insert(w.events, sort.Search(len(w.events), func(i int) bool { return w.events[i].at > at }), event{at, run})
}

func (w *world) run(length time.Duration) {
	end := w.now + length
	for len(w.events) > 0 && w.events[0].at <= end {
		next := w.events[0]
		w.events, w.now = w.events[1:], next.at
		next.run()
	}
	w.now = end
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// read runs the world until one read at a node ends, and also returns how long it took.
func (w *world) read(id topology.NodeID) (reading Reading, took time.Duration, err error) {
	began, finished := w.now, false
	w.node(id).clock.ReadFunc(func(r Reading, e error) { reading, err, took, finished = r, e, w.now-began, true })
	for !finished {
		w.run(100 * time.Microsecond)
	}
	return reading, took, err
}

func (w *world) mustRead(id topology.NodeID) Reading {
	w.t.Helper()
	reading, _, err := w.read(id)
	if err != nil {
		w.t.Fatalf("read at node %d: %v", id, err)
	}
	return reading
}

func (n *testNode) start() {
	var err error
	if n.clock, err = New(Config{Self: n.id, Keepers: n.set, Record: n.record, Note: n.note, Lives: n, Seed: n.random.Uint64()}, n); err != nil {
		n.t.Fatal(err)
	}
	n.clock.Judge(n.diskEpoch)
}

// kill ends the node's process, and crash cuts its machine's power.
func (n *testNode) kill() { n.clock = nil }

func (n *testNode) crash() { n.clock, n.note, n.life = nil, nil, n.life+1 }

func (n *testNode) Current() life.ID { return n.life }

func (n *testNode) StoodStill(time.Duration) { n.life++ }

func (n *testNode) Now() time.Duration { return time.Duration(float64(n.now) * n.speed) }

func (n *testNode) Wall() int64 { return epochMicros + (n.now + n.wallError).Microseconds() }

func (n *testNode) WakeAfter(delay time.Duration) {
	n.wakes++
	wake := n.wakes
	n.after(time.Duration(float64(delay)/n.speed)+time.Microsecond, func() {
		if n.wakes == wake {
			n.work(0, func() {
				if n.clock != nil && n.wakes == wake {
					n.clock.Wake()
				}
			})
		}
	})
}

func (n *testNode) Send(to topology.NodeID, message []byte) {
	n.sent++
	message = bytes.Clone(message)
	peer := n.node(to)
	for copies := 1; copies > 0 && !n.cutOff && !peer.cutOff; copies-- {
		if n.random.Float64() < n.loss/2 {
			copies++
		}
		if n.random.Float64() >= n.loss {
			n.after(n.machine.reserve(n.now, packetCost)+n.sendDelay+n.upTo(n.maxDelay), func() {
				peer.work(packetCost, func() {
					if peer.clock != nil {
						peer.askers[n.id] = true
						peer.received++
						peer.clock.Receive(n.id, message)
					}
				})
			})
		}
	}
}

func (n *testNode) Save(record, note []byte) {
	saver := n.clock
	n.after(n.syncTime, func() {
		if n.clock == saver {
			n.record, n.note = record, note
			saver.Saved()
		}
	})
}
