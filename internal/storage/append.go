package storage

import (
	"math"
	"slices"
	"time"

	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// appender moves through a range's groups as a command names devices, and adds the
// devices, columns and readings that are new. It belongs to the applier, and reuses its
// memory from command to command.
type appender struct {
	envelope command.Envelope
	runs     command.Runs
	finder   group.Finder
	writer   series.Writer
	archiver legacy.Archiver
	log      packWriter
	// pacer counts only new sensors, which take many times as long as readings.
	pacer cpu.Pacer

	r *Range
	// failure is that of findColumn.
	failure error
	// The current device is at position device in r.groups[position], which is group.
	group    *group.Group
	position int
	device   int
	// open holds the group's columns that the command has used, by its own numbers for
	// sensors, and used lists those numbers.
	open []group.OpenColumn
	used []int
	// newSensors counts those that group.sensors lacks so far.
	newSensors int64
	// held has the devices that the current Write leaves alone.
	held map[keys.Key]bool
	// overtaken says that a deletion after its Since may have been of their readings.
	overtaken bool
	// copies has those of its readings that it skips for its Guard.
	copies map[readingID]bool
	// revealing says that the current Write is one of a Reveal's, and met has what all those have done.
	revealing bool
	met       []metDevice
}

// apply carries out a Write or an Append.
func (a *appender) apply(stamp topology.Stamp, encoded []byte) (result command.Result, err error) {
	if inSpan, err := a.begin(encoded); err != nil || !inSpan {
		return status(command.OutOfSpan), err
	}
	if len(a.envelope.Late) > 0 {
		defer a.r.noteLateCost(len(encoded), time.Now())
	}
	defer a.end()
	if err := a.findHeld(stamp); err != nil {
		return result, err
	}
	if err := a.holdBesideStatuses(); err != nil {
		return result, err
	}
	if result, err = a.add(stamp); err != nil {
		return result, err
	}
	return result, a.noteMet(stamp)
}

// begin makes a Write the current one, and reports whether the range holds its devices.
func (a *appender) begin(encoded []byte) (inSpan bool, _ error) {
	r, runs, e := a.r, &a.runs, &a.envelope
	if err := e.Reset(encoded); err != nil {
		return false, err
	}
	for _, body := range [...][]byte{e.Late, e.Append} {
		if len(body) == 0 {
			continue
		}
		runs.Reset(body)
		if string(runs.FirstDevice) < string(r.span.Start) || string(runs.LastDevice) >= string(r.span.End) {
			return false, runs.Err()
		}
	}
	return true, nil
}

// add carries out the current Write, but for held devices.
func (a *appender) add(stamp topology.Stamp) (result command.Result, err error) {
	r, e := a.r, &a.envelope
	if err := a.makeWay(stamp); err != nil {
		return result, err
	}
	result.Overtaken = a.overtaken
	r.appends++
	r.memoryChange = r.store.nextChange()
	late := 0
	if len(e.Late) > 0 {
		late, err = a.applyLate(stamp, &result)
	}
	if len(e.Append) > 0 && err == nil {
		err = a.appendRuns(e.Append, stamp, late, &result)
	}
	if err == nil {
		err = a.logAdded(stamp, &result)
	}
	if e.Notes && err == nil {
		err = a.findMet(late, result.Skipped)
	}
	return result, err
}

// appendRuns adds the readings of an Append, whose first is at a position in the command.
func (a *appender) appendRuns(encoded []byte, stamp topology.Stamp, position int, result *command.Result) (err error) {
	runs, corrected := &a.runs, slices.ContainsFunc(a.r.tables, keyspace.IsLayerTable)
	resumed := 0
	skip := func(i int) { result.Skipped = append(result.Skipped, position+resumed+i) }
	for runs.Reset(encoded); runs.Next(); position, resumed = position+len(runs.Times)+a.appendPlain(stamp), 0 {
		if runs.Current == 0 {
			a.finder.Find(a.r.groups, runs)
		}
		if a.passOverHeld(position, &result.Held) {
			continue
		}
		found := a.moveToFound()
		if !found && !a.seek(runs.Device) {
			for i := range runs.Times {
				skip(i)
			}
			continue
		}
		column, slot := a.runColumn(found)
		if column == nil {
			continue
		}
		if corrected && !column.Has(slot, math.MinInt64) {
			if err := a.recall(group.Sensor{Column: column, Slot: slot}, stamp); err != nil {
				return err
			}
		}
		if corrected && a.isBehindCorrected(column, slot) {
			if resumed, err = a.resume(group.Sensor{Column: column, Slot: slot}, stamp, skip); err != nil {
				return err
			}
		}
		if a.open[runs.Sensor].Texts != nil {
			fresh := group.Sensor{Column: column, Slot: slot}.CountBehind(runs.Times[resumed:])
			if err := a.encodeTexts(group.Sensor{Column: column, Slot: slot}, runs.Times[resumed+fresh:], runs.Values[resumed+fresh:]); err != nil {
				return err
			}
		}
		a.appendTo(group.Sensor{Column: column, Slot: slot}, runs.Times[resumed:], runs.Values[resumed:], stamp, skip)
	}
	return runs.Err()
}

// appendPlain adds the batch's runs after the current one for as long as they are only newer numbers or known texts for open columns,
// as nearly all are. It moves the batch past them, and returns how many readings they had.
func (a *appender) appendPlain(stamp topology.Stamp) (count int) {
	if len(a.held) > 0 {
		return 0
	}
	runs, columns, i := &a.runs, a.finder.Columns, a.runs.Current+1
	found := a.finder.Runs[:len(runs.Batch)]
	for ; i < len(found) && found[i].Column != group.NotFound; i++ {
		// A column belongs to one group, in which a device keeps its slot.
		run, column, slot := &runs.Batch[i], columns[found[i].Column].Column, found[i].Slot
		if int(run.Sensor) >= len(a.open) || a.open[run.Sensor].Column != column {
			break
		}
		var added bool
		if open := &a.open[run.Sensor]; run.Len() > 1 {
			times, values := runs.Readings(*run)
			added = open.Texts == nil && column.TryAppend(slot, times, values, stamp)
		} else if time, value := runs.First(run); open.Texts == nil {
			added = column.TryAppendOne(slot, time, value, stamp)
		} else {
			added = a.appendKnownText(open, slot, time, value, stamp)
		}
		if !added {
			break
		}
		count += run.Len()
	}
	runs.Current = i - 1
	return count
}

// appendTo is series.Writer.Append for a sensor of the current group.
func (a *appender) appendTo(sensor group.Sensor, times []int64, values []float64, stamp topology.Stamp, skip func(int)) {
	before := sensor.Column.Sensors()
	a.writer.Append(sensor.Column, sensor.Slot, times, values, stamp, skip)
	a.newSensors += int64(sensor.Column.Sensors() - before)
}

// end publishes what the command added.
func (a *appender) end() {
	a.leaveGroup()
	if a.held, a.overtaken = nil, false; !a.revealing {
		a.met, a.copies = nil, nil
	}
	a.finder.Release()
	a.archiver.Flush()
	if r := a.r; !r.groupsShared || r.hiddenChanged || len(r.tables) != len(r.published.Load().tables) {
		r.publish()
	}
	a.r.publishedAppends.Store(a.r.appends)
}

// runColumn returns where the current run's readings go, or nil if its table was dropped. found says that
// the finder's word on the run still holds.
func (a *appender) runColumn(found bool) (*series.Column, series.Slot) {
	number := a.runs.Sensor
	for number >= len(a.open) {
		a.open = append(a.open, group.OpenColumn{})
	}
	if open := &a.open[number]; open.Column == nil {
		switch position := a.finder.Runs[a.runs.Current].Column; {
		case !a.r.noteTable(a.runs.Sensors[number].Table):
			return nil, 0
		case found && position != group.NotFound:
			*open = a.finder.Columns[position].OpenColumn
		default:
			*open = a.findOrAddColumn(a.runs.Sensors[number])
		}
		if open.BytesBefore = open.Bytes(); a.envelope.HoldsText(open.Table) {
			open.Texts = a.group.DictionariesOf(open.Column)
			open.Texts.Prefetch()
		}
		a.used = append(a.used, number)
	}
	return a.open[number].Column, a.group.Current().Slots[a.device]
}

// findOrAddColumn first splits a group that has too many columns for its sensors.
func (a *appender) findOrAddColumn(sensor command.Sensor) group.OpenColumn {
	for {
		g := a.group
		column, name := a.findColumn(sensor.Table, sensor.Name)
		if column == nil && !a.sparse() {
			a.pacer.Step()
			name = string(sensor.Name)
			column = g.NewColumn(sensor.Table, name)
		}
		if column != nil {
			return group.OpenColumn{Column: column, Table: sensor.Table, Sensor: name}
		}
		a.splitGroup()
		a.seek(a.runs.Device)
	}
}

func (a *appender) sparse() bool {
	a.group.Sensors.Add(a.newSensors)
	a.newSensors = 0
	return a.group.Sparse()
}

// moveToFound makes the current run's device the current one, if the finder found it and its group is still as it was.
func (a *appender) moveToFound() bool {
	found := a.finder.Devices[a.runs.Batch[a.runs.Current].Device]
	if found.Visit == group.NotFound {
		return false
	}
	v := &a.finder.Visits[found.Visit]
	if v.Group.Current() != v.Layout {
		return false
	}
	if a.group != v.Group {
		if a.r.groups[v.Position].Group != v.Group {
			return false
		}
		a.leaveGroup()
		a.group, a.position = v.Group, v.Position
	}
	a.device = int(found.Position)
	return true
}

// seek makes a device the current one, and adds it if it is new. It reports false if the
// key is not that of a device in the range.
func (a *appender) seek(device []byte) bool {
	if _, found := a.enter(device); found {
		return true
	}
	key := keys.Key(device)
	l, name := group.LineOf(key)
	if l == nil || !a.r.span.Contains(key) {
		return false
	}
	a.makeRoom(device, l)
	a.group.AddDevice(a.device, name)
	// The command may leave it empty.
	a.group.Occupied = false
	a.r.memoryChange = a.r.store.nextChange()
	return true
}

// enter moves to where a device is, or would be in a group of its line. If there is no
// such group, the current one is nil, and a new one belongs after position.
func (a *appender) enter(device []byte) (inGroup, found bool) {
	groups, position := a.r.groups, a.position
	if a.group == nil || string(device) < string(groups[position].Start) ||
		position+1 < len(groups) && string(device) >= string(groups[position+1].Start) {
		a.leaveGroup()
		position = group.Locate(groups, device)
	}
	var name []byte
	a.position = position
	if position >= 0 {
		name, inGroup = group.NameIn(groups[position].Line, device)
	}
	if !inGroup {
		a.leaveGroup()
		return false, false
	}
	a.group = groups[position].Group
	a.device, found = group.Search(a.group.Current().Names, name)
	return true, found
}

// makeRoom moves to the place of a new device of line l, in a group that can take it.
func (a *appender) makeRoom(device []byte, l *group.Line) {
	a.pacer.Step()
	for {
		switch inGroup, _ := a.enter(device); {
		case !inGroup:
			a.insertGroup(max(keys.Key(l.Prefix), a.r.span.Start), l)
			return
		case !a.group.Full() && !a.sparse():
			return
		case a.device == len(a.group.Current().Names):
			// A fleet that registers in order leaves full groups behind it.
			a.insertGroup(l.Device(a.group.Current().Names[a.device-1]).Next(), l)
			return
		default:
			a.splitGroup()
		}
	}
}

// insertGroup adds an empty group after the current position, and moves to it.
func (a *appender) insertGroup(start keys.Key, l *group.Line) {
	a.leaveGroup()
	a.group, a.position, a.device = group.New(l, a.r.shelves[0]), a.position+1, 0
	a.r.groups = slices.Insert(a.r.editGroups(), a.position, group.Entry{Start: start, Group: a.group})
}

// splitGroup replaces the current group with its halves.
func (a *appender) splitGroup() {
	g := a.group
	a.leaveGroup()
	names := g.Current().Names
	half, groups := len(names)/2, a.r.editGroups()
	groups[a.position].Group = g.Part(names[:half], group.Expiry{}, &a.writer)
	a.r.groups = slices.Insert(groups, a.position+1, group.Entry{Start: g.Line.Device(names[half]), Group: g.Part(names[half:], group.Expiry{}, &a.writer)})
}

// leaveGroup publishes what was added to the current group.
func (a *appender) leaveGroup() {
	g := a.group
	if g == nil {
		return
	}
	g.Publish()
	growth := 0
	for _, number := range a.used {
		if a.newSensors != 0 {
			a.pacer.Step()
		}
		growth += a.publishColumn(&a.open[number])
		a.open[number] = group.OpenColumn{}
	}
	g.Bytes.Add(int64(growth))
	if a.newSensors != 0 {
		g.Sensors.Add(a.newSensors)
	}
	a.group, a.used, a.newSensors = nil, a.used[:0], 0
}

// publishColumn returns by how many bytes a column of the current group has grown.
func (a *appender) publishColumn(open *group.OpenColumn) int {
	g := a.group
	a.archiver.Point(a.r.sealed, g.Line, g.Current(), open.Table, open.Sensor)
	if a.writer.Publish(open.Column, a.r.horizon, &a.archiver) {
		a.r.swollen[open.Column] = columnOwner{g, open.Table}
	}
	return open.Bytes() - open.BytesBefore
}
