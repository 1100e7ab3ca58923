// Package directory caches where ranges and their leaders are.
//
// Everything in it is a hint. A wrong entry costs a retry, never a right
// answer, because a replica answers only for the span that it really holds.
// Entries never expire, so a node keeps routing while the meta range is down.
//
// Any goroutine may use a Directory. Lookups take no lock and do not allocate.
package directory

import (
	"context"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Entry is the newest known description of some keys.
type Entry struct {
	// Span lies within Range.Span. It is narrower once newer ranges are known to
	// hold the rest. The old members are then still the best nodes to ask.
	Span  keys.Span
	Range *topology.Range

	leader *atomic.Uint32
}

// Leader returns the node last known to lead the range, or 0.
func (e Entry) Leader() topology.NodeID { return topology.NodeID(e.leader.Load()) }

// Source is the authority behind the cache.
type Source interface {
	// Ranges returns, in key order, up to limit ranges that overlap span.
	Ranges(ctx context.Context, span keys.Span, limit int) ([]*topology.Range, error)
}

// fetchLimit is the number of ranges that one request to the Source brings.
const fetchLimit = 256

// Directory is one node's cache.
type Directory struct {
	source Source
	// entries are disjoint and in key order. A published slice and its entries never change. Each insert copies it, so it holds only pointers.
	entries atomic.Pointer[[]*Entry]
	// changing serialises the writers of entries.
	changing sync.Mutex
}

// New returns an empty directory.
func New(source Source) *Directory {
	d := &Directory{source: source}
	d.entries.Store(new([]*Entry))
	return d
}

// Lookup returns the cached entry that holds key.
func (d *Directory) Lookup(key keys.Key) (Entry, bool) {
	if entry := d.Nearest(key); entry.Span.Contains(key) {
		return entry, true
	}
	return Entry{}, false
}

// Nearest returns the cached entry that holds key, or else the next one, or else
// the last. It returns the zero Entry if the cache is empty.
func (d *Directory) Nearest(key keys.Key) Entry {
	entries := *d.entries.Load()
	if later := from(entries, key); len(later) > 0 {
		return *later[0]
	}
	if len(entries) == 0 {
		return Entry{}
	}
	return *entries[len(entries)-1]
}

// Overlapping yields, in key order, the cached entries that overlap span. There
// may be gaps between them.
func (d *Directory) Overlapping(span keys.Span) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, entry := range from(*d.entries.Load(), span.Start) {
			if entry.Span.Start >= span.End || !yield(*entry) {
				return
			}
		}
	}
}

// from returns the entries that end above key.
func from(entries []*Entry, key keys.Key) []*Entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].Span.End > key }):]
}

// Refresh asks the Source about span, and caches the answer. Where the cache
// had nothing, or proves out of date, it reads ahead: its next entries are likely to be no better.
func (d *Directory) Refresh(ctx context.Context, span keys.Span) error {
	for outdated := false; !span.Empty(); {
		asked := span
		if _, cached := d.Lookup(span.Start); outdated || !cached {
			asked.End = keys.Max
		}
		ranges, err := d.source.Ranges(ctx, asked, fetchLimit)
		if err != nil {
			return err
		}
		for _, described := range ranges {
			outdated = outdated || !d.knows(described)
			d.Learn(described, 0)
		}
		switch {
		case len(ranges) == fetchLimit:
			span.Start = ranges[len(ranges)-1].Span.End
		case outdated && asked.End != keys.Max:
			span = keys.Point(asked.End)
		default:
			return nil
		}
	}
	return nil
}

// Learn caches a description for the keys of which nothing newer is known. A
// leader of 0 keeps what was known of the leader.
func (d *Directory) Learn(described *topology.Range, leader topology.NodeID) {
	if described.Span.Empty() {
		return
	}
	if !d.knows(described) {
		d.insert(described)
	}
	if leader == 0 {
		return
	}
	for entry := range d.Overlapping(described.Span) {
		if entry.Range.ID == described.ID && entry.Range.Generation == described.Generation {
			entry.leader.Store(uint32(leader))
		}
	}
}

// knows reports whether entries at least as new cover all of described.
func (d *Directory) knows(described *topology.Range) bool {
	next := described.Span.Start
	for entry := range d.Overlapping(described.Span) {
		if entry.Span.Start > next || entry.Range.Generation < described.Generation {
			return false
		}
		next = entry.Span.End
	}
	return next >= described.Span.End
}

func (d *Directory) insert(described *topology.Range) {
	d.changing.Lock()
	defer d.changing.Unlock()

	old := *d.entries.Load()
	entries := make([]*Entry, 0, len(old)+2)
	keep := func(entry Entry, within keys.Span) {
		entry.Span = entry.Span.Intersect(within)
		if !entry.Span.Empty() {
			entries = append(entries, &entry)
		}
	}
	first := len(old) - len(from(old, described.Span.Start))
	entries = append(entries, old[:first]...)
	rest := old[first:]

	// The Span of added is the part that has not been placed yet.
	added := Entry{Span: described.Span, Range: described, leader: new(atomic.Uint32)}
	for ; len(rest) > 0 && rest[0].Span.Start < described.Span.End; rest = rest[1:] {
		entry := *rest[0]
		if entry.Range.Generation >= described.Generation {
			keep(added, keys.Span{End: entry.Span.Start})
			entries = append(entries, rest[0])
			added.Span.Start = entry.Span.End
			continue
		}
		// Splits and moves mostly leave leadership where it was.
		if _, member := described.ReplicaOn(entry.Leader()); member {
			added.leader.Store(uint32(entry.Leader()))
		}
		keep(entry, keys.Span{End: described.Span.Start})
		if entry.Span.End > described.Span.End {
			keep(added, described.Span)
			keep(entry, keys.Span{Start: described.Span.End, End: entry.Span.End})
			added.Span = keys.Span{}
		}
	}
	keep(added, described.Span)
	entries = slices.Clip(append(entries, rest...))
	d.entries.Store(&entries)
}
