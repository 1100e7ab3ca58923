package durable

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A read that the disk refuses sectorTries times, sectorPause apart, has met a bad sector.
const sectorTries, sectorPause = 3, 100 * time.Millisecond

// MarkBadSectors returns a file whose reads fail with damage where they meet a bad sector. A disk reports one
// with an error, and not with wrong bytes.
func MarkBadSectors(file vfs.File, damage error) vfs.File { return sectorFile{file, damage} }

type sectorFile struct {
	vfs.File
	damage error
}

func (f sectorFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if isMediumError(err) {
		return f.reread(func() (int, error) { return f.File.ReadAt(data, offset) })
	}
	return n, err
}

func (f sectorFile) Read(data []byte) (int, error) {
	n, err := f.File.Read(data)
	switch {
	case !isMediumError(err):
		return n, err
	case n > 0:
		// The next read meets the same sector.
		return n, nil
	}
	return f.reread(func() (int, error) { return f.File.Read(data) })
}

func (f sectorFile) reread(read func() (int, error)) (n int, err error) {
	for range sectorTries - 1 {
		time.Sleep(sectorPause)
		if n, err = read(); !isMediumError(err) {
			return n, err
		}
	}
	return n, fmt.Errorf("%w: %w", f.damage, err)
}

// isMediumError knows how disks, and file systems that keep checksums, refuse to read.
func isMediumError(err error) bool {
	return err != nil && slices.ContainsFunc([]error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG}, func(known error) bool { return errors.Is(err, known) })
}
