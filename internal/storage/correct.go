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
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// correctedSensor is a sensor of the appender's current device, with its corrections.
type correctedSensor struct {
	*corrections.Row
	table catalog.TableID
	name  string
	key   []byte
}

func (a *appender) loadCorrections(table catalog.TableID, sensor string) (s correctedSensor, err error) {
	s = correctedSensor{table: table, name: sensor, key: a.group.SensorPrefix(keyspace.LayerTable(table), a.group.Current().Names[a.device], sensor)}
	var row []byte
	if slices.Contains(a.r.tables, keyspace.LayerTable(table)) {
		if row, err = a.r.getHidden(s.key); err != nil {
			return s, err
		}
	}
	s.Row, err = corrections.Decode(row)
	return s, err
}

func (a *appender) saveCorrections(s correctedSensor, stamp topology.Stamp) {
	a.storeCorrections(s, stamp)
	change := a.r.store.nextChange()
	a.group.CorrectedAt.Store(change)
	a.r.correctedAt.Store(change)
}

// storeCorrections leaves readers what they have decoded.
func (a *appender) storeCorrections(s correctedSensor, stamp topology.Stamp) {
	s.Changed = stamp
	a.r.noteTable(keyspace.LayerTable(s.table))
	a.r.setHidden(a.group, s.key, s.Encode())
}

// findLayer returns the current group's column for a layer, or nil.
func (a *appender) findLayer(s correctedSensor, layer int) *series.Column {
	table, name := corrections.LayerColumn(s.table, s.name, layer)
	column, _ := a.findColumn(table, []byte(name))
	return column
}

// newestIn returns the time of the newest reading that a layer ever took, or math.MinInt64.
func (a *appender) newestIn(s correctedSensor, layer int) int64 {
	if column := a.findLayer(s, layer); column != nil {
		return column.Newest(a.group.Current().Slots[a.device])
	}
	return math.MinInt64
}

func (a *appender) newestLeft(s correctedSensor) int64 {
	return s.NewestLeft(func(layer int) int64 { return a.newestIn(s, layer) })
}

// applyDeletion carries out a Delete.
func (a *appender) applyDeletion(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	d, err := command.DecodeDeletion(encoded)
	if err != nil {
		return command.Result{}, err
	}
	if slices.ContainsFunc(d.Sensors, func(s command.SensorTombstones) bool { return !a.r.span.Contains(s.Device) }) {
		return status(command.OutOfSpan), nil
	}
	if d.Guard.IsPast(stamp) {
		return status(command.Expired), nil
	}
	defer a.end()
	if d.Checked == 0 {
		// Only logs from below cluster version 6 have such a command. It passes over a device that has been erased.
		d.Sensors = slices.DeleteFunc(d.Sensors, func(s command.SensorTombstones) bool {
			_, found := a.enter([]byte(s.Device))
			return !found
		})
	}
	outdated := false
	err = a.eachNamed(d, func(s correctedSensor, named command.SensorTombstones) {
		outdated = outdated || len(named.Tombstones) > 0 && named.Tombstones[0].Flattened != s.Flattened || d.Checked != 0 && a.lacksReadings(d.Table, named)
		if d.Checked != 0 && s.Backfilled > d.Checked && s.mayHaveLost(named, d.Checked) {
			a.hold(named.Device)
		}
	})
	if err != nil || outdated {
		return status(command.Conflicted), err
	}
	var result command.Result
	if d.Checked != 0 {
		if err := a.holdReliedOn(d, stamp); err != nil {
			return result, err
		}
	}
	for i, named := range d.Sensors {
		if a.held[named.Device] {
			result.Held = append(result.Held, i)
		}
	}
	return result, a.delete(d, stamp)
}

// delete leaves held devices alone.
func (a *appender) delete(d *command.Deletion, stamp topology.Stamp) error {
	a.beginPacks(d.Table, stamp, true)
	defer a.endPack()
	return a.eachNamed(d, func(s correctedSensor, named command.SensorTombstones) {
		if !a.held[named.Device] && a.addTombstones(s, named, stamp) {
			s.Barred = s.Barred.Joined()
			s.NoteDeletion(stamp, a.r.horizon)
			a.saveCorrections(s, stamp)
		}
	})
}

