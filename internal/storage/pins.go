package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// pin is one use of the store from outside the applier. It keeps the disk open, and
// keeps the span readable at a stamp.
type pin struct {
	span  keys.Span
	stamp topology.Stamp
	// revoked is set before the span's data is deleted. An iterator that was opened
	// while it was clear sees all of that data.
	revoked  atomic.Bool
	position int
	// freed holds the freeings of the span's rows since the pin was opened.
	freed atomic.Pointer[freeings]
	// dropped is like revoked, for the data of single tables. What it points to is immutable.
	dropped atomic.Pointer[[]catalog.TableID]
}

// lost reports whether some data of a scope may be gone. A nil scope has every table.
func (p *pin) lost(scope scan.Scope) bool {
	dropped := p.dropped.Load()
	return p.revoked.Load() || dropped != nil && (scope == nil || slices.ContainsFunc(*dropped, func(table catalog.TableID) bool {
		_, reads := scope.Reads(table)
		return reads
	}))
}

// diskPin returns a pin that needs no stamps.
func diskPin(span keys.Span) *pin { return &pin{span: span, stamp: noStamp} }

// pins is the set of open pins. Pins go by span, so they outlast splits and merges.
type pins struct {
	mu     sync.Mutex
	open   []*pin
	closed bool
	inUse  sync.WaitGroup
}

// add opens a pin on a range, or on the store alone if r is nil.
func (x *pins) add(p *pin, r *Range) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.closed || r != nil && (r.retired || !r.span.Covers(p.span)) {
		return ErrRetired
	}
	if r != nil && p.stamp < r.floor {
		return ErrTooOld
	}
	p.revoked.Store(false)
	if p.freed.Load() != nil {
		p.freed.Store(nil)
	}
	if p.dropped.Load() != nil {
		p.dropped.Store(nil)
	}
	p.position, x.open = len(x.open), append(x.open, p)
	x.inUse.Add(1)
	return nil
}

func (x *pins) remove(p *pin) {
	x.mu.Lock()
	defer x.mu.Unlock()
	last := x.open[len(x.open)-1]
	x.open[p.position], last.position = last, p.position
	x.open = x.open[:len(x.open)-1]
	x.inUse.Done()
}

// raiseFloor refuses new pins on a range below a stamp.
func (x *pins) raiseFloor(r *Range, floor topology.Stamp) {
	x.mu.Lock()
	defer x.mu.Unlock()
	r.floor = floor
}

func (x *pins) floorOf(r *Range) topology.Stamp {
	x.mu.Lock()
	defer x.mu.Unlock()
	return r.floor
}

// retire refuses all new pins on a range.
func (x *pins) retire(r *Range) {
	x.mu.Lock()
	defer x.mu.Unlock()
	r.retired = true
}

func (x *pins) each(span keys.Span, visit func(*pin)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, p := range x.open {
		if p.span.Overlaps(span) {
			visit(p)
		}
	}
}

func (x *pins) lowestStamp(span keys.Span) topology.Stamp {
	lowest := noStamp
	x.each(span, func(p *pin) { lowest = min(lowest, p.stamp) })
	return lowest
}

func (x *pins) revoke(span keys.Span) { x.each(span, func(p *pin) { p.revoked.Store(true) }) }

func (x *pins) revokeTable(span keys.Span, table catalog.TableID) {
	x.each(span, func(p *pin) {
		var known []catalog.TableID
		if old := p.dropped.Load(); old != nil {
			known = *old
		}
		p.dropped.Store(new(union(known, table)))
	})
}

// close refuses new pins, and waits for the open ones.
func (x *pins) close() {
	x.mu.Lock()
	x.closed = true
	x.mu.Unlock()
	x.revoke(keyspace.Everything)
	x.inUse.Wait()
}
