package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// sectorFS marks a bad sector as ErrDamaged.
type sectorFS struct{ vfs.FS }

func (f sectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return durable.Open(f.FS, name, ErrDamaged, options...)
}

func (f sectorFS) Stat(name string) (vfs.FileInfo, error) {
	return durable.Insist(f.FS, name, ErrDamaged, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

func (f sectorFS) Unwrap() vfs.FS { return f.FS }
