package command

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Rejection is what a Reject says of all its readings. Their tables are those of rejected readings.
type Rejection struct {
	Reason backend.RejectReason
	// Received is when they arrived. A row that arrived before Cutoff is hidden, and is replaced.
	Received, Cutoff int64
	// Since is a stamp from after they arrived. A row that has been deleted after it is not added, so no
	// repeat of the command undoes a deletion. It is 0 in the commands of older programs.
	Since topology.Stamp
	Guard Guard
}

// RejectLifetime is how far past its Since a Reject may be stamped, which is about 30 s. Ranges
// remember the deletion of a rejected reading for as long.
const RejectLifetime topology.Stamp = 30_000

// Encode appends a Reject command to dst. The readings are as for EncodeWrite.
func (r Rejection) Encode(dst []byte, readings []backend.Reading) []byte {
	dst = wire.AppendInt(wire.AppendInt(wire.AppendBytes(append(dst, formatVersion, byte(Reject)), r.Reason), r.Received), r.Cutoff)
	return EncodeWrite(dst, Terms{Since: r.Since, Guard: r.Guard}, readings)
}

// DecodeRejection reads a Reject, and resets readings to those that it holds.
func DecodeRejection(command []byte, readings *Envelope) (Rejection, error) {
	in := wire.NewReader(command[2:])
	r := Rejection{Reason: backend.RejectReason(in.Text()), Received: in.Int(), Cutoff: in.Int()}
	if err := in.Err(); err != nil {
		return r, err
	}
	err := readings.Reset(in.Take(in.Len()))
	r.Since, r.Guard = readings.Since, readings.Guard
	return r, err
}

// Row returns the row of one reading.
func (r Rejection) Row(device keys.Key, sensor string, time int64, value types.Value) []types.Value {
	plant, line, name := device.Names()
	return []types.Value{
		types.NewText(plant), types.NewText(line), types.NewText(name), types.NewText(sensor),
		types.NewTimestamp(time), value, types.NewText(string(r.Reason)), types.NewTimestamp(r.Received),
	}
}

// AppendRejectedKey appends the row key of a rejected reading, as catalog.Table.Key makes it.
func AppendRejectedKey(dst []byte, sensor string, time int64, value types.Value) []byte {
	return types.AppendKey(types.AppendKey(types.AppendKey(dst, types.NewText(sensor)), types.NewTimestamp(time)), value)
}

// Datum returns a value of the current run as its table's column holds it.
func (e *Envelope) Datum(runs *Runs, value float64) types.Value {
	if !e.HoldsText(runs.Sensors[runs.Sensor].Table) {
		return types.NewFloat(value)
	}
	text, _ := e.Text(value)
	return types.NewText(string(text))
}

// EncodeUnreject appends an Unreject command to dst.
func EncodeUnreject(dst []byte, since topology.Stamp, guard Guard, readings []backend.Reading) []byte {
	kindAt := len(dst) + 1
	dst = Rejection{Since: since, Guard: guard}.Encode(dst, readings)
	dst[kindAt] = byte(Unreject)
	return dst
}
