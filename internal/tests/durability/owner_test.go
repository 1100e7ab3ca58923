package durability

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	numbers, texts, orders, rejected, restored catalog.TableID = 1, 2, 3, 4, 5

	second = int64(1e6)
	hour   = 3600 * second
	origin = 480_000 * hour
)

type sensor struct {
	table  catalog.TableID
	name   string
	period int64
	// A command has up to 1<<burst of its readings. Replicas fold short ones at different moments.
	burst int
}

var sensors = []sensor{
	{numbers, "a", 7 * second, 10}, {numbers, "b", 20 * second, 10}, {numbers, "c", 90 * second, 10}, {numbers, "d", 1000 * second, 0},
	{numbers, "e", 150 * second, 2}, {numbers, "f", 150 * second, 2}, {texts, "t", 30 * second, 10}, {restored, "r", 60 * second, 10},
}

type point struct {
	time  int64
	value float64
}

func textOf(value float64) string {
	return strings.Repeat(" ", int(int64(value)%int64(*textPadding+1))) + fmt.Sprint(value)
}

// contents is what a device should hold. Nothing in it is changed in place.
type contents struct {
	points   [8][]point
	rows     map[string][]types.Value
	rejected []int64
	// stretches are those that Bar has listed for barredSensor, in order.
	stretches []scan.Window
}

// version is an owner's devices from the stamp of an acknowledgement until its next command.
type version struct {
	stamp   topology.Stamp
	devices map[keys.Key]contents
}

// owner is the only writer of some devices. It repeats each command until that is acknowledged, so it
// always knows exactly what every replica must show.
type owner struct {
	w        *world
	devices  []keys.Key
	now      version
	versions []version
	// cutoff is the time before which the owner neither reads nor writes.
	cutoff   atomic.Int64
	silent   map[string]int64
	restored map[keys.Key]bool
	// barred has the last barrier that was acknowledged for each device.
	barred map[keys.Key]uint64
}

var errGaveUp = errors.New("the run is over")

// try sends a command once.
func (c *cluster) try(key keys.Key, floor topology.Stamp, encoded []byte) (topology.Stamp, command.Result, bool) {
	p, described := c.leaderOf(key)
	if p == nil {
		return 0, command.Result{}, false
	}
	ctx, cancel := context.WithTimeout(p.ctx, 3*time.Second)
	defer cancel()
	stamp, answer, err := p.host.Write(ctx, replica.Proposal{Range: described.ID, Floor: max(floor, c.clock()), Command: encoded, Urgent: true, Yields: command.Yields(encoded)})
	if err != nil || p.dead() {
		return 0, command.Result{}, false
	}
	result, err := command.DecodeResult(answer)
	return stamp, result, err == nil && result.Status != command.OutOfSpan && result.Status != command.Failed
}

func (o *owner) send(key keys.Key, encoded []byte) command.Result {
	for ; !o.w.over(); time.Sleep(5 * time.Millisecond) {
		stamp, result, ok := o.w.try(key, o.now.stamp, encoded)
		if !ok {
			continue
		}
		if result.Status != command.Done && (result.Status != command.Conflicted || command.Kind(encoded[1]) != command.Delete) {
			o.w.fail("a command of kind %d for %s was answered with %+v", encoded[1], key, result)
		}
		o.now.stamp = stamp
		return result
	}
	panic(errGaveUp)
}

func (o *owner) step() {
	o.cutoff.Store(o.w.hidden())
	o.now.devices = maps.Clone(o.now.devices)
	device, s := pick(o.devices...), rand.IntN(restoredSensor)
	switch roll := rand.IntN(100); {
	case roll < 55:
		o.appendAll()
	case roll < 65 && o.w.corrects:
		o.delete(device, s)
	case roll < 75 && o.w.corrects:
		o.backfill(device, s)
	case roll < 82:
		o.reject(device)
	case roll < 86:
		o.bar(device)
	case roll < 89 && o.w.canAdopt(device):
		o.restore(device)
	default:
		o.commit()
	}
	if o.w.corrects && rand.IntN(20) == 0 {
		o.barStretch(pick(o.devices...))
	}
	o.versions = append(o.versions[max(0, len(o.versions)-200):], o.now)
	for _, p := range o.w.running() {
		_ = o.compare(p, pick(o.devices...), o.now)
		_ = o.compare(p, pick(o.devices...), pick(o.versions...))
	}
}

