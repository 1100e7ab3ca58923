package storage

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A whole Write adds nothing to a device if something since its Terms stands in the way of a reading that
// may be good. Adding the others would show the device in parts, and would make that reading late.
//
// Every replica must hold the same devices. So only deletedSince asks when a time was deleted, which
// compact blurs at a moment of the replica's own.

// findHeld lists the devices that the current Write must leave alone.
func (a *appender) findHeld(stamp topology.Stamp) error {
	e := &a.envelope
	if e.Guard.IsPast(stamp) {
		return a.holdAll()
	}
	if !e.Whole || e.Checked == 0 && !slices.ContainsFunc(a.r.tables, keyspace.IsLayerTable) {
		return nil
	}
	if err := a.holdWhere(e.Late, false, a.isLateRunHeld); err != nil {
		return err
	}
	if err := a.holdWhere(e.Append, true, func() (bool, error) { return a.isRunHeld(stamp) }); err != nil {
		return err
	}
	err := a.holdNamed(e.Replaced, func(s correctedSensor, named command.SensorTombstones) (bool, error) {
		if s.Changed > e.Checked || len(s.Layers) >= a.maxLayers() || a.lacksReadings(s.table, named) {
			return true, nil
		}
		return a.waitsForDelete(named.Device, s, stamp)
	})
	if err != nil {
		return err
	}
	return a.holdNamed(e.Kept, func(s correctedSensor, named command.SensorTombstones) (bool, error) {
		isNoLongerLate := func(t scan.Tombstone) bool { return t.From > t.To && a.newestLeft(s) < t.From }
		if s.mayHaveLost(named, e.Checked) || s.Deleted > e.Checked && slices.ContainsFunc(named.Tombstones, isNoLongerLate) {
			return true, nil
		}
		return a.waitsForDelete(named.Device, s, stamp)
	})
}

// holdAll leaves every device of the current Write alone, for good.
func (a *appender) holdAll() error {
	e, always := &a.envelope, func() (bool, error) { return true, nil }
	a.overtaken = true
	named := a.holdNamed(e.Replaced, func(correctedSensor, command.SensorTombstones) (bool, error) { return true, nil })
	return cmp.Or(named, a.holdWhere(e.Late, false, always), a.holdWhere(e.Append, false, always))
}

func (a *appender) holdNamed(deletes [][]byte, isHeld func(correctedSensor, command.SensorTombstones) (bool, error)) error {
	return a.eachDeletion(deletes, func(d *command.Deletion) error {
		var failure error
		err := a.eachNamed(d, func(s correctedSensor, named command.SensorTombstones) {
			held, err := isHeld(s, named)
			if failure = cmp.Or(failure, err); held {
				a.hold(named.Device)
			}
		})
		return cmp.Or(err, failure)
	})
}

// mayHaveLost reports whether a reading in one of the named windows may have been deleted or overwritten after a stamp.
// A tombstone reaches back over the readings of other layers, so only its own counts for a window that was located in one.
func (s correctedSensor) mayHaveLost(named command.SensorTombstones, since topology.Stamp) bool {
	if s.Deleted <= since || len(named.Tombstones) == 0 {
		return false
	}
	const anyLayer = -1
	windows := map[int]corrections.DeadTimes{}
	for _, t := range named.Tombstones {
		if t.Barred == 0 || t.Flattened != s.Flattened {
			t.Layer = anyLayer
		}
		if t.From <= t.To {
			windows[t.Layer] = append(windows[t.Layer], t.Window)
		}
	}
	if len(windows) == 0 {
		return false
	}
	for layer := range windows {
		windows[layer] = windows[layer].Joined()
	}
	return len(s.DeletedSince(since, func(layer int, dead scan.Window) bool {
		return windows[layer].Touches(dead) || windows[anyLayer].Touches(dead)
	})) > 0
}

func (a *appender) holdWhere(body []byte, appends bool, isHeld func() (bool, error)) error {
	if len(body) == 0 {
		return nil
	}
	defer a.leaveGroup()
	for a.runs.Reset(body); a.runs.Next(); {
		if appends && a.isPlainlyNewest() || a.held[keys.Key(a.runs.Device)] || slices.Contains(a.r.dropped, a.runTable()) || !a.seek(a.runs.Device) {
			continue
		}
		if held, err := isHeld(); err != nil {
			return err
		} else if held {
			a.hold(keys.Key(a.runs.Device))
		}
	}
	return a.runs.Err()
}

// isPlainlyNewest reports whether the current run is known to follow its sensor's newest reading. It must see every run, as it looks ahead.
func (a *appender) isPlainlyNewest() bool {
	if a.runs.Current == 0 {
		a.finder.Find(a.r.groups, &a.runs)
	}
	position := a.finder.Runs[a.runs.Current].Column
	if position == group.NotFound || !a.moveToFound() {
		return false
	}
	newest := a.finder.Columns[position].Newest(a.group.Current().Slots[a.device])
	return newest != math.MinInt64 && a.runs.Times[0] > newest
}

