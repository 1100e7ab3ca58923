package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
)

// Digest stands for a set of readings, however they are ordered or divided among files.
type Digest struct {
	Readings int64
	Hash     uint64
}

// Add adds some readings of one sensor.
func (d *Digest) Add(sensor string, device keys.Key, times []int64, values []float64) {
	seed := mix(xxhash.Sum64String(sensor)) + xxhash.Sum64String(string(device))
	for i, time := range times {
		d.Hash += mix(mix(seed+uint64(time)) + math.Float64bits(values[i]))
	}
	d.Readings += int64(len(times))
}

// Info describes a segment.
type Info struct {
	Ref
	// Span and Window cover its readings.
	Span   keys.Span
	Window scan.Window
	Digest Digest
}

// A run takes no further device once its chunks, which wait in memory, have maxRunBytes.
const maxRunBytes = 8 << 20

// noTimes is the window that any time widens.
var noTimes = scan.Window{From: math.MaxInt64, To: math.MinInt64}

func widen(w *scan.Window, from, to int64) { w.From, w.To = min(w.From, from), max(w.To, to) }

// Writer writes one segment. It holds a run's chunks, and all the tables and totals, in memory. It belongs to one goroutine.
type Writer struct {
	// Pace, if set, is called between the steps of ending a run, which can have millions of readings.
	Pace func()

	frames frameWriter
	format Format
	coder  chunkCoder
	totals totalsBuilder
	own    cellsBuilder
	info   Info
	runs   []writtenRun

	// These are of the current run. Its rows are by device, and their offsets are in chunks and cells.
	sensor        string
	devices       []keys.Key
	rows          []placedRow
	chunks, cells []byte
	// times and values are the last device's readings that are in no chunk yet, and newest is its last time.
	times  []int64
	values []float64
	newest int64
}

type writtenRun struct {
	run
	chunkTable, dayTable []byte
	totals               writtenTotals
}

// NewWriter starts a segment.
func NewWriter(out io.Writer, id ID, format Format) *Writer {
	return &Writer{format: format, frames: frameWriter{out: out, id: id}, info: Info{Span: keys.Span{Start: keys.Max, End: keys.Min}, Window: noTimes}}
}

var errOrder = errors.New("a segment's readings are out of order")

// Add adds readings of one sensor. Its calls must follow each other, with rising times, and the devices of a sensor
// name must rise. A segment is smallest if a name's neighbouring devices follow each other too.
func (w *Writer) Add(sensor string, device keys.Key, times []int64, values []float64) error {
	if len(times) == 0 {
		return nil
	}
	if n := len(w.devices); n == 0 || sensor != w.sensor || device != w.devices[n-1] {
		w.endDevice()
		if n > 0 && (sensor != w.sensor || device < w.devices[n-1] || n == scan.MaxBatchDevices || len(w.chunks) >= maxRunBytes || !sameLine(device, w.devices[0])) {
			w.endRun()
		}
		w.sensor, w.devices, w.newest = sensor, append(w.devices, device), math.MinInt64
	}
	for _, time := range times {
		if time <= w.newest {
			return fmt.Errorf("%w: sensor %q of %s, at %d", errOrder, sensor, device, time)
		}
		w.newest = time
	}
	w.info.Digest.Add(sensor, device, times, values)
	w.times, w.values = append(w.times, times...), append(w.values, values...)
	if len(w.times) >= 2*maxCount {
		w.cutChunks(maxCount)
	}
	return w.frames.err
}

func sameLine(a, b keys.Key) bool {
	plantA, lineA, _ := a.Names()
	plantB, lineB, _ := b.Names()
	return plantA == plantB && lineA == lineB
}

// Bytes returns about how large the segment is so far.
func (w *Writer) Bytes() int64 { return w.frames.offset + int64(len(w.chunks)) }

// Runs returns how many runs it has so far. Each takes memory in every reader of the segment.
func (w *Writer) Runs() int { return len(w.runs) }

// cutChunks encodes the waiting readings until fewer than some are left.
func (w *Writer) cutChunks(least int) {
	times, values := w.times, w.values
	for len(times) >= least {
		n, r := firstChunk(times), placedRow{device: int32(len(w.devices) - 1)}
		r.chunk.offset = int64(len(w.chunks))
		w.chunks, r.Summary, r.scale = w.coder.append(w.chunks, times[:n], values[:n], w.format >= Summarized)
		r.chunk.size = int32(int64(len(w.chunks)) - r.chunk.offset)
		w.rows, times, values = append(w.rows, r), times[n:], values[n:]
	}
	w.times, w.values = append(w.times[:0], times...), append(w.values[:0], values...)
}

func (w *Writer) endDevice() { w.cutChunks(1) }

func (w *Writer) pace() {
	if w.Pace != nil {
		w.Pace()
	}
}

// mergeDays returns a row for each device and day. The chunks must be by device.
func mergeDays(chunks []placedRow) (days []placedRow) {
	for _, r := range chunks {
		if n := len(days); n == 0 || days[n-1].device != r.device || floorDiv(days[n-1].FirstTime, day) != floorDiv(r.FirstTime, day) {
			days = append(days, placedRow{device: r.device})
		}
		block.Merge(&days[len(days)-1].Summary, &r.Summary, ^scan.Need(0))
	}
	return days
}

