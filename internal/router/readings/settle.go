package readings

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/router/protocol"
	"shoal/internal/router/txn"
	"shoal/internal/scan"
	"shoal/internal/storage/command"
	"shoal/internal/topology"
	"shoal/internal/types"
	"shoal/internal/wire"
)

// settleReadings is how many skipped readings one read compares.
const settleReadings = 50_000

// rejectedReading is a reading that cannot join its sensor's others.
type rejectedReading struct {
	cluster.Reading
	reason cluster.RejectReason
}

// settle appends to rejected the skipped readings that are not repeats. A sensor
// had something as new by the highest stamp, so what it holds at their times is final.
func (s *readingStream) settle(ctx context.Context, skipped []cluster.Reading, rejected []rejectedReading) ([]rejectedReading, error) {
	w, stamp := s.writer, s.highest
	// A read above the clock would make the ranges close further ahead than their lead.
	if err := w.asker.AwaitVisible(ctx, stamp); err != nil {
		return nil, err
	}
	slices.SortFunc(skipped, compareForAppend)
	for readings := range slices.Chunk(skipped, settleReadings) {
		// A reading is late unless a replica finds its time.
		reasons := slices.Repeat([]cluster.RejectReason{cluster.RejectedLate}, len(readings))
		asked := protocol.Query{
			Task: protocol.TaskSettle, Stamp: stamp, Cutoff: protocol.NoCutoff,
			Extent: spanOf(readings), Args: command.EncodeWrite(nil, command.Terms{}, readings),
		}
		_, err := w.asker.Gather(ctx, &asked, w.narrowSpans(readings), func(served protocol.Part) error {
			return readComparisons(served.Result, reasons)
		})
		if err != nil {
			return nil, err
		}
		for i, reason := range reasons {
			if reason != "" {
				rejected = append(rejected, rejectedReading{readings[i], reason})
			}
		}
	}
	return rejected, nil
}

// narrowSpans returns spans that hold the readings' devices, and that leave out
// the ranges which hold none of them.
func (w *Writer) narrowSpans(sorted []cluster.Reading) (spans []keys.Span) {
	for len(sorted) > 0 {
		within, _ := w.asker.Locate(keys.Span{Start: sorted[0].Device, End: keys.Max})
		rest := readingsFrom(sorted, within.Span.End)
		spans = append(spans, spanOf(sorted[:len(sorted)-len(rest)]))
		sorted = rest
	}
	return spans
}

// readComparisons applies what Compare wrote. A repeat gets no reason.
func readComparisons(result []byte, reasons []cluster.RejectReason) error {
	in := wire.NewReader(result)
	for in.Len() > 0 {
		position, same := in.Uint(), in.Bool()
		switch {
		case position >= uint64(len(reasons)):
			in.Fail()
		case same:
			reasons[position] = ""
		default:
			reasons[position] = cluster.RejectedConflict
		}
	}
	return in.Err()
}

// Compare appends, for each reading of a Write command whose time the
// views hold, its position and whether the value is the same.
func Compare(encoded []byte, views []scan.View, out []byte) ([]byte, error) {
	c := comparer{out: out}
	if err := c.envelope.Reset(encoded); err != nil {
		return nil, err
	}
	c.runs.Reset(c.envelope.Append)
	c.more = c.runs.Next()
	for _, view := range views {
		if err := view.Batches(c.compareBatch); err != nil {
			return nil, err
		}
	}
	return c.out, c.runs.Err()
}

// comparer walks an Append and the batches of some views side by side.
type comparer struct {
	envelope command.Envelope
	runs     command.Runs
	more     bool
	// position is that of the current run's first reading.
	position int
	texts    []string
	out      []byte
}

