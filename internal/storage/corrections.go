package storage

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Blocks never change, so corrections lie over them. A sensor's own column is its layer 0. A
// reading that is not newer than that layer's newest goes to a further layer: an ordinary column
// of a hidden table, with all of a column's stamps, history and expiry. A deletion leaves
// tombstones on each layer that it touches.
//
// Invariants: no layer has a reading that is newer than layer 0's newest, and no two readings that
// tombstones leave have the same time.

// maxLayers bounds a sensor's layers. Each load that goes back before the last one needs another.
const maxLayers = 1024

// layerName returns the name of the column that holds a layer. No sensor's name has a NUL.
func layerName(sensor string, layer int) string {
	return string(binary.BigEndian.AppendUint16(append([]byte(sensor), 0), uint16(layer)))
}

// layerColumn returns the table and name of the column that holds any of a sensor's layers.
func layerColumn(table catalog.TableID, sensor string, layer int) (catalog.TableID, string) {
	if layer == 0 {
		return table, sensor
	}
	return keyspace.LayerTable(table), layerName(sensor, layer)
}

// parseLayerName undoes layerName.
func parseLayerName(name string) (sensor string, layer int) {
	n := len(name) - 2
	return name[:n-1], int(binary.BigEndian.Uint16([]byte(name[n:])))
}

// corrections is a sensor's hidden row. Its tombstones carry their stamps, so one version serves
// every reader.
type corrections struct {
	// changed is the stamp of the last deletion or write to a further layer, deleted that of
	// the last deletion, and backfilled that of the last backfill.
	changed, deleted, backfilled topology.Stamp
	// latest is the newest time that is in a tombstone or a further layer.
	latest int64
	// layers holds each layer's tombstones, and has at least one entry.
	layers [][]tombstone
}

type tombstone struct {
	scan.Window
	stamp topology.Stamp
}

func newCorrections() *corrections {
	return &corrections{latest: math.MinInt64, layers: make([][]tombstone, 1)}
}

func (c *corrections) encode() []byte {
	row := wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendInt(nil, c.latest), c.changed), c.deleted), c.backfilled)
	for _, tombstones := range c.layers {
		row = wire.AppendUint(row, len(tombstones))
		var time int64
		for _, t := range tombstones {
			row, time = wire.AppendUint(wire.AppendInt(wire.AppendInt(row, t.From-time), t.To-t.From), t.stamp), t.To
		}
	}
	return row
}

// decodeCorrections reads a row, which is nil for a sensor that has none.
func decodeCorrections(row []byte) (*corrections, error) {
	if row == nil {
		return newCorrections(), nil
	}
	in := wire.NewReader(row)
	c := new(readCorrectionsHead(&in))
	for in.Len() > 0 {
		tombstones := make([]tombstone, in.Count())
		var time int64
		for i := range tombstones {
			t := &tombstones[i]
			t.From = time + in.Int()
			t.To = t.From + in.Int()
			t.stamp, time = topology.Stamp(in.Uint()), t.To
		}
		c.layers = append(c.layers, tombstones)
	}
	if len(c.layers) == 0 {
		in.Fail()
	}
	return c, in.Err()
}

// readCorrectionsHead reads all of a row but its layers.
func readCorrectionsHead(in *wire.Reader) corrections {
	return corrections{latest: in.Int(), changed: topology.Stamp(in.Uint()), deleted: topology.Stamp(in.Uint()), backfilled: topology.Stamp(in.Uint())}
}

// correctionsExpired reports whether a row concerns only readings before a time.
func correctionsExpired(row []byte, before int64) bool {
	in := wire.NewReader(row)
	return in.Int() < before
}

// dead returns the times that are deleted from a layer as of a stamp.
func (c *corrections) dead(layer int, stamp topology.Stamp) deadTimes {
	all := make(deadTimes, 0, len(c.layers[layer]))
	for _, t := range c.layers[layer] {
		if t.stamp <= stamp {
			all = append(all, t.Window)
		}
	}
	return all.joined()
}

// deletedSince returns times that include all that were deleted after a stamp, from any layer. They are the
// same on every replica, since none joins the tombstones of the last command.DeletionMemory stamps.
func (c *corrections) deletedSince(since topology.Stamp) (all deadTimes) {
	switch {
	case c.deleted <= since:
		return nil
	case c.deleted-since > command.DeletionMemory:
		return deadTimes{everyTime}
	}
	for _, tombstones := range c.layers {
		for _, t := range tombstones {
			if cmp.Or(t.stamp, c.deleted) > since {
				all = append(all, t.Window)
			}
		}
	}
	return all.joined()
}

