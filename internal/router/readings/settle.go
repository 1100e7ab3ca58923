package readings

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// settleReadings is how many skipped readings one read compares.
const settleReadings = 20_000

// verdict is how a reading stands to those that its sensor has.
type verdict uint8

const (
	// vacant means that none has its time.
	vacant verdict = iota
	sameValue
	otherValue
	// beforeNewest is vacant, with a newer reading. Only a backfill is told the difference.
	beforeNewest
	// amongOthers is beforeNewest, in a run whose first and last readings have a stored one between them.
	amongOthers
	// barred is beforeNewest, in a stretch of readings that a DELETE has taken.
	barred
	// classic is TaskClassic's only verdict: the reading's sensor keeps statuses of OPC DA.
	classic
	// besideClassic and takesZero are TaskDeviceCodes's further ones: another sensor of the device keeps such statuses, or its 0 has been good.
	besideClassic
	takesZero
)

// mayBeCopy is why a reading is late that no newer one follows.
const mayBeCopy = "the sensor's reading of that time has lately been deleted, and this post may be a copy that was held up on its way; " +
	"to put it there, post it with X-Shoal-Deadline, or use SQL or an import"

// isLate reports whether a checked reading with this verdict is rejected as late, unless it is a backfill's or overwrites.
func (v verdict) isLate(storesLate bool) bool {
	return v == barred || !storesLate && (v == beforeNewest || v == amongOthers)
}

// settle sorts the skipped readings, returns the repeats, and appends the others to rejected. A sensor had
// something as new by the highest stamp, so no ordinary write changes what it holds at their times.
func (s *readingStream) settle(ctx context.Context, skipped []backend.Reading, rejected []rejectedReading) (repeats []backend.Reading, _ []rejectedReading, _ error) {
	slices.SortFunc(skipped, compareForAppend)
	verdicts, err := s.compare(ctx, command.Terms{}, skipped)
	seeksCopies := s.guard().Arrived != 0 && slices.Contains(verdicts, vacant)
	if seeksCopies {
		// This tells the readings which only their guard has kept out. A post that is sent again is spared it.
		verdicts, err = s.compare(ctx, command.Terms{Checked: s.highest}, skipped)
	}
	for i, v := range verdicts {
		if v == vacant && seeksCopies {
			backend.Reject(&skipped[i], backend.RejectedLate, mayBeCopy)
		}
		if v == sameValue {
			repeats = append(repeats, skipped[i])
		} else {
			rejected = append(rejected, v.reject(skipped[i]))
		}
	}
	return repeats, rejected, err
}

// compare judges sorted readings as of the highest stamp, or that of a backfill's check.
func (s *readingStream) compare(ctx context.Context, terms command.Terms, sorted []backend.Reading) ([]verdict, error) {
	s.checked = max(s.checked, terms.Checked)
	task := protocol.TaskSettle
	if s.writer.asker.NewestCatalog().ClusterVersion < version.V7 {
		task = protocol.TaskSettleSealed
	}
	return s.askVerdicts(ctx, task, max(s.highest, s.checked), terms, sorted)
}

// askVerdicts has a task judge sorted readings where their sensors are stored.
func (s *readingStream) askVerdicts(ctx context.Context, task protocol.Task, stamp topology.Stamp, terms command.Terms, sorted []backend.Reading) ([]verdict, error) {
	verdicts := make([]verdict, len(sorted))
	err := s.askAbout(ctx, task, stamp, terms, sorted, func(first, count int, result []byte) error {
		return readVerdicts(result, verdicts[first:first+count])
	})
	if err != nil {
		return nil, err
	}
	return verdicts, nil
}

// askAbout gives a task some sorted readings at a time, where their sensors are stored. read takes each result, and which readings it is of.
func (s *readingStream) askAbout(ctx context.Context, task protocol.Task, stamp topology.Stamp, terms command.Terms, sorted []backend.Reading,
	read func(first, count int, result []byte) error) error {
	w := s.writer
	// A read above the clock would make the ranges close further ahead than their lead.
	if err := w.asker.AwaitVisible(ctx, stamp); err != nil {
		return err
	}
	for first := 0; first < len(sorted); {
		readings := sorted[first : first+comparedTogether(sorted[first:])]
		asked := protocol.Query{
			Task: task, Stamp: stamp,
			Extent: spanOf(readings),
		}
		inTurn(cpu.From(ctx), func() { asked.Args = command.EncodeWrite(nil, terms, readings) })
		spans := w.spansHolding(len(readings), func(i int) keys.Key { return readings[i].Device })
		_, err := w.asker.Gather(ctx, &asked, spans, func(served protocol.Part) error { return read(first, len(readings), served.Result) })
		if err != nil {
			return err
		}
		first += len(readings)
	}
	return nil
}

