package spool

import (
	"math"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// A reading starts with a byte that says what it does not share with the one before. No file outlives its process.
const (
	newSensor = 1 << iota
	newDetail
	newValue
)

// appendReadings appends those of a batch at some positions, which are of one device.
func appendReadings(dst []byte, batch []backend.Reading, positions []int32) []byte {
	before := new(backend.Reading)
	for _, position := range positions {
		r, start := &batch[position], len(dst)
		dst = wire.AppendInt(wire.AppendInt(append(dst, 0), r.Time-before.Time), int64(r.Line-before.Line))
		if r.Table != before.Table || r.Sensor != before.Sensor {
			dst[start] |= newSensor
			dst = wire.AppendBytes(wire.AppendUint(dst, r.Table), r.Sensor)
		}
		if d := r.Detail; d != before.Detail && (d == nil || before.Detail == nil || *d != *before.Detail) {
			dst[start] |= newDetail
			if dst = wire.AppendBool(dst, d != nil); d != nil {
				dst = wire.AppendBytes(wire.AppendBytes(wire.AppendBool(wire.AppendBool(wire.AppendBytes(dst, d.Text), d.IsText), d.Overwrites), d.Reject), d.Why)
			}
		}
		if math.Float64bits(r.Value) != math.Float64bits(before.Value) {
			dst[start] |= newValue
			dst = wire.AppendFloat(dst, r.Value)
		}
		before = r
	}
	return dst
}

// readReadings appends to a batch what appendReadings wrote.
func readReadings(batch []backend.Reading, device keys.Key, encoded []byte) ([]backend.Reading, error) {
	in, r := wire.NewReader(encoded), backend.Reading{Device: device}
	for in.Len() > 0 {
		changed := in.Byte()
		r.Time += in.Int()
		r.Line += int32(in.Int())
		if changed&newSensor != 0 {
			r.Table, r.Sensor = catalog.TableID(in.Uint()), in.Text()
		}
		if changed&newDetail != 0 {
			if r.Detail = nil; in.Bool() {
				r.Detail = &backend.Detail{Text: in.Text(), IsText: in.Bool(), Overwrites: in.Bool(), Reject: backend.RejectReason(in.Text()), Why: in.Text()}
			}
		}
		if changed&newValue != 0 {
			r.Value = in.Float()
		}
		batch = append(batch, r)
	}
	return batch, in.Err()
}