// makeWay deletes the readings that the current Write replaces.
func (a *appender) makeWay(stamp topology.Stamp) error {
	return a.eachDeletion(a.envelope.Replaced, func(d *command.Deletion) error { return a.delete(d, stamp) })
}

func (a *appender) eachDeletion(deletes [][]byte, visit func(*command.Deletion) error) error {
	for _, encoded := range deletes {
		d, err := command.DecodeDeletion(encoded)
		if err == nil {
			err = visit(d)
		}
		if a.leaveGroup(); err != nil {
			return err
		}
	}
	return nil
}

// eachNamed passes over the sensors whose table has been dropped. It brings back a device that has expired meanwhile,
// since other replicas may have yet to erase that.
func (a *appender) eachNamed(d *command.Deletion, visit func(correctedSensor, command.SensorTombstones)) error {
	for _, named := range d.Sensors {
		if !a.seek([]byte(named.Device)) || !slices.Contains(a.r.tables, d.Table) {
			continue
		}
		s, err := a.loadCorrections(d.Table, named.Sensor)
		if err != nil {
			return err
		}
		visit(s, named)
	}
	return nil
}

// addTombstones reports whether any was new.
func (a *appender) addTombstones(s correctedSensor, named command.SensorTombstones, stamp topology.Stamp) (added bool) {
	layer, newest := -1, int64(0)
	var dead corrections.DeadTimes
	for _, t := range named.Tombstones {
		if t.Layer >= len(s.Layers) {
			continue
		}
		if t.Layer != layer {
			layer, newest, dead = t.Layer, a.newestIn(s, t.Layer), s.Dead(t.Layer, noStamp)
		}
		if w, covered := dead.Covering(t.From); t.To > newest || covered && w.To >= t.To {
			continue
		}
		if isOn, _ := logging(a.r.tables, s.table); isOn && t.Readings != "" {
			a.failure = cmp.Or(a.failure, a.logDeleted(named, t, dead))
		}
		s.Layers[layer], s.Latest, added = append(s.Layers[layer], corrections.Tombstone{Window: t.Window, Stamp: stamp}), max(s.Latest, t.To), true
		if t.Barred > 0 {
			s.Barred = append(s.Barred, scan.Window{From: t.FirstDeleted(), To: t.To})
		}
	}
	return added
}

// resume takes the current run's readings that are not newer than layer 0's newest, and yet are
// newer than all that deletions have left. It skips the others, and returns how many there were
// of both kinds. A whole Write that a deletion concerns does not get here.
func (a *appender) resume(sensor group.Sensor, stamp topology.Stamp, skip func(int)) (int, error) {
	behind := sensor.CountBehind(a.runs.Times)
	s, err := a.loadCorrections(a.runTable(), string(a.runs.Sensors[a.runs.Sensor].Name))
	if err != nil {
		return 0, err
	}
	left := int64(math.MaxInt64)
	if s.Deleted != 0 && (a.envelope.Whole || s.Deleted <= a.envelope.Since) {
		left = a.newestLeft(s)
	}
	return behind, a.addToLayer(s, sensor, behind, left, stamp, skip)
}

// applyLate carries out the part of a backfill whose readings are older than their sensors' newest.
// It passes over the sensors that have been corrected since those times were found vacant.
func (a *appender) applyLate(stamp topology.Stamp, result *command.Result) (count int, _ error) {
	runs := &a.runs
	skip := func(i int) { result.Skipped = append(result.Skipped, count+i) }
	for runs.Reset(a.envelope.Late); runs.Next(); count += len(runs.Times) {
		if a.passOverHeld(count, &result.Held) {
			continue
		}
		var sensor group.Sensor
		named := runs.Sensors[runs.Sensor]
		if _, found := a.enter(runs.Device); found {
			sensor.Column, _ = a.findColumn(named.Table, named.Name)
			sensor.Slot = a.group.Current().Slots[a.device]
		}
		if sensor.Column == nil || sensor.Column.Newest(sensor.Slot) < runs.Times[len(runs.Times)-1] {
			for i := range runs.Times {
				skip(i)
			}
			continue
		}
		s, err := a.loadCorrections(named.Table, string(named.Name))
		if err != nil {
			return 0, err
		}
		after := int64(math.MinInt64)
		s.Backfilled = stamp
		if !a.envelope.Whole && (s.Changed > a.envelope.Checked || s.Deleted > a.envelope.Since) {
			after = math.MaxInt64
		}
		if err := a.addToLayer(s, sensor, len(runs.Times), after, stamp, skip); err != nil {
			return 0, err
		}
	}
	return count, runs.Err()
}

