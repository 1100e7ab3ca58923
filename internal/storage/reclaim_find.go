package storage

import (
	"context"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// A Reclaim frees at most reclaimItems sensors and dictionaries, and has about reclaimRowBytes
// of names and of corrections to rewrite, so that other writes do not wait for it.
const reclaimItems, reclaimRowBytes = 2048, 1 << 20

// Corrected reports whether anything has been deleted from the range, or backfilled into it.
func (r *Range) Corrected() bool { return r.published.Load().corrected }

// Reclaim finds what deletions at or below a stamp have left in memory and in rows: sensors with no
// reading, dictionaries that no reading uses, and expired tombstones. It hands propose the commands that
// free those, and is meant for the range's leader. Any one goroutine may call it, and calling it often is cheap.
func (r *Range) Reclaim(ctx context.Context, through topology.Stamp, propose func(command []byte) error) error {
	if !r.Corrected() {
		return nil
	}
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return err
	}
	defer v.Close()
	f, next := reclaimFinder{through: through, propose: propose}, map[*group.Group]searchMark{}
	err = v.Batches(func(visited scan.Batch) error {
		b := visited.(*batch)
		mark, correctedAt := r.reclaimed[b.group], b.group.CorrectedAt.Load()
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
		r.reclaimed, err = next, f.flush()
	}
	return err
}

// searchMark says how far a group has been searched.
type searchMark struct {
	// through is the highest stamp of a deletion that has been seen to.
	through topology.Stamp
	// settled is set if no other waited, as of the change correctedAt.
	settled     bool
	correctedAt uint64
}

// reclaimFinder is one run of Reclaim.
type reclaimFinder struct {
	through topology.Stamp
	propose func([]byte) error
	// found says that the current group has something to free, and waiting that it has a later deletion.
	found, waiting bool

	next            command.Reclamation
	items, rowBytes int
}

// searchGroup looks at the sensors whose last deletion is above done.
func (f *reclaimFinder) searchGroup(ctx context.Context, b *batch, done topology.Stamp) error {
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

func (f *reclaimFinder) searchSensor(b *batch, table catalog.TableID, device int, sensor string, c *corrections.Row, rowBytes int) error {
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
	unused, err := b.unusedDictionaries(b.group.SensorPrefix(table, b.layout.Names[device], sensor), c, newest)
	for ; err == nil && len(unused) > reclaimItems; unused = unused[reclaimItems:] {
		named.Dictionaries = unused[:reclaimItems]
		err = f.add(b, table, named, rowBytes)
	}
	named.Dictionaries, named.Whole = unused, c.AllDeleted(newest)
	if err == nil && (named.Whole || len(unused) > 0 || c.DropExpired(b.view.store.expired.Load().Of(table))) {
		err = f.add(b, table, named, rowBytes)
	}
	return err
}

// unusedDictionaries returns the first codes of those that only deleted readings use, but never the
// newest's. newest holds the time of each layer's newest reading.
func (b *batch) unusedDictionaries(prefix []byte, c *corrections.Row, newest []int64) (codes []int64, _ error) {
	var found []group.Dictionary
	err := b.view.scanChains(prefix, keyspace.PrefixEnd(prefix), func(key, encoded []byte) (bool, error) {
		var chain rows.Chain
		if err := chain.Decode(encoded); err != nil || chain.Empty() {
			return true, err
		}
		var d group.Dictionary
		err := d.Decode(key, chain.At(noStamp))
		found = append(found, group.Dictionary{First: d.First, LastUse: d.LastUse})
		return true, err
	})
	if err != nil || len(found) < 2 {
		return nil, err
	}
	// A further layer may have used any dictionary for any time up to its last use.
	liveFrom := int64(math.MaxInt64)
	for layer := 1; layer < len(newest); layer++ {
		if until := c.Dead(layer, noStamp).Leading(); until < newest[layer] {
			liveFrom = min(liveFrom, until+1)
		}
	}
	if until := c.Dead(0, noStamp).Leading(); c.Flattened != 0 && until < c.MovedThrough {
		liveFrom = min(liveFrom, until+1)
	}
	// Layer 0 has otherwise used each only from the last use of the one before.
	dead, from := c.Dead(0, noStamp), int64(corrections.Earliest)
	for _, d := range slices.Backward(found[1:]) {
		if w, covered := dead.Covering(from); covered && w.To >= min(d.LastUse, newest[0]) && d.LastUse < liveFrom {
			codes = append(codes, d.First)
		}
		from = d.LastUse
	}
	return codes, nil
}

func (f *reclaimFinder) add(b *batch, table catalog.TableID, named command.Reclaimed, rowBytes int) error {
	if f.next.Table != table || f.items+len(named.Dictionaries) >= reclaimItems || f.rowBytes >= reclaimRowBytes {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.next.Table, f.next.Before, f.next.Sensors = table, b.view.store.expired.Load().Of(table), append(f.next.Sensors, named)
	f.found, f.items, f.rowBytes = true, f.items+1+len(named.Dictionaries), f.rowBytes+rowBytes+len(named.Device)+len(named.Sensor)
	return nil
}

func (f *reclaimFinder) flush() error {
	if len(f.next.Sensors) == 0 {
		return nil
	}
	encoded := f.next.Encode(nil)
	f.next.Sensors, f.items, f.rowBytes = f.next.Sensors[:0], 0, 0
	return f.propose(encoded)
}
