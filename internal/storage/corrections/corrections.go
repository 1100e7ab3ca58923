// Package corrections holds what a sensor's deletions and backfills leave: its tombstones and its list of layers.
//
// Blocks never change, so corrections lie over them. A sensor's own column is its layer 0. A
// reading that is not newer than that layer's newest goes to a further layer: an ordinary column
// of a hidden table, with all of a column's stamps, history and expiry. A deletion leaves
// tombstones on each layer that it touches.
//
// Invariants: no layer has a reading that is newer than layer 0's newest, and no two readings that
// tombstones leave have the same time.
package corrections

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// MaxLayers bounds a sensor's layers. Each load that goes back before the last one needs another, until they are flattened.
const MaxLayers = 1 << 16

// OldMaxLayers is the bound in the logs of releases up to 0.3.0.
const OldMaxLayers = 1024

// LayerName returns the name of the column that holds a layer. No sensor's name has a NUL.
func LayerName(sensor string, layer int) string {
	return string(binary.BigEndian.AppendUint16(append([]byte(sensor), 0), uint16(layer)))
}

// LayerColumn returns the table and name of the column that holds any of a sensor's layers.
func LayerColumn(table catalog.TableID, sensor string, layer int) (catalog.TableID, string) {
	if layer == 0 {
		return table, sensor
	}
	return keyspace.LayerTable(table), LayerName(sensor, layer)
}

// ParseLayerName undoes LayerName.
func ParseLayerName(name string) (sensor string, layer int) {
	n := len(name) - 2
	return name[:n-1], int(binary.BigEndian.Uint16([]byte(name[n:])))
}

// Row is a sensor's hidden row. Its tombstones carry their stamps, so one version serves
// every reader.
type Row struct {
	// Changed is the stamp of the last deletion or write to a further layer, deleted that of
	// the last deletion, and backfilled that of the last backfill.
	Changed, Deleted, Backfilled topology.Stamp
	// Latest is at or after every time that is in a tombstone or a further layer. The row expires with it.
	Latest int64
	// Flattened rises with each Flatten, to at least its stamp. Those have moved no reading after MovedThrough to layer 0, and
	// have dropped the tombstones of no deletion above Forgotten.
	Flattened, Forgotten topology.Stamp
	MovedThrough         int64
	// Barred holds the stretches of readings that statements have deleted. It outlasts their tombstones.
	Barred DeadTimes
	// Layers holds each layer's tombstones, and has at least one entry.
	Layers [][]Tombstone
}

// Tombstone is times that were deleted from a layer at a stamp.
type Tombstone struct {
	scan.Window
	Stamp topology.Stamp
}

// New returns the row of a sensor that has had no correction.
func New() *Row {
	return &Row{Latest: math.MinInt64, Layers: make([][]Tombstone, 1)}
}

// longHead starts a row that has more than those of release 0.3.0. It is no time of a reading.
const longHead = math.MaxInt64

// Encode returns the row as it is stored.
func (c *Row) Encode() []byte {
	var row []byte
	if c.Flattened != 0 || len(c.Barred) > 0 {
		row = wire.AppendInt(wire.AppendUint(wire.AppendUint(wire.AppendInt(nil, longHead), c.Flattened), c.Forgotten), c.MovedThrough)
		row = wire.AppendUint(row, len(c.Barred))
		var time int64
		for _, w := range c.Barred {
			row, time = wire.AppendInt(wire.AppendInt(row, w.From-time), w.To-w.From), w.To
		}
	}
	row = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendInt(row, c.Latest), c.Changed), c.Deleted), c.Backfilled)
	for _, tombstones := range c.Layers {
		row = wire.AppendUint(row, len(tombstones))
		var time int64
		for _, t := range tombstones {
			row, time = wire.AppendUint(wire.AppendInt(wire.AppendInt(row, t.From-time), t.To-t.From), t.Stamp), t.To
		}
	}
	return row
}

// Decode reads a row, which is nil for a sensor that has none.
func Decode(row []byte) (*Row, error) {
	if row == nil {
		return New(), nil
	}
	in := wire.NewReader(row)
	c := new(ReadHead(&in))
	for in.Len() > 0 {
		tombstones := make([]Tombstone, in.Count())
		var time int64
		for i := range tombstones {
			t := &tombstones[i]
			t.From = time + in.Int()
			t.To = t.From + in.Int()
			t.Stamp, time = topology.Stamp(in.Uint()), t.To
		}
		c.Layers = append(c.Layers, tombstones)
	}
	if len(c.Layers) == 0 {
		in.Fail()
	}
	return c, in.Err()
}

