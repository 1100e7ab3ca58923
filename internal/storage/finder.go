package storage

import (
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/storage/prefetch"
)

// finder finds the devices of a batch of runs, and starts to load what appending to them uses.
//
// The way from a range to a sensor's log is a chain of ten cache misses, and a gateway whose devices lie
// all over a plant starts a new chain every few readings. A miss that the next must wait for costs many times as
// much as one beside others. So each pass here follows one link of all the chains, and prefetches the next.
type finder struct {
	visits []groupVisit
	// devices has an element for each of the batch's.
	devices []foundDevice
	// columns lists those that the batch uses, and runs gives each run's position in that, or notFound.
	columns []usedColumn
	runs    []int32
	// latest holds the last column that was looked for, for each of the command's sensors.
	latest []foundColumn
}

// groupVisit is a group that the batch names, with the layout and the position in the index that it had.
type groupVisit struct {
	group    *group
	layout   *layout
	position int
}

// foundDevice is at a position in its visit's layout. visit is notFound for one that the appender must seek.
type foundDevice struct{ visit, position int32 }

const notFound = -1

type usedColumn struct {
	openColumn
	readings int
}

// foundColumn is at a position in finder.columns, and at an index in its table.
type foundColumn struct{ visit, position, index int32 }

func (f *finder) find(groups index, runs *command.Runs) {
	f.release()
	f.findGroups(groups, runs)
	for i := range f.visits {
		v := &f.visits[i]
		v.layout = v.group.current()
		prefetch.Value(v.layout)
		prefetch.Value(v.group.line)
	}
	for _, v := range f.visits {
		prefetch.Slice(v.layout.hashes)
		prefetch.Slice(v.layout.slots)
		prefetch.Slice(v.layout.sorted)
		prefetch.Text(v.group.line.prefix)
	}
	f.guessDevices(runs)
	for i, d := range f.devices {
		// The names lie side by side, so near ones share a cache line.
		if d.visit != notFound && (i == 0 || d.visit != f.devices[i-1].visit || d.position/8 != f.devices[i-1].position/8) {
			prefetch.Text(f.visits[d.visit].layout.names[d.position])
		}
	}
	for _, v := range f.visits {
		if tables := v.layout.sorted; len(tables) > 0 && len(tables[0].sensors) > 0 {
			prefetch.Text(tables[0].sensors[len(tables[0].sensors)/2])
		}
	}
	f.findColumns(runs)
	for i := range f.columns {
		f.columns[i].PrefetchLog(f.columns[i].readings)
	}
	for i, position := range f.runs {
		if position != notFound {
			d := f.devices[runs.Batch[i].Device]
			f.columns[position].PrefetchNewest(f.visits[d.visit].layout.slots[d.position])
		}
	}
}

func (f *finder) findGroups(groups index, runs *command.Runs) {
	// next is the first group that starts after the device before.
	next := max(locate(groups, runs.DeviceAt(0)), 0)
	for _, e := range groups[next:min(next+runs.Devices()/2, len(groups))] {
		prefetch.Text(string(e.start))
	}
	for i := range runs.Devices() {
		if key := runs.DeviceAt(i); next < len(groups) && string(key) >= string(groups[next].start) {
			next++
			if next < len(groups) && string(key) >= string(groups[next].start) {
				next += locate(groups[next:], key) + 1
			}
			f.visits = append(f.visits, groupVisit{group: groups[next-1].group, position: next - 1})
			prefetch.Value(groups[next-1].group)
		}
		f.devices = append(f.devices, foundDevice{visit: int32(len(f.visits) - 1)})
	}
}

// guessDevices goes by the hashes of names. Devices come in the order of the layout.
func (f *finder) guessDevices(runs *command.Runs) {
	visit, next := int32(notFound), 0
	for i := range f.devices {
		d := &f.devices[i]
		if d.visit == notFound {
			continue
		}
		v := &f.visits[d.visit]
		if d.visit != visit {
			visit, next = d.visit, 0
			if tables := v.layout.sorted; len(tables) > 0 {
				prefetch.Slice(tables[0].sensors[:min(len(tables[0].sensors), lookAhead)])
				prefetch.Slice(tables[0].columns[:min(len(tables[0].columns), lookAhead)])
			}
		}
		name, inLine := nameIn(v.group.line, runs.DeviceAt(i))
		skipped := slices.Index(v.layout.hashes[next:], hashName(name))
		if !inLine || skipped < 0 {
			d.visit = notFound
			continue
		}
		d.position, next = int32(next+skipped), next+skipped+1
		prefetch.Value(&v.layout.names[d.position])
	}
}

// findColumns also checks the guesses.
func (f *finder) findColumns(runs *command.Runs) {
	for range runs.Sensors {
		f.latest = append(f.latest, foundColumn{visit: notFound})
	}
	for i, run := range runs.Batch {
		d, position := &f.devices[run.Device], int32(notFound)
		if d.visit != notFound && (i == 0 || run.Device != runs.Batch[i-1].Device) {
			v := &f.visits[d.visit]
			if v.layout.names[d.position] != string(ownName(v.group.line, runs.DeviceAt(int(run.Device)))) {
				d.visit = notFound
			}
		}
		if d.visit != notFound {
			latest := &f.latest[run.Sensor]
			if latest.visit != d.visit {
				f.findColumn(latest, d.visit, &runs.Sensors[run.Sensor])
			}
			position = latest.position
		}
		if position != notFound {
			f.columns[position].readings += run.Len()
		}
		f.runs = append(f.runs, position)
	}
}

// findColumn first tries the sensor's index in the group before, since neighbours mostly have the same sensors.
func (f *finder) findColumn(found *foundColumn, visit int32, sensor *command.Sensor) {
	found.visit, found.position = visit, notFound
	t := findTable(f.visits[visit].layout.sorted, sensor.Table)
	if t == nil {
		return
	}
	if int(found.index) >= len(t.sensors) || t.sensors[found.index] != string(sensor.Name) {
		index, exists := search(t.sensors, sensor.Name)
		if !exists {
			return
		}
		found.index = int32(index)
	}
	found.position = int32(len(f.columns))
	f.columns = append(f.columns, usedColumn{openColumn: openColumn{Column: t.columns[found.index], table: t.id, sensor: t.sensors[found.index]}})
	prefetch.Value(t.columns[found.index])
}

// release empties the finder, and lets go of the range's memory.
func (f *finder) release() {
	clear(f.visits)
	clear(f.columns)
	f.visits, f.devices, f.columns, f.runs, f.latest = f.visits[:0], f.devices[:0], f.columns[:0], f.runs[:0], f.latest[:0]
}