// addToLayer gives a further layer those of the current run's first count readings that
// come after a time and after each other. It skips the rest.
func (a *appender) addToLayer(s correctedSensor, sensor group.Sensor, count int, after int64, stamp topology.Stamp, skip func(int)) error {
	times, values := a.runs.Times[:count], a.runs.Values[:count]
	layer, taken, most := 0, 0, a.maxLayers()
	for i, time := range times {
		if a.isCopy(s, time) {
			skip(i)
			continue
		}
		if time > after && layer == 0 {
			layer = a.chooseLayer(s, time)
		}
		if time <= after || layer >= most {
			skip(i)
			continue
		}
		times[taken], values[taken], after = time, values[i], time
		taken++
	}
	if taken == 0 {
		return nil
	}
	if a.envelope.HoldsText(s.table) {
		if err := a.encodeTexts(sensor, times[:taken], values[:taken]); err != nil {
			return err
		}
	}
	s.Latest = max(s.Latest, after)
	if layer == len(s.Layers) {
		s.Layers = append(s.Layers, nil)
		a.saveCorrections(s, stamp)
	} else {
		a.group.Extend(after)
		a.storeCorrections(s, stamp)
	}
	a.appendToLayer(s, layer, times[:taken], values[:taken], stamp)
	return nil
}

// byOldRules reports whether the command may be from a release up to 0.3.0, and so must do what that one did. Those knew no cut.
func (a *appender) byOldRules() bool { return a.r.sealed == nil }

func (a *appender) maxLayers() int {
	if a.byOldRules() {
		return corrections.OldMaxLayers
	}
	return corrections.MaxLayers
}

// chooseLayer returns the further layer whose newest reading is nearest before a time, or a new one.
func (a *appender) chooseLayer(s correctedSensor, time int64) int {
	chosen, nearest := len(s.Layers), int64(math.MinInt64)
	for layer := len(s.Layers) - 1; layer > 0; layer-- {
		if newest := a.newestIn(s, layer); newest < time && newest >= nearest {
			chosen, nearest = layer, newest
		}
	}
	return chosen
}

// appendToLayer adds readings to the current device. It splits no group, since the caller holds one of its columns.
func (a *appender) appendToLayer(s correctedSensor, layer int, times []int64, values []float64, stamp topology.Stamp) {
	g, open := a.group, group.OpenColumn{Table: keyspace.LayerTable(s.table), Sensor: corrections.LayerName(s.name, layer)}
	open.Column, _ = g.FindColumn(open.Table, []byte(open.Sensor))
	if open.Column == nil {
		open.Column = g.NewColumn(open.Table, open.Sensor)
	}
	open.BytesBefore = open.Bytes()
	a.appendTo(group.Sensor{Column: open.Column, Slot: g.Current().Slots[a.device]}, times, values, stamp, func(int) {})
	g.Bytes.Add(int64(a.publishColumn(&open)))
}

// isBehindCorrected reports whether the current run starts no later than its sensor's newest
// reading, in a table from which something may have been deleted.
func (a *appender) isBehindCorrected(column *series.Column, slot series.Slot) bool {
	return a.runs.Times[0] <= column.Newest(slot) && !keyspace.IsLayerTable(a.runTable()) && slices.Contains(a.r.tables, keyspace.LayerTable(a.runTable()))
}
