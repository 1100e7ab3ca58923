package group

import (
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
)

// Finder finds the devices of a batch of runs, and starts to load what appending to them uses.
//
// The way from a range to a sensor's log is a chain of ten cache misses, and a gateway whose devices lie
// all over a plant starts a new chain every few readings. A miss that the next must wait for costs many times as
// much as one beside others. So each pass here follows one link of all the chains, and prefetches the next.
type Finder struct {
	Visits []groupVisit
	// Devices has an element for each of the batch's.
	Devices []foundDevice
	// Columns lists those that the batch uses, and runs gives each run's position in that, or NotFound.
	Columns []usedColumn
	Runs    []int32
	// latest holds the last column that was looked for, for each of the command's sensors.
	latest []foundColumn
}

// groupVisit is a group that the batch names, with the layout and the position in the index that it had.
type groupVisit struct {
	Group    *Group
	Layout   *Layout
	Position int
}

// foundDevice is at a position in its visit's layout. visit is NotFound for one that the appender must seek.
type foundDevice struct{ Visit, Position int32 }

// prefetchedColumns is how many of a group's first columns a Finder starts to load.
const prefetchedColumns = 16

// NotFound stands for a position.
const NotFound = -1

type usedColumn struct {
	OpenColumn
	readings int
}

// foundColumn is at a position in finder.columns, and at an index in its table.
type foundColumn struct{ visit, position, index int32 }

// Find replaces what the finder holds with what it finds of a batch.
func (f *Finder) Find(groups Index, runs *command.Runs) {
	f.Release()
	f.findGroups(groups, runs)
	for i := range f.Visits {
		v := &f.Visits[i]
		v.Layout = v.Group.Current()
		prefetch.Value(v.Layout)
		prefetch.Value(v.Group.Line)
	}
	for _, v := range f.Visits {
		prefetch.Slice(v.Layout.hashes)
		prefetch.Slice(v.Layout.Slots)
		prefetch.Slice(v.Layout.sorted)
		prefetch.Text(v.Group.Line.Prefix)
	}
	f.guessDevices(runs)
	for i, d := range f.Devices {
		// The names lie side by side, so near ones share a cache line.
		if d.Visit != NotFound && (i == 0 || d.Visit != f.Devices[i-1].Visit || d.Position/8 != f.Devices[i-1].Position/8) {
			prefetch.Text(f.Visits[d.Visit].Layout.Names[d.Position])
		}
	}
	for _, v := range f.Visits {
		if tables := v.Layout.sorted; len(tables) > 0 && len(tables[0].Sensors) > 0 {
			prefetch.Text(tables[0].Sensors[len(tables[0].Sensors)/2])
		}
	}
	f.findColumns(runs)
	for i := range f.Columns {
		f.Columns[i].PrefetchLog(f.Columns[i].readings)
	}
	for i, position := range f.Runs {
		if position != NotFound {
			d := f.Devices[runs.Batch[i].Device]
			f.Columns[position].PrefetchNewest(f.Visits[d.Visit].Layout.Slots[d.Position])
		}
	}
}

func (f *Finder) findGroups(groups Index, runs *command.Runs) {
	// next is the first group that starts after the device before.
	next := max(Locate(groups, runs.DeviceAt(0)), 0)
	for _, e := range groups[next:min(next+runs.Devices()/2, len(groups))] {
		prefetch.Text(string(e.Start))
	}
	for i := range runs.Devices() {
		if key := runs.DeviceAt(i); next < len(groups) && string(key) >= string(groups[next].Start) {
			next++
			if next < len(groups) && string(key) >= string(groups[next].Start) {
				next += Locate(groups[next:], key) + 1
			}
			f.Visits = append(f.Visits, groupVisit{Group: groups[next-1].Group, Position: next - 1})
			prefetch.Value(groups[next-1].Group)
		}
		f.Devices = append(f.Devices, foundDevice{Visit: int32(len(f.Visits) - 1)})
	}
}

// guessDevices goes by the hashes of names. Devices come in the order of the layout.
func (f *Finder) guessDevices(runs *command.Runs) {
	visit, next := int32(NotFound), 0
	for i := range f.Devices {
		d := &f.Devices[i]
		if d.Visit == NotFound {
			continue
		}
		v := &f.Visits[d.Visit]
		if d.Visit != visit {
			visit, next = d.Visit, 0
			if tables := v.Layout.sorted; len(tables) > 0 {
				prefetch.Slice(tables[0].Sensors[:min(len(tables[0].Sensors), prefetchedColumns)])
				prefetch.Slice(tables[0].Columns[:min(len(tables[0].Columns), prefetchedColumns)])
			}
		}
		name, inLine := NameIn(v.Group.Line, runs.DeviceAt(i))
		skipped := slices.Index(v.Layout.hashes[next:], hashName(name))
		if !inLine || skipped < 0 {
			d.Visit = NotFound
			continue
		}
		d.Position, next = int32(next+skipped), next+skipped+1
		prefetch.Value(&v.Layout.Names[d.Position])
	}
}

// findColumns also checks the guesses.
func (f *Finder) findColumns(runs *command.Runs) {
	for range runs.Sensors {
		f.latest = append(f.latest, foundColumn{visit: NotFound})
	}
	for i, run := range runs.Batch {
		d, position := &f.Devices[run.Device], int32(NotFound)
		if d.Visit != NotFound && (i == 0 || run.Device != runs.Batch[i-1].Device) {
			v := &f.Visits[d.Visit]
			if v.Layout.Names[d.Position] != string(OwnName(v.Group.Line, runs.DeviceAt(int(run.Device)))) {
				d.Visit = NotFound
			}
		}
		if d.Visit != NotFound {
			latest := &f.latest[run.Sensor]
			if latest.visit != d.Visit {
				f.findColumn(latest, d.Visit, &runs.Sensors[run.Sensor])
			}
			position = latest.position
		}
		if position != NotFound {
			f.Columns[position].readings += run.Len()
		}
		f.Runs = append(f.Runs, position)
	}
}

// findColumn first tries the sensor's index in the group before, since neighbours mostly have the same sensors.
func (f *Finder) findColumn(found *foundColumn, visit int32, sensor *command.Sensor) {
	found.visit, found.position = visit, NotFound
	t := findTable(f.Visits[visit].Layout.sorted, sensor.Table)
	if t == nil {
		return
	}
	if int(found.index) >= len(t.Sensors) || t.Sensors[found.index] != string(sensor.Name) {
		index, exists := Search(t.Sensors, sensor.Name)
		if !exists {
			return
		}
		found.index = int32(index)
	}
	found.position = int32(len(f.Columns))
	f.Columns = append(f.Columns, usedColumn{OpenColumn: OpenColumn{Column: t.Columns[found.index], Table: t.ID, Sensor: t.Sensors[found.index]}})
	prefetch.Value(t.Columns[found.index])
}

// Release empties the finder, and lets go of the range's memory.
func (f *Finder) Release() {
	clear(f.Visits)
	clear(f.Columns)
	f.Visits, f.Devices, f.Columns, f.Runs, f.latest = f.Visits[:0], f.Devices[:0], f.Columns[:0], f.Runs[:0], f.latest[:0]
}

// OpenColumn is a column that a command uses.
type OpenColumn struct {
	*series.Column
	Table  catalog.TableID
	Sensor string
	// BytesBefore is the column's size when it was opened.
	BytesBefore int
}
