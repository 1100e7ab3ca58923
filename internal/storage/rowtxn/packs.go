package rowtxn

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Rejected readings are rows to their users, and come in floods. So neighbouring rows of one sensor
// that arrive together are stored as one pack: a chain, under the last one's key, whose row is a
// block of them all. No other key lies among a pack's. Readers are shown its rows one by one, and
// the applier takes a row out of it before it touches that. No answer depends on how rows are packed.

// A pack ends at PackRows, or before a new text once its texts have packTextBytes.
const (
	PackRows      = 256
	packTextBytes = 16 << 10
)

// HasPacks reports whether a range that lists some tables may have packs of one.
func HasPacks(tables []catalog.TableID, table catalog.TableID) bool {
	return table < keyspace.PackBit && slices.Contains(tables, keyspace.PackMarker(table))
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

func (p *pack) add(time int64, datum types.Value) {
	var value float64
	if datum.Kind() != types.KindText {
		value = datum.Float()
	} else if position := slices.Index(p.texts, datum.Text()); position >= 0 {
		value = float64(position)
	} else {
		value, p.texts = float64(len(p.texts)), append(p.texts, datum.Text())
	}
	p.times, p.values = append(p.times, time), append(p.values, value)
}

// takes reports whether a reading may be added.
func (p *pack) takes(time int64, datum types.Value) bool {
	if count := len(p.times); count == PackRows || count > 0 && p.times[count-1] == time {
		return false
	}
	size := 0
	for _, text := range p.texts {
		size += len(text)
	}
	return size < packTextBytes || slices.Contains(p.texts, datum.Text())
}

// IsPack tells a pack by its first byte, which in a row counts its columns.
func IsPack(row []byte) bool { return len(row) > 0 && row[0] == 0 }

// HoldsPack reports whether a chain is a pack's. It may have a second version, which deletes all the rows.
func HoldsPack(chain *rows.Chain) bool {
	return len(chain.Versions) > 0 && IsPack(chain.Versions[0].Row)
}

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

// EachRow visits a device's stored row or, if that is a pack, each of its rows.
func EachRow(device keys.Key, stored []byte, visit func([]types.Value)) error {
	if !IsPack(stored) {
		in := wire.NewReader(stored)
		if row := types.ReadRow(&in, nil); in.Err() == nil {
			visit(row)
		}
		return in.Err()
	}
	var p pack
	err := p.decode(stored)
	for i := 0; i < len(p.times) && err == nil; i++ {
		visit(p.Row(device, p.sensor, p.times[i], p.value(i)))
	}
	return err
}

// unpacker shows packs as rows. It reuses its memory.
type unpacker struct {
	pack
	chain             rows.Chain
	key, row, encoded []byte
	prefixLength      int
	cells             []types.Value
}

// load reports whether a chain is a pack, and if so decodes it.
func (u *unpacker) load(encoded []byte) (bool, error) {
	if err := u.chain.Decode(encoded); err != nil || !HoldsPack(&u.chain) {
		return false, err
	}
	return true, u.decode(u.chain.Versions[0].Row)
}

// start readies the loaded pack, which lies under packKey, for keyAt and chainAt.
func (u *unpacker) start(packKey []byte) {
	device := keyspace.DeviceOfRow(packKey)
	u.prefixLength = keyspace.RowPrefixLength + len(device)
	u.key, u.cells = append(u.key[:0], packKey[:u.prefixLength]...), u.Row(device, u.sensor, 0, types.Null())
}

// keyAt returns the key of one of the rows. It is valid until the next call.
func (u *unpacker) keyAt(i int) []byte {
	u.key = command.AppendRejectedKey(u.key[:u.prefixLength], u.sensor, u.times[i], u.value(i))
	return u.key
}

// chainAt returns the chain of one of the rows. It is valid until the next call, or that of chainOf.
func (u *unpacker) chainAt(i int) []byte {
	u.cells[catalog.TimeColumn], u.cells[catalog.ValueColumn] = types.NewTimestamp(u.times[i]), u.value(i)
	u.row = types.AppendRow(u.row[:0], u.cells)
	return u.chainOf(u.row)
}

// chainOf returns the pack's chain with another row.
func (u *unpacker) chainOf(row []byte) []byte {
	u.chain.Versions[0].Row = row
	u.encoded = u.chain.Append(u.encoded[:0])
	return u.encoded
}

// firstFrom returns the position of the first row whose key is not below one.
func (u *unpacker) firstFrom(key []byte) int {
	return sort.Search(len(u.times), func(i int) bool { return bytes.Compare(u.keyAt(i), key) >= 0 })
}

// each visits the key and the chain of each row of the loaded pack, which lies under packKey, while
// visit returns true. It leaves out the keys below from.
func (u *unpacker) each(packKey, from []byte, visit func(key, chain []byte) bool) {
	u.start(packKey)
	for i := u.firstFrom(from); i < len(u.times); i++ {
		if !visit(u.keyAt(i), u.chainAt(i)) {
			return
		}
	}
}

// sensorEnd returns a key above those of all the packs that could hold a row. A scan that went further
// would step over every key that the device's later sensors have had deleted.
func sensorEnd(key []byte) []byte {
	length := keyspace.RowPrefixLength + len(keyspace.DeviceOfRow(key))
	// A row key starts with the sensor's name, and two zeros end that.
	if end := bytes.Index(key[length:], []byte{0, 0}); end >= 0 {
		length += end + 2
	}
	return keyspace.PrefixEnd(key[:length])
}

// Visit takes a key and its encoded chain, and returns false to stop.
type Visit = func(key, chain []byte) (bool, error)

// ScanPacked shows the rows from key from up to end of a table that has packs, one by one. The first key from end on may be that of a
// pack with earlier rows. If alike is set, it may be given the numbers of rows that follow the one just visited, and differ from it only in those.
func ScanPacked(stored func(from, end []byte, visit Visit) error, from, end []byte, visit Visit, alike func(times []int64, values []float64)) error {
	var u unpacker
	// An older overlay may hold a pack whose rows the disk has already. They are shown once.
	next := bytes.Clone(from)
	return stored(from, keyspace.PrefixEnd(from[:keyspace.RowPrefixLength]), func(key, chain []byte) (more bool, err error) {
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
			if u.start(key); alike == nil || len(u.texts) > 0 || bytes.Compare(key, end) >= 0 {
				u.each(key, next, show)
			} else if i := u.firstFrom(next); i < len(u.times) && show(u.keyAt(i), u.chainAt(i)) {
				alike(u.times[i+1:], u.values[i+1:])
				next = append(append(next[:0], key...), 0)
			}
		} else if err == nil {
			show(key, chain)
		}
		return more, err
	})
}

