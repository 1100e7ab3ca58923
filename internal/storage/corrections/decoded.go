package corrections

import (
	"math"

	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Table is a group's corrections in one table, decoded for readers. It is immutable.
type Table struct {
	Table catalog.TableID
	// BuiltAt is the number of the last change that it is sure to include.
	BuiltAt uint64
	// Last is the stamp of the last deletion or backfill.
	Last topology.Stamp
	// Sensors is nil if they are too large to hold together.
	Sensors map[string]*Column
	Bytes   int64
}

// Column returns nil for a sensor name that has no corrections.
func (c *Table) Column(sensor string) *Column {
	if c.Sensors == nil {
		return &Column{Latest: math.MaxInt64, DeadThrough: math.MaxInt64}
	}
	return c.Sensors[sensor]
}

// Column is the corrections of one sensor name in a group.
type Column struct {
	// Latest is the newest time that any of them concerns, and DeadThrough the newest in a tombstone.
	Latest, DeadThrough int64
	// Layers is the most that any of them has, or 0 if that is not known.
	Layers int
	// BySlot is nil if each must be read from its row.
	BySlot map[series.Slot]*Sensor
}

// NewColumn returns one with no sensors.
func NewColumn() *Column {
	return &Column{Latest: math.MinInt64, DeadThrough: math.MinInt64, BySlot: map[series.Slot]*Sensor{}}
}

// Add adds a sensor.
func (c *Column) Add(slot series.Slot, s *Sensor) {
	c.Latest, c.Layers, c.BySlot[slot] = max(c.Latest, s.Latest), max(c.Layers, len(s.Layers)), s
	for _, dead := range s.AllDead {
		if len(dead) > 0 {
			c.DeadThrough = max(c.DeadThrough, dead[len(dead)-1].To)
		}
	}
}

// Sensor is a Row, decoded for readers.
type Sensor struct {
	*Row
	// AllDead holds each layer's dead times, for readers at or above the last deletion.
	AllDead []DeadTimes
}

// These are about what corrections take once they are decoded.
const (
	DecodedGroupBytes     = 256
	DecodedSensorBytes    = 160
	decodedWindowBytes    = 16
	decodedLayerBytes     = 48
	decodedTombstoneBytes = 40
)

// DecodeForReaders is Decode, and also returns about the memory that the result takes.
func DecodeForReaders(row []byte) (s *Sensor, bytes int64, _ error) {
	c, err := Decode(row)
	if err != nil {
		return nil, 0, err
	}
	if c.Plain() {
		c.Latest = math.MinInt64
	}
	s, bytes = &Sensor{Row: c, AllDead: make([]DeadTimes, len(c.Layers))}, DecodedSensorBytes+decodedWindowBytes*int64(cap(c.Barred))
	for layer, tombstones := range c.Layers {
		s.AllDead[layer], bytes = c.Dead(layer, math.MaxUint64), bytes+decodedLayerBytes+decodedTombstoneBytes*int64(len(tombstones))
	}
	return s, bytes, nil
}
