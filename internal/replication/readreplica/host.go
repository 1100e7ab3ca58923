package readreplica

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/values/topology"
)

const (
	// A node with no copy, and no read replica to feed, does not tick.
	tickInterval = 50 * time.Millisecond
	// gatherFor comes out of the lead of every range that has standing copies.
	gatherFor = 9 * time.Millisecond
	// maxInboxBytes bounds the frames that wait for a step. Later ones are dropped.
	maxInboxBytes   = 64 << 20
	smallFrameBytes = 2 << 10
)

// Host runs a node's read replicas, and feeds those of other nodes.
type Host struct {
	config Config

	// Any goroutine may use these.
	copies     atomic.Pointer[copyTable]
	interests  interests
	inboxBytes atomic.Int64
	counters   struct{ snapshots, switches, waits atomic.Uint64 }

	// The rest belongs to the scheduler's steps.
	now    time.Duration
	random *rand.Rand
	// feeds is sorted by range id. It is replaced, never changed in place, so a loop over it
	// survives additions and removals.
	feeds []*feed
	standing
	// leaving holds the dropped copies whose data a job still uses.
	leaving []*readReplica
	// The frames of outbox may wait for within, and those for dozing copies until rouseAt.
	rouseAt time.Duration
	outbox  []frame
	within  time.Duration
	scratch []byte
	// jobs counts the background work that has not reported back.
	jobs                                     int
	flushPosted, gathering, ticking, stopped bool
	onIdle                                   func()
}

// frame is the messages that leave for one node at the end of a step.
type frame struct {
	to   topology.NodeID
	data []byte
	// dozing means that all of it is for copies that doze.
	dozing bool
}

// New returns a Host that is ready for Receive.
func New(config Config) *Host {
	if config.Tuning == (Tuning{}) {
		config.Tuning = DefaultTuning()
	}
	if config.Distance == nil {
		config.Distance = func(_, _ topology.NodeID) int { return 0 }
	}
	h := &Host{config: config, random: rand.New(rand.NewPCG(config.Seed, uint64(config.Node)))}
	h.copies.Store(new(copyTable))
	h.tried = map[topology.RangeID]time.Duration{}
	h.interests.ranges = map[topology.RangeID]*interest{}
	return h
}

// Stop drops every copy, and calls done once the Host no longer uses any store.
func (h *Host) Stop(done func()) {
	h.config.Scheduler.Post(func() {
		for _, f := range h.feeds {
			h.remove(f)
		}
		h.flush()
		h.stopped, h.onIdle = true, done
		h.checkIdle()
	})
}

func (h *Host) checkIdle() {
	if done := h.onIdle; done != nil && h.jobs == 0 {
		h.onIdle = nil
		done()
	}
}

// Stats counts what a Host has done since it started.
type Stats struct {
	// Snapshots counts the copies that were loaded, and Switches the times that one went on from
	// another feeder without a snapshot.
	Snapshots, Switches uint64
	// Waits counts the reads that found their stamp not yet closed in a copy.
	Waits uint64
}

// Stats returns the Host's counters.
func (h *Host) Stats() Stats {
	return Stats{Snapshots: h.counters.snapshots.Load(), Switches: h.counters.switches.Load(), Waits: h.counters.waits.Load()}
}

// post queues a step, which runs even if the Host has stopped. There are no feeds then.
func (h *Host) post(step func()) {
	h.config.Scheduler.Post(func() {
		h.now = h.config.Scheduler.Now()
		step()
	})
}

// background runs work apart from the steps, by one of the Scheduler's methods, and then a step.
func (h *Host) background(start func(func()), work, then func()) {
	h.jobs++
	start(func() {
		work()
		h.post(func() {
			h.jobs--
			then()
			h.checkIdle()
		})
	})
}

// Receive takes a frame from another Host. It does not keep the frame.
func (h *Host) Receive(from topology.NodeID, data []byte) {
	size := int64(len(data))
	if h.inboxBytes.Load()+size > maxInboxBytes {
		return
	}
	messages, err := decodeFrame(from, slices.Clone(data))
	if err != nil {
		h.config.Logger.Error("dropped a frame for read replicas", "from", from, "error", err)
		return
	}
	h.inboxBytes.Add(size)
	// Marks are not worth waking a thread. Writes would hold up the replies behind them.
	start := h.config.Scheduler.Post
	if size <= smallFrameBytes {
		start = h.config.Scheduler.Run
	}
	start(func() {
		h.now = h.config.Scheduler.Now()
		h.inboxBytes.Add(-size)
		for i := 0; i < len(messages) && !h.stopped; i++ {
			h.handle(&messages[i])
		}
	})
}

// Disconnected reports that the connection to a node broke, or could not be made.
func (h *Host) Disconnected(node topology.NodeID) {
	h.post(func() {
		for _, f := range h.feeds {
			f.removeChild(node)
			switch c := f.readReplica; {
			case c == nil:
			case c.feeder == node:
				h.loseFeeder(f)
			case c.feeder == 0 && c.candidate == node && c.attempts < len(h.feeders(f.described()))+maxDenials:
				h.search(f)
			}
		}
	})
}

