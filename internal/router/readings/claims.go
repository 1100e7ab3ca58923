package readings

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// claimBytes is about how much of a device's claims one command takes.
const claimBytes = 1 << 20

// claim is some stored readings of a sensor that a write replaces or relies on. Its device is held if they change first.
type claim struct {
	table catalog.TableID
	command.SensorTombstones
}

// claims are in the order of their devices.
type claims []claim

func (c claims) of(device keys.Key) claims {
	c = c[sort.Search(len(c), func(i int) bool { return c[i].Device >= device }):]
	return c[:sort.Search(len(c), func(i int) bool { return c[i].Device > device })]
}

func (c claims) size() (size int) {
	for i := range c {
		size += sensorBytes(&c[i].SensorTombstones)
	}
	return size
}

// listed returns what the readings that come with their tombstones take.
func (c claims) listed() (bytes int) {
	for i := range c {
		bytes += listedBytes(&c[i].SensorTombstones)
	}
	return bytes
}

func (c claims) endsWithSensorOf(r *backend.Reading) bool {
	n := len(c) - 1
	return n >= 0 && c[n].Sensor == r.Sensor && c[n].Device == r.Device && c[n].table == r.Table
}

// adding gives a window of its own to a reading that follows all the earlier ones.
func (c claims) adding(r *backend.Reading) claims {
	if !c.endsWithSensorOf(r) {
		c = append(c, claim{r.Table, command.SensorTombstones{Device: r.Device, Sensor: r.Sensor}})
	}
	last := &c[len(c)-1]
	last.Tombstones = append(last.Tombstones, scan.Tombstone{Window: scan.Window{From: r.Time, To: r.Time}})
	return c
}

// including is adding with one window for each sensor.
func (c claims) including(r *backend.Reading) claims {
	if !c.endsWithSensorOf(r) {
		return c.adding(r)
	}
	c[len(c)-1].Tombstones[0].To = r.Time
	return c
}

// after has one empty window for each sensor, just after the last reading that it was given.
func (c claims) after(r *backend.Reading) claims {
	c = c.including(r)
	c[len(c)-1].Tombstones[0].From = r.Time + 1
	return c
}

func (c claims) sorted() claims {
	slices.SortStableFunc(c, func(x, y claim) int { return cmp.Compare(x.Device, y.Device) })
	return c
}

// parts yields the claims, about claimBytes at a time.
func (c claims) parts(yield func(claims) bool) {
	for len(c) > 0 {
		count := 0
		for size := 0; count < len(c) && size < claimBytes; count++ {
			size += c[count:count+1].size() + c[count:count+1].listed()
		}
		if !yield(c[:count]) {
			return
		}
		c = c[count:]
	}
}

// deletes returns a Delete command for each table.
func (c claims) deletes() (encoded [][]byte) {
	var all []command.Deletion
	for _, one := range c {
		i := slices.IndexFunc(all, func(d command.Deletion) bool { return d.Table == one.table })
		if i < 0 {
			i, all = len(all), append(all, command.Deletion{Table: one.table})
		}
		all[i].Sensors = append(all[i].Sensors, one.SensorTombstones)
	}
	for i := range all {
		encoded = append(encoded, all[i].Encode(nil))
	}
	return encoded
}

// termsWith returns the terms of a command that makes some claims.
func (b *backfills) termsWith(replaced, kept claims) command.Terms {
	terms := b.terms
	terms.Replaced, terms.Kept = replaced.deletes(), kept.deletes()
	return terms
}

// locateOverwritten finds the tombstones for a round's overwrites, except those among unsent, which it sorts.
func (s *readingStream) locateOverwritten(ctx context.Context, snapshot backend.Snapshot, b *backfills, unsent []backend.Reading) (err error) {
	slices.SortFunc(unsent, compareForAppend)
	var doomed claims
	for i := range b.overwriting {
		if _, waits := slices.BinarySearchFunc(unsent, b.overwriting[i], compareForAppend); !waits {
			doomed = doomed.adding(&b.overwriting[i])
		}
	}
	b.replaced, err = s.locateClaims(ctx, snapshot, b.terms.Checked, doomed, true)
	for _, sensor := range b.replaced {
		for i := range sensor.Tombstones {
			sensor.Tombstones[i].Barred = 0
		}
	}
	return err
}

// locateClaims turns the windows of some claims into those of each layer that has readings there at a stamp.
func (s *readingStream) locateClaims(ctx context.Context, snapshot backend.Snapshot, checked topology.Stamp, all claims, toApply bool) (located claims, _ error) {
	snapshot.Stamp = checked
	asked := map[catalog.TableID][]backend.Deletion{}
	for _, one := range all {
		e := backend.Deletion{Device: one.Device, Sensor: one.Sensor}
		for _, t := range one.Tombstones {
			e.Windows = append(e.Windows, t.Window)
		}
		asked[one.table] = append(asked[one.table], e)
	}
	for _, table := range slices.Sorted(maps.Keys(asked)) {
		found, err := s.writer.locate(ctx, snapshot, table, asked[table], toApply)
		if err != nil {
			return nil, err
		}
		for _, sensor := range found {
			located = append(located, claim{table, sensor})
		}
	}
	return located.sorted(), nil
}
