package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// history is what a cluster's clients sent and got.
type history struct {
	writes []*writeResult
	reads  []readResult
}

type writeResult struct {
	record
	floor topology.Stamp
	over  bool
	// applied is false if the write was refused, or its key was outside the range.
	applied bool
	err     error
}

type readResult struct {
	span    keys.Span
	at      topology.Stamp
	records []record
}

// propose sends a write to one node's replica of a range.
func (c *cluster) propose(node topology.NodeID, id topology.RangeID, key keys.Key) *writeResult {
	c.nextValue++
	w := &writeResult{record: record{Key: key, Value: c.nextValue}, floor: c.clock()}
	c.history.writes = append(c.history.writes, w)
	c.node(node).host.Propose(Proposal{Range: id, Floor: w.floor, Command: mustMarshal(w.record), Yields: true}, func(stamp topology.Stamp, result []byte, err error) {
		if w.over {
			c.t.Errorf("write %d was answered twice", w.Value)
		}
		w.over, w.Stamp, w.applied, w.err = true, stamp, result != nil, err
	})
	return w
}

func (c *cluster) finish(w *writeResult) *writeResult {
	c.t.Helper()
	c.await("a write's answer", 2*time.Second, func() bool { return w.over })
	return w
}

func (c *cluster) mustWrite(id topology.RangeID, key keys.Key) *writeResult {
	c.t.Helper()
	w := c.finish(c.propose(c.awaitLeader(id), id, key))
	if !w.applied {
		c.t.Fatalf("writing to range %d: %v\n%s", id, w.err, c)
	}
	return w
}

// mustCommit is mustWrite where no follower may hear of the commit, so that the write is never answered. It is checked as if it had been.
func (c *cluster) mustCommit(id topology.RangeID, key keys.Key) {
	c.t.Helper()
	leader := c.awaitLeader(id)
	w, r := c.propose(leader, id, key), c.replica(leader, id)
	c.await("a write's commit", 2*time.Second, func() bool { return len(r.answers.held) > 0 })
	outcome, answered := r.answers.held[0].outcomes[0], *w
	answered.over, answered.applied, answered.Stamp = true, outcome.result != nil, outcome.stamp
	if !answered.applied {
		c.t.Fatalf("range %d did not apply the write\n%s", id, c)
	}
	c.history.writes[slices.Index(c.history.writes, w)] = &answered
}

// tryRead reads the whole of a node's replica of a key, if it can at once.
func (c *cluster) tryRead(node topology.NodeID, key keys.Key, at topology.Stamp) (*Local, Readability) {
	local := c.node(node).host.Lookup(key)
	if local == nil {
		return nil, Gone
	}
	result := local.Pin(at)
	if result == Readable {
		span := local.Range.Span
		c.history.reads = append(c.history.reads, readResult{span, at, within(local.Data.(*testRange).use().records, span, at)})
		local.Unpin()
	}
	return local, result
}

// read waits once for the stamp to close, as a router does.
func (c *cluster) read(node topology.NodeID, key keys.Key, at topology.Stamp, done func(answered bool)) {
	local, result := c.tryRead(node, key, at)
	if result != Behind {
		done(result == Readable)
		return
	}
	host := c.node(node).host
	host.AwaitClosed(local.Range.ID, at, func() {
		c.after(0, func() {
			if c.node(node).host == host {
				_, result = c.tryRead(node, key, at)
			}
			done(result == Readable)
		})
	})
}

// canRead reports whether a fresh read is answered.
func (c *cluster) canRead(node topology.NodeID, key keys.Key) (answered bool) {
	c.t.Helper()
	over := false
	c.read(node, key, c.clock(), func(result bool) { over, answered = true, result })
	c.await("a read's answer", 2*time.Second, func() bool { return over })
	return answered
}

// unsettled says what keeps the cluster from being at rest: every range led, its
// changes over, and its members, and only they, holding the same state.
func (c *cluster) unsettled() string {
	var spans []keys.Span
	for _, n := range c.nodes {
		if n.host == nil {
			continue
		}
		for _, r := range n.host.ordered {
			leader := c.leader(r.id)
			if leader == 0 || !r.usable() {
				return fmt.Sprintf("range %d has no leader, or is unusable on node %d", r.id, n.id)
			}
			led := c.replica(leader, r.id)
			if r.state.index != led.log.lastIndex() || r.leader != leader || r.status().Busy || len(r.changes) > 0 {
				return fmt.Sprintf("range %d is behind or busy on node %d", r.id, n.id)
			}
			for _, m := range r.state.members {
				if other := c.replica(m.Node, r.id); c.node(m.Node).host != nil && (other == nil || m.Role.Votes() && !other.complete) {
					return fmt.Sprintf("range %d is not all there on node %d", r.id, m.Node)
				}
			}
			if r == led && r.id != topology.MetaRange {
				spans = append(spans, r.state.desc.Span)
			}
		}
	}
	slices.SortFunc(spans, func(a, b keys.Span) int { return cmp.Compare(a.Start, b.Start) })
	end := keys.Min
	for _, span := range append(spans, keys.Span{Start: keys.Max}) {
		if span.Start != end {
			return fmt.Sprintf("the ranges do not tile at %s", end)
		}
		end = span.End
	}
	return ""
}

