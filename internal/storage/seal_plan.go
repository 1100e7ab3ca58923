package storage

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Any goroutine may call what this file has.

// Retired reports whether the range has been split, merged, replaced or dropped.
func (r *Range) Retired() bool {
	r.store.pins.mu.Lock()
	defer r.store.pins.mu.Unlock()
	return r.retired
}

// UnsealedBytes returns about how much of the range's memory no segment has, and how much of that would otherwise have left it.
func (r *Range) UnsealedBytes() (bytes, overdue int64) {
	var pacer cpu.Pacer
	for _, e := range r.published.Load().groups {
		for _, t := range e.Layout.Load().Tables() {
			for _, column := range t.Columns {
				pacer.Step()
				own, old := column.Snapshot().UnsealedBytes()
				bytes, overdue = bytes+int64(own), overdue+int64(old)
			}
		}
	}
	return bytes, overdue
}

// NextToMigrate returns the first span whose history is still in Pebble, or its front if it has over some bytes, and about
// its size. It is empty if there is none. A front ends where a group starts.
func (r *Range) NextToMigrate(most int64) (span keys.Span, bytes int64) {
	contents := r.published.Load()
	span = r.span
	for _, done := range contents.sealed.Copy().Spans {
		if done.Start > span.Start {
			span.End = done.Start
			break
		}
		span.Start = done.End
	}
	groups := contents.groups.Overlapping(span)
	each := r.pebbleBytes.Load() / int64(max(len(contents.groups), 1))
	for _, e := range groups {
		if bytes >= most && e.Start > span.Start {
			return keys.Span{Start: span.Start, End: e.Start}, bytes
		}
		bytes += each + e.Bytes.Load()
	}
	return span, bytes
}

// NextMerge returns a step that the range's segments call for, or one with no inputs. Readings that were deleted at or below a stamp may go.
func (r *Range) NextMerge(purged topology.Stamp, retention func(catalog.TableID) time.Duration) (sealed.Merge, error) {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return sealed.Merge{}, err
	}
	defer v.Close()
	for _, table := range v.contents.tables {
		live, owner := v.contents.sealed.Live(table, r.span, nil), keyspace.LayerOwner(table)
		if len(live) == 0 {
			continue
		}
		var deletions []deletion
		err := eachCorrectedLayer(v, table, func(id layerID, row *corrections.Row, layer int) {
			for _, t := range row.Layers[layer] {
				// One that a Reclaim has left stands for the deletion before.
				if t.Stamp = cmp.Or(t.Stamp, row.Deleted); t.Stamp <= purged {
					deletions = append(deletions, deletion{id.device, t})
				}
			}
		})
		if err != nil {
			return sealed.Merge{}, err
		}
		policy := sealed.Policy{Before: r.store.expired.Load().of(owner), Step: retention(owner).Microseconds() / 16, HasDeleted: func(e *sealed.Entry) bool {
			return slices.ContainsFunc(deletions, func(d deletion) bool {
				return d.Stamp > e.Purged && d.From <= e.Window.To && d.To >= e.Window.From && e.Span.Contains(d.device)
			})
		}}
		if next := policy.Next(live); len(next.Inputs) > 0 {
			return next, nil
		}
	}
	return sealed.Merge{}, nil
}

type deletion struct {
	device keys.Key
	corrections.Tombstone
}
