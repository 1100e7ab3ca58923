package storage

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// knownDevice is a device as it was published.
type knownDevice struct {
	group  *group.Group
	layout *group.Layout
	name   string
	slot   series.Slot
}

func (c *contents) findDevice(device []byte) (_ knownDevice, found bool) {
	i := group.Locate(c.groups, device)
	if i < 0 {
		return knownDevice{}, false
	}
	g := c.groups[i].Group
	name, inLine := group.NameIn(g.Line, device)
	l := g.Layout.Load()
	position, found := group.Search(l.Names, name)
	if !inLine || !found {
		return knownDevice{}, false
	}
	return knownDevice{g, l, l.Names[position], l.Slots[position]}, true
}

// Knows reports whether a device is in memory, with a column for a sensor of a series table. An empty
// sensor asks only for the device. Neighbouring devices share their columns, so a name that one of
// them has counts for all. Any goroutine may call it.
func (r *Range) Knows(device []byte, table catalog.TableID, sensor string) bool {
	d, found := r.published.Load().findDevice(device)
	return found && (sensor == "" || d.layout.Find(table, sensor) != nil)
}

// Fits reports whether readings are of a sensor that the range Knows, and give it no new layer. An ordinary write may
// add the first further layer, so that a live sensor goes on after a deletion. Any goroutine may call it.
func (r *Range) Fits(o command.Offer) bool {
	c := r.published.Load()
	d, found := c.findDevice(o.Device)
	if !found || d.layout.Find(o.Table, o.Sensor) == nil {
		return false
	}
	corrected := slices.Contains(c.tables, keyspace.LayerTable(o.Table))
	if !corrected && !o.Backfill || len(o.Times) == 0 {
		return true
	}
	newest := d.newestIn(o, 0)
	if newest == math.MinInt64 && corrected {
		// recall would bring back all the layers that it had.
		s, err := r.peekCorrections(c, d, o)
		return err != nil || len(s.Layers) == 1
	}
	if o.Times[0] > newest {
		return true
	}
	layered, fits := d.hasLayerBefore(o)
	if fits || o.Backfill {
		return fits
	} else if !layered {
		return true
	}
	// An ordinary write adds to a layer only what comes after all that deletions have left.
	s, err := r.peekCorrections(c, d, o)
	if err != nil {
		return true
	}
	left := s.NewestLeft(func(layer int) int64 { return d.newestIn(o, layer) })
	first := slices.IndexFunc(o.Times, func(time int64) bool { return time > left })
	if first < 0 || o.Times[first] > newest {
		return true
	}
	o.Times = o.Times[first:]
	_, fits = d.hasLayerBefore(o)
	return fits
}

// newestIn is appender.newestIn for any goroutine.
func (d knownDevice) newestIn(o command.Offer, layer int) int64 {
	if column := d.layout.Find(corrections.LayerColumn(o.Table, o.Sensor, layer)); column != nil {
		return column.Snapshot().Newest(d.slot)
	}
	return math.MinInt64
}

// hasLayerBefore reports whether the sensor has any further layer, and one that ends before the readings.
func (d knownDevice) hasLayerBefore(o command.Offer) (layered, before bool) {
	t := d.layout.Table(keyspace.LayerTable(o.Table))
	if t == nil {
		return false, false
	}
	prefix := o.Sensor + "\x00"
	for i, _ := slices.BinarySearch(t.Sensors, prefix); i < len(t.Sensors) && !before && strings.HasPrefix(t.Sensors[i], prefix); i++ {
		if newest := t.Columns[i].Snapshot().Newest(d.slot); newest != math.MinInt64 {
			layered, before = true, newest < o.Times[0]
		}
	}
	return layered, before
}

// peekCorrections is appender.loadCorrections for any goroutine. A row that it cannot read is left to the applier to answer for.
func (r *Range) peekCorrections(c *contents, d knownDevice, o command.Offer) (*corrections.Row, error) {
	p := diskPin(keys.Point(keys.Key(o.Device)))
	if err := r.store.pins.add(p, nil); err != nil {
		return nil, err
	}
	defer r.store.pins.remove(p)
	key, overlay := d.group.SensorPrefix(keyspace.LayerTable(o.Table), d.name, o.Sensor), c.rows.Overlay()
	var encoded []byte
	err := r.store.db.Iterate(nil, nil, func(disk *pebble.Iterator) error {
		return overlay.Scan(disk, key, append(key, 0), func(_, chain []byte) bool {
			encoded = slices.Clone(chain)
			return false
		})
	})
	var chain rows.Chain
	if err = errors.Join(err, chain.Decode(encoded)); err != nil {
		return nil, err
	}
	return corrections.Decode(chain.At(noStamp))
}
