package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// SizeByPlace divides Size's bytes into recent readings, and the rows and history on disk. Any goroutine may call it.
func (r *Range) SizeByPlace() (recentBytes, diskBytes int64) {
	diskBytes = r.pebbleBytes.Load()
	return r.Size().Bytes - diskBytes, diskBytes
}

// unsyncedFS is the disk of a volatile store.
type unsyncedFS struct{ vfs.FS }

func (f unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return unsyncedFile{file}, err
}

func (f unsyncedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	return unsyncedFile{dir}, err
}

func (f unsyncedFS) Unwrap() vfs.FS { return f.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return true, nil }
