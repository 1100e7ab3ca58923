package durable

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A read has met a bad sector if the disk refuses it sectorTries times, sectorPause apart, and
// reads something else between each two. A disk that is away for a while refuses that too.
const sectorTries, sectorPause = 5, 50 * time.Millisecond

// MarkBadSectors wraps the file at a path, so that its reads fail with damage where they meet a bad sector.
// A disk reports one with an error, and not with wrong bytes. While the whole disk fails, they fail with a bare EIO.
func MarkBadSectors(disk vfs.FS, path string, file vfs.File, damage error) vfs.File {
	return sectorFile{file, disk, path, damage}
}

type sectorFile struct {
	vfs.File
	disk   vfs.FS
	path   string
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
	var away error
	for range sectorTries - 1 {
		time.Sleep(sectorPause)
		if away == nil {
			away = readBack(f.disk, f.disk.PathDir(f.path))
		}
		if n, err = read(); !isMediumError(err) {
			return n, err
		}
	}
	if away != nil {
		// Neither cause is wrapped, since a caller may take a missing or short file for damage.
		return n, fmt.Errorf("%w: cannot read %s, and its disk fails a test too (%s)", syscall.EIO, f.path, away.Error())
	}
	return n, fmt.Errorf("%w: %w", f.damage, err)
}

// readBack writes a new file in a folder, and reads it from the disk.
func readBack(disk vfs.FS, dir string) error {
	path, data := disk.PathJoin(dir, "probe-"+rand.Text()), []byte(rand.Text())
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = disk.Remove(path) }() // It is tiny, and nothing looks for it.
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if file, err = disk.Open(path); err != nil {
		return err
	}
	dropCache(file)
	_, err = file.ReadAt(data, 0)
	return errors.Join(err, file.Close())
}

// isMediumError knows how disks, and file systems that keep checksums, refuse to read.
func isMediumError(err error) bool {
	return err != nil && slices.ContainsFunc([]error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG}, func(known error) bool { return errors.Is(err, known) })
}
