package storage

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// heldCorrections is what a batch has read last, whatever the cache lets go of meanwhile.
type heldCorrections struct {
	group *corrections.Table
	// sensor is of the row with that key.
	key    []byte
	sensor *corrections.Sensor
}

// correctionsOf returns the group's corrections in a table, or nil if the range has none.
func (b *batch) correctionsOf(table catalog.TableID) (_ *corrections.Table, err error) {
	if !b.view.contents.corrected || !slices.Contains(b.view.contents.tables, keyspace.LayerTable(table)) {
		return nil, nil
	}
	if b.held.group != nil && b.held.group.Table == table {
		return b.held.group, nil
	}
	all := b.cachedCorrections(table)
	if all == nil {
		if all, err = b.loadCorrections(table); err != nil {
			return nil, err
		}
		b.view.store.corrections.Put(&b.group.Corrections, all)
	}
	b.held.group = all
	return all, nil
}

func (b *batch) cachedCorrections(table catalog.TableID) *corrections.Table {
	return b.group.Corrections.Get(table, min(b.group.CorrectedAt.Load(), b.view.contents.change))
}

// eachCorrected visits the rows of the whole group's corrections in a table. device is a position in the layout.
func (b *batch) eachCorrected(table catalog.TableID, visit func(device int, sensor string, row []byte) error) error {
	l, names, prefix := b.group.Line, b.layout.Names, slices.Clip(keyspace.RowPrefix(b.group.Shelf, keyspace.LayerTable(table)))
	end := keyspace.AppendBound(prefix, l.Device(names[len(names)-1]).Next())
	return b.view.scanChains(l.AppendDevice(prefix, names[0]), end, func(key, encoded []byte) (bool, error) {
		name, rest, _ := bytes.Cut(key[keyspace.RowPrefixLength+len(l.Prefix):], []byte{0})
		device, known := group.Search(names, name)
		var chain rows.Chain
		if err := chain.Decode(encoded); err != nil || chain.Empty() || !known {
			return true, err
		}
		in := wire.NewReader(rest)
		sensor := in.Text()
		return true, cmp.Or(in.Err(), visit(device, sensor, b.view.rowAsOpened(key, chain.At(noStamp))))
	})
}

func (b *batch) loadCorrections(table catalog.TableID) (*corrections.Table, error) {
	built := &corrections.Table{Table: table, BuiltAt: b.view.contents.change, Sensors: map[string]*corrections.Column{}, Bytes: corrections.DecodedGroupBytes}
	return built, b.eachCorrected(table, func(device int, sensor string, row []byte) error {
		in := wire.NewReader(row)
		head := corrections.ReadHead(&in)
		built.Last = max(built.Last, head.Deleted, head.Backfilled)
		if built.Bytes+int64(len(row)) > b.view.store.corrections.MostEach {
			built.Sensors, built.Bytes = nil, corrections.DecodedGroupBytes
		}
		if built.Sensors == nil {
			return in.Err()
		}
		s, bytes, err := corrections.DecodeForReaders(row)
		if err != nil {
			return err
		}
		column := built.Sensors[sensor]
		if column == nil {
			column, bytes = corrections.NewColumn(), bytes+corrections.DecodedGroupBytes+int64(len(sensor))
			built.Sensors[sensor] = column
		}
		column.Add(b.layout.Slots[device], s)
		built.Bytes += bytes
		return nil
	})
}

func (b *batch) LastCorrections(into map[catalog.TableID]topology.Stamp) error {
	for _, layers := range b.view.contents.tables {
		if table := keyspace.LayerOwner(layers); table != layers {
			all, err := b.correctionsOf(table)
			if err != nil {
				return err
			}
			if into[table] = max(into[table], all.Last); b.group.Extended.Load() != nil {
				if all, err = b.loadCorrections(table); err != nil {
					return err
				}
				into[table] = max(into[table], all.Last)
			}
		}
	}
	return nil
}

