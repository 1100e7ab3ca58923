//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

// readResident cannot tell the kernel's cache from the disk here.
func readResident(file vfs.File, data []byte, offset int64) (int, error) {
	return file.ReadAt(data, offset)
}
