package series

import (
	"bytes"
	"encoding/binary"
	"iter"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// marks keeps the stamps of readings that one fold took from the log. A reader below
// a reading's stamp must not see it, nor anything later of the same slot. So a
// slot's visible readings are those before some time, wherever they now lie.
type marks struct {
	newest  topology.Stamp
	encoded []byte
}

// isShort reports whether each tile has a copy of its own, which spares the collector an object.
func (m marks) isShort() bool { return len(m.encoded) <= 256 }

const usualMarkBytes = 5

type mark struct {
	stamp topology.Stamp
	slot  Slot
	time  int64
}

// marksBuilder encodes marks, which must come in stamp order.
type marksBuilder struct {
	last    mark
	encoded []byte
}

func (b *marksBuilder) add(m mark) {
	if len(b.encoded) > 0 && m.stamp == b.last.stamp && m.slot == b.last.slot {
		return
	}
	b.encoded = m.appendAfter(b.encoded, b.last)
	b.last = m
}

// addLog adds the marks of a log's entries whose stamps are above oldest.
func (b *marksBuilder) addLog(l *log, oldest topology.Stamp) {
	encoded, last := b.encoded, b.last
	for i := l.through(oldest, len(l.slots)); i < len(l.slots); i++ {
		switch m := (mark{l.stamp(i), l.slots[i], l.time(i)}); {
		case m.stamp != last.stamp:
			encoded, last = m.appendAfter(encoded, last), m
		case m.slot != last.slot:
			encoded, last = wire.AppendVarying(append(encoded, 0, m.slot), m.time-last.time), m
		}
	}
	b.encoded, b.last = encoded, last
}

func (m mark) appendAfter(dst []byte, last mark) []byte {
	return wire.AppendVarying(append(wire.AppendUint(dst, m.stamp-last.stamp), m.slot), m.time-last.time)
}

// finish appends what was added to all, and resets the builder.
func (b *marksBuilder) finish(all []marks) []marks {
	if len(b.encoded) > 0 {
		all = append(all, marks{b.last.stamp, bytes.Clone(b.encoded)})
	}
	*b = marksBuilder{encoded: b.encoded[:0]}
	return all
}

func (m marks) all() iter.Seq[mark] {
	return func(yield func(mark) bool) {
		var next mark
		for rest := m.encoded; len(rest) > 0; {
			var elapsed uint32
			length := uint(wire.NotShort)
			if len(rest) >= 6 && rest[0] == 0 {
				elapsed, length = wire.ShortUint(binary.LittleEndian.Uint32(rest[2:]))
			}
			if length != wire.NotShort {
				next.slot, next.time, rest = rest[1]%slots, next.time+(int64(elapsed>>1)^-int64(elapsed&1)), rest[2+length:]
			} else {
				in := wire.NewReader(rest)
				next = mark{next.stamp + topology.Stamp(in.Uint()), in.Byte() % slots, next.time + in.Int()}
				rest = rest[len(rest)-in.Len():]
			}
			if !yield(next) {
				return
			}
		}
	}
}

// after returns the marks that matter to a reader at stamp.
func after(all []marks, stamp topology.Stamp) []marks {
	first := len(all)
	for first > 0 && all[first-1].newest > stamp {
		first--
	}
	return all[first:]
}