func (s sensor) readings(device keys.Key, points []point) (all []backend.Reading) {
	for _, p := range points {
		r := backend.Reading{Table: s.table, Device: device, Sensor: s.name, Time: p.time, Value: p.value}
		if s.table == texts {
			r.Detail = &backend.Detail{Text: textOf(p.value), IsText: true}
		}
		all = append(all, r)
	}
	return all
}

func someValue() float64 { return float64(rand.IntN(1 << rand.IntN(40))) }

func within(points []point, w scan.Window) []point {
	from, _ := slices.BinarySearchFunc(points, w.From, func(p point, time int64) int { return cmp.Compare(p.time, time) })
	end := from
	for end < len(points) && points[end].time <= w.To {
		end++
	}
	return points[from:end]
}

func (o *owner) visible() scan.Window { return scan.Window{From: o.cutoff.Load(), To: math.MaxInt64} }

// Reads implements scan.Scope.
func (o *owner) Reads(table catalog.TableID) (int64, bool) { return o.cutoff.Load(), table <= restored }

func (o *owner) appendAll() {
	var all []backend.Reading
	now, terms, own := o.w.dataTime(), command.Terms{Since: o.now.stamp, Whole: true}, map[keys.Key][]backend.Reading{}
	for _, device := range o.devices {
		held := o.now.devices[device]
		for i, s := range sensors {
			name := string(device) + s.name
			if rand.IntN(150) == 0 {
				o.silent[name] = now + rand.Int64N(30*hour)
			}
			if o.silent[name] > now || i == restoredSensor && !o.restored[device] {
				continue
			}
			at := max(origin-6*hour, o.cutoff.Load(), o.silent[name])
			if n := len(held.points[i]); n > 0 {
				at = max(at, held.points[i][n-1].time)
			}
			var fresh []point
			for left := 1 << rand.IntN(s.burst+1); left > 0 && (at < now || s.burst < 10); left-- {
				at += s.period + rand.Int64N(1000)
				fresh = append(fresh, point{at, someValue()})
			}
			held.points[i] = slices.Concat(within(held.points[i], o.visible()), fresh)
			own[device] = append(own[device], s.readings(device, fresh)...)
		}
		o.now.devices[device], all = held, append(all, own[device]...)
	}
	if len(all) == 0 {
		return
	}
	terms.Fixed = len(all)%4 != 0
	// One command will do if the devices share a range.
	if stamp, _, ok := o.w.try(all[0].Device, o.now.stamp, command.EncodeWrite(nil, terms, all)); ok {
		o.now.stamp = stamp
		return
	}
	for device, readings := range own {
		if len(readings) > 0 {
			o.send(device, command.EncodeWrite(nil, terms, readings))
		}
	}
}

func (o *owner) delete(device keys.Key, i int) {
	held, s := o.now.devices[device], sensors[i]
	points := within(held.points[i], o.visible())
	var windows []scan.Window
	for first := rand.IntN(len(points) + 1); first < len(points) && len(windows) < 3; {
		last := min(first+rand.IntN(1<<rand.IntN(12)), len(points)-1)
		windows, first = append(windows, scan.Window{From: points[first].time, To: points[last].time}), last+1+rand.IntN(2000)
	}
	if len(points) > 0 && rand.IntN(8) == 0 {
		// The sensor then leaves memory, if it stays silent.
		windows = []scan.Window{{From: points[0].time, To: points[len(points)-1].time}}
		o.silent[string(device)+s.name] = o.w.dataTime() + rand.Int64N(6*hour)
	}
	for _, p := range o.w.running() {
		named := command.SensorTombstones{Device: device, Sensor: s.name}
		err := o.read(p, device, o.now, func(b scan.Batch) (err error) {
			if number, found := slices.BinarySearch(b.Sensors(s.table), s.name); found && len(windows) > 0 {
				named.Tombstones, err = b.Tombstones(s.table, number, 0, windows, o.cutoff.Load())
			}
			return err
		})
		if err != nil || len(named.Tombstones) == 0 {
			continue
		}
		// A flattening makes the range refuse it, perhaps after an earlier copy has been applied.
		result := o.send(device, (&command.Deletion{Table: s.table, Sensors: []command.SensorTombstones{named}}).Encode(nil))
		if _, flattened := o.w.reclaimed.Load(string(device) + s.name); result.Status != command.Done && flattened && o.holds(device, s, windows[0].From) {
			return
		}
		held.points[i] = slices.DeleteFunc(slices.Clone(points), func(p point) bool {
			return slices.ContainsFunc(windows, func(w scan.Window) bool { return w.From <= p.time && p.time <= w.To })
		})
		o.now.devices[device] = held
		o.w.count("deletions")
		return
	}
}

