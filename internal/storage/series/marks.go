package series

import (
	"bytes"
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
	b.encoded = wire.AppendInt(append(wire.AppendUint(b.encoded, m.stamp-b.last.stamp), m.slot), m.time-b.last.time)
	b.last = m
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
		for in := wire.NewReader(m.encoded); in.Len() > 0; {
			next = mark{next.stamp + topology.Stamp(in.Uint()), in.Byte() % slots, next.time + in.Int()}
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
