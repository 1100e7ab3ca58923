package storage

import (
	"slices"
	"time"

	"shoal/internal/storage/corrections"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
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

// Unsealed measures the groups that overlap a span.
func (r *Range) Unsealed(span keys.Span) (total series.Unsealed) {
	var pacer cpu.Pacer
	for _, e := range r.published.Load().groups.Overlapping(span) {
		pacer.Step()
		for _, t := range e.Layout.Load().Tables() {
			for i, column := range t.Columns {
				own := column.Snapshot().Unsealed()
				// Layers that pile up can be flattened only once they are sealed.
				const usualLayers, layerBytes = 8, 4 << 10
				if own.Bytes > 0 && keyspace.IsLayerTable(t.ID) {
					if _, layer := corrections.ParseLayerName(t.Sensors[i]); layer > usualLayers {
						own.Add(series.Unsealed{Bytes: layerBytes, Overdue: layerBytes})
					}
				}
				total.Add(own)
			}
		}
	}
	return total
}

// NextMerges returns the step that each table's segments call for, if any. Readings that were deleted at or below a stamp may go.
// A step that frees none waits unless it fits in room, which may be nil.
func (r *Range) NextMerges(room func() int64, purged topology.Stamp, retention func(catalog.TableID) time.Duration) (steps []sealed.Merge, _ error) {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return nil, err
	}
	defer v.Close()
	basis, waiting := mergeBasis{sealed: v.contents.sealed, expired: r.store.expired.Load(), correctedAt: r.correctedAt.Load()}, false
	if last := r.merged.Load(); last != nil && *last == basis {
		return nil, nil
	}
	for _, table := range v.contents.tables {
		live, owner := v.contents.sealed.Live(table, r.span, nil), keyspace.LayerOwner(table)
		if len(live) == 0 {
			continue
		}
		var deletions []deletion
		err := eachCorrectedLayer(v, table, func(id layerID, row *corrections.Row, layer int) {
			deletions, waiting = appendDeletions(deletions, id.device, row, layer, purged), waiting || row.Deleted > purged
		})
		if err != nil {
			return nil, err
		}
		policy := sealed.Policy{Before: r.store.expired.Load().Of(owner), Step: retention(owner).Microseconds() / 16, HasDeleted: func(e *sealed.Entry) bool {
			// Steady corrections must not have a large file written again and again.
			const bytesPerStamp, atOnceBytes, longestRest = 64, 4 << 20, 10 * 60_000
			rest := int64(purged - min(purged, e.Purged))
			rested := rest >= longestRest || e.Bytes <= atOnceBytes+rest*bytesPerStamp
			holds := mayHold(e, deletions)
			waiting = waiting || holds
			return rested && holds
		}, Fits: func(bytes int64) bool {
			waiting = true
			return room == nil || bytes <= room()
		}}
		if next := policy.Next(live); len(next.Inputs) > 0 {
			steps = append(steps, next)
		}
	}
	if len(steps) == 0 && !waiting && basis.correctedAt <= v.contents.change {
		r.merged.Store(&basis)
	}
	return steps, nil
}

// mergeBasis is what merges depend on. A change of retention counts from the next census, which renews the state.
type mergeBasis struct {
	sealed      *sealed.State
	expired     *expiry.Times
	correctedAt uint64
}

type deletion struct {
	device keys.Key
	corrections.Tombstone
}

// appendDeletions appends a layer's that are at or below a stamp.
func appendDeletions(dst []deletion, device keys.Key, row *corrections.Row, layer int, through topology.Stamp) []deletion {
	// A Flatten drops the tombstones of layer 0. Whoever wrote a segment may have had them under any stamp up to the last deletion's.
	mayGo := layer == 0 && len(row.Layers) > 1 && row.Deleted <= through
	// A writer that had joined a tombstone kept its readings until the joined stamp.
	for _, t := range slices.Concat(row.Layers[layer], row.MostJoined(layer)) {
		// One that a Reclaim has left has no stamp.
		if mayGo || t.Stamp == 0 {
			t.Stamp = row.Deleted
		}
		if t.Stamp <= through {
			dst = append(dst, deletion{device, t})
		}
	}
	return dst
}

// mayHold reports whether a segment may have readings that some deletions are of.
func mayHold(e *sealed.Entry, deletions []deletion) bool {
	return slices.ContainsFunc(deletions, func(d deletion) bool {
		return d.Stamp > e.Purged && d.From <= e.Window.To && d.To >= e.Window.From && e.Span.Contains(d.device)
	})
}
