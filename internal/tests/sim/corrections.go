package sim

import (
	"context"
	"maps"
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Each device has one sensor in correctedTable, with few times, which one client deletes,
// backfills and writes again and again.
const correctedTimes = 12

// correctedSensor is the model of one. Every reading is a layer by itself.
type correctedSensor struct {
	readings []correctedReading
	// deleted is as in the real store. filled is the stamp of the last reading that was not the newest ever.
	deleted, filled topology.Stamp
}

type correctedReading struct {
	reading
	deleted topology.Stamp
	// barred says that a DELETE has removed it, and not an overwrite.
	barred bool
}

func (r *correctedReading) shownAt(stamp topology.Stamp) bool {
	return r.stamp <= stamp && (r.deleted == 0 || r.deleted > stamp)
}

// newest returns the time of the newest reading there ever was, and of the newest that is left.
func (s *correctedSensor) newest() (ever, left int64) {
	for _, r := range s.readings {
		ever = max(ever, r.time)
		if r.deleted == 0 {
			left = max(left, r.time)
		}
	}
	return ever, left
}

func (s *correctedSensor) deletedSince(time int64, since topology.Stamp) bool {
	return s.deleted > since+command.DeletionMemory || slices.ContainsFunc(s.readings, func(r correctedReading) bool { return r.time == time && r.deleted > since })
}

// writesCorrected reports whether a Write is for correctedTable or its statuses.
func writesCorrected(envelope *command.Envelope) bool {
	var runs command.Runs
	runs.Reset(envelope.Append)
	return len(envelope.Late) > 0 || runs.Next() && (runs.Sensors[0].Table == correctedTable || runs.Sensors[0].Table == statusTable)
}

// writeCorrected follows the rules of docs/internals/formats/commands.md.
func (r *storedRange) writeCorrected(envelope *command.Envelope) (result command.Result) {
	var runs command.Runs
	bodies := slices.DeleteFunc([][]byte{envelope.Late, envelope.Append}, func(body []byte) bool { return len(body) == 0 })
	for _, body := range bodies {
		runs.Reset(body)
		if !r.span.Contains(keys.Key(runs.FirstDevice)) || !r.span.Contains(keys.Key(runs.LastDevice)) {
			return command.Result{Status: command.OutOfSpan}
		}
	}
	position := 0
	held, overtaken := r.heldDevices(envelope)
	result.Overtaken = overtaken
	for _, encoded := range envelope.Replaced {
		r.addTombstones(sensorsOf(encoded), held)
	}
	for i, body := range bodies {
		isLate := i == 0 && len(envelope.Late) > 0
		for runs.Reset(body); runs.Next(); {
			s := r.sensorOfRun(&runs)
			for k, time := range runs.Times {
				ever, left := s.newest()
				if held[keys.Key(runs.Device)] {
					result.Held = append(result.Held, position)
				} else if isLate || time > left {
					s.readings = append(slices.Clip(s.readings), correctedReading{reading: reading{time, storedValue(envelope, &runs, runs.Values[k]), r.last}})
					if time <= ever {
						s.filled = r.last
					}
				} else {
					result.Skipped = append(result.Skipped, position)
				}
				position++
			}
		}
	}
	return result
}

// heldDevices returns those that a whole Write leaves alone. Routers send no other kind.
func (r *storedRange) heldDevices(e *command.Envelope) (held map[keys.Key]bool, overtaken bool) {
	var runs command.Runs
	held = map[keys.Key]bool{}
	for i, body := range [][]byte{e.Late, e.Append} {
		if len(body) == 0 {
			continue
		}
		for runs.Reset(body); runs.Next(); {
			s := r.sensorOfRun(&runs)
			ever, left := s.newest()
			deleted := slices.ContainsFunc(runs.Times, func(time int64) bool {
				return (i == 0 && e.Since < e.Checked && !e.PassesLate || i == 1 && time > left && time <= ever) && s.deletedSince(time, e.Since) && (!e.PassesOverwrites || s.isBarred(time))
			})
			overtaken = overtaken || deleted
			filled := s.filled > e.Checked && (s.deleted > e.Checked || slices.ContainsFunc(s.readings, func(r correctedReading) bool { return slices.Contains(runs.Times, r.time) }))
			if deleted || i == 0 && filled || i == 1 && e.Checked != 0 && runs.Times[0] <= left || r.isBehindStatuses(e, &runs) {
				held[keys.Key(runs.Device)] = true
			}
		}
	}
	for _, named := range sensorsOf(e.Replaced...) {
		s := r.correctedOf(named.Device)
		held[named.Device] = held[named.Device] || max(s.deleted, s.filled) > e.Checked
	}
	for _, named := range sensorsOf(e.Kept...) {
		held[named.Device] = held[named.Device] || r.correctedOf(named.Device).mayHaveLost(named, e.Checked)
	}
	return held, overtaken
}

func (r *storedRange) correctedOf(device keys.Key) *correctedSensor {
	return &r.contents[deviceNumber(device)].corrected
}

// sensorsOf decodes some Deletes that a router has just made.
func sensorsOf(deletes ...[]byte) (all []command.SensorTombstones) {
	for _, encoded := range deletes {
		deletion, _ := command.DecodeDeletion(encoded)
		all = append(all, deletion.Sensors...)
	}
	return all
}

func (s *correctedSensor) mayHaveLost(named command.SensorTombstones, since topology.Stamp) bool {
	return slices.ContainsFunc(s.readings, func(r correctedReading) bool {
		return s.deletedSince(r.time, since) && slices.ContainsFunc(named.Tombstones, func(t scan.Tombstone) bool { return t.From <= r.time && r.time <= t.To })
	})
}

func (s *correctedSensor) isBarred(time int64) bool {
	return slices.ContainsFunc(s.readings, func(r correctedReading) bool { return r.time == time && r.barred })
}

func (r *storedRange) deleteCorrected(encoded []byte) (result command.Result) {
	deletion, err := command.DecodeDeletion(encoded)
	if err != nil || slices.ContainsFunc(deletion.Sensors, func(s command.SensorTombstones) bool { return !r.span.Contains(s.Device) }) {
		return command.Result{Status: command.OutOfSpan}
	}
	if deletion.Guard.IsPast(r.last) {
		return command.Result{Status: command.Expired}
	}
	held := map[keys.Key]bool{}
	for i, named := range deletion.Sensors {
		if s := r.correctedOf(named.Device); deletion.Checked != 0 && s.filled > deletion.Checked && s.mayHaveLost(named, deletion.Checked) {
			held[named.Device], result.Held = true, append(result.Held, i)
		}
	}
	r.addTombstones(deletion.Sensors, held)
	return result
}

func (r *storedRange) addTombstones(sensors []command.SensorTombstones, held map[keys.Key]bool) {
	for _, named := range sensors {
		s := r.correctedOf(named.Device)
		s.readings = slices.Clone(s.readings)
		for _, t := range named.Tombstones {
			if doomed := &s.readings[t.Layer]; doomed.deleted == 0 && !held[named.Device] {
				doomed.deleted, doomed.barred, s.deleted = r.last, t.Barred > 0, r.last
			}
		}
	}
}

func (b *batch) Barred(catalog.TableID, int, int32, scan.Window) ([]scan.Window, error) {
	var barred corrections.DeadTimes
	for _, r := range b.contents[b.device].corrected.readings {
		if r.barred {
			barred = append(barred, scan.Window{From: r.time, To: r.time})
		}
	}
	return barred.Joined(), nil
}

// OnlyInMemory finds nothing, since the simulated store has no segments.
func (b *batch) OnlyInMemory(catalog.TableID, int, int32, scan.Window) ([]int64, error) {
	return nil, nil
}

// correctedReadings returns what the view shows of the batch's sensor in a window, oldest first.
func (b *batch) correctedReadings(table catalog.TableID, window scan.Window) (times []int64, values []float64) {
	for _, r := range b.contents[b.device].sensorOf(table).readings {
		if r.shownAt(b.read.Stamp) && r.time >= window.From && r.time <= window.To {
			i, _ := slices.BinarySearch(times, r.time)
			times, values = slices.Insert(times, i, r.time), slices.Insert(values, i, r.value)
		}
	}
	return times, values
}

// Summarize gives a backfill the time of the sensor's newest reading.
func (b *batch) Summarize(table catalog.TableID, _ int, _ []int32, window scan.Window, _ scan.Need, out []scan.Summary) error {
	if times, _ := b.correctedReadings(table, window); len(times) > 0 {
		out[0] = scan.Summary{Count: 1, LastTime: times[len(times)-1]}
	}
	return nil
}

func (b *batch) Tombstones(_ catalog.TableID, _ int, _ int32, windows []scan.Window, _ int64) (found []scan.Tombstone, _ error) {
	for layer, r := range b.contents[b.device].corrected.readings {
		if r.shownAt(b.read.Stamp) && slices.ContainsFunc(windows, func(w scan.Window) bool { return w.From <= r.time && r.time <= w.To }) {
			found = append(found, scan.Tombstone{Layer: layer, Barred: 1, Window: scan.Window{From: r.time, To: r.time}})
		}
	}
	return found, nil
}

// correctedQuestion is the fragment that asks for every device's corrected sensor.
const correctedQuestion = "corrected"

func answerCorrected(views []scan.View, out []byte) (_ []byte, err error) {
	for i := 0; i < len(views) && err == nil; i++ {
		err = views[i].Batches(func(visited scan.Batch) error {
			b := visited.(*batch)
			times, values := b.correctedReadings(correctedTable, scan.Window{To: math.MaxInt64})
			out = wire.AppendUint(append(out, byte(b.device)), len(times))
			for k, time := range times {
				out = wire.AppendFloat(wire.AppendInt(out, time), values[k])
			}
			return nil
		})
	}
	return out, err
}

// sensorState maps a sensor's times to their values.
type sensorState map[int64]float64

// corrector is the only client that changes correctedTable. It repeats each change until that is
// acknowledged, so what the attempts before leave in flight must never undo a later one.
type corrector struct {
	*simulation
	// states holds each device's after every change that was begun. The first settled were acknowledged.
	states  [][deviceCount]sensorState
	settled int
	// erased marks the times that a deletion has covered.
	erased [deviceCount][correctedTimes + 1]bool
}

func (c *simulation) startCorrecting() {
	c.catalog.Tables["corrected"].StoresLate = c.setup.storesLate
	client := &corrector{simulation: c, states: make([][deviceCount]sensorState, 1), settled: 1}
	if c.setup.rivals {
		c.keepDoing(c.setup.writePause, client.contend)
	} else {
		c.keepDoing(c.setup.writePause, client.correct)
	}
	c.keepDoing(c.setup.readPause, client.check)
}

func (c *corrector) correct() {
	next, value := c.states[len(c.states)-1], float64(len(c.states))
	kind := pick(c.world, "deletes", "backfills", "backfills", "writes")
	if c.setup.storesLate {
		kind = pick(c.world, kind, "writes late", "overwrites")
	}
	var doomed []backend.Deletion
	var readings []backend.Reading
	for device := 1 + c.random.IntN(deviceCount-1); device < deviceCount; device += 1 + c.random.IntN(4) {
		state, from := sensorState{}, 1+c.random.Int64N(correctedTimes)
		maps.Copy(state, next[device])
		next[device] = state
		if kind == "writes" {
			from = 1 + slices.Max(append(slices.Collect(maps.Keys(state)), 0))
		}
		window := scan.Window{From: from, To: min(from+c.random.Int64N(5), correctedTimes)}
		for time := window.From; time <= window.To; time++ {
			if _, taken := state[time]; kind == "deletes" {
				delete(state, time)
				c.erased[device][time] = true
			} else if kind == "overwrites" || !taken && (kind != "writes late" || !c.erased[device][time]) {
				state[time], readings = value, append(readings, backend.Reading{Table: correctedTable, Device: deviceKey(device), Sensor: sensorNames()[0], Time: time, Value: value})
			}
		}
		doomed = append(doomed, backend.Deletion{Device: deviceKey(device), Sensor: sensorNames()[0], Windows: []scan.Window{window}})
	}
	c.states = append(c.states, next)
	if c.insist(kind, doomed, readings) {
		c.settled = len(c.states)
	}
}

// insist repeats a change, and reports whether that was acknowledged before the run's end.
func (c *corrector) insist(kind string, doomed []backend.Deletion, readings []backend.Reading) bool {
	for !c.windingDown {
		s := c.anyServer()
		err := c.call(s, func(ctx context.Context, r *router.Router) error {
			return c.attempt(ctx, r, kind, doomed, slices.Clone(readings))
		})
		c.logf("%s %v through node %d: %v", kind, doomed, s.node.id, err)
		if c.judge(err) == acknowledged {
			c.report.Corrections++
			return true
		}
	}
	return false
}

func (c *corrector) attempt(ctx context.Context, r *router.Router, kind string, doomed []backend.Deletion, readings []backend.Reading) (err error) {
	var rejections []backend.Rejection
	switch kind {
	case "deletes":
		var snapshot backend.Snapshot
		snapshot, err = r.Snapshot(ctx)
		if err == nil {
			err = r.DeleteReadings(ctx, snapshot, correctedTable, doomed, backend.Author{})
		}
	case "backfills":
		stream := r.BackfillReadings(backend.WriteOptions{})
		rejections, err = stream.Write(ctx, readings)
		if err == nil {
			err = stream.Finish(ctx)
		}
	case "overwrites":
		for i := range readings {
			readings[i].Detail = &backend.Detail{Overwrites: true}
		}
		fallthrough
	default:
		rejections, err = r.WriteReadings(ctx, readings, backend.WriteOptions{})
	}
	if len(rejections) > 0 {
		c.failf("a client that %s %v got the rejections %v", kind, doomed, rejections)
	}
	return err
}

// check demands that each device is as some change left it, and none that came before the last acknowledged.
func (c *corrector) check() {
	oldest, s := c.settled-1, c.anyServer()
	var result []byte
	err := c.call(s, func(ctx context.Context, r *router.Router) error {
		snapshot, err := r.Snapshot(ctx)
		if err == nil {
			_, err = r.Read(ctx, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Fragment: []byte(correctedQuestion)}, func(part []byte) error {
				result = append(result, part...)
				return nil
			})
		}
		return err
	})
	if c.judge(err) != acknowledged {
		return
	}
	for in := wire.NewReader(result); in.Len() > 0; {
		device, count, found := int(in.Byte()), in.Count(), sensorState{}
		for range count {
			time := in.Int()
			found[time] = in.Float()
		}
		if len(found) < count || !slices.ContainsFunc(c.states[oldest:], func(state [deviceCount]sensorState) bool { return maps.Equal(state[device], found) }) {
			c.failf("node %d shows %d corrected readings of device %d, %v, after %v was acknowledged", s.node.id, count, device, found, c.states[oldest][device])
		}
	}
}
