package segment

import (
	"fmt"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
)

// everyTime holds the time of any reading.
var everyTime = scan.Window{From: math.MinInt64, To: math.MaxInt64}

// Scan is the reading of all that some parts have in a span and a window, as a merge or an export needs it.
type Scan struct {
	Files  Files
	Parts  []Part
	Span   keys.Span
	Window scan.Window
	// Deleted, if set, returns a sensor's Query.Deleted.
	Deleted func(sensor string, device keys.Key) (func(part int) []scan.Window, error)
}

// Each visits the readings by sensor name, device and time, which is an order that Writer.Add takes.
func (s Scan) Each(visit func(sensor string, device keys.Key, times []int64, values []float64) error) error {
	var reader Reader
	return s.eachSensor(&reader, func(sensor string, device keys.Key) (err error) {
		q := Query{Device: device, Window: s.Window}
		if s.Deleted != nil {
			if q.Deleted, err = s.Deleted(sensor, device); err != nil {
				return err
			}
		}
		for reader.Seek(q); err == nil; {
			var piece Piece
			if piece, err = reader.Next(); piece.Done() {
				break
			}
			err = visit(sensor, device, piece.Times, piece.Values)
		}
		return err
	})
}

// eachSensor resets the reader for each sensor name, and visits that name's devices.
func (s Scan) eachSensor(reader *Reader, visit func(sensor string, device keys.Key) error) error {
	indexes := make([]*index, len(s.Parts))
	var sensors []string
	for i, part := range s.Parts {
		var err error
		if indexes[i], err = s.Files.index(part.Ref); err != nil {
			return err
		}
		for _, r := range indexes[i].runs {
			sensors = append(sensors, r.sensor)
		}
	}
	slices.Sort(sensors)
	for _, sensor := range slices.Compact(sensors) {
		var devices []keys.Key
		for i, part := range s.Parts {
			span := part.Span.Intersect(s.Span)
			for _, r := range indexes[i].from(sensor, span.Start) {
				if r.first >= span.End || !overlap(r.window, s.Window) {
					continue
				}
				smaller := r.chunks
				if r.days.size > 0 {
					smaller = r.days
				}
				t, err := s.Files.table(part.Ref, smaller, calendar{})
				if err != nil {
					return err
				}
				devices = append(devices, t.devices...)
			}
		}
		slices.Sort(devices)
		reader.Reset(s.Files, sensor, s.Parts, true)
		for _, device := range slices.Compact(devices) {
			if !s.Span.Contains(device) {
				continue
			}
			if err := visit(sensor, device); err != nil {
				return err
			}
		}
	}
	return nil
}

// Part returns all of the segment.
func (i Info) Part() Part { return Part{i.Ref, i.Span, i.Window} }

// Verify reads a whole segment, and fails unless it has the readings that were added, and summaries that are theirs.
// pace is called between sensors, and stops it with an error.
func Verify(source Source, info Info, pace func() error) error {
	cache := new(Cache)
	cache.SetLimit(maxRunBytes)
	var reader Reader
	var digest Digest
	var coder chunkCoder
	var chunks []placedRow
	err := Scan{Files: Files{Source: source, Cache: cache}, Parts: []Part{info.Part()}, Span: info.Span, Window: everyTime}.eachSensor(&reader, func(sensor string, device keys.Key) error {
		chunks = chunks[:0]
		// The chunks of one segment never overlap, so each is a piece.
		for reader.Seek(Query{Device: device, Window: everyTime}); ; {
			piece, err := reader.Next()
			if err != nil {
				return err
			} else if piece.Done() {
				break
			}
			digest.Add(sensor, device, piece.Times, piece.Values)
			integers, scale := coder.encoder.Integers(piece.Values)
			chunks = append(chunks, placedRow{row: row{Summary: summarize(piece.Times, piece.Values, integers, scale)}})
		}
		for _, coarse := range [...]bool{false, true} {
			rows, level, err := reader.parts[0].rows(reader.files, sensor, &Query{Device: device, Window: everyTime, Summaries: true, calendar: utcDays}, coarse)
			if err != nil {
				return err
			}
			if level == dayLevel {
				chunks = mergeDays(chunks)
			}
			if !slices.EqualFunc(rows, chunks, func(stored row, made placedRow) bool { return bitsOf(stored.Summary) == bitsOf(made.Summary) }) {
				return fmt.Errorf("segment %s has wrong summaries of sensor %q of %s", info.ID, sensor, device)
			}
		}
		return pace()
	})
	if err == nil && digest != info.Digest {
		err = fmt.Errorf("segment %s has the readings %v, and should have %v", info.ID, digest, info.Digest)
	}
	return err
}

func bitsOf(s scan.Summary) (bits [9]uint64) {
	for i, value := range [...]float64{s.Sum, s.Spread, s.Min, s.Max, s.First, s.Last} {
		// Arithmetic may give any NaN.
		if bits[i] = math.Float64bits(value); math.IsNaN(value) {
			bits[i] = math.MaxUint64
		}
	}
	bits[6], bits[7], bits[8] = uint64(s.Count), uint64(s.FirstTime), uint64(s.LastTime)
	return bits
}
