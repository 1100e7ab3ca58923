// Package segment reads and writes sealed segments: immutable, checksummed files of one table's readings, by sensor
// name and time, with neighbouring devices side by side and with summaries by hour and by day.
//
// A run is one sensor name of up to 128 devices of a line. Its readings lie in chunks, by hour and then by device.
// A cell summarizes a fixed stretch of time. A device's day has cells of a few minutes, and a run has totals: cells of all its devices together.
// After all the chunks and their cells come the totals, each run's table of chunks, each run's table of days, and the index of runs.
// docs/internals/formats/segments.md specifies the bytes.
//
// The package knows nothing of ranges, stamps or where files are.
package segment

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"shoal/internal/values/wire"
)

// ErrDamaged means that a copy of a segment fails its checksum, or is cut short. Another copy may be sound.
var ErrDamaged = errors.New("a copy of a segment is damaged")

// ID names a segment's content, in any cluster, backup or bucket.
type ID [16]byte

// NewID returns one that no other segment has.
func NewID() (id ID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// A file is cut into frames, each of which ends with a checksum of its bytes, its place, the id and whether it is the
// last. So whoever holds some frames can check them alone. Offsets within a segment do not count the checksums.
const (
	// FrameBytes is the size of every frame but the last.
	FrameBytes   = 4 << 10
	sumBytes     = 4
	payloadBytes = FrameBytes - sumBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (id *ID) checksum(frame int64, last bool, payload []byte) uint32 {
	place := uint64(frame) << 1
	if last {
		place++
	}
	return crc32.Update(uint32(mix(mix(binary.LittleEndian.Uint64(id[:])+place)^binary.LittleEndian.Uint64(id[8:]))), castagnoli, payload)
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Bin says where a segment lies: in one of the catalog's archives, or else with its range's voters.
type Bin uint32

const firstArchiveBin Bin = 1 << 31

// ArchiveBin returns the bin whose holder is one of the catalog's archives.
func ArchiveBin(archive int) Bin { return firstArchiveBin + Bin(archive) }

// Archive undoes ArchiveBin.
func (b Bin) Archive() int { return int(b - firstArchiveBin) }

// IsArchive reports whether the bin lies in a bucket, and not on nodes.
func (b Bin) IsArchive() bool { return b >= firstArchiveBin }

// Ref is all that is needed to read a segment.
type Ref struct {
	ID ID
	// Bytes is the size of the file.
	Bytes int64
	// Bin is for the Source, and no part of the file.
	Bin Bin
}

// Append encodes the Ref.
func (r Ref) Append(dst []byte) []byte {
	return wire.AppendUint(wire.AppendInt(append(dst, r.ID[:]...), r.Bytes), r.Bin)
}

// ReadRef undoes Ref.Append.
func ReadRef(in *wire.Reader) (r Ref) {
	copy(r.ID[:], in.Take(len(r.ID)))
	r.Bytes, r.Bin = in.Int(), Bin(in.Uint())
	return r
}

func (r Ref) payloadBytes() int64 { return r.Bytes - (r.Bytes+FrameBytes-1)/FrameBytes*sumBytes }

// CheckFrames checks some whole frames of the file, which start at an offset.
func (r Ref) CheckFrames(frames []byte, offset int64) error {
	if end := offset + int64(len(frames)); offset%FrameBytes != 0 || end > r.Bytes || end < r.Bytes && end%FrameBytes != 0 {
		return fmt.Errorf("segment %s has no frames from %d to %d", r.ID, offset, end)
	}
	for frame := range slices.Chunk(frames, FrameBytes) {
		n := len(frame) - sumBytes
		if n <= 0 || binary.LittleEndian.Uint32(frame[n:]) != r.ID.checksum(offset/FrameBytes, offset+int64(len(frame)) == r.Bytes, frame[:n]) {
			return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, r.ID, offset)
		}
		offset += FrameBytes
	}
	return nil
}

// Source has the bytes of segments. Any goroutine may use it.
type Source interface {
	// ReadFrames fills frames with those from an offset on, which have passed Ref.CheckFrames.
	ReadFrames(ref Ref, frames []byte, offset int64) error
}

// extent is some bytes of a segment.
type extent struct{ offset, size int64 }

func (e extent) end() int64 { return e.offset + e.size }

// framesOf returns the offsets in the file between which an extent's frames lie.
func (r Ref) framesOf(e extent) (from, to int64) {
	return min(max(e.offset, 0)/payloadBytes*FrameBytes, r.Bytes), min((max(e.end(), 0)+payloadBytes-1)/payloadBytes*FrameBytes, r.Bytes)
}

// read returns an extent's bytes, and the memory that they lie in, which is buffer's if that is large enough.
func read(source Source, ref Ref, e extent, buffer []byte) (data, memory []byte, _ error) {
	if e.offset < 0 || e.size < 0 || e.size > ref.payloadBytes()-e.offset {
		return nil, buffer, errMalformed(ref)
	}
	from, to := ref.framesOf(e)
	first, size := from/FrameBytes, to-from
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	if err := source.ReadFrames(ref, buffer, first*FrameBytes); err != nil {
		return nil, buffer, err
	}
	for i := 1; i*FrameBytes < len(buffer); i++ {
		copy(buffer[i*payloadBytes:], buffer[i*FrameBytes:min(i*FrameBytes+payloadBytes, len(buffer))])
	}
	return buffer[e.offset-first*payloadBytes:][:e.size], buffer, nil
}

// frameWriter cuts what it is given into frames. Its first error sticks.
type frameWriter struct {
	out io.Writer
	id  ID
	// offset counts the bytes given. pending holds finished frames, and then the one that is being filled.
	offset  int64
	pending []byte
	err     error
}

// write returns where the data lies.
func (w *frameWriter) write(data []byte) extent {
	const flushBytes = 64 * FrameBytes
	at := extent{w.offset, int64(len(data))}
	for len(data) > 0 {
		// A full frame is finished only once it is known not to be the last.
		if len(w.pending)%FrameBytes == payloadBytes {
			if w.endFrame(false); len(w.pending) >= flushBytes {
				w.flush()
			}
		}
		n := min(len(data), payloadBytes-len(w.pending)%FrameBytes)
		w.pending, w.offset, data = append(w.pending, data[:n]...), w.offset+int64(n), data[n:]
	}
	return at
}

func (w *frameWriter) endFrame(last bool) {
	payload := w.pending[len(w.pending)/FrameBytes*FrameBytes:]
	w.pending = binary.LittleEndian.AppendUint32(w.pending, w.id.checksum((w.offset-1)/payloadBytes, last, payload))
}

func (w *frameWriter) flush() {
	if w.err == nil {
		_, w.err = w.out.Write(w.pending)
	}
	w.pending = w.pending[:0]
}

// finish must follow some write.
func (w *frameWriter) finish() (Ref, error) {
	w.endFrame(true)
	w.flush()
	return Ref{ID: w.id, Bytes: w.offset + (w.offset+payloadBytes-1)/payloadBytes*sumBytes}, w.err
}
