package series

import (
	"bytes"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Append appends the snapshot's stored form, for readers at or above oldest. It
// leaves out the blocks that went to the archive.
func (s Snapshot) Append(dst []byte, oldest topology.Stamp) []byte {
	var time int64
	appendTime := func(next int64) {
		dst, time = wire.AppendInt(dst, next-time), next
	}
	dst = wire.AppendUint(dst, len(s.archived))
	for slot := range Slot(len(s.archived)) {
		blocks := s.staying(slot)
		dst = wire.AppendBool(dst, s.archived[slot] != never)
		if s.archived[slot] != never {
			rollup := s.rollupOf(slot)
			appendTime(s.archived[slot])
			dst = block.AppendSummary(dst, &rollup)
		}
		dst = wire.AppendUint(dst, len(blocks))
		for i := range blocks {
			appendTime(blocks[i].Last)
			dst = s.block(&blocks[i]).Append(dst)
		}
	}
	needed := after(s.marks, oldest)
	dst = wire.AppendUint(dst, len(needed))
	for _, fold := range needed {
		dst = wire.AppendBytes(wire.AppendUint(dst, fold.newest), fold.encoded)
	}
	dst = wire.AppendUint(dst, s.filled)
	var stamp topology.Stamp
	for i, slot := range s.log.slots[:s.filled] {
		appendTime(s.log.time(i))
		dst = wire.AppendUint(append(wire.AppendFloat(dst, s.log.value(i)), slot), s.log.stamp(i)-stamp)
		stamp = s.log.stamp(i)
	}
	return dst
}

// Read makes a column from what Snapshot.Append wrote. It returns nil if in fails.
func (w *Writer) Read(in *wire.Reader, phase uint8) *Column {
	var time int64
	readTime := func() int64 {
		time += in.Int()
		return time
	}
	w.next.reset(nil, nil)
	var h block.Header
	for range in.Count() {
		archived, rollup := int64(never), scan.Summary{}
		if in.Bool() {
			archived = readTime()
			rollup = block.ReadSummary(in, archived)
		}
		for range in.Count() {
			w.next.add(block.Read(in, readTime(), &h))
		}
		w.next.endSlot(archived, &rollup)
	}
	for range in.Count() {
		w.next.marks = append(w.next.marks, marks{topology.Stamp(in.Uint()), bytes.Clone(in.Bytes())})
	}
	count := in.Count()
	tail := logIn(newBody(logWords(logForm{}, count)), logForm{})
	var stamp topology.Stamp
	for range count {
		p, slot := point{readTime(), in.Float()}, in.Byte()
		stamp += topology.Stamp(in.Uint())
		tail.add(slot%slots, p, stamp)
	}
	if len(w.next.archived) > slots {
		in.Fail()
	}
	if in.Err() != nil {
		return nil
	}
	return w.restore(phase, &tail, nil)
}
