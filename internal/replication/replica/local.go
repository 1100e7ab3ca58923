package replica

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Local is a replica, or a read replica's copy, as readers see it. Any change to its description or to the
// identity of its data retires it, and a new Local takes its place.
type Local struct {
	Range *topology.Range
	Data  statemachine.Range

	closed, oldest atomic.Uint64
	// uncertain is nil if no stamp is. It is stored before closed.
	uncertain atomic.Pointer[Uncertain]
	wait      atomic.Pointer[Wait]
	leader    atomic.Uint32
	stranded  atomic.Bool
	lagging   atomic.Bool
	waitedFor atomic.Bool
	reads     atomic.Uint64
	// pins is held for writing while retired is set or oldest is raised.
	pins    sync.RWMutex
	retired bool
}

// Readability says whether a Local can answer at a stamp.
type Readability uint8

// The results of Local.Pin.
const (
	// Readable means that Data holds exactly the span's writes up to the stamp.
	Readable Readability = iota
	// Behind means that the stamp is not closed yet. See Host.AwaitClosed.
	Behind
	// TooOld means that the replica no longer keeps the stamps that the read needs.
	TooOld
	// Lost means that the stamp is Uncertain. A newer snapshot can be read.
	Lost
	// Gone means that the Local is retired, and must be looked up again.
	Gone
)

// Leader returns the range's leader, or 0 if none is known.
func (l *Local) Leader() topology.NodeID { return topology.NodeID(l.leader.Load()) }

// Stranded reports whether the replica is no part of a majority: it lacks history, or has long
// suspected most voters.
func (l *Local) Stranded() bool { return l.stranded.Load() }

// Wait returns nil unless the range is stopped because of its suspects. The replica is then Stranded.
func (l *Local) Wait() *Wait { return l.wait.Load() }

// Lagging reports whether the range has closed far more than this replica has, so that another would answer sooner.
func (l *Local) Lagging() bool { return l.lagging.Load() }

// IsWaitedFor reports whether the replica leads, and closes only just ahead because clients wait for one write in order to make the next.
// No write then gains by waiting for the beat.
func (l *Local) IsWaitedFor() bool { return l.waitedFor.Load() }

// Closed returns the stamp at or below which no write is still to be applied.
func (l *Local) Closed() topology.Stamp { return topology.Stamp(l.closed.Load()) }

// Oldest returns the lowest stamp that can be read.
func (l *Local) Oldest() topology.Stamp { return topology.Stamp(l.oldest.Load()) }

// Pin counts a read, and reports whether the range can answer at a stamp. If
// it is Readable, the caller opens its view of Data and then calls Unpin. Until
// then Data is not split, merged, replaced, dropped or told to forget, so a pin
// must be brief. Several pins at once must be taken in key order.
func (l *Local) Pin(at topology.Stamp) Readability {
	l.reads.Add(1)
	l.pins.RLock()
	var result Readability
	switch {
	case l.retired:
		result = Gone
	case at > l.Closed():
		result = Behind
	case at < l.Oldest():
		result = TooOld
	case l.IsUncertain(at):
		result = Lost
	default:
		return Readable
	}
	l.pins.RUnlock()
	return result
}

// IsUncertain reports whether a stamp is Lost.
func (l *Local) IsUncertain(at topology.Stamp) bool {
	uncertain := l.uncertain.Load()
	return uncertain != nil && uncertain.Contains(at)
}

// EachUncertain visits the runs of stamps that are Lost: those above after, up to through.
func (l *Local) EachUncertain(visit func(after, through topology.Stamp)) {
	if uncertain := l.uncertain.Load(); uncertain != nil {
		for _, run := range *uncertain {
			visit(run.after, run.through)
		}
	}
}

// Unpin ends a Pin that returned Readable.
func (l *Local) Unpin() { l.pins.RUnlock() }

// NewLocal shows data that holds every entry up to last. It and the methods below it are for
// whoever applies the entries.
func NewLocal(last Entry, data statemachine.Range) *Local {
	l := &Local{Range: last.Range, Data: data}
	l.oldest.Store(uint64(last.Oldest))
	l.Advance(last)
	return l
}

// Advance says that Data now holds every entry up to last.
func (l *Local) Advance(last Entry) {
	if known := l.uncertain.Load(); len(last.Uncertain) > 0 && (known == nil || !slices.Equal(*known, last.Uncertain)) {
		l.uncertain.Store(new(last.Uncertain))
	}
	l.closed.Store(uint64(last.Closed))
	l.leader.Store(uint32(last.Leader))
}

