package spool

import (
	"crypto/rand"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is where spools are kept. The zero Disk keeps them in memory.
type Disk struct {
	FS  vfs.FS
	Dir string
	// Full, if set, reports whether the disk should be given no more.
	Full func() bool
}

// HasRoom reports whether the disk may be given more.
func (d Disk) HasRoom() bool { return d.Full == nil || !d.Full() }

// Create makes a file that has no name, so that not even a crash leaves it behind.
func (d Disk) Create() (*File, error) {
	if d.FS == nil {
		d.FS = vfs.NewMem()
	}
	path := d.FS.PathJoin(d.Dir, "spool-"+rand.Text())
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, explain(err)
	}
	if err := d.FS.Remove(path); err != nil {
		return nil, explain(errors.Join(err, file.Close()))
	}
	return &File{file: file}, nil
}

// File is a temporary file that gives back what was written to it, or fails. It is never synced, so
// the kernel reports no write that fails, and a failing disk may later give zeros. It belongs to one goroutine.
type File struct {
	file vfs.File
	size int64
	// sums has the checksum of each block. The last may be short.
	sums    []uint32
	scratch []byte
}

const blockBytes, blocksPerRead = 4 << 10, 16

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errChanged = errors.New("the disk gave back other bytes than it was given")
)

// Write appends. After a failure, only what earlier calls wrote can be read, and nothing more may be written.
func (f *File) Write(data []byte) (int, error) {
	// A vfs.File may change what it is given, so the sums come first.
	whole := int(f.size / blockBytes)
	sums := slices.Clone(f.sums[whole:])
	for rest, used := data, int(f.size%blockBytes); len(rest) > 0; used = 0 {
		if used == 0 {
			sums = append(sums, 0)
		}
		n := min(len(rest), blockBytes-used)
		sums[len(sums)-1], rest = crc32.Update(sums[len(sums)-1], castagnoli, rest[:n]), rest[n:]
	}
	if _, err := f.file.Write(data); err != nil {
		return 0, err
	}
	f.sums, f.size = append(f.sums[:whole], sums...), f.size+int64(len(data))
	return len(data), nil
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(into []byte, offset int64) (n int, _ error) {
	for at := offset; n < len(into); at = offset + int64(n) {
		if at >= f.size {
			return n, io.EOF
		}
		first, end := at/blockBytes, (offset+int64(len(into))+blockBytes-1)/blockBytes
		blocks, err := f.readBlocks(first, min(end, first+blocksPerRead))
		if err != nil {
			return n, err
		}
		n += copy(into[n:], blocks[at%blockBytes:])
	}
	return n, nil
}

func (f *File) readBlocks(first, end int64) ([]byte, error) {
	length := int(min(end*blockBytes, f.size) - first*blockBytes)
	f.scratch = slices.Grow(f.scratch[:0], length)[:length]
	if n, err := f.file.ReadAt(f.scratch, first*blockBytes); n < length && errors.Is(err, io.EOF) {
		return nil, errChanged
	} else if n < length {
		return nil, err
	}
	for block := range slices.Chunk(f.scratch, blockBytes) {
		if crc32.Checksum(block, castagnoli) != f.sums[first] {
			return nil, errChanged
		}
		first++
	}
	return f.scratch, nil
}

// Close frees the file's space.
func (f *File) Close() { _ = f.file.Close() } // Nothing in it is needed any more.
