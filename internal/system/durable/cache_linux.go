package durable

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// errCorrupt is what ext4, XFS and Btrfs return for a structure of theirs that makes no sense.
const errCorrupt = unix.EUCLEAN

// dropCache has the next read of a synced file go to the disk.
func dropCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // Not every file system has such a cache.
	}
}
