package segment

import (
	"encoding/binary"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
)

// An id that a cluster has given up must never return, so a restore gives each file a new one. That keeps the first originBytes.
const originBytes = 10

// Origin is the same for segments that differ only in their ids.
type Origin [originBytes]byte

// Origin returns that of a segment.
func (id ID) Origin() Origin { return Origin(id[:originBytes]) }

// Sibling returns a new id of the same Origin.
func (id ID) Sibling() ID {
	sibling := NewID()
	copy(sibling[:], id[:originBytes])
	return sibling
}

// Relabel gives some frames of a sibling, which have passed CheckFrames, the checksums of this file.
func (r Ref) Relabel(frames []byte, offset int64) {
	for frame := range slices.Chunk(frames, FrameBytes) {
		n := len(frame) - sumBytes
		binary.LittleEndian.PutUint32(frame[n:], r.ID.checksum(offset/FrameBytes, offset+int64(len(frame)) == r.Bytes, frame[:n]))
		offset += FrameBytes
	}
}

// TransferBytes is how much of a file is copied at once.
const TransferBytes = 256 * FrameBytes

// EachTransfer visits a whole segment in order, while it reads up to so many pieces ahead.
func EachTransfer(source Source, ref Ref, ahead int, visit func(frames []byte) error) (err error) {
	type piece struct {
		frames []byte
		read   chan error
	}
	var queue []piece
	var offset int64
	start := func(memory []byte) {
		size := int(min(TransferBytes, ref.Bytes-offset))
		p, at := piece{slices.Grow(memory[:0], size)[:size], make(chan error, 1)}, offset
		queue, offset = append(queue, p), offset+TransferBytes
		go func() { p.read <- source.ReadFrames(ref, p.frames, at) }()
	}
	for offset < ref.Bytes && len(queue) <= ahead {
		start(nil)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if failure := <-queue[0].read; err == nil {
			err = failure
		}
		if err == nil {
			err = visit(queue[0].frames)
		}
		if err == nil && offset < ref.Bytes {
			start(queue[0].frames)
		}
	}
	return err
}

// Memory is a Source of one segment.
type Memory []byte

// ReadFrames implements Source.
func (m Memory) ReadFrames(ref Ref, frames []byte, offset int64) error {
	copy(frames, m[min(offset, int64(len(m))):])
	return ref.CheckFrames(frames, offset)
}

// EverySensor reports whether each of a part's sensors passes a test, with the times of its first and last readings.
func (f Files) EverySensor(part Part, passes func(sensor string, device keys.Key, times scan.Window) bool) (bool, error) {
	x, err := f.index(part.Ref)
	if err != nil {
		return false, err
	}
	for _, r := range x.runs {
		if r.first >= part.Span.End || r.last < part.Span.Start {
			continue
		}
		t, err := f.topTable(part.Ref, &r, false)
		if err != nil {
			return false, err
		}
		for i, device := range t.devices {
			if part.Span.Contains(device) && !passes(r.sensor, device, scan.Window{From: t.rows[t.starts[i]].FirstTime, To: t.rows[t.starts[i+1]-1].LastTime}) {
				return false, nil
			}
		}
	}
	return true, nil
}
