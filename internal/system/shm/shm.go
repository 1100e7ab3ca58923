// Package shm gives a data folder some memory that outlasts its process, though not its machine. Unlike a
// mapped file in the folder, storing to it never waits for a disk.
package shm

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Root is where Linux keeps shared memory.
const Root = "/dev/shm"

// Segment belongs to one goroutine at a time.
type Segment struct {
	// lock is the file once more. A mapping keeps its own open, and so locked, until Linux frees the memory of a process that has ended.
	file, lock *os.File
	data       []byte
}

// Open returns the segment of a folder as its last user left it. It deletes those of folders that no longer exist.
func Open(root, folder string) (*Segment, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	dir, err := privateDir(root)
	if err != nil {
		return nil, err
	}
	removeOrphans(dir)
	path, err := segmentPath(dir, folder)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &Segment{file: file}
	if err := s.attach(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), s.closeFiles())
	}
	return s, nil
}

// A folder whose escaped path is too long for a name has a hash of it for one. No escaped path has hashPrefix.
// A link with linkSuffix leads from there to the folder.
const hashPrefix, linkSuffix = "#", ".folder"

func segmentPath(dir, folder string) (string, error) {
	if name := url.PathEscape(folder); len(name) <= unix.NAME_MAX {
		return filepath.Join(dir, name), nil
	}
	path := filepath.Join(dir, fmt.Sprintf("%s%x", hashPrefix, sha256.Sum256([]byte(folder))))
	if err := os.Symlink(folder, path+linkSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return path, nil
}

// errOnDisk refuses a root whose files would outlast a reboot, and go back with an image of the disk.
var errOnDisk = errors.New("it is no tmpfs, but a folder on a disk")

func privateDir(root string) (string, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(root, &system); err != nil || system.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s: %w", root, cmp.Or(err, errOnDisk))
	}
	dir := filepath.Join(root, fmt.Sprint("shoal-", os.Geteuid()))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var info unix.Stat_t
	if err := unix.Lstat(dir, &info); err != nil || int(info.Uid) != os.Geteuid() || info.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return "", errors.Join(fmt.Errorf("%s is not a folder of this user alone", dir), err)
	}
	return dir, nil
}

// removeOrphans only saves space, so it ignores failures.
func removeOrphans(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		folder, _ := url.PathUnescape(entry.Name())
		if strings.HasPrefix(entry.Name(), hashPrefix) {
			folder = filepath.Join(dir, strings.TrimSuffix(entry.Name(), linkSuffix)+linkSuffix)
		}
		if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

func (s *Segment) attach() (err error) {
	if s.lock, err = os.Open(s.file.Name()); err != nil {
		return err
	}
	if err := unix.Flock(int(s.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return err
	}
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	return s.resize(max(int(info.Size()), os.Getpagesize()))
}

// Bytes is valid until Grow or Close.
func (s *Segment) Bytes() []byte { return s.data }

// Grow doubles the segment, with zeros. If it fails, nothing has changed.
func (s *Segment) Grow() error { return s.resize(2 * len(s.data)) }

func (s *Segment) resize(size int) error {
	// A store to a page for which there is no room would end the process.
	if err := unix.Fallocate(int(s.file.Fd()), 0, 0, int64(size)); err != nil {
		return err
	}
	data, err := unix.Mmap(int(s.file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	if s.data != nil {
		_ = unix.Munmap(s.data) // It fails only for what is not mapped.
	}
	s.data = data
	return nil
}

// Close leaves the bytes for the folder's next user.
func (s *Segment) Close() error { return errors.Join(unix.Munmap(s.data), s.closeFiles()) }

// closeFiles unlocks first, since a child that was just forked shares the lock until its exec.
func (s *Segment) closeFiles() error {
	return errors.Join(unix.Flock(int(s.lock.Fd()), unix.LOCK_UN), s.file.Close(), s.lock.Close())
}

// Detach is Close for bytes that may still be in use. Their addresses stay valid, as zeros that nobody shares.
func (s *Segment) Detach() error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&s.data[0]), uintptr(len(s.data)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANON)
	return errors.Join(err, s.closeFiles())
}