func (c *comparer) compareBatch(batch scan.Batch) error {
	plant, line := batch.Line()
	var key []byte
	for device, name := range batch.Devices() {
		key = keys.AppendDevice(key[:0], plant, line, name)
		for c.more && string(c.runs.Device) <= string(key) {
			if string(c.runs.Device) == string(key) {
				if err := c.compareRun(batch, int32(device)); err != nil {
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
	times, next := c.runs.Times, 0
	window := scan.Window{From: times[0], To: times[len(times)-1]}
	var failure error
	err := batch.Readings(named.Table, sensor, device, window, false, func(storedTimes []int64, stored []float64) bool {
		for ; next < len(times); next++ {
			i, found := slices.BinarySearch(storedTimes, times[next])
			if i == len(storedTimes) {
				break
			}
			if found {
				same := math.Float64bits(stored[i]) == math.Float64bits(c.runs.Values[next])
				if c.envelope.HoldsText(named.Table) {
					if c.texts, failure = batch.Texts(named.Table, sensor, device, stored[i:i+1], c.texts[:0]); failure != nil {
						return false
					}
					sent, _ := c.envelope.Text(c.runs.Values[next])
					same = c.texts[0] == string(sent)
				}
				c.out = wire.AppendBool(wire.AppendUint(c.out, c.position+next), same)
			}
		}
		return next < len(times)
	})
	return cmp.Or(err, failure)
}

// keepRejected stores rejected readings in their tables' rejected readings, unless
// they are there already.
func (s *readingStream) keepRejected(ctx context.Context, snapshot cluster.Snapshot, rejected []rejectedReading) ([]cluster.Rejection, error) {
	if len(rejected) == 0 {
		return nil, nil
	}
	rejections := make([]cluster.Rejection, len(rejected))
	var rows []cluster.Mutation
	keptIn := map[catalog.TableID]*catalog.Table{}
	for _, table := range snapshot.Catalog.Tables {
		if table.Kind == catalog.SeriesTable {
			keptIn[table.ID] = snapshot.Catalog.TableByID(table.Rejected)
		}
	}
	for i, reading := range rejected {
		rejections[i] = cluster.Rejection{Line: reading.Line, Reason: reading.reason}
		// A table that has been dropped meanwhile keeps nothing.
		if table := keptIn[reading.Table]; table != nil {
			rows = append(rows, rejectedRow(table, reading, snapshot.Now))
		}
	}
	slices.SortFunc(rejections, func(a, b cluster.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	slices.SortFunc(rows, txn.CompareMutations)
	rows = slices.CompactFunc(rows, func(a, b cluster.Mutation) bool { return txn.CompareMutations(a, b) == 0 })
	for _, wave := range txn.MutationWaves(rows) {
		if err := s.insert(ctx, wave, snapshot.Stamp); err != nil {
			return nil, err
		}
	}
	s.writer.rejected.Add(uint64(len(rejections)))
	return rejections, nil
}

func rejectedRow(table *catalog.Table, reading rejectedReading, now int64) cluster.Mutation {
	plant, line, device := reading.Device.Names()
	row := table.Widen([]types.Value{
		types.NewText(plant), types.NewText(line), types.NewText(device), types.NewText(reading.Sensor),
		types.NewTimestamp(reading.Time), reading.Datum(),
		types.NewText(string(reading.reason)), types.NewTimestamp(now),
	})
	_, rowKey := table.Key(row)
	return cluster.Mutation{Table: table.ID, Device: reading.Device, RowKey: rowKey, New: row}
}

// insert adds the rows that do not exist yet.
func (s *readingStream) insert(ctx context.Context, rows []cluster.Mutation, floor topology.Stamp) error {
	var blockers txn.Blockers
	for {
		work := txn.Changes{Change: command.Change{Kind: command.Insert}, Rows: rows}
		if err := s.log(ctx, &work, floor, work.Span()); err != nil || len(work.Blocked) == 0 {
			return err
		}
		if err := blockers.Wait(ctx, s.writer.transactions, nil, work.Blocked); err != nil {
			return err
		}
	}
}
