package segment

import (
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
				t, err := s.Files.topTable(part.Ref, &r, false)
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