func (h *Host) handle(m *message) {
	f := h.feed(m.rangeID)
	switch m.kind {
	case kindSubscribe, kindStandby:
		h.handleSubscriber(f, m)
	case kindReport, kindPull, kindLeave:
		h.handleFromChild(f, m)
	default:
		h.handleFromFeeder(f, m)
	}
}

// send queues a message behind the steps already posted, so that they share a frame for each node.
func (h *Host) send(to topology.NodeID, m message) {
	h.queue(to, m, false)
	h.flushSoon()
}

func (h *Host) flushSoon() { h.flushWithin(0) }

// flushWithin lets the frames wait so long for packets that leave anyway.
func (h *Host) flushWithin(delay time.Duration) {
	if h.within = min(h.within, delay); !h.flushPosted && len(h.outbox) > 0 {
		h.flushPosted, h.within = true, delay
		h.post(h.flush)
	}
}

// flushTogether lets the entries of many ranges share frames. A packet costs more than the entries in it.
func (h *Host) flushTogether() {
	if !h.gathering {
		h.gathering = true
		h.config.Scheduler.After(gatherFor, func() {
			h.gathering = false
			h.flush()
		})
	}
}

// queue is send for a message that can wait for another, or for the next tick. One for a dozing copy waits longer.
func (h *Host) queue(to topology.NodeID, m message, dozing bool) {
	i := slices.IndexFunc(h.outbox, func(queued frame) bool { return queued.to == to })
	if i < 0 {
		i = len(h.outbox)
		// The slot may still have the memory of an earlier frame.
		h.outbox = slices.Grow(h.outbox, 1)[:i+1]
		h.outbox[i] = frame{to, h.outbox[i].data[:0], true}
	}
	queued := &h.outbox[i]
	queued.data = m.append(queued.data)
	queued.dozing = queued.dozing && dozing && len(queued.data) < dozeBytes
}

func (h *Host) flush() {
	const maxSpareBytes = 64 << 10
	kept := 0
	for i, queued := range h.outbox {
		if queued.dozing {
			h.outbox[i], h.outbox[kept] = h.outbox[kept], queued
			kept++
			continue
		}
		if h.within > 0 {
			h.config.Network.SendWithin(queued.to, queued.data, h.within)
		} else {
			h.config.Network.Send(queued.to, queued.data)
		}
		if cap(queued.data) > maxSpareBytes {
			h.outbox[i].data = nil
		}
	}
	h.outbox, h.within, h.flushPosted = h.outbox[:kept], 0, false
}

func (h *Host) sendBulk(to topology.NodeID, m message) {
	h.scratch = m.append(h.scratch[:0])
	h.config.Network.SendBulk(to, h.scratch)
}

func (h *Host) find(id topology.RangeID) (int, bool) {
	return slices.BinarySearchFunc(h.feeds, id, func(f *feed, id topology.RangeID) int { return cmp.Compare(f.id, id) })
}

// feed returns a range's feed, or nil.
func (h *Host) feed(id topology.RangeID) *feed {
	if i, found := h.find(id); found {
		return h.feeds[i]
	}
	return nil
}

// add starts a feed, in place of any other of its range.
func (h *Host) add(f *feed) *feed {
	if old := h.feed(f.id); old != nil {
		h.remove(old)
	}
	i, _ := h.find(f.id)
	f.usedAt, h.feeds = h.now, slices.Insert(slices.Clone(h.feeds), i, f)
	if !h.ticking {
		h.ticking = true
		h.config.Scheduler.After(tickInterval, h.tick)
	}
	return f
}

// remove ends a feed. Its read replicas look for other feeders.
func (h *Host) remove(f *feed) {
	f.removed = true
	h.feeds = slices.DeleteFunc(slices.Clone(h.feeds), func(other *feed) bool { return other == f })
	h.dismissChildren(f)
	for _, m := range f.waiting {
		h.send(m.from, message{kind: kindGone, rangeID: f.id})
	}
	f.waiting, f.snapshot = nil, nil
	if f.readReplica != nil {
		h.tellFeeder(f, message{kind: kindLeave})
		h.dropCopy(f.readReplica)
	}
}

func (h *Host) tick() {
	h.now = h.config.Scheduler.Now()
	for _, f := range h.feeds {
		h.tickChildren(f)
		if f.readReplica == nil {
			h.tickReplicaFeed(f)
		} else {
			h.tickReadReplica(f)
		}
	}
	h.loadMissing()
	if h.now >= h.rouseAt || len(h.feeds) == 0 {
		h.rouseAt = h.now + dozeInterval - tickInterval/2
		for i := range h.outbox {
			h.outbox[i].dozing = false
		}
	}
	h.flushSoon()
	if len(h.feeds) == 0 {
		h.ticking, h.scratch = false, nil
		return
	}
	h.config.Scheduler.After(tickInterval, h.tick)
}