// UnpackAround splits the pack that has a key among its own, if one does. The key's row gets a chain
// to itself, and those on either side stay packed, so touching a row costs two more chains at most.
func UnpackAround(key []byte, stored Scan, set func(key string, chain []byte)) (err error) {
	var u unpacker
	scanErr := stored(key, sensorEnd(key), func(packKey, chain []byte) bool {
		var packed bool
		if packed, err = u.load(chain); packed && err == nil {
			u.split(packKey, key, func(key, chain []byte) { set(string(key), bytes.Clone(chain)) })
		}
		return false
	})
	return errors.Join(err, scanErr)
}

// split stores the pieces of the loaded pack, which lies under packKey, unless all its rows come after key.
func (u *unpacker) split(packKey, key []byte, store func(key, chain []byte)) {
	u.start(packKey)
	at := u.firstFrom(key)
	rest := at
	if at < len(u.times) && bytes.Equal(u.keyAt(at), key) {
		store(key, u.chainAt(at))
		rest++
	}
	if rest == 0 {
		return
	}
	var encoder block.Encoder
	for _, piece := range [...][2]int{{0, at}, {rest, len(u.times)}} {
		if first, end := piece[0], piece[1]; first < end {
			part := pack{Rejection: u.Rejection, sensor: u.sensor}
			for i := first; i < end; i++ {
				part.add(u.times[i], u.value(i))
			}
			store(u.keyAt(end-1), u.chainOf(part.encode(&encoder)))
		}
	}
}
