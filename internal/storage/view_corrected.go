package storage

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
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
	last topology.Stamp
	// sensors is nil if they are too large to hold together.
	sensors map[string]*columnCorrections
	bytes   int64
}

type columnCorrections struct {
	// latest is the newest time that any of them concerns.
	latest int64
	// bySlot is nil if each must be read from its row.
	bySlot map[series.Slot]*sensorCorrections
}

type sensorCorrections struct {
	*corrections
	// allDead holds each layer's dead times, for readers at or above the last deletion.
	allDead []deadTimes
}

// These are about what corrections take once they are decoded.
const decodedGroupBytes, decodedSensorBytes, decodedLayerBytes, decodedTombstoneBytes = 256, 160, 48, 40

func decodeForReaders(row []byte) (s *sensorCorrections, bytes int64, _ error) {
	c, err := decodeCorrections(row)
	if err != nil {
		return nil, 0, err
	}
	s, bytes = &sensorCorrections{corrections: c, allDead: make([]deadTimes, len(c.layers))}, decodedSensorBytes
	for layer, tombstones := range c.layers {
		s.allDead[layer], bytes = c.dead(layer, noStamp), bytes+decodedLayerBytes+decodedTombstoneBytes*int64(len(tombstones))
	}
	return s, bytes, nil
}

// heldCorrections is what a batch has read last, whatever the cache lets go of meanwhile.
type heldCorrections struct {
	group *groupCorrections
	// sensor is of the row with that key.
	key    []byte
	sensor *sensorCorrections
}

// correctionsOf returns the group's corrections in a table, or nil if the range has none.
func (b *batch) correctionsOf(table catalog.TableID) (_ *groupCorrections, err error) {
	if !b.view.contents.corrected || !slices.Contains(b.view.contents.tables, keyspace.LayerTable(table)) {
		return nil, nil
	}
	if b.held.group != nil && b.held.group.table == table {
		return b.held.group, nil
	}
	all := b.group.corrections.get(table, min(b.group.correctedAt.Load(), b.view.contents.change))
	if all == nil {
		if all, err = b.loadCorrections(table); err != nil {
			return nil, err
		}
		b.view.store.corrections.put(&b.group.corrections, all)
	}
	b.held.group = all
	return all, nil
}

// eachCorrected visits the rows of the whole group's corrections in a table. device is a position in the layout.
func (b *batch) eachCorrected(table catalog.TableID, visit func(device int, sensor string, row []byte) error) error {
	l, names, prefix := b.group.line, b.layout.names, slices.Clip(keyspace.RowPrefix(b.group.shelf, keyspace.LayerTable(table)))
	end := keyspace.AppendBound(prefix, l.device(names[len(names)-1]).Next())
	return b.view.scanChains(l.appendDevice(prefix, names[0]), end, func(key, encoded []byte) (bool, error) {
		name, rest, _ := bytes.Cut(key[keyspace.RowPrefixLength+len(l.prefix):], []byte{0})
		device, known := search(names, name)
		var chain rows.Chain
		if err := chain.Decode(encoded); err != nil || chain.Empty() || !known {
			return true, err
		}
		in := wire.NewReader(rest)
		sensor := in.Text()
		return true, cmp.Or(in.Err(), visit(device, sensor, chain.At(noStamp)))
	})
}

func (b *batch) loadCorrections(table catalog.TableID) (*groupCorrections, error) {
	built := &groupCorrections{table: table, builtAt: b.view.contents.change, sensors: map[string]*columnCorrections{}, bytes: decodedGroupBytes}
	return built, b.eachCorrected(table, func(device int, sensor string, row []byte) error {
		in := wire.NewReader(row)
		head := readCorrectionsHead(&in)
		built.last = max(built.last, head.deleted, head.backfilled)
		if built.bytes+int64(len(row)) > b.view.store.corrections.mostEach {
			built.sensors, built.bytes = nil, decodedGroupBytes
		}
		if built.sensors == nil {
			return in.Err()
		}
		s, bytes, err := decodeForReaders(row)
		column := built.sensors[sensor]
		if column == nil {
			column, bytes = &columnCorrections{math.MinInt64, map[series.Slot]*sensorCorrections{}}, bytes+decodedGroupBytes+int64(len(sensor))
			built.sensors[sensor] = column
		}
		column.latest, column.bySlot[b.layout.slots[device]], built.bytes = max(column.latest, head.latest), s, built.bytes+bytes
		return err
	})
}

func (b *batch) LastCorrections(into map[catalog.TableID]topology.Stamp) error {
	for _, layers := range b.view.contents.tables {
		if table := keyspace.LayerOwner(layers); table != layers {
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
	if column := all.column(b.Sensors(table)[sensor]); column != nil && window.From <= column.latest {
		return column, nil
	}
	return nil, nil
}

// column returns nil for a sensor name that has no corrections.
func (c *groupCorrections) column(sensor string) *columnCorrections {
	if c.sensors == nil {
		return &columnCorrections{latest: math.MaxInt64}
	}
	return c.sensors[sensor]
}

// correctionsIn returns those of one of a column's slots, or nil.
func (b *batch) correctionsIn(column *columnCorrections, table catalog.TableID, sensor string, slot series.Slot) (*sensorCorrections, error) {
	switch {
	case column == nil:
		return nil, nil
	case column.bySlot != nil:
		return column.bySlot[slot], nil
	}
	key := b.group.sensorPrefix(keyspace.LayerTable(table), b.layout.nameOf(slot), sensor)
	if bytes.Equal(key, b.held.key) {
		return b.held.sensor, nil
	}
	b.held.key, b.held.sensor = nil, nil
	err := b.view.scanChains(key, append(key, 0), func(_, encoded []byte) (_ bool, err error) {
		var chain rows.Chain
		if err = chain.Decode(encoded); err == nil && !chain.Empty() {
			b.held.sensor, _, err = decodeForReaders(chain.At(noStamp))
		}
		return false, err
	})
	if err == nil {
		b.held.key = key
	}
	return b.held.sensor, err
}

// layer is one of a sensor's layers, as a batch reads it.
type layer struct {
	number int
	table  catalog.TableID
	sensor int
	dead   deadTimes
}

// layersOf returns the layers of a device's sensor, or nil if no correction concerns a window.
func (b *batch) layersOf(column *columnCorrections, table catalog.TableID, sensor int, device int32, window scan.Window) (layers []layer, _ error) {
	s, err := b.correctionsIn(column, table, b.Sensors(table)[sensor], b.slot(device))
	if s == nil || window.From > s.latest {
		return nil, err
	}
	for number, dead := range s.allDead {
		l, exists := layer{number, table, sensor, dead}, true
		if number > 0 {
			l.table = keyspace.LayerTable(table)
			l.sensor, exists = slices.BinarySearch(b.Sensors(l.table), layerName(b.Sensors(table)[sensor], number))
		}
		if s.deleted > b.view.stamp {
			l.dead = s.dead(number, b.view.stamp)
		}
		if exists {
			layers = append(layers, l)
		}
	}
	return layers, nil
}

// correctedSensor is layersOf for a caller that reads one device.
func (b *batch) correctedSensor(table catalog.TableID, sensor int, device int32, window scan.Window) ([]layer, error) {
	column, err := b.correctedColumn(table, sensor, window)
	if column == nil {
		return nil, err
	}
	return b.layersOf(column, table, sensor, device, window)
}
