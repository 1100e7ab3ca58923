package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readResident is ReadAt from the kernel's cache. Where that cannot be told from the disk, it reads both.
func readResident(file vfs.File, data []byte, offset int64) (int, error) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		n, err := unix.Preadv2(int(fd), [][]byte{data}, offset, unix.RWF_NOWAIT)
		if err == nil && n == len(data) {
			return n, nil
		} else if err == nil || errors.Is(err, unix.EAGAIN) {
			return 0, errNotResident
		}
	}
	return file.ReadAt(data, offset)
}