// comparedTogether returns how many of some readings one read compares. It cuts only
// after an even number, so the two ends of a sensor stay together.
func comparedTogether(sorted []backend.Reading) (count int) {
	for size := 0; count < min(len(sorted), settleReadings) && (size < chunkBytes || count%2 == 1); count++ {
		text, _ := sorted[count].Text()
		size += len(text)
		if r := &sorted[count]; count == 0 || r.Device != sorted[count-1].Device {
			size += len(r.Device) + len(r.Sensor)
		} else if r.Sensor != sorted[count-1].Sensor || r.Table != sorted[count-1].Table {
			size += len(r.Sensor)
		}
	}
	return count
}

// spansHolding returns spans that hold some devices, which are in order, and that leave out
// the ranges which hold none of them.
func (w *Writer) spansHolding(count int, device func(int) keys.Key) (spans []keys.Span) {
	for first := 0; first < count; {
		within, _ := w.asker.Locate(keys.Span{Start: device(first), End: keys.Max})
		end := sort.Search(count, func(i int) bool { return device(i) >= within.Span.End })
		spans, first = append(spans, keys.Span{Start: device(first), End: device(end - 1).Next()}), end
	}
	return spans
}

// readVerdicts applies what Compare wrote.
func readVerdicts(result []byte, verdicts []verdict) error {
	in := wire.NewReader(result)
	for in.Len() > 0 {
		first, count, v := in.Uint(), in.Uint(), verdict(in.Byte())
		if first > uint64(len(verdicts)) || count > uint64(len(verdicts))-first {
			return wire.ErrMalformed
		}
		for i := range count {
			verdicts[first+i] = v
		}
	}
	return in.Err()
}

func appendVerdict(dst []byte, first, count int, v verdict) []byte {
	return append(wire.AppendUint(wire.AppendUint(dst, first), count), byte(v))
}

// Compare appends the verdicts on those readings of a Write command that are not vacant in the
// views. Of two for one reading, the later stands.
func Compare(task protocol.Task, encoded []byte, views []scan.View, out []byte) ([]byte, error) {
	c := comparer{out: out, doubtsMemory: task == protocol.TaskSettleSealed}
	return c.walk(encoded, views, c.compareRun)
}

// walk visits each run of a Write command in the batches that have its device.
func (c *comparer) walk(encoded []byte, views []scan.View, visit func(scan.Batch, int32) error) ([]byte, error) {
	if err := c.envelope.Reset(encoded); err != nil {
		return nil, err
	}
	c.runs.Reset(c.envelope.Append)
	c.more = c.runs.Next()
	scan.Narrow(views, writeScope(c.envelope.Append))
	for _, view := range views {
		if err := view.Batches(func(batch scan.Batch) error { return c.walkBatch(batch, visit) }); err != nil {
			return nil, err
		}
	}
	return c.out, c.runs.Err()
}

// writeScope is an Append, as the scan.Scope of a reader that looks for its readings.
type writeScope []byte

func (s writeScope) Reads(table catalog.TableID) (cutoff int64, reads bool) {
	var runs command.Runs
	cutoff = math.MaxInt64
	for runs.Reset(s); runs.Next(); {
		if runs.Sensors[runs.Sensor].Table == table {
			cutoff, reads = min(cutoff, slices.Min(runs.Times)), true
		}
	}
	return cutoff, reads
}

// comparer walks an Append and the batches of some views side by side.
type comparer struct {
	envelope command.Envelope
	runs     command.Runs
	more     bool
	// position is that of the current run's first reading.
	position int
	texts    []string
	repeats  []int64
	out      []byte
	// doubtsMemory says that it may show readings which no file has.
	doubtsMemory bool
}

