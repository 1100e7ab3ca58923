package storage

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// A Reclaim frees at most reclaimItems sensors and dictionaries, and has about reclaimRowBytes
// of names and of corrections to rewrite, so that other writes do not wait for it.
const reclaimItems, reclaimRowBytes = 2048, 1 << 20

// Corrected reports whether anything has been deleted from the range, or backfilled into it.
func (r *Range) Corrected() bool { return r.published.Load().corrected }

// EraseSensors finds what deletions at or below a stamp have left in memory and in rows: sensors with no
// reading, dictionaries that no reading uses, and expired tombstones. It hands propose the commands that
// free those, and is meant for the range's leader. Any one goroutine may call it, and calling it often is cheap.
func (r *Range) EraseSensors(ctx context.Context, through topology.Stamp, propose func(command []byte) error) error {
	if !r.Corrected() {
		return nil
	}
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return err
	}
	defer v.Close()
	f, next := sensorEraser{through: through, propose: propose}, map[*group.Group]searchMark{}
	err = v.Batches(func(visited scan.Batch) error {
		b := visited.(*batch)
		mark, correctedAt := r.sensorsSearched[b.group], b.group.CorrectedAt.Load()
		if !mark.settled || mark.correctedAt != correctedAt {
			if err := f.searchGroup(ctx, b, mark.through); err != nil {
				return err
			}
			// A command may come to nothing, so only a search that finds no work is final.
			if mark.settled = false; !f.found {
				mark = searchMark{through, !f.waiting && correctedAt <= v.contents.change, correctedAt}
			}
		}
		next[b.group] = mark
		return nil
	})
	if err == nil {
		r.sensorsSearched, err = next, f.flush()
	}
	return cmp.Or(err, f.unread)
}

// searchMark says how far a group has been searched.
type searchMark struct {
	// through is the highest stamp of a deletion that has been seen to.
	through topology.Stamp
	// settled is set if no other waited, as of the change correctedAt.
	settled     bool
	correctedAt uint64
}

// sensorEraser is one run of EraseSensors.
type sensorEraser struct {
	through topology.Stamp
	propose func([]byte) error
	// found says that the current group has something to free, and waiting that it has a later deletion.
	found, waiting bool
	// unread is why some sensor has been left for the next run.
	unread error

	next            command.Reclamation
	items, rowBytes int
}

// searchGroup looks at the sensors whose last deletion is above done.
func (f *sensorEraser) searchGroup(ctx context.Context, b *batch, done topology.Stamp) error {
	f.found, f.waiting = false, false
	for _, layers := range b.view.contents.tables {
		if !keyspace.IsLayerTable(layers) {
			continue
		}
		table := keyspace.LayerOwner(layers)
		err := b.eachCorrected(table, func(device int, sensor string, row []byte) error {
			c, err := corrections.Decode(row)
			if err != nil {
				return err
			}
			f.waiting = f.waiting || c.Deleted > f.through
			if c.Deleted > done && c.Deleted <= f.through {
				err = f.searchSensor(b, table, device, sensor, c, len(row))
			}
			if err != nil {
				return err
			}
			return cpu.Yield(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *sensorEraser) searchSensor(b *batch, table catalog.TableID, device int, sensor string, c *corrections.Row, rowBytes int) error {
	newest := make([]int64, len(c.Layers))
	for layer := range newest {
		newest[layer] = math.MinInt64
		b.loadIdle()
		if column := b.layout.Find(corrections.LayerColumn(table, sensor, layer)); column != nil {
			newest[layer] = column.Snapshot().Newest(b.layout.Slots[device])
		}
	}
	if newest[0] == math.MinInt64 {
		return nil
	}
	named := command.Reclaimed{Device: b.group.Line.Device(b.layout.Names[device]), Sensor: sensor, Changed: c.Changed}
	unused, unread := b.unusedDictionaries(table, sensor, int32(device-b.first), c, newest)
	longer, unmended := b.lengthenedTombstone(table, sensor, int32(device-b.first), c, newest[0])
	if unread = cmp.Or(unread, unmended); unread != nil {
		// History that is out of reach must not hold up the other sensors.
		f.found, f.unread = true, unread
	}
	var err error
	if longer != nil {
		f.found, err = true, f.propose(longer.Encode(nil))
	}
	for ; err == nil && len(unused) > reclaimItems; unused = unused[reclaimItems:] {
		named.Dictionaries = unused[:reclaimItems]
		err = f.add(b, table, named, rowBytes)
	}
	named.Dictionaries, named.Whole = unused, c.AllDeleted(newest)
	if named.Whole && needsDeletedTimes(slices.Max(newest), c.Deleted, f.through) {
		named.Whole, f.found = false, true
	}
	if err == nil && (named.Whole || len(unused) > 0 || c.DropExpired(b.view.store.expired.Load().Of(table))) {
		err = f.add(b, table, named, rowBytes)
	}
	return err
}

func (f *sensorEraser) add(b *batch, table catalog.TableID, named command.Reclaimed, rowBytes int) error {
	if f.next.Table != table || f.items+len(named.Dictionaries) >= reclaimItems || f.rowBytes >= reclaimRowBytes {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.next.Table, f.next.Before, f.next.Sensors = table, b.view.store.expired.Load().Of(table), append(f.next.Sensors, named)
	f.found, f.items, f.rowBytes = true, f.items+1+len(named.Dictionaries), f.rowBytes+rowBytes+len(named.Device)+len(named.Sensor)
	return nil
}

func (f *sensorEraser) flush() error {
	if len(f.next.Sensors) == 0 {
		return nil
	}
	encoded := f.next.Encode(nil)
	f.next.Sensors, f.items, f.rowBytes = f.next.Sensors[:0], 0, 0
	return f.propose(encoded)
}