func (o *owner) backfill(device keys.Key, i int) {
	held, s := o.now.devices[device], sensors[i]
	points := within(held.points[i], o.visible())
	if len(points) == 0 {
		return
	}
	var late []point
	at := pick(points...).time
	for left := 1 << rand.IntN(11); left > 0; left-- {
		at += s.period/2 + rand.Int64N(1000)
		if at < points[len(points)-1].time && len(within(points, scan.Window{From: at, To: at})) == 0 {
			late = append(late, point{at, someValue()})
		}
	}
	if len(late) == 0 {
		return
	}
	// A Flatten, or a Reclaim of the sensor's expired tombstones, may make the range hold them all, as does an earlier copy of
	// this command. Only a read can tell which it was.
	for saved := false; !saved; {
		result := o.send(device, command.EncodeBackfill(nil, command.Terms{Since: o.now.stamp, Checked: o.now.stamp, Whole: true}, s.readings(device, late), nil))
		_, reclaimed := o.w.reclaimed.Load(string(device) + s.name)
		saved = len(result.Skipped)+len(result.Held) == 0 || !reclaimed || o.holds(device, s, late[0].time)
	}
	held.points[i] = slices.SortedFunc(slices.Values(slices.Concat(points, late)), func(a, b point) int { return cmp.Compare(a.time, b.time) })
	o.now.devices[device] = held
	o.w.count("backfills")
}

// holds reports whether a sensor now has a reading at a time.
func (o *owner) holds(device keys.Key, s sensor, at int64) bool {
	for ; !o.w.over(); time.Sleep(5 * time.Millisecond) {
		// An empty command raises the stamp past every purge.
		o.send(device, (&command.Change{Kind: command.Barrier, Span: keys.Point(device)}).Encode(nil))
		for _, p := range o.w.running() {
			var summary [1]scan.Summary
			err := o.read(p, device, o.now, func(b scan.Batch) error {
				if number, found := slices.BinarySearch(b.Sensors(s.table), s.name); found {
					return b.Summarize(s.table, number, []int32{0}, scan.Window{From: at, To: at}, scan.NeedCount, summary[:])
				}
				return nil
			})
			if err == nil {
				return summary[0].Count > 0
			}
		}
	}
	panic(errGaveUp)
}

func (o *owner) reject(device keys.Key) {
	held, at := o.now.devices[device], rand.Int64N(400)
	var readings []backend.Reading
	held.rejected = slices.Clone(held.rejected)
	for range 1 + rand.IntN(20) {
		at += 1 + rand.Int64N(3)
		readings, held.rejected = append(readings, backend.Reading{Table: rejected, Device: device, Sensor: "r", Time: at}), append(held.rejected, at)
	}
	o.send(device, command.Rejection{Reason: "late", Received: 1}.Encode(nil, readings))
	slices.Sort(held.rejected)
	held.rejected = slices.Compact(held.rejected)
	o.now.devices[device] = held
}

// bar checks that a device's last barrier still refuses an older commit, and raises a new one.
func (o *owner) bar(device keys.Key) {
	if barred := o.barred[device]; barred > 0 {
		late := command.Change{Kind: command.Commit, Request: command.Request{Anchor: device, Deadline: math.MaxInt64}, Catalog: barred - 1}
		if _, result, ok := o.w.try(device, o.now.stamp, late.Encode(nil)); ok && result.Status != command.Outdated {
			o.w.fail("a commit from before a barrier of %s was answered with %+v", device, result)
		}
	} else if o.barred == nil {
		o.barred = map[keys.Key]uint64{}
	}
	o.barred[device] = uint64(o.w.clock())
	o.send(device, (&command.Change{Kind: command.Barrier, Span: keys.Point(device), Catalog: o.barred[device]}).Encode(nil))
	o.w.count("barriers")
}