func (w *Writer) endRun() {
	r := writtenRun{run: run{sensor: w.sensor, first: w.devices[0], last: w.devices[len(w.devices)-1], start: w.frames.offset, window: noTimes}}
	days := mergeDays(w.rows)
	hasDays := 2*len(days) <= len(w.rows)
	if w.format >= Summarized && hasDays {
		r.totals = w.summarize(days)
	} else if w.format >= Summarized {
		r.totals = w.summarize(w.rows)
	}
	slices.SortStableFunc(w.rows, func(a, b placedRow) int { return cmp.Compare(floorDiv(a.FirstTime, hour), floorDiv(b.FirstTime, hour)) })
	for _, own := range w.rows {
		w.pace()
		w.frames.write(w.chunks[own.chunk.offset:][:own.chunk.size])
		widen(&r.window, own.FirstTime, own.LastTime)
	}
	withCells := w.rows
	if hasDays {
		withCells, r.dayTable = days, w.coder.appendTable(nil, w.devices, days)
	}
	for _, own := range withCells {
		w.frames.write(w.cells[own.cells.offset:][:own.cells.size])
	}
	if w.format >= Summarized && hasDays {
		w.cutLeaves(&r)
	} else {
		r.chunkTable = w.coder.appendTable(nil, w.devices, w.rows)
	}
	widen(&w.info.Window, r.window.From, r.window.To)
	w.info.Span = keys.Span{Start: min(w.info.Span.Start, r.first), End: max(w.info.Span.End, r.last.Next())}
	w.runs, w.devices, w.rows, w.chunks, w.cells = append(w.runs, r), w.devices[:0], w.rows[:0], w.chunks[:0], w.cells[:0]
}

// cutLeaves leaves out their offsets. The rows must be by hour.
func (w *Writer) cutLeaves(r *writtenRun) {
	const leastRows = 64
	window := noTimes
	for rows := w.rows; len(rows) > 0; {
		n, start := min(leastRows, len(rows)), len(r.chunkTable)
		for n < len(rows) && floorDiv(rows[n].FirstTime, hour) == floorDiv(rows[n-1].FirstTime, hour) {
			n++
		}
		w.pace()
		var l leaf
		window.From = noTimes.From
		for _, own := range rows[:n] {
			widen(&window, own.FirstTime, own.LastTime)
			l.chunks.size += int64(own.chunk.size)
		}
		r.chunkTable, rows = w.coder.appendTable(r.chunkTable, nil, rows[:n]), rows[n:]
		l.table.size, l.window = int64(len(r.chunkTable)-start), window
		r.leaves = append(r.leaves, l)
	}
}

// summarize makes the run's totals, and the cells of its days or of its chunks. It decodes the run again, since only now is it known
// how dense its readings are. All rows must be by device.
func (w *Writer) summarize(withCells []placedRow) writtenTotals {
	w.totals.start(w.devices)
	for i := range w.rows {
		w.totals.foresee(int(w.rows[i].device), &w.rows[i].row)
	}
	var chunk readings
	rest := w.rows
	for i := range withCells {
		owner := &withCells[i]
		isNeeded := w.own.start(&owner.row) || w.totals.width() > 0
		for ; len(rest) > 0 && rest[0].device == owner.device && rest[0].LastTime <= owner.LastTime; rest = rest[1:] {
			if r := &rest[0]; isNeeded {
				w.pace()
				chunk.times, chunk.values = chunk.times[:0], chunk.values[:0]
				_, err := w.coder.read(&chunk, w.chunks[r.chunk.offset:][:r.chunk.size], &r.Summary, everyTime)
				w.frames.err = cmp.Or(w.frames.err, err)
				w.totals.add(chunk.times, chunk.values, r.scale)
				w.own.add(chunk.times, chunk.values, r.scale)
			}
		}
		owner.cells.offset = int64(len(w.cells))
		w.cells = w.own.append(w.cells, &w.coder)
		owner.cells.size = int32(int64(len(w.cells)) - owner.cells.offset)
	}
	return w.totals.finish(&w.coder)
}

// Finish ends the segment, which must have some readings. It syncs nothing.
func (w *Writer) Finish() (_ Info, err error) {
	if len(w.devices) == 0 {
		return Info{}, errors.New("a segment has no readings")
	}
	w.endDevice()
	w.endRun()
	slices.SortFunc(w.runs, func(a, b writtenRun) int { return compareRuns(a.run, b.run) })
	runs := make([]run, len(w.runs))
	for i, r := range w.runs {
		if i > 0 && r.sensor == runs[i-1].sensor && r.first <= runs[i-1].last {
			return Info{}, fmt.Errorf("%w: sensor %q of %s", errOrder, r.sensor, r.first)
		}
		runs[i] = r.run
	}
	offsets := make([][len(totalsWidths)]int64, len(runs))
	for level := range totalsWidths {
		for i := range w.runs {
			offsets[i][level] = w.frames.write(w.runs[i].totals.levels[level]).offset
		}
	}
	for i := range w.runs {
		runs[i].roster = w.frames.write(w.runs[i].totals.placed(offsets[i]))
	}
	for i, r := range w.runs {
		runs[i].chunks = w.frames.write(r.chunkTable)
	}
	for i, r := range w.runs {
		runs[i].days = w.frames.write(r.dayTable)
	}
	w.frames.write(appendIndex(nil, runs, w.format))
	w.info.Ref, err = w.frames.finish()
	return w.info, err
}