func (a *appender) hold(device keys.Key) {
	if a.held == nil {
		a.held = map[keys.Key]bool{}
	}
	a.held[device] = true
}

// passOverHeld reports whether the current run's device is held, and then appends the run's positions to held.
func (a *appender) passOverHeld(position int, held *[]int) bool {
	if len(a.held) == 0 || !a.held[keys.Key(a.runs.Device)] {
		return false
	}
	for i := range a.runs.Times {
		*held = append(*held, position+i)
	}
	return true
}

// isRunHeld reports whether the current run would fill times that a deletion after Since may have
// freed, is a backfill's that a newer reading has passed, or must wait for a Delete.
func (a *appender) isRunHeld(stamp topology.Stamp) (bool, error) {
	times, named := a.runs.Times, a.runs.Sensors[a.runs.Sensor]
	newest := int64(math.MinInt64)
	if column, _ := a.findColumn(named.Table, named.Name); column != nil {
		newest = column.Newest(a.group.Current().Slots[a.device])
	}
	if newest != math.MinInt64 && times[0] > newest {
		return false, nil
	}
	s, err := a.loadCorrections(named.Table, string(named.Name))
	if err != nil {
		return false, err
	}
	if first := s.Layers[0]; newest == math.MinInt64 && len(first) > 0 && first[0].Stamp == 0 {
		// A Reclaim has taken the sensor, and recall is about to bring it back.
		newest = first[0].To
	}
	left := a.newestLeft(s)
	a.findCopies(s, left)
	if a.envelope.Checked != 0 && times[0] <= left {
		return true, nil
	}
	if overtaken := a.isOvertaken(s, scan.Window{From: left + 1, To: newest}); overtaken || times[0] > left {
		return overtaken, nil
	}
	return a.waitsForDelete(keys.Key(a.runs.Device), s, stamp)
}

// isOvertaken reports whether a deletion after Since may have been of those of the current run's readings that
// lie in a window, and takes note of it.
func (a *appender) isOvertaken(s correctedSensor, within scan.Window) bool {
	dead := s.DeletedSince(a.envelope.Since, func(_ int, dead scan.Window) bool {
		// A DELETE bars the last reading of each of its tombstones.
		_, barred := s.Barred.Covering(dead.To)
		return barred || !a.envelope.PassesOverwrites
	})
	overtaken := len(dead) > 0 && slices.ContainsFunc(a.runs.Times, func(time int64) bool {
		_, deleted := dead.Covering(time)
		if deleted && a.envelope.PassesOverwrites {
			_, deleted = s.Barred.Covering(time)
		}
		return deleted && time >= within.From && time <= within.To
	})
	a.overtaken = a.overtaken || overtaken
	return overtaken
}

// isLateRunHeld reports whether the current run's times may have been filled since they were found vacant,
// or since an earlier round sent them. A deletion alone fills none.
func (a *appender) isLateRunHeld() (bool, error) {
	e, times, named := &a.envelope, a.runs.Times, a.runs.Sensors[a.runs.Sensor]
	s, err := a.loadCorrections(named.Table, string(named.Name))
	switch {
	case err != nil:
		return false, err
	case e.Since < e.Checked && !e.PassesLate && a.isOvertaken(s, corrections.EveryTime), a.newestIn(s, 0) < times[len(times)-1], s.Flattened > e.Checked:
		return true, nil
	case s.Changed <= e.Checked:
		return false, nil
	case a.r.sealed.Holds(keys.Key(a.runs.Device)) && s.Deleted <= e.Checked:
		return a.layersMayHave(s, times), nil
	case s.Backfilled > e.Checked:
		return true, nil
	}
	// An ordinary write fills only times that are dead in layer 0, and puts them in a further layer.
	layered, dead := int64(math.MinInt64), s.Dead(0, noStamp)
	for layer := 1; layer < len(s.Layers); layer++ {
		layered = max(layered, a.newestIn(s, layer))
	}
	return slices.ContainsFunc(times, func(time int64) bool {
		_, freed := dead.Covering(time)
		return freed && time <= layered
	}), nil
}

// layersMayHave reports whether a further layer may have a reading, deleted or not, at one of some times.
func (a *appender) layersMayHave(s correctedSensor, times []int64) bool {
	for layer := 1; layer < len(s.Layers); layer++ {
		if column := a.findLayer(s, layer); column != nil && column.MayHave(a.group.Current().Slots[a.device], times) {
			return true
		}
	}
	return false
}
