package group

import (
	"math"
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
	// Columns lists those that the batch uses, and Runs has an element for each of its runs.
	Columns []usedColumn
	Runs    []foundRun
	// latest holds the last column that was looked for, for each of the command's sensors.
	latest []foundColumn
	newest prefetch.Graph
}

// groupVisit is a group that the batch names, with the layout and the position in the index that it had.
type groupVisit struct {
	Group    *Group
	Layout   *Layout
	Position int
}

// foundDevice is at a position in its visit's layout. Visit is NotFound for one that the appender must seek.
type foundDevice struct {
	Visit, Position int32
	slot            series.Slot
	// guessed says that only a hash of its name has been compared.
	guessed bool
}

// foundRun belongs in a slot of the column at a position in Finder.Columns, unless that is NotFound.
type foundRun struct {
	Column int32
	Slot   series.Slot
}

// prefetchedColumns is how many of a group's first columns a Finder starts to load.
const prefetchedColumns = 16

// A batch that names more than fewVisits groups most likely names many.
const fewVisits = 3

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
	}
	for _, v := range f.Visits {
		prefetch.Slice(v.Layout.sorted)
		prefetch.Text(v.Layout.stem)
		prefetch.Slice(v.Layout.Slots)
		prefetch.Slice(v.Layout.digests)
	}
	for _, v := range f.Visits {
		if tables := v.Layout.sorted; len(tables) > 0 {
			prefetch.Slice(tables[0].Sensors[:min(len(tables[0].Sensors), prefetchedColumns)])
			prefetch.Slice(tables[0].Columns[:min(len(tables[0].Columns), prefetchedColumns)])
		}
	}
	if guessed := f.findDevices(runs); guessed {
		f.checkGuesses(runs)
	}
	f.findColumns(runs)
	for i := range f.Columns {
		f.Columns[i].PrefetchLog(f.Columns[i].readings)
	}
	for _, run := range f.Runs {
		if run.Column != NotFound {
			f.newest = append(f.newest, f.Columns[run.Column].NewestAddress(run.Slot))
		}
	}
	f.newest.Prefetch()
}

func (f *Finder) findGroups(groups Index, runs *command.Runs) {
	// next is the first group that starts after the device before, whose key has only its first agreed bytes.
	next, agreed := max(Locate(groups, runs.DeviceAt(0)), 0), math.MaxInt
	for i := range runs.Devices() {
		if next < len(groups) && runs.SharedAt(i) <= agreed {
			key := runs.DeviceAt(i)
			if string(key) >= string(groups[next].Start) {
				if next++; len(f.Visits) == fewVisits {
					for _, e := range groups[next:min(next+runs.Devices()/2, len(groups))] {
						prefetch.Text(string(e.Start))
					}
				}
				if next < len(groups) && string(key) >= string(groups[next].Start) {
					next += Locate(groups[next:], key) + 1
				}
				f.Visits = append(f.Visits, groupVisit{Group: groups[next-1].Group, Position: next - 1})
				prefetch.Value(groups[next-1].Group)
			}
			if next < len(groups) {
				agreed = sharedLength(key, string(groups[next].Start))
			}
		}
		f.Devices = append(f.Devices, foundDevice{Visit: int32(len(f.Visits) - 1)})
	}
}

// findDevices goes by the digests of names, and reports whether any was a hash. Devices come in the order of the layout.
func (f *Finder) findDevices(runs *command.Runs) (guessed bool) {
	var l *Layout
	visit, next, hasStem := int32(NotFound), 0, false
	for i := range f.Devices {
		d, key := &f.Devices[i], runs.DeviceAt(i)
		if d.Visit == NotFound {
			continue
		}
		if d.Visit != visit {
			l, visit, next, hasStem = f.Visits[d.Visit].Layout, d.Visit, 0, false
		}
		skipped := -1
		if hasStem = len(key) > len(l.stem) && (hasStem && runs.SharedAt(i) >= len(l.stem) || string(key[:len(l.stem)]) == l.stem); hasStem {
			skipped = slices.Index(l.digests[next:], digestOf(key[len(l.stem):len(key)-1]))
		}
		if skipped < 0 {
			d.Visit = NotFound
			continue
		}
		next += skipped
		if d.Position, d.slot, d.guessed = int32(next), l.Slots[next], l.digests[next]&hashed != 0; d.guessed {
			guessed = true
			prefetch.Value(&l.Names[next])
		}
		next++
	}
	return guessed
}

func (f *Finder) checkGuesses(runs *command.Runs) {
	for _, d := range f.Devices {
		if d.guessed {
			prefetch.Text(f.Visits[d.Visit].Layout.Names[d.Position])
		}
	}
	for i, d := range f.Devices {
		if !d.guessed {
			continue
		}
		if v := &f.Visits[d.Visit]; v.Layout.Names[d.Position] != string(OwnName(v.Group.Line, runs.DeviceAt(i))) {
			f.Devices[i].Visit = NotFound
		}
	}
}

func (f *Finder) findColumns(runs *command.Runs) {
	for range runs.Sensors {
		f.latest = append(f.latest, foundColumn{visit: NotFound})
	}
	for _, run := range runs.Batch {
		d, position := &f.Devices[run.Device], int32(NotFound)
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
		f.Runs = append(f.Runs, foundRun{position, d.slot})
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
	t.Columns[found.index].PrefetchForAppend()
}

// Release empties the finder, and lets go of the range's memory.
func (f *Finder) Release() {
	clear(f.Visits)
	clear(f.Columns)
	f.Visits, f.Devices, f.Columns, f.Runs, f.latest = f.Visits[:0], f.Devices[:0], f.Columns[:0], f.Runs[:0], f.latest[:0]
	f.newest = f.newest[:0]
}

// OpenColumn is a column that a command uses.
type OpenColumn struct {
	*series.Column
	Table  catalog.TableID
	Sensor string
	// BytesBefore is the column's size when it was opened.
	BytesBefore int
	// Texts is nil for a column of numbers.
	Texts *Dictionaries
}