func (b *batch) NewestCorrected(table catalog.TableID) (int64, error) {
	newest := int64(math.MinInt64)
	if !slices.Contains(b.view.contents.tables, keyspace.LayerTable(table)) {
		return newest, nil
	}
	err := b.eachCorrected(table, func(_ int, _ string, row []byte) error {
		in := wire.NewReader(row)
		newest = max(newest, corrections.ReadHead(&in).Latest)
		return in.Err()
	})
	return newest, err
}

// concerns reports whether corrections may concern a window, given the Latest that they were decoded with.
func (b *batch) concerns(latest int64, window scan.Window) bool {
	if since := b.group.Extended.Load(); since != nil {
		latest = max(latest, *since)
	}
	return window.From <= latest
}

// correctedColumn returns a column's corrections, or nil if none concerns a window.
func (b *batch) correctedColumn(table catalog.TableID, sensor int, window scan.Window) (*corrections.Column, error) {
	all, err := b.correctionsOf(table)
	if all == nil || err != nil {
		return nil, err
	}
	if column := all.Column(b.Sensors(table)[sensor]); column != nil && b.concerns(column.Latest, window) {
		return column, nil
	}
	return nil, nil
}

// correctionsIn returns those of one of a column's slots, or nil.
func (b *batch) correctionsIn(column *corrections.Column, table catalog.TableID, sensor string, slot series.Slot) (*corrections.Sensor, error) {
	switch {
	case column == nil:
		return nil, nil
	case column.BySlot != nil:
		return column.BySlot[slot], nil
	}
	key := b.group.SensorPrefix(keyspace.LayerTable(table), b.layout.NameOf(slot), sensor)
	if bytes.Equal(key, b.held.key) {
		return b.held.sensor, nil
	}
	b.held.key, b.held.sensor = nil, nil
	err := b.view.scanChains(key, append(key, 0), func(_, encoded []byte) (_ bool, err error) {
		var chain rows.Chain
		if err = chain.Decode(encoded); err == nil && !chain.Empty() {
			b.held.sensor, _, err = corrections.DecodeForReaders(b.view.rowAsOpened(key, chain.At(noStamp)))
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
	dead   corrections.DeadTimes
}

// layersOf returns the layers of a device's sensor, or nil if no correction concerns a window.
func (b *batch) layersOf(column *corrections.Column, table catalog.TableID, sensor int, device int32, window scan.Window) (layers []layer, _ error) {
	s, err := b.correctionsIn(column, table, b.Sensors(table)[sensor], b.slot(device))
	if s == nil || s.Plain() || !b.concerns(s.Latest, window) {
		return nil, err
	}
	// A Reclaim leaves tombstones that hide readings at every stamp, and then no read of a column may follow.
	if s.Deleted > b.view.stamp && b.view.isPurged(table) {
		return nil, ErrTooOld
	}
	for number, dead := range s.AllDead {
		l, exists := layer{number, table, sensor, dead}, true
		if number > 0 {
			l.table = keyspace.LayerTable(table)
			l.sensor, exists = slices.BinarySearch(b.Sensors(l.table), corrections.LayerName(b.Sensors(table)[sensor], number))
		}
		if s.Deleted > b.view.stamp {
			l.dead = s.Dead(number, b.view.stamp)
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

// layerCorrections returns those of a device's column, which may be a further layer, or nil.
func (b *batch) layerCorrections(column target, slot series.Slot) (_ *corrections.Sensor, layer int, _ error) {
	sensor := column.sensor
	if keyspace.IsLayerTable(column.table) {
		sensor, layer = corrections.ParseLayerName(sensor)
	}
	all, err := b.correctionsOf(keyspace.LayerOwner(column.table))
	if all == nil || err != nil {
		return nil, 0, err
	}
	s, err := b.correctionsIn(all.Column(sensor), all.Table, sensor, slot)
	if s == nil || layer >= len(s.AllDead) {
		return nil, 0, err
	}
	return s, layer, nil
}