// RaiseOldest refuses reads below a stamp from now on. It reports false if a reader is in the way.
func (l *Local) RaiseOldest(oldest topology.Stamp) bool {
	if !l.pins.TryLock() {
		return false
	}
	defer l.pins.Unlock()
	l.oldest.Store(uint64(oldest))
	return true
}

// Retire waits for the pins, and runs change before any reader finds the Local Gone.
func (l *Local) Retire(change func()) {
	l.pins.Lock()
	defer l.pins.Unlock()
	l.retired = true
	change()
}

// TakeReads returns the number of reads since the last call.
func (l *Local) TakeReads() uint64 { return l.reads.Swap(0) }

// localTable is the usable replicas at one moment. It is never changed.
type localTable struct {
	// bySpan is in key order, and leaves out the meta range.
	bySpan []*Local
	byID   map[topology.RangeID]*Local
}

// from returns the replicas that end after key.
func (t *localTable) from(key keys.Key) []*Local {
	return t.bySpan[sort.Search(len(t.bySpan), func(i int) bool { return t.bySpan[i].Range.Span.End > key }):]
}

// Lookup returns the usable replica that holds key, or nil.
func (h *Host) Lookup(key keys.Key) *Local {
	if rest := h.locals.table.Load().from(key); len(rest) > 0 && rest[0].Range.Span.Start <= key {
		return rest[0]
	}
	return nil
}

// LookupID returns the usable replica of a range, or nil.
func (h *Host) LookupID(id topology.RangeID) *Local { return h.locals.table.Load().byID[id] }

// Overlapping appends the usable replicas that overlap span to dst, in key order.
func (h *Host) Overlapping(span keys.Span, dst []*Local) []*Local {
	for _, local := range h.locals.table.Load().from(span.Start) {
		if !local.Range.Span.Overlaps(span) {
			break
		}
		dst = append(dst, local)
	}
	return dst
}

// localIndex shows readers the usable replicas. Any goroutine may load its table.
type localIndex struct {
	host  *Host
	table atomic.Pointer[localTable]
}

// republish runs change while no reader has the given replicas pinned, and then
// shows readers the result. They must be in key order. Readers that arrive
// meanwhile wait, and then find the new table in place.
func (x *localIndex) republish(change func(), replicas ...*replica) {
	var retired []*Local
	var waiting []waiter
	for _, r := range replicas {
		r.finishJob()
	}
	for _, r := range replicas {
		if r.local != nil {
			r.local.pins.Lock()
			r.local.retired = true
			retired = append(retired, r.local)
		}
		waiting = append(waiting, r.readers.waiters...)
		r.local, r.readers.waiters = nil, nil
	}
	change()
	fresh := x.build()
	for _, local := range retired {
		local.pins.Unlock()
	}
	for _, r := range fresh {
		r.announce()
	}
	for _, w := range waiting {
		w.done()
	}
}

// refresh hides every replica that is no longer usable, and shows every one
// that has become so.
func (x *localIndex) refresh() {
	stale := slices.DeleteFunc(slices.Clone(x.host.ordered), func(r *replica) bool { return r.local == nil || r.usable() })
	slices.SortFunc(stale, byStartKey)
	x.republish(func() {}, stale...)
}

func byStartKey(a, b *replica) int {
	return cmp.Compare(a.state.desc.Span.Start, b.state.desc.Span.Start)
}

// build returns the replicas that were given a new Local.
func (x *localIndex) build() (fresh []*replica) {
	h := x.host
	old, table := x.table.Load(), &localTable{byID: make(map[topology.RangeID]*Local, len(h.ordered))}
	var added []*Local
	for _, r := range h.ordered {
		if !r.usable() {
			continue
		}
		if r.local == nil {
			r.local = NewLocal(r.lastEntry(), r.data)
			fresh = append(fresh, r)
		}
		if table.byID[r.id] = r.local; old.byID[r.id] != r.local && !r.state.desc.Span.Empty() {
			added = append(added, r.local)
		}
	}
	// Sorting thousands at each change would hold up Raft.
	table.bySpan = slices.DeleteFunc(slices.Clone(old.bySpan), func(l *Local) bool { return table.byID[l.Range.ID] != l })
	for _, local := range added {
		at := sort.Search(len(table.bySpan), func(i int) bool { return table.bySpan[i].Range.Span.Start > local.Range.Span.Start })
		table.bySpan = slices.Insert(table.bySpan, at, local)
	}
	x.table.Store(table)
	return fresh
}

func (r *replica) announce() {
	if r.local == nil {
		return
	}
	r.local.leader.Store(uint32(r.leader))
	if r.host.config.OnChange != nil {
		r.host.config.OnChange(Update{Range: r.state.desc, Leader: r.leader, Term: r.log.term})
	}
}
