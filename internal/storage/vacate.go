package storage

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
)

// mostExamined bounds the groups that one call of vacate looks into. Each costs a seek for
// every device that has no sensor.
const mostExamined = 2

// forgetSensors drops the sensors whose readings are all older than a time.
//
// It must be a command. A sensor that comes back starts a new block, and all replicas have
// to cut blocks alike. A reading that the sensor would have refused as late is older than
// that time too, so no snapshot shows it.
func (r *Range) forgetSensors(before int64) {
	for i := len(r.groups) - 1; i >= 0; i-- {
		g := r.groups[i].group
		if g.anyColumn(func(c *series.Column) bool { return c.SilentSince(before) }) {
			r.replaceGroup(i, g.part(g.current().names, before, &r.store.appender.writer))
		}
	}
}

// vacate drops some of the devices that have neither readings nor rows. No command or query
// can tell such a device from one that never was, so each replica goes at its own pace.
func (r *Range) vacate() error {
	for turns, examined := len(r.groups), 0; turns > 0 && examined < mostExamined; turns-- {
		r.lastVacated = (r.lastVacated + 1) % len(r.groups)
		g := r.groups[r.lastVacated].group
		if g.occupied {
			continue
		}
		kept, err := r.occupants(g)
		if err != nil {
			return err
		}
		if examined++; len(kept) < len(g.current().names) {
			r.replaceGroup(r.lastVacated, g.part(kept, math.MinInt64, &r.store.appender.writer))
			r.publish()
		}
	}
	return nil
}

// occupants returns the devices that have a sensor, or any chain in memory or on disk. It
// sets g.occupied if none of those can go without a further command.
func (r *Range) occupants(g *group) (kept []string, err error) {
	overlay, l := r.rows.Layers().Overlay(), g.current()
	g.occupied = true
	err = r.store.iterate(nil, nil, func(disk *pebble.Iterator) (err error) {
		for i, name := range l.names {
			found := g.anyColumn(func(c *series.Column) bool { return c.Has(l.slots[i]) })
			for k := 0; !found && err == nil && k < len(r.tables); k++ {
				prefix, device := slices.Clip(rowPrefix(g.shelf, r.tables[k])), g.line.device(name)
				scanErr := overlay.Scan(disk, append(prefix, device...), appendBound(prefix, device.Next()), func(_, encoded []byte) bool {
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
	return kept, err
}

// replaceGroup puts a group, or none if it is nil, in the place of the one at a position.
// Readers that hold the old one go on with it.
func (r *Range) replaceGroup(position int, g *group) {
	if r.editGroups()[position].group = g; g == nil {
		r.groups = slices.Delete(r.groups, position, position+1)
	}
	r.memoryChange = r.store.nextChange()
}
