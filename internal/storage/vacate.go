package storage

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// mostExamined bounds the groups that one call of vacate looks into. Each costs a seek for
// every device that has no sensor.
const mostExamined = 2

// expiry says that a group's devices from position first up to end lose a table's sensors whose
// readings are all before a time. In the zero expiry, none does.
type expiry struct {
	first, end int
	before     int64
	// table is 0 for all tables.
	table catalog.TableID
	// gone holds further sensors that go, whatever their readings.
	gone map[sensorSlot]bool
}

func (x expiry) covers(table catalog.TableID) bool {
	return x.table == 0 || x.table == keyspace.LayerOwner(table)
}

// of returns the time from which a sensor of the device at a position needs a reading to stay.
func (x expiry) of(table catalog.TableID, position int) int64 {
	if !x.covers(table) || position < x.first || position >= x.end {
		return math.MinInt64
	}
	return x.before
}

// forgetSensors drops a span's sensors whose readings are all older than a time, and the devices
// that this leaves with nothing.
//
// It must be a command. A sensor that comes back starts a new block, and all replicas have
// to cut blocks alike. A reading that the sensor would have refused as late is older than
// that time too, so no snapshot shows it.
func (r *Range) forgetSensors(table catalog.TableID, span keys.Span, before int64) error {
	if table != 0 {
		r.store.noteExpired(table, before)
	}
	for i, first := locate(r.groups, span.End), max(0, locate(r.groups, span.Start)); i >= first; i-- {
		g, l := r.groups[i].group, r.groups[i].current()
		x := expiry{first: l.below(g.line, span.Start), end: l.below(g.line, span.End), before: before, table: table}
		err := r.sweepHidden(g, table, x.first, x.end, func(device int, sensor string, row []byte) bool {
			return !l.has(table, sensor, device, before) || dictionaryExpired(row, before)
		})
		err = errors.Join(err, r.sweepHidden(g, keyspace.LayerTable(table), x.first, x.end, func(_ int, _ string, row []byte) bool {
			return corrections.Expired(row, before)
		}))
		if err != nil {
			return err
		}
		if g.anyColumn(func(id catalog.TableID, c *series.Column) bool {
			return x.covers(id) && c.AnySilent(l.slots[x.first:x.end], before)
		}) {
			r.replaceGroup(i, g.part(r.occupants(g, x), x, &r.appender.writer))
		}
	}
	return nil
}

// find returns the column of a table's sensor, or nil.
func (l *layout) find(table catalog.TableID, sensor string) *series.Column {
	if t := l.table(table); t != nil {
		if i, found := slices.BinarySearch(t.sensors, sensor); found {
			return t.columns[i]
		}
	}
	return nil
}

// has reports whether a sensor of the device at a position has a reading from a time on.
func (l *layout) has(table catalog.TableID, sensor string, position int, since int64) bool {
	column := l.find(table, sensor)
	return column != nil && column.Has(l.slots[position], since)
}

// SmallSpans cuts the range's span into pieces of a few groups. Forgetting the sensors of one
// holds up the applier for a few milliseconds at most.
func (r *Range) SmallSpans() (spans []keys.Span) {
	const groupsEach = 8
	start, groups := r.span.Start, r.published.Load().groups
	for i := groupsEach; i < len(groups); i += groupsEach {
		spans, start = append(spans, keys.Span{Start: start, End: groups[i].start}), groups[i].start
	}
	return append(spans, keys.Span{Start: start, End: r.span.End})
}

// vacate drops some of the devices that have neither readings nor rows. No command or query
// can tell such a device from one that never was, so each replica goes at its own pace.
func (r *Range) vacate() {
	for turns, examined := len(r.groups), 0; turns > 0 && examined < mostExamined; turns-- {
		r.lastVacated = (r.lastVacated + 1) % len(r.groups)
		g := r.groups[r.lastVacated].group
		if g.occupied {
			continue
		}
		examined++
		if kept := r.occupants(g, expiry{}); len(kept) < len(g.current().names) {
			r.replaceGroup(r.lastVacated, g.part(kept, expiry{}, &r.appender.writer))
			r.publish()
		}
	}
}

// occupants returns the devices that have a sensor that stays, or any chain in memory or
// on disk. It sets g.occupied if none of those can go without a further command.
func (r *Range) occupants(g *group, x expiry) (kept []string) {
	overlay, l := r.rows.Layers().Overlay(), g.current()
	g.occupied = true
	err := r.store.iterate(nil, nil, func(disk *pebble.Iterator) (err error) {
		for i, name := range l.names {
			found := g.anyColumn(func(table catalog.TableID, c *series.Column) bool { return c.Has(l.slots[i], x.of(table, i)) })
			for k := 0; !found && err == nil && k < len(r.tables); k++ {
				prefix, device := slices.Clip(keyspace.RowPrefix(g.shelf, r.tables[k])), g.line.device(name)
				scanErr := overlay.Scan(disk, append(prefix, device...), keyspace.AppendBound(prefix, device.Next()), func(_, encoded []byte) bool {
					var chain rows.Chain
					found, err = true, chain.Decode(encoded)
					g.occupied = g.occupied && chain.Settled() && !chain.Empty()
					return false
				})
				err = errors.Join(err, scanErr)
			}
			if found {
				kept = append(kept, name)
			}
		}
		return err
	})
	if err != nil {
		// A failure that passes leaves the devices for later.
		_, g.occupied = r.store.readFailed(err), false
		return l.names
	}
	return kept
}

// replaceGroup puts a group, or none if it is nil, in the place of the one at a position.
// Readers that hold the old one go on with it.
func (r *Range) replaceGroup(position int, g *group) {
	r.editGroups()[position].group = g
	if g == nil {
		r.groups = slices.Delete(r.groups, position, position+1)
	}
	r.memoryChange = r.store.nextChange()
}
