package storage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// mostExamined bounds the groups that one call of eraseDevices looks into. Each costs a seek for
// every device that has no sensor.
const mostExamined = 2

// forgetSensors drops a span's sensors whose readings are all older than a time, and the devices
// that this leaves with nothing.
//
// It must be a command. A sensor that comes back starts a new block, and all replicas have
// to cut blocks alike. A reading that the sensor would have refused as late is older than
// that time too, so no snapshot shows it.
func (r *Range) forgetSensors(table catalog.TableID, span keys.Span, before int64, stamp topology.Stamp) error {
	if table != 0 {
		r.store.noteExpired(table, before)
	}
	for i, first := group.Locate(r.groups, span.End), max(0, group.Locate(r.groups, span.Start)); i >= first; i-- {
		g, l := r.groups[i].Group, r.groups[i].Current()
		x := group.Expiry{First: l.Below(g.Line, span.Start), End: l.Below(g.Line, span.End), Before: before, Table: table}
		err := r.sweepHidden(g, table, x.First, x.End, func(device int, sensor string, row []byte) bool {
			return !r.appender.hasReading(g, table, sensor, device, before) || group.DictionaryExpired(row, before)
		})
		err = errors.Join(err, r.sweepHidden(g, keyspace.LayerTable(table), x.First, x.End, func(_ int, _ string, row []byte) bool {
			return corrections.Expired(row, before)
		}), r.forgetIdle(g, x, stamp))
		if err != nil {
			return err
		}
		if g.AnyColumn(func(id catalog.TableID, c *series.Column) bool {
			return x.Covers(id) && c.AnySilent(l.Slots[x.First:x.End], before)
		}) {
			r.replaceGroup(i, g.Part(r.occupants(g, x), x, &r.appender.writer))
		}
	}
	return nil
}

// SmallSpans cuts the range's span into pieces of a few groups. Forgetting the sensors of one
// holds up the applier for a few milliseconds at most.
func (r *Range) SmallSpans() (spans []keys.Span) {
	const groupsEach = 8
	start, groups := r.span.Start, r.published.Load().groups
	for i := groupsEach; i < len(groups); i += groupsEach {
		spans, start = append(spans, keys.Span{Start: start, End: groups[i].Start}), groups[i].Start
	}
	return append(spans, keys.Span{Start: start, End: r.span.End})
}

// eraseDevices drops some of the devices that have neither readings nor rows. No command or query
// can tell such a device from one that never was, so each replica goes at its own pace.
func (r *Range) eraseDevices() {
	for turns, examined := len(r.groups), 0; turns > 0 && examined < mostExamined; turns-- {
		r.lastExamined = (r.lastExamined + 1) % len(r.groups)
		g := r.groups[r.lastExamined].Group
		if g.Occupied {
			continue
		}
		examined++
		if kept := r.occupants(g, group.Expiry{}); len(kept) < len(g.Current().Names) {
			r.replaceGroup(r.lastExamined, g.Part(kept, group.Expiry{}, &r.appender.writer))
			r.publish()
		}
	}
}

// occupants returns the devices that have a sensor that stays, or any chain in memory or
// on disk. It sets g.occupied if none of those can go without a further command.
func (r *Range) occupants(g *group.Group, x group.Expiry) (kept []string) {
	overlay, l := r.rows.Layers().Overlay(), g.Current()
	g.Occupied = true
	err := r.store.db.Iterate(nil, nil, func(disk *pebble.Iterator) (err error) {
		for i, name := range l.Names {
			found := g.AnyColumn(func(table catalog.TableID, c *series.Column) bool { return c.Has(l.Slots[i], x.Of(table, i)) })
			for k := 0; !found && err == nil && k < len(r.tables); k++ {
				prefix, device := slices.Clip(keyspace.RowPrefix(g.Shelf, r.tables[k])), g.Line.Device(name)
				scanErr := overlay.Scan(disk, append(prefix, device...), keyspace.AppendBound(prefix, device.Next()), func(_, encoded []byte) bool {
					var chain rows.Chain
					found, err = true, chain.Decode(encoded)
					g.Occupied = g.Occupied && chain.Settled() && !chain.Empty()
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
		_, g.Occupied = r.store.db.ReadFailed(err), false
		return l.Names
	}
	return kept
}

// replaceGroup puts a group, or none if it is nil, in the place of the one at a position.
// Readers that hold the old one go on with it.
func (r *Range) replaceGroup(position int, g *group.Group) {
	r.editGroups()[position].Group = g
	if g == nil {
		r.groups = slices.Delete(r.groups, position, position+1)
	}
	r.memoryChange = r.store.nextChange()
}
