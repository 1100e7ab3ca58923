package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

const (
	magic         = "SHOALLOG"
	formatVersion = 1

	segmentSuffix = ".log"
	draftSuffix   = ".tmp"
	sealSuffix    = ".seal"
	spareSuffix   = ".spare"
	damagedSuffix = ".damaged"

	// Every version starts with the magic, the version and their checksum.
	preambleBytes      = len(magic) + 4 + 4
	segmentHeaderBytes = preambleBytes + 8 + 4 + 3*8 + 4
	batchHeaderBytes   = 8 + 4 + 4 + 4

	maxBatchBytes   = 1 << 30
	maxScratchBytes = 4 << 20
	maxSpares       = 4
	pageBytes       = 4 << 10
)

// errDamaged marks a flaw that a crash cannot have caused.
var errDamaged = errors.New("damaged")

func checksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, crc32.MakeTable(crc32.Castagnoli), data)
}

// endsInChecksum reports whether data's last four bytes are the checksum of the rest.
func endsInChecksum(seed uint32, data []byte) bool {
	body := len(data) - 4
	return binary.LittleEndian.Uint32(data[body:]) == checksum(seed, data[:body])
}

type segmentHeader struct {
	first    Position
	salt     uint32
	identity segmentIdentity
}

func (h segmentHeader) append(dst []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(append(dst, magic...), formatVersion)
	dst = binary.LittleEndian.AppendUint32(dst, checksum(0, dst[start:]))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(h.first))
	dst = binary.LittleEndian.AppendUint32(dst, h.salt)
	dst = binary.LittleEndian.AppendUint64(dst, h.identity.inode)
	dst = binary.LittleEndian.AppendUint64(dst, h.identity.seal.Inode)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(h.identity.seal.Changed))
	return binary.LittleEndian.AppendUint32(dst, checksum(0, dst[start+preambleBytes:]))
}

func readSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < preambleBytes || string(data[:len(magic)]) != magic || !endsInChecksum(0, data[:preambleBytes]) {
		return segmentHeader{}, fmt.Errorf("its preamble is %w", errDamaged)
	}
	if version := binary.LittleEndian.Uint32(data[len(magic):]); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("it has log format %d, and this program knows only format %d; run a newer shoal", version, formatVersion)
	}
	if len(data) < segmentHeaderBytes || !endsInChecksum(0, data[preambleBytes:segmentHeaderBytes]) {
		return segmentHeader{}, fmt.Errorf("its header is %w", errDamaged)
	}
	fields := data[preambleBytes:]
	return segmentHeader{
		first: Position(binary.LittleEndian.Uint64(fields)),
		salt:  binary.LittleEndian.Uint32(fields[8:]),
		identity: segmentIdentity{
			inode: binary.LittleEndian.Uint64(fields[12:]),
			seal: FileIdentity{
				Inode:   binary.LittleEndian.Uint64(fields[20:]),
				Changed: int64(binary.LittleEndian.Uint64(fields[28:])),
			},
		},
	}, nil
}

func appendBatch(dst []byte, salt uint32, position Position, payload []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(position))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(payload)))
	dst = binary.LittleEndian.AppendUint32(dst, checksum(salt, payload))
	dst = binary.LittleEndian.AppendUint32(dst, checksum(salt, dst[start:]))
	return append(dst, payload...)
}

// readBatch returns the payload of the batch that data starts with, if that
// batch is whole and has the given position.
func readBatch(data []byte, salt uint32, position Position) ([]byte, bool) {
	if len(data) < batchHeaderBytes || Position(binary.LittleEndian.Uint64(data)) != position ||
		!endsInChecksum(salt, data[:batchHeaderBytes]) {
		return nil, false
	}
	length, rest := int(binary.LittleEndian.Uint32(data[8:])), data[batchHeaderBytes:]
	if length > len(rest) || checksum(salt, rest[:length]) != binary.LittleEndian.Uint32(data[12:]) {
		return nil, false
	}
	return rest[:length], true
}

// holdsBatchAfter reports whether the header of a later batch lies anywhere in
// data. If one does, the batch at position had been synced, and was not torn.
func holdsBatchAfter(data []byte, salt uint32, position Position) bool {
	limit := position + Position(len(data))
	for ; len(data) >= batchHeaderBytes; data = data[1:] {
		found := Position(binary.LittleEndian.Uint64(data))
		if position < found && found <= limit && endsInChecksum(salt, data[:batchHeaderBytes]) {
			return true
		}
	}
	return false
}