// commit changes a row of one device at once, or rows of all in two phases.
func (o *owner) commit() {
	devices := o.devices
	if rand.IntN(3) > 0 {
		devices = []keys.Key{pick(devices...)}
	}
	request := command.Request{Anchor: devices[0], Deadline: o.w.clock() + 600_000}
	binary.BigEndian.PutUint64(request.ID[:], rand.Uint64())
	for _, device := range devices {
		held, key := o.now.devices[device], fmt.Sprint(rand.IntN(1<<rand.IntN(6)))
		m := backend.Mutation{Table: orders, Device: device, RowKey: key, Old: held.rows[key]}
		held.rows = maps.Clone(held.rows)
		if delete(held.rows, key); rand.IntN(5) > 0 {
			m.New = []types.Value{types.NewText(key), types.NewInt(rand.Int64()), types.NewText(strings.Repeat("x", rand.IntN(700)))}
			held.rows[key] = m.New
		}
		change := command.Change{Kind: command.Prepare, Request: request, Catalog: math.MaxUint64, Mutations: []backend.Mutation{m}}
		if len(devices) == 1 {
			change.Kind = command.Commit
		}
		o.send(device, change.Encode(nil))
		o.now.devices[device] = held
	}
	if len(devices) == 1 {
		return
	}
	decision := o.send(request.Anchor, (&command.Change{Kind: command.Decide, Request: request, Decision: command.Decision{Outcome: command.Committed}}).Encode(nil)).Decision
	for _, device := range devices {
		o.send(device, (&command.Change{Kind: command.Resolve, Request: request, Decision: decision, Span: keys.Point(device)}).Encode(nil))
	}
}

var errCannotAnswer = errors.New("the node cannot answer at that stamp")

// read shows a version of a device, as one node's replica or copy has it. A device that it lacks is not visited.
func (o *owner) read(p *process, device keys.Key, v version, visit func(scan.Batch) error) error {
	local := p.readReplicas.Lookup(device)
	if local == nil {
		if _, described := o.w.leaderOf(device); described != nil && o.w.follows {
			p.readReplicas.Asked(described)
		}
		return errCannotAnswer
	}
	if local.Closed() < v.stamp {
		closed := make(chan struct{})
		p.readReplicas.AwaitClosed(local.Range.ID, v.stamp, func() { close(closed) })
		select {
		case <-closed:
		case <-time.After(15 * time.Millisecond):
		}
	}
	at := v.stamp
	if at == o.now.stamp {
		at = max(at, local.Closed())
	}
	if local.Pin(at) != replica.Readable {
		return errCannotAnswer
	}
	view, err := local.Data.(*storage.Range).Open(storage.Read{Span: keys.Point(device), Stamp: at})
	local.Unpin()
	if err != nil {
		return err
	}
	defer view.Close()
	view.Narrow(o)
	return view.Batches(visit)
}

// compare fails the test if a node gives a wrong answer. It returns why the node gave none, if so.
func (o *owner) compare(p *process, device keys.Key, v version) error {
	want, visited := v.devices[device], false
	var wrong []string
	err := o.read(p, device, v, func(b scan.Batch) (err error) {
		visited = true
		note := func(difference string, failed error) {
			if failed == nil && difference != "" {
				wrong = append(wrong, difference)
			}
			err = cmp.Or(err, failed)
		}
		note(compareRows(b, want))
		// Stretches have no versions.
		note(o.compareStretches(b, want.stretches, o.now.devices[device].stretches))
		recent := scan.Window{From: max(o.cutoff.Load(), o.w.dataTime()-rand.Int64N(8*hour)), To: math.MaxInt64}
		for i, s := range sensors {
			for _, window := range []scan.Window{recent, o.visible()} {
				note(s.compare(b, within(want.points[i], window), window))
			}
		}
		return err
	})
	if err == nil && !visited && (len(want.rows)+len(want.rejected)+len(o.unexpired(want.stretches)) > 0 || slices.ContainsFunc(want.points[:], func(all []point) bool { return len(within(all, o.visible())) > 0 })) {
		wrong = append(wrong, "the device is missing")
	}
	kind := "replica"
	if p.host.Lookup(device) == nil {
		kind = "copy"
	}
	switch expected := errors.Is(err, errCannotAnswer) || errors.Is(err, storage.ErrRetired) || errors.Is(err, storage.ErrTooOld) || errors.Is(err, scan.ErrHistoryMissing) || lacksHolder(err); {
	case len(wrong) > 0 && !errors.Is(err, storage.ErrRetired):
		o.w.fail("node %d's %s of %s at %d (the last acknowledgement is %d): %s", p.node.id, kind, device, v.stamp, o.now.stamp, strings.Join(wrong, "; "))
	case err == nil:
		o.w.count("whole comparisons of a " + kind)
	case errors.Is(err, scan.ErrHistoryMissing):
		o.w.count("partial comparisons of a " + kind)
	case !expected && !p.dead() && p.store.Err() == nil:
		o.w.fail("node %d's %s of %s at %d: %v", p.node.id, kind, device, v.stamp, err)
	}
	return err
}

