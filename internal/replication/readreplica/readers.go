package readreplica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// waitTimeout bounds AwaitClosed.
	waitTimeout = time.Second
	// askAgainAfter is how long a node whose reads have not risen by half leaves a range's voters alone.
	askAgainAfter = time.Second
	// A range with less than leastShare of a node's remote reads is followed only for profit. When the whole
	// cluster is short of CPU, every range is late and seems hot, and copies of all would only add to that.
	leastShare = 0.125
	// One with less than mainShare needs warmFactor times the fewest reads. A copy's frames would cost more than those reads do.
	mainShare, warmFactor = 1.0 / 3, 4
	// forgetInterestAfter is how long a range that is no longer asked for is remembered.
	forgetInterestAfter = 5 * time.Second
)

// copyTable is the copies that can be read at one moment. It is never changed.
type copyTable struct {
	// all is in the order of their first keys.
	all []*replica.Local
	// reach[i] is the highest end among all[:i+1].
	reach []keys.Key
}

func newCopyTable(copies []*replica.Local) *copyTable {
	slices.SortFunc(copies, byStartKey)
	t, reach := &copyTable{all: copies}, keys.Min
	for _, local := range copies {
		reach = max(reach, local.Range.Span.End)
		t.reach = append(t.reach, reach)
	}
	return t
}

// from returns the copies from the first that ends after key.
func (t *copyTable) from(key keys.Key) []*replica.Local {
	return t.all[sort.Search(len(t.reach), func(i int) bool { return t.reach[i] > key }):]
}

// addOverlapping adds to replicas[first:], which are disjoint and in key order, the copies that
// overlap span and nothing that is in the list already.
func (t *copyTable) addOverlapping(span keys.Span, replicas []*replica.Local, first int) []*replica.Local {
	position := first
	for _, local := range t.from(span.Start) {
		own := local.Range.Span
		if own.Start >= span.End {
			break
		}
		for position < len(replicas) && replicas[position].Range.Span.End <= own.Start {
			position++
		}
		if own.End > span.Start && (position == len(replicas) || replicas[position].Range.Span.Start >= own.End) {
			replicas = slices.Insert(replicas, position, local)
		}
	}
	return replicas
}

// Copies returns the copies that have been loaded, in key order.
func (h *Host) Copies() []*replica.Local {
	return slices.DeleteFunc(slices.Clone(h.copies.Load().all), func(local *replica.Local) bool { return local.Data == nil })
}

// Lookup returns the replica or else the copy that holds key, or nil.
func (h *Host) Lookup(key keys.Key) *replica.Local {
	if local := h.config.Replicas.Lookup(key); local != nil {
		return local
	}
	if rest := h.copies.Load().from(key); len(rest) > 0 && rest[0].Range.Span.Start <= key {
		return rest[0]
	}
	return nil
}

// Overlapping appends the replicas and copies that overlap span to dst. They are disjoint, and in key order.
func (h *Host) Overlapping(span keys.Span, dst []*replica.Local) []*replica.Local {
	return h.copies.Load().addOverlapping(span, h.config.Replicas.Overlapping(span, dst), len(dst))
}

func byStartKey(a, b *replica.Local) int { return cmp.Compare(a.Range.Span.Start, b.Range.Span.Start) }

// publishCopies shows readers the copies as they are now.
func (h *Host) publishCopies() {
	var copies []*replica.Local
	for _, f := range h.feeds {
		if f.readReplica != nil && f.readReplica.local != nil {
			copies = append(copies, f.readReplica.local)
		}
	}
	h.copies.Store(newCopyTable(copies))
}

type waiter struct {
	stamp    topology.Stamp
	deadline time.Duration
	done     func()
}

// AwaitClosed is replica.Host.AwaitClosed for a replica or a copy.
func (h *Host) AwaitClosed(id topology.RangeID, stamp topology.Stamp, done func()) {
	if h.config.Replicas.LookupID(id) != nil {
		h.config.Replicas.AwaitClosed(id, stamp, done)
		return
	}
	h.post(func() {
		f := h.feed(id)
		if f == nil || f.readReplica == nil || f.readReplica.local == nil || f.readReplica.local.Closed() >= stamp {
			done()
			return
		}
		f.readReplica.waiters = append(f.readReplica.waiters, waiter{stamp, h.now + waitTimeout, done})
		h.counters.waits.Add(1)
		demand := replica.Demand{Stamp: stamp}
		if c := f.readReplica; f.head.Ahead && c.load == nil && (!f.mayDoze() || h.now < c.awakeUntil+lateAfter && !c.isWaking()) {
			demand.Waits = 1
		}
		h.addDemand(f, demand)
		f.readReplica.readAt = h.now
	})
}

