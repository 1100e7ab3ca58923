// Package changelog lays out the log of a table's changes, from which its feed is read.
//
// The log is a hidden table of rows under the devices that changed. So it is saved, split, merged and sent with its range,
// and a read of some plants finds only theirs. An entry's key is its commit's stamp and then the row's key. A commit that
// leaves an intent has no stamp yet, so it leaves a notice under stamp 0, which says all that the entry will.
//
// The applier stores an entry before it deletes the notice. So one scan of a device finds one of them, or both.
package changelog

import (
	"encoding/binary"

	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Pending stands for the stamp in a notice's key.
const Pending topology.Stamp = 0

const stampBytes = 8

// Key returns the row key of an entry or a notice.
func Key(stamp topology.Stamp, row string) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, stampBytes), uint64(stamp))) + row
}

// ParseKey undoes Key.
func ParseKey(key string) (_ topology.Stamp, row string, _ error) {
	if len(key) < stampBytes {
		return 0, "", wire.ErrMalformed
	}
	return topology.Stamp(binary.BigEndian.Uint64([]byte(key[:stampBytes]))), key[stampBytes:], nil
}

// Entry is a row before and after a stamp. Either is empty if there was none.
type Entry struct{ Old, New []byte }

// Encode returns a row of two values, so that an ordinary commit can delete it.
func (e Entry) Encode() []byte {
	return types.AppendRow(nil, []types.Value{types.NewText(string(e.Old)), types.NewText(string(e.New))})
}

// DecodeEntry reads what Encode wrote. The result aliases it.
func DecodeEntry(encoded []byte) (Entry, error) {
	in := wire.NewReader(encoded)
	text := func() []byte {
		if types.Kind(in.Byte()) != types.KindText {
			in.Fail()
		}
		return in.Bytes()
	}
	if in.Uint() != 2 {
		in.Fail()
	}
	e := Entry{Old: text(), New: text()}
	return e, in.End()
}

// Notice is the entry that an intent will make if it commits.
type Notice struct {
	Request command.Request
	// Stamp is the intent's.
	Stamp topology.Stamp
	Entry
}

// Encode returns the notice's row.
func (n Notice) Encode() []byte {
	return append(wire.AppendUint(n.Request.Append(nil), n.Stamp), n.Entry.Encode()...)
}

// DecodeNotice reads what Encode wrote. The result aliases it.
func DecodeNotice(encoded []byte) (n Notice, err error) {
	in := wire.NewReader(encoded)
	n.Request, n.Stamp = command.ReadRequest(&in), topology.Stamp(in.Uint())
	n.Entry, err = DecodeEntry(in.Take(in.Len()))
	return n, err
}

// Commits reports whether a decision makes the notice an entry. As with an intent, one that is not older than the commit is a stray repeat.
func (n Notice) Commits(decision command.Decision) bool {
	return decision.Outcome == command.Committed && n.Stamp < decision.Stamp
}
