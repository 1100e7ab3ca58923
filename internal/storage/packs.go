package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Rejected readings are rows to their users, and come in floods. So neighbouring rows of one sensor
// that arrive together are stored as one pack: a chain, under the last one's key, whose row is a
// block of them all. No other key lies among a pack's. Readers are shown its rows one by one, and
// the applier unpacks it before it touches any. No answer depends on how rows are packed.

// A pack ends at either limit.
const (
	packRows      = 256
	packTextBytes = 16 << 10
)

// packMarker returns the number that a range lists among its tables once that table may have packs.
func packMarker(table catalog.TableID) catalog.TableID { return table | packBit }

const packBit = 1 << 30

func isPackMarker(table catalog.TableID) bool { return table/packBit == 1 }

func hasPacks(tables []catalog.TableID, table catalog.TableID) bool {
	return table < packBit && slices.Contains(tables, packMarker(table))
}

// pack is rejected readings of one sensor, with rising times.
type pack struct {
	command.Rejection
	sensor string
	times  []int64
	// values holds positions in texts, if there are any.
	values []float64
	texts  []string
}

// isPack tells a pack by its first byte, which in a row counts its columns.
func isPack(row []byte) bool { return len(row) > 0 && row[0] == 0 }

func (p *pack) encode(encoder *block.Encoder) []byte {
	row := wire.AppendBytes(wire.AppendBytes(wire.AppendInt([]byte{0}, p.Received), p.Reason), p.sensor)
	row = wire.AppendUint(row, len(p.texts))
	for _, text := range p.texts {
		row = wire.AppendBytes(row, text)
	}
	header, payload := encoder.Encode(nil, p.times, p.values)
	return header.In(payload).Append(wire.AppendInt(row, header.Last))
}

func (p *pack) decode(row []byte) error {
	in := wire.NewReader(row[1:])
	p.Received, p.Reason, p.sensor, p.texts = in.Int(), backend.RejectReason(in.Text()), in.Text(), p.texts[:0]
	for range in.Count() {
		p.texts = append(p.texts, in.Text())
	}
	b := block.Read(&in, in.Int(), new(block.Header))
	if err := in.Err(); err != nil {
		return err
	}
	p.times, p.values = slices.Grow(p.times[:0], int(b.Count))[:b.Count], slices.Grow(p.values[:0], int(b.Count))[:b.Count]
	b.DecodeTimes(0, p.times)
	b.DecodeValues(0, p.values)
	return nil
}

func (p *pack) value(i int) types.Value {
	if len(p.texts) == 0 {
		return types.NewFloat(p.values[i])
	}
	return types.NewText(p.texts[int(p.values[i])])
}

// unpacker shows packs as rows. It reuses its memory.
type unpacker struct {
	pack
	chain             rows.Chain
	key, row, encoded []byte
}

// load reports whether a chain is a pack, and if so decodes it.
func (u *unpacker) load(encoded []byte) (bool, error) {
	if err := u.chain.Decode(encoded); err != nil || !isPack(u.chain.At(noStamp)) {
		return false, err
	}
	return true, u.decode(u.chain.Versions[0].Row)
}

// each visits the key and the chain of each row of the loaded pack, which lies under packKey, while
// visit returns true. It leaves out the keys below from.
func (u *unpacker) each(packKey, from []byte, visit func(key, chain []byte) bool) {
	device := parseRowKey(packKey).device
	prefix := bytes.Clone(packKey[:rowPrefixLength+len(device)])
	row := u.Row(device, u.sensor, 0, types.Null())
	for i, time := range u.times {
		u.key = command.AppendRejectedKey(append(u.key[:0], prefix...), u.sensor, time, u.value(i))
		if bytes.Compare(u.key, from) < 0 {
			continue
		}
		row[catalog.TimeColumn], row[catalog.ValueColumn] = types.NewTimestamp(time), u.value(i)
		u.row = types.AppendRow(u.row[:0], row)
		u.chain.Versions[0].Row = u.row
		u.encoded = u.chain.Append(u.encoded[:0])
		if !visit(u.key, u.encoded) {
			return
		}
	}
}

// tableOfRow returns the table of a row's key, or of a bound on such keys.
func tableOfRow(key []byte) catalog.TableID {
	return catalog.TableID(binary.BigEndian.Uint32(key[shelfPrefixLength:]))
}

// scanPacked is scanChains for a table that has packs. The first key from end on may be that of a
// pack with earlier rows.
func (v *View) scanPacked(from, end []byte, visit func(key, chain []byte) (bool, error)) error {
	var u unpacker
	// An older overlay may hold a pack whose rows the disk has already. They are shown once.
	next := bytes.Clone(from)
	return v.scanStored(from, prefixEnd(from[:rowPrefixLength]), func(key, chain []byte) (more bool, err error) {
		show := func(key, chain []byte) bool {
			more = bytes.Compare(key, end) < 0
			if more {
				next = append(append(next[:0], key...), 0)
				more, err = visit(key, chain)
			}
			return more && err == nil
		}
		packed, err := u.load(chain)
		if packed && err == nil {
			more = true
			u.each(key, next, show)
		} else if err == nil {
			show(key, chain)
		}
		return more, err
	})
}

// unpackAround replaces the pack that has a key among its own, if one does, with its rows.
func (r *Range) unpackAround(key []byte) (err error) {
	var u unpacker
	deviceEnd := prefixEnd(key[:rowPrefixLength+len(parseRowKey(key).device)])
	scanErr := r.scanRaw(key, deviceEnd, func(packKey, chain []byte) bool {
		var packed bool
		packed, err = u.load(chain)
		if !packed || err != nil {
			return false
		}
		reaches := false
		u.each(packKey, nil, func(rowKey, row []byte) bool {
			reaches = reaches || bytes.Compare(rowKey, key) <= 0
			if reaches {
				r.rows.Set(string(rowKey), bytes.Clone(row))
			}
			return reaches
		})
		return false
	})
	return cmp.Or(err, scanErr)
}

// deviceRows returns the keys of the rows that some of a group's devices have in a table.
func (g *group) deviceRows(table catalog.TableID, first, last string) (from, end []byte) {
	prefix := slices.Clip(rowPrefix(g.shelf, table))
	return g.line.appendDevice(prefix, first), appendBound(prefix, g.line.device(last).Next())
}
