package bench

import (
	"encoding/binary"
	"errors"

	"shoal/internal/tools/bench/check"
)

// entry says that a write is about to be sent, or has been acknowledged.
type entry struct {
	check.Write
	Acknowledged bool
}

// The low bits of a packed entry's source.
const (
	entryOrders = 1 << iota
	entryAcknowledged
	entryFlagBits = iota
)

// packEntries keeps a round small, since every client reads the entries of all. Each is two varints:
// its source with its flags, and how far its state is from that of the last entry of its kind.
func packEntries(entries []entry) (packed []byte) {
	var states [2]int64
	for _, e := range entries {
		head := uint64(e.Source) << entryFlagBits
		if e.Orders {
			head |= entryOrders
		}
		if e.Acknowledged {
			head |= entryAcknowledged
		}
		state := &states[head&entryOrders]
		packed, *state = binary.AppendVarint(binary.AppendUvarint(packed, head), e.State-*state), e.State
	}
	return packed
}

func unpackEntries(packed []byte, visit func(entry)) error {
	var states [2]int64
	for len(packed) > 0 {
		head, headSize := binary.Uvarint(packed)
		change, changeSize := binary.Varint(packed[max(headSize, 0):])
		if headSize <= 0 || changeSize <= 0 {
			return errors.New("its list of writes is damaged")
		}
		packed = packed[headSize+changeSize:]
		states[head&entryOrders] += change
		write := check.Write{Orders: head&entryOrders != 0, Source: int(head >> entryFlagBits), State: states[head&entryOrders]}
		visit(entry{Write: write, Acknowledged: head&entryAcknowledged != 0})
	}
	return nil
}