// settle lets the cluster come to rest, passing on the directory as a node does.
func (c *cluster) settle() {
	c.t.Helper()
	for deadline := c.now + time.Minute; c.unsettled() != ""; c.run(100 * time.Millisecond) {
		if c.now > deadline {
			c.t.Fatalf("%s\n%s", c.unsettled(), c)
		}
		if c.now > deadline-50*time.Second {
			c.spreadDirectory()
		}
	}
}

func (c *cluster) spreadDirectory() {
	for _, id := range slices.Sorted(maps.Keys(c.directory)) {
		for _, n := range c.nodes {
			if n.host != nil {
				n.host.Observe(c.directory[id])
			}
		}
	}
}

func sorted(records []record) []record {
	return slices.SortedFunc(slices.Values(records), func(a, b record) int { return cmp.Compare(a.Value, b.Value) })
}

// check settles the cluster, and compares its data with the history.
func (c *cluster) check() {
	c.t.Helper()
	c.settle()
	var final []record
	for _, n := range c.nodes {
		if n.host == nil {
			continue
		}
		for _, r := range n.host.ordered {
			records, led := r.data.(*testRange).records, c.replica(c.leader(r.id), r.id)
			if !slices.Equal(records, led.data.(*testRange).records) {
				c.t.Fatalf("range %d differs on node %d", r.id, n.id)
			}
			if r == led {
				final = append(final, records...)
			}
		}
	}
	final = sorted(final)
	c.checkWrites(final)
	c.checkReads(final)
}

// checkReads wants each read to have shown exactly the writes up to its stamp. Only a write that was not acknowledged
// may have been missed, and then by all reads up to some stamp, none of which can be repeated.
func (c *cluster) checkReads(final []record) {
	c.t.Helper()
	missedUpTo := map[record]topology.Stamp{}
	for _, read := range c.history.reads {
		want := within(final, read.span, read.at)
		if slices.Equal(sorted(read.records), want) {
			continue
		}
		missed := slices.DeleteFunc(slices.Clone(want), func(r record) bool { return slices.Contains(read.records, r) })
		if len(missed)+len(read.records) != len(want) || slices.ContainsFunc(missed, func(r record) bool { return !c.isLost(r.Key, read.at) }) {
			c.t.Fatalf("a read of %s at %d saw %d writes, but %d have such stamps", read.span, read.at, len(read.records), len(want))
		}
		for _, r := range missed {
			missedUpTo[r] = max(missedUpTo[r], read.at)
		}
	}
	for _, read := range c.history.reads {
		if i := slices.IndexFunc(read.records, func(r record) bool { return read.at <= missedUpTo[r] }); i >= 0 {
			c.t.Fatalf("a read at %d saw %+v, and one at %d did not", read.at, read.records[i], missedUpTo[read.records[i]])
		}
	}
	for _, w := range c.history.writes {
		if w.applied && missedUpTo[w.record] != 0 {
			c.t.Fatalf("%+v was acknowledged, and a read at %d missed it", w.record, missedUpTo[w.record])
		}
	}
}

// isLost reports whether every replica of a key refuses a stamp as uncertain.
func (c *cluster) isLost(key keys.Key, at topology.Stamp) bool {
	return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
		return n.host != nil && n.host.Lookup(key) != nil && !n.host.Lookup(key).IsUncertain(at)
	})
}

func (c *cluster) checkWrites(final []record) {
	c.t.Helper()
	stored := map[int]record{}
	for _, r := range final {
		if _, twice := stored[r.Value]; twice {
			c.t.Fatalf("write %d was applied twice", r.Value)
		}
		stored[r.Value] = r
	}
	for _, w := range c.history.writes {
		r, found := stored[w.Value]
		switch {
		case w.applied && r != w.record:
			c.t.Fatalf("acknowledged write %+v is stored as %+v", w.record, r)
		case found && r.Stamp <= w.floor:
			c.t.Fatalf("write %+v is not above its floor %d", r, w.floor)
		case found && w.over && !w.applied && (w.err == nil || reasonOf(w.err) != 0):
			c.t.Fatalf("write %+v was refused (%v), and yet is stored", r, w.err)
		}
	}
}