// ReadHead reads all of a row but its layers.
func ReadHead(in *wire.Reader) Row {
	c := Row{Latest: in.Int()}
	if c.Latest == longHead {
		c.Flattened, c.Forgotten, c.MovedThrough = topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), in.Int()
		var time int64
		for range in.Count() {
			from := time + in.Int()
			time = from + in.Int()
			c.Barred = append(c.Barred, scan.Window{From: from, To: time})
		}
		c.Latest = in.Int()
	}
	c.Changed, c.Deleted, c.Backfilled = topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), topology.Stamp(in.Uint())
	return c
}

// Expired reports whether a row concerns only readings before a time.
func Expired(row []byte, before int64) bool {
	in := wire.NewReader(row)
	return ReadHead(&in).Latest < before
}

// Dead returns the times that are deleted from a layer as of a stamp.
func (c *Row) Dead(layer int, stamp topology.Stamp) DeadTimes {
	all := make(DeadTimes, 0, len(c.Layers[layer]))
	for _, t := range c.Layers[layer] {
		if t.Stamp <= stamp {
			all = append(all, t.Window)
		}
	}
	return all.Joined()
}

// NewestThrough returns a stamp at or above those of the deletions that Dead counts, or 0 if it counts none.
func (c *Row) NewestThrough(layer int, stamp topology.Stamp) (newest topology.Stamp) {
	for _, t := range c.Layers[layer] {
		if t.Stamp <= stamp {
			newest = max(newest, t.Stamp)
		}
	}
	return newest
}

// DeletedSince returns times that include all that were deleted after a stamp, by the tombstones that count. They are the
// same on every replica, since none joins the tombstones of the last command.DeletionMemory stamps.
func (c *Row) DeletedSince(since topology.Stamp, counts func(layer int, dead scan.Window) bool) (all DeadTimes) {
	switch {
	case c.Deleted <= since:
		return nil
	case c.Deleted-since > command.DeletionMemory, c.Forgotten > since:
		return DeadTimes{EveryTime}
	}
	for layer, tombstones := range c.Layers {
		for _, t := range tombstones {
			if cmp.Or(t.Stamp, c.Deleted) > since && counts(layer, t.Window) {
				all = append(all, t.Window)
			}
		}
	}
	return all.Joined()
}

// NoteDeletion follows the adding of tombstones. Those that a Reclaim has left have no stamp, and stand for the deletion before.
func (c *Row) NoteDeletion(stamp, horizon topology.Stamp) {
	for layer, tombstones := range c.Layers {
		for i := range tombstones {
			tombstones[i].Stamp = cmp.Or(tombstones[i].Stamp, c.Deleted)
		}
		c.Layers[layer] = compact(tombstones, min(horizon, joinableAt(stamp)))
	}
	c.Deleted = stamp
}

// AllDeleted reports whether a sensor has no reading left, given the time of each layer's newest.
func (c *Row) AllDeleted(newest []int64) bool {
	for layer, last := range newest {
		if c.Dead(layer, math.MaxUint64).Leading() < last {
			return false
		}
	}
	return true
}

// DropExpired drops the dead times that end before a time, and reports whether there were any. Each layer keeps
// its last, which may cover its newest reading.
func (c *Row) DropExpired(before int64) (dropped bool) {
	expired := c.Barred.firstReaching(before)
	c.Barred, dropped = c.Barred[expired:], expired > 0
	for layer, tombstones := range c.Layers {
		dead := c.Dead(layer, math.MaxUint64)
		if first := min(dead.firstReaching(before), len(dead)-1); first > 0 {
			c.Layers[layer], dropped = slices.DeleteFunc(tombstones, func(t Tombstone) bool { return t.To < dead[first].From }), true
		}
	}
	return dropped
}

// NewestLeft returns a time at or after that of every reading that is not deleted. A tombstone
// reaches back to the reading before it, so this is the newest one's.
func (c *Row) NewestLeft(newestIn func(layer int) int64) int64 {
	newest := int64(math.MinInt64)
	for layer := range c.Layers {
		time := newestIn(layer)
		if w, dead := c.Dead(layer, math.MaxUint64).Covering(time); dead {
			time = w.From - 1
		}
		newest = max(newest, time)
	}
	return newest
}
