package storage

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// freeing is a command's taking of data from every stamp at once. A read cannot notice that by itself, as
// the columns and devices are simply not there. So a range lists its freeings until it keeps no stamp below them.
type freeing struct {
	table catalog.TableID
	// before is the time below which the table's data went.
	before int64
	// stamp is the lowest whose snapshots show none of that data.
	stamp topology.Stamp
}

// allTimes is the before of a freeing that does not go by time.
const allTimes = math.MaxInt64

// freeings is immutable.
type freeings []freeing

// with adds some, and drops those that no stamp from oldest on needs.
func (all freeings) with(oldest topology.Stamp, more ...freeing) freeings {
	all = slices.Clone(all)
	for _, f := range more {
		all = append(slices.DeleteFunc(all, func(old freeing) bool {
			return old.stamp <= oldest || old.table == f.table && old.before <= f.before && old.stamp <= f.stamp
		}), f)
	}
	return all
}

func (all freeings) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(all))
	for _, f := range all {
		dst = wire.AppendUint(wire.AppendInt(wire.AppendUint(dst, f.table), f.before), f.stamp)
	}
	return dst
}

// readFreeings allows for a range's record of format 3, which ends before them.
func readFreeings(in *wire.Reader) (all freeings) {
	if in.Len() == 0 {
		return nil
	}
	for range in.Count() {
		all = append(all, freeing{catalog.TableID(in.Uint()), in.Int(), topology.Stamp(in.Uint())})
	}
	return all
}

// noteFreed must come before the freeing itself is published. Table 0 is only in logs that are older than any snapshot.
func (r *Range) noteFreed(f freeing) {
	if f.table != 0 {
		r.freed, r.hiddenChanged = r.freed.with(r.oldest, f), true
	}
}

// noteFreedRows is noteFreed for rows, which the next save also takes from under the views that are open.
func (r *Range) noteFreedRows(f freeing) {
	if f.table == 0 {
		return
	}
	r.noteFreed(f)
	r.publish()
	r.store.pins.each(r.span, func(p *pin) {
		var known freeings
		if old := p.freed.Load(); old != nil {
			known = *old
		}
		p.freed.Store(new(known.with(0, f)))
	})
}

var _ scan.Narrower = (*View)(nil)

// Narrow implements scan.Narrower.
func (v *View) Narrow(scope scan.Scope) { v.scope = scope }

// checkFreed fails if the view's scope has something of what some freeings took.
func (v *View) checkFreed(all freeings) error {
	for _, f := range all {
		if v.stamp >= f.stamp || v.scope == nil {
			continue
		}
		if cutoff, reads := v.scope.Reads(f.table); reads && cutoff < f.before {
			return ErrTooOld
		}
	}
	return nil
}

// checkUnscoped is checkFreed for a view that has no scope, and so may have read any readings.
func (v *View) checkUnscoped() error {
	takes := func(f freeing) bool { return v.stamp < f.stamp && !rowtxn.HasPacks(v.contents.tables, f.table) }
	if late := v.freed.Load(); slices.ContainsFunc(v.contents.freed, takes) || v.contents.hasIdle && late != nil && slices.ContainsFunc(*late, takes) {
		return ErrTooOld
	}
	return nil
}

// checkWhole fails if the view may have lost something since it was opened.
func (v *View) checkWhole() error {
	// Dropping a table also takes its columns from under the view.
	if v.lost(v.scope) {
		return ErrRetired
	}
	if late := v.freed.Load(); late != nil {
		return v.checkFreed(*late)
	}
	return nil
}
