// Package chunks frames checkpoint files, snapshots and pieces of history. A chunk is a checksum, a length, the format's
// version and then its body.
package chunks

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"shoal/internal/storage/disk"
	"shoal/internal/values/wire"
)

const (
	// HeaderLength is what comes before the body.
	HeaderLength = 4 + 4 + 1
	// Bytes is the size after which a chunk takes no more records.
	Bytes = 1 << 20
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

// Start starts a chunk in the memory of buffer.
func Start(buffer []byte) []byte {
	return append(buffer[:0], 0, 0, 0, 0, 0, 0, 0, 0, disk.FormatVersion)
}

// Finish fills in the header.
func Finish(chunk []byte) []byte {
	binary.LittleEndian.PutUint32(chunk[4:], uint32(len(chunk)))
	binary.LittleEndian.PutUint32(chunk, checksum(chunk[4:]))
	return chunk
}

// Length returns the whole length of the chunk that has the given header.
func Length(header []byte) int { return int(binary.LittleEndian.Uint32(header[4:])) }

// Open checks a chunk, and returns a reader of its body.
func Open(chunk []byte) (wire.Reader, error) {
	if len(chunk) < HeaderLength || binary.LittleEndian.Uint32(chunk) != checksum(chunk[4:]) {
		return wire.Reader{}, fmt.Errorf("%w: a chunk fails its checksum", disk.ErrDamaged)
	}
	return wire.NewReader(chunk[HeaderLength:]), disk.CheckFormat("a chunk of range data", chunk[HeaderLength-1])
}
