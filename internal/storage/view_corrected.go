package storage

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// groupCorrections is a group's corrections in one table, decoded for readers. It is immutable.
type groupCorrections struct {
	table catalog.TableID
	// builtAt is the number of the last change that it is sure to include.
	builtAt uint64
	// last is the stamp of the last deletion or backfill.
	last    topology.Stamp
	sensors map[string]*columnCorrections
}

type columnCorrections struct {
	// latest is the newest time that any of them concerns.
	latest int64
	bySlot map[series.Slot]*sensorCorrections
}

type sensorCorrections struct {
	*corrections
	// allDead holds each layer's dead times, for readers at or above the last deletion.
	allDead []deadTimes
}

// correctionsOf returns the group's corrections in a table, or nil if the range has none.
func (b *batch) correctionsOf(table catalog.TableID) (*groupCorrections, error) {
	if !b.view.contents.corrected || !slices.Contains(b.view.contents.tables, layerTable(table)) {
		return nil, nil
	}
	var others []*groupCorrections
	if cached := b.group.corrections.Load(); cached != nil {
		needed := min(b.group.correctedAt.Load(), b.view.contents.change)
		for _, c := range *cached {
			if c.table == table && c.builtAt >= needed {
				return c, nil
			}
		}
		others = slices.DeleteFunc(slices.Clone(*cached), func(c *groupCorrections) bool { return c.table == table })
	}
	built, err := b.loadCorrections(table)
	if err == nil {
		b.group.corrections.Store(new(append(others, built)))
	}
	return built, err
}

func (b *batch) loadCorrections(table catalog.TableID) (*groupCorrections, error) {
	built := &groupCorrections{table: table, builtAt: b.view.contents.change, sensors: map[string]*columnCorrections{}}
	l, names, prefix := b.group.line, b.layout.names, slices.Clip(rowPrefix(b.group.shelf, layerTable(table)))
	end := appendBound(prefix, l.device(names[len(names)-1]).Next())
	return built, b.view.scanChains(l.appendDevice(prefix, names[0]), end, func(key, encoded []byte) (bool, error) {
		name, rest, _ := bytes.Cut(key[rowPrefixLength+len(l.prefix):], []byte{0})
		device, known := search(names, name)
		var chain rows.Chain
		if err := chain.Decode(encoded); err != nil || chain.Empty() || !known {
			return true, err
		}
		c, err := decodeCorrections(chain.At(noStamp))
		if err != nil {
			return false, err
		}
		s, in := &sensorCorrections{corrections: c}, wire.NewReader(rest)
		for layer := range c.layers {
			s.allDead = append(s.allDead, c.dead(layer, noStamp))
		}
		sensor := in.Text()
		built.last = max(built.last, c.deleted, c.backfilled)
		column := cmp.Or(built.sensors[sensor], &columnCorrections{math.MinInt64, map[series.Slot]*sensorCorrections{}})
		built.sensors[sensor], column.latest, column.bySlot[b.layout.slots[device]] = column, max(column.latest, c.latest), s
		return true, in.Err()
	})
}

func (b *batch) LastCorrections(into map[catalog.TableID]topology.Stamp) error {
	for _, layers := range b.view.contents.tables {
		if table := layerOwner(layers); table != layers {
			all, err := b.correctionsOf(table)
			if err != nil {
				return err
			}
			into[table] = max(into[table], all.last)
		}
	}
	return nil
}

// correctedColumn returns a column's corrections, or nil if none concerns a window.
func (b *batch) correctedColumn(table catalog.TableID, sensor int, window scan.Window) (*columnCorrections, error) {
	all, err := b.correctionsOf(table)
	if all == nil || err != nil {
		return nil, err
	}
	if column := all.sensors[b.Sensors(table)[sensor]]; column != nil && window.From <= column.latest {
		return column, nil
	}
	return nil, nil
}

// layer is one of a sensor's layers, as a batch reads it.
type layer struct {
	number int
	table  catalog.TableID
	sensor int
	dead   deadTimes
}

// layersOf returns the layers of a device's sensor, or nil if no correction concerns a window.
func (b *batch) layersOf(column *columnCorrections, table catalog.TableID, sensor int, device int32, window scan.Window) (layers []layer) {
	if column == nil {
		return nil
	}
	s := column.bySlot[b.slot(device)]
	if s == nil || window.From > s.latest {
		return nil
	}
	for number, dead := range s.allDead {
		l, exists := layer{number, table, sensor, dead}, true
		if number > 0 {
			l.table = layerTable(table)
			l.sensor, exists = slices.BinarySearch(b.Sensors(l.table), layerName(b.Sensors(table)[sensor], number))
		}
		if s.deleted > b.view.stamp {
			l.dead = s.dead(number, b.view.stamp)
		}
		if exists {
			layers = append(layers, l)
		}
	}
	return layers
}

// correctedSensor is layersOf for a caller that reads one device.
func (b *batch) correctedSensor(table catalog.TableID, sensor int, device int32, window scan.Window) ([]layer, error) {
	column, err := b.correctedColumn(table, sensor, window)
	return b.layersOf(column, table, sensor, device, window), err
}
