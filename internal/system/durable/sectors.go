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

// A read has met a bad sector if the disk refuses it sectorTries times, sectorPause apart, and reads something
// else between each two. A disk that is away for a while refuses that too. One that refuses reads at random, at
// whatever rate, does just that with a chance of about 1 in 4^sectorTries.
const sectorTries, sectorPause = 32, 10 * time.Millisecond

// A disk may work on a bad sector for seconds before it gives up. So slowTries are enough once they have taken slowLimit.
const slowTries, slowLimit = 5, time.Minute

// Open opens a file to read it. That and its reads fail as MarkBadSectors says.
func Open(disk vfs.FS, path string, damage error, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := Insist(disk, path, damage, func() (vfs.File, error) { return disk.Open(path, options...) })
	if err != nil {
		return nil, err
	}
	return MarkBadSectors(disk, path, file, damage), nil
}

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
	// The disk may take a long read in parts, and each has its own tries.
	for done := 0; ; {
		var refused bool
		n, err := Insist(f.disk, f.path, f.damage, func() (int, error) {
			n, err := f.File.ReadAt(data[done:], offset+int64(done))
			if refused = n > 0 && isMediumError(err); refused {
				return n, nil
			}
			return n, err
		})
		if done += n; !refused {
			return done, err
		}
	}
}

func (f sectorFile) Read(data []byte) (int, error) {
	return Insist(f.disk, f.path, f.damage, func() (int, error) {
		n, err := f.File.Read(data)
		if n > 0 && isMediumError(err) {
			// The next read meets the same sector.
			return n, nil
		}
		return n, err
	})
}

// Insist repeats a call that reads a file or its inode, while the disk refuses it. If that does not
// help, it fails with damage, or with a bare EIO if the rest of the disk fails too.
func Insist[T any](disk vfs.FS, path string, damage error, read func() (T, error)) (T, error) {
	result, err := read()
	if !isMediumError(err) {
		return result, err
	}
	var away error
	for tries, began := 1, time.Now(); tries < sectorTries && (tries < slowTries || time.Since(began) < slowLimit); tries++ {
		time.Sleep(sectorPause)
		if away == nil {
			away = ReadBack(disk, disk.PathJoin(disk.PathDir(path), "probe-"+rand.Text()))
		}
		if result, err = read(); !isMediumError(err) {
			return result, err
		}
	}
	if away != nil {
		// Neither cause is wrapped, since a caller may take a missing or short file for damage.
		return result, fmt.Errorf("%w: cannot read %s, and its disk fails a test too (%s)", syscall.EIO, path, away.Error())
	}
	return result, fmt.Errorf("%w: %w", damage, err)
}

// ReadBack tests a disk. It writes a new file, reads it from the disk, and deletes it.
func ReadBack(disk vfs.FS, path string) error {
	data := []byte(rand.Text())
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
	return err != nil && slices.ContainsFunc([]error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, errCorrupt}, func(known error) bool { return errors.Is(err, known) })
}

// IsFailing reports whether an error is that of a failing disk. A file system that has met one may turn read-only.
func IsFailing(err error) bool { return isMediumError(err) || errors.Is(err, syscall.EROFS) }