func (c *readReplica) releaseWaiters(ready func(waiter) bool) {
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		if !ready(w) {
			return false
		}
		w.done()
		return true
	})
}

// rate counts events, of which each fades over about a second. In a steady stream it is the
// number a second.
type rate struct {
	value   float64
	updated time.Duration
}

func (r *rate) add(now time.Duration, events uint64) float64 {
	*r = rate{r.value*math.Exp(-max(now-r.updated, 0).Seconds()) + float64(events), now}
	return r.value
}

// interests holds how often this node asks other nodes for each range.
type interests struct {
	mutex  sync.Mutex
	ranges map[topology.RangeID]*interest
	// total counts the reads of all of them.
	total rate
	// keenest has the most reads, or is nil. After a split, the first piece that is read takes them over.
	keenest   *interest
	nextPrune time.Duration
}

type interest struct {
	span  keys.Span
	reads rate
	// The node subscribes again at retryAt, or once reads has reached retryReads.
	retryAt    time.Duration
	retryReads float64
	// since is when it first did, or 0.
	since time.Duration
}

// Asked notes a read that this node takes to a range's replicas, because it holds no copy. A node
// that keeps asking subscribes.
func (h *Host) Asked(described *topology.Range) { h.noteReads(described, 1) }

// Late notes that such a read was held back or refused as busy. Two are enough to subscribe: clients
// whose connections all wait send no more reads to count.
func (h *Host) Late(described *topology.Range) {
	h.noteReads(described, uint64(h.config.Tuning.FewestReads*2/3))
}

func (h *Host) noteReads(described *topology.Range, reads uint64) {
	now := h.config.Scheduler.Now()
	if wish, due := h.interests.add(now, described, reads, &h.config.Tuning); due {
		h.post(func() { h.follow(described, wish) })
	}
}

// wish is why a node wants a copy.
type wish struct {
	reads   float64
	lasting bool
}

func (x *interests) add(now time.Duration, described *topology.Range, added uint64, tuning *Tuning) (_ wish, due bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if now >= x.nextPrune {
		x.nextPrune = now + forgetInterestAfter
		maps.DeleteFunc(x.ranges, func(_ topology.RangeID, i *interest) bool { return now-i.reads.updated > forgetInterestAfter })
	}
	i := x.ranges[described.ID]
	if i == nil || i.span != described.Span {
		i = &interest{span: described.Span}
		if x.keenest != nil && x.keenest.span.Covers(i.span) {
			i.reads, x.keenest = x.keenest.reads, nil
		}
		x.ranges[described.ID] = i
	}
	reads, total := i.reads.add(now, added), x.total.add(now, added)
	if x.keenest == nil || reads > x.keenest.reads.add(now, 0) {
		x.keenest = i
	}
	if reads < max(min(max(total*leastShare, min(total*mainShare, warmFactor*tuning.FewestReads)), tuning.ProfitableReads), tuning.FewestReads) {
		i.since = 0
		return wish{}, false
	}
	if now < i.retryAt && reads < i.retryReads {
		return wish{}, false
	}
	if now < i.retryAt && now-i.since > 3*askAgainAfter {
		// A warm range has become hot, and is about to be split.
		i.since = 0
	}
	i.since, i.retryAt, i.retryReads = cmp.Or(i.since, now), now+askAgainAfter, 1.5*reads
	if reads < tuning.ProfitableReads {
		i.retryReads = min(i.retryReads, tuning.ProfitableReads)
	}
	return wish{reads: reads, lasting: now-i.since >= askAgainAfter}, true
}

// postpone sets the earliest time at which the node subscribes to a range again.
func (x *interests) postpone(id topology.RangeID, until time.Duration) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if i := x.ranges[id]; i != nil {
		i.retryAt, i.retryReads = until, math.Inf(1)
	}
}