// noteDeletion follows the adding of tombstones. Those that a Reclaim has left have no stamp, and stand for the deletion before.
func (c *corrections) noteDeletion(stamp, horizon topology.Stamp) {
	for _, tombstones := range c.layers {
		for i := range tombstones {
			tombstones[i].stamp = cmp.Or(tombstones[i].stamp, c.deleted)
		}
	}
	c.compact(min(horizon, stamp-min(stamp, command.DeletionMemory)))
	c.deleted = stamp
}

// joined puts any windows in order and joins those that touch, in their own memory.
func (d deadTimes) joined() deadTimes {
	slices.SortFunc(d, func(a, b scan.Window) int { return cmp.Compare(a.From, b.From) })
	merged := d[:0]
	for _, w := range d {
		if last := len(merged) - 1; last >= 0 && w.From <= merged[last].To+1 {
			merged[last].To = max(merged[last].To, w.To)
		} else {
			merged = append(merged, w)
		}
	}
	return merged
}

// compact joins the tombstones that every reader at or above oldest sees.
func (c *corrections) compact(oldest topology.Stamp) {
	for layer, tombstones := range c.layers {
		var kept []tombstone
		var stamp topology.Stamp
		for _, t := range tombstones {
			if t.stamp > oldest {
				kept = append(kept, t)
			} else {
				stamp = max(stamp, t.stamp)
			}
		}
		for _, w := range c.dead(layer, oldest) {
			kept = append(kept, tombstone{w, stamp})
		}
		c.layers[layer] = kept
	}
}

// allDeleted reports whether a sensor has no reading left, given the time of each layer's newest.
func (c *corrections) allDeleted(newest []int64) bool {
	for layer, last := range newest {
		if c.dead(layer, noStamp).leading() < last {
			return false
		}
	}
	return true
}

// dropExpired drops the dead times that end before a time, and reports whether there were any. Each layer keeps
// its last, which may cover its newest reading.
func (c *corrections) dropExpired(before int64) (dropped bool) {
	for layer, tombstones := range c.layers {
		dead := c.dead(layer, noStamp)
		if first := min(dead.firstReaching(before), len(dead)-1); first > 0 {
			c.layers[layer], dropped = slices.DeleteFunc(tombstones, func(t tombstone) bool { return t.To < dead[first].From }), true
		}
	}
	return dropped
}

// earliest is where a tombstone starts if its layer has no reading before it.
const earliest = math.MinInt64 + 1

// deadTimes is windows in order, with a gap between any two.
type deadTimes []scan.Window

// covering returns the window that holds a time, if one does.
func (d deadTimes) covering(time int64) (scan.Window, bool) {
	if i := d.firstReaching(time); i < len(d) && d[i].From <= time {
		return d[i], true
	}
	return scan.Window{}, false
}

// leading returns the time up to which all are dead, or math.MinInt64.
func (d deadTimes) leading() int64 {
	if w, dead := d.covering(earliest); dead {
		return w.To
	}
	return math.MinInt64
}

func (d deadTimes) firstReaching(time int64) int {
	return sort.Search(len(d), func(i int) bool { return d[i].To >= time })
}

// nextLive returns the first stretch of rest that is not dead, or its last if backward is set, and
// takes that off rest. It reports false if there is none.
func (d deadTimes) nextLive(rest *scan.Window, backward bool) (live scan.Window, found bool) {
	live, *rest = *rest, noTimes
	if backward {
		if w, dead := d.covering(live.To); dead {
			live.To = w.From - 1
		}
		if i := d.firstReaching(live.To) - 1; i >= 0 && d[i].To >= live.From {
			*rest, live.From = scan.Window{From: live.From, To: d[i].From - 1}, d[i].To+1
		}
	} else {
		if w, dead := d.covering(live.From); dead {
			live.From = w.To + 1
		}
		if i := d.firstReaching(live.From); i < len(d) && d[i].From <= live.To {
			*rest, live.To = scan.Window{From: d[i].To + 1, To: live.To}, d[i].From-1
		}
	}
	return live, live.From <= live.To
}

// everyTime holds the time of any reading.
var everyTime = scan.Window{From: math.MinInt64, To: math.MaxInt64}

// noTimes is an empty window. No reading or tombstone reaches either of its ends.
var noTimes = scan.Window{From: math.MaxInt64, To: math.MinInt64}