func (c *comparer) walkBatch(batch scan.Batch, visit func(scan.Batch, int32) error) error {
	plant, line := batch.Line()
	var key []byte
	for device, name := range batch.Devices() {
		key = keys.AppendDevice(key[:0], plant, line, name)
		for c.more && string(c.runs.Device) <= string(key) {
			if string(c.runs.Device) == string(key) {
				if err := visit(batch, int32(device)); err != nil {
					return err
				}
			}
			c.position += len(c.runs.Times)
			c.more = c.runs.Next()
		}
	}
	return nil
}

func (c *comparer) compareRun(batch scan.Batch, device int32) error {
	named := c.runs.Sensors[c.runs.Sensor]
	sensor, found := slices.BinarySearch(batch.Sensors(named.Table), string(named.Name))
	if !found {
		return nil
	}
	times, next, older := c.runs.Times, 0, 0
	if c.envelope.Checked != 0 {
		var newest [1]scan.Summary
		err := batch.Summarize(named.Table, sensor, []int32{device}, scan.Window{From: times[0], To: math.MaxInt64 - 1}, scan.NeedLast, newest[:])
		if err != nil || newest[0].Count == 0 {
			return err
		}
		older, _ = slices.BinarySearch(times, newest[0].LastTime)
		c.out = appendVerdict(c.out, c.position, older, beforeNewest)
		stretches, err := batch.Barred(named.Table, sensor, device, scan.Window{From: times[0], To: times[len(times)-1]})
		if err != nil {
			return err
		}
		if older > 0 && corrections.DeadTimes(stretches).Touches(scan.Window{From: times[0], To: times[older-1]}) {
			c.markBarred(stretches, times[:older])
			older = 0
		}
	}
	window := scan.Window{From: times[0], To: times[len(times)-1]}
	var failure error
	c.repeats = c.repeats[:0]
	err := batch.Readings(named.Table, sensor, device, window, false, func(storedTimes []int64, stored []float64) bool {
		if older > 0 {
			c.out, older = appendVerdict(c.out, c.position, older, amongOthers), 0
		}
		for ; next < len(times); next++ {
			i, found := slices.BinarySearch(storedTimes, times[next])
			if i == len(storedTimes) {
				break
			}
			if found {
				same := sameNumber(stored[i], c.runs.Values[next])
				if c.envelope.HoldsText(named.Table) {
					c.texts, failure = batch.Texts(named.Table, sensor, device, stored[i:i+1], c.texts[:0])
					if failure != nil {
						return false
					}
					sent, _ := c.envelope.Text(c.runs.Values[next])
					same = c.texts[0] == string(sent)
				}
				v := otherValue
				if same {
					v, c.repeats = sameValue, append(c.repeats, times[next])
				}
				c.out = appendVerdict(c.out, c.position+next, 1, v)
			}
		}
		return next < len(times)
	})
	if err = cmp.Or(err, failure); err != nil || !c.doubtsMemory || len(c.repeats) == 0 {
		return err
	}
	return c.confirmRepeats(batch, sensor, device)
}

// confirmRepeats keeps a write from acknowledging, and not saving, readings that only memory has. An ordinary one rejects them as late.
func (c *comparer) confirmRepeats(batch scan.Batch, sensor int, device int32) error {
	named := c.runs.Sensors[c.runs.Sensor]
	lost, err := batch.OnlyInMemory(named.Table, sensor, device, scan.Window{From: c.repeats[0], To: c.repeats[len(c.repeats)-1]})
	for i := 0; i < len(c.runs.Times) && err == nil; i++ {
		at := c.runs.Times[i]
		if _, isLost := slices.BinarySearch(lost, at); isLost && c.envelope.Checked == 0 {
			c.out = appendVerdict(c.out, c.position+i, 1, vacant)
		} else if isLost {
			// Saving it would show it twice.
			err = sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState,
				"the reading of sensor %q of %s at %s is still shown, but shoal recover gave up its file; run shoal upgrade finalize, and then backfill it",
				named.Name, keys.Key(c.runs.Device), time.UnixMicro(at).UTC().Format(time.RFC3339Nano))
		}
	}
	return err
}

func (c *comparer) markBarred(stretches corrections.DeadTimes, times []int64) {
	c.out = appendVerdict(c.out, c.position, len(times), amongOthers)
	for i, time := range times {
		if _, covered := stretches.Covering(time); covered {
			c.out = appendVerdict(c.out, c.position+i, 1, barred)
		}
	}
}