func compareRows(b scan.Batch, want contents) (difference string, _ error) {
	rows, times := map[string][]types.Value{}, []int64{}
	err := errors.Join(b.ScanRows(scan.AllRows(orders), func(piece scan.Rows) bool {
		for i := range piece.Device {
			rows[piece.Columns[0].Get(i).Text()] = []types.Value{piece.Columns[0].Get(i), piece.Columns[1].Get(i), piece.Columns[2].Get(i)}
		}
		return true
	}), b.ScanRows(scan.AllRows(rejected), func(piece scan.Rows) bool {
		for i := range piece.Device {
			times = append(times, piece.Columns[catalog.TimeColumn].Get(i).Int())
		}
		return true
	}))
	if !maps.EqualFunc(rows, want.rows, slices.Equal) || !slices.Equal(times, want.rejected) {
		difference = fmt.Sprintf("its %d rows and %d rejected readings are not the %d and %d that were saved", len(rows), len(times), len(want.rows), len(want.rejected))
	}
	return difference, err
}

// compare reads the blocks, and then the same window by way of rollups.
func (s sensor) compare(b scan.Batch, want []point, window scan.Window) (difference string, err error) {
	var got []point
	var whole [1]scan.Summary
	var hours scan.Summary
	if number, found := slices.BinarySearch(b.Sensors(s.table), s.name); found {
		var codes []float64
		err = errors.Join(b.Readings(s.table, number, 0, window, false, func(times []int64, values []float64) bool {
			for i := range times {
				got, codes = append(got, point{times[i], values[i]}), append(codes, values[i])
			}
			return true
		}), b.Summarize(s.table, number, []int32{0}, window, scan.NeedCount|scan.NeedSum, whole[:]),
			b.SummarizeBuckets(s.table, number, 0, window, 0, 6*hour, scan.NeedCount|scan.NeedSum, func(_ int64, bucket *scan.Summary) {
				hours.Count, hours.Sum = hours.Count+bucket.Count, hours.Sum+bucket.Sum
			}))
		if err == nil && s.table == texts {
			// Going from new to old looks dictionaries up by their last codes.
			slices.Reverse(codes)
			var decoded []string
			decoded, err = b.Texts(s.table, number, 0, codes, nil)
			for i, text := range decoded {
				got[len(got)-1-i].value, _ = strconv.ParseFloat(strings.TrimSpace(text), 64)
			}
		}
	}
	sum, same := 0.0, 0
	for _, p := range want {
		sum += p.value
	}
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	if same < max(len(got), len(want)) {
		return fmt.Sprintf("sensor %s has %d of %d readings from %d on, and after %d goes on with %v and not %v",
			s.name, len(got), len(want), window.From, same, got[same:min(same+1, len(got))], want[same:min(same+1, len(want))]), err
	}
	for _, summary := range []scan.Summary{whole[0], hours} {
		if summary.Count != int64(len(want)) || s.table == numbers && len(want) > 0 && math.Abs(summary.Sum-sum) > 1e-9*sum {
			return fmt.Sprintf("sensor %s is summed as %d readings and %v from %d on, and not %d and %v", s.name, summary.Count, summary.Sum, window.From, len(want), sum), err
		}
	}
	return "", err
}
