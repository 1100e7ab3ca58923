package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// sectorFS marks a bad sector as ErrDamaged.
type sectorFS struct{ vfs.FS }

func (f sectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return durable.MarkBadSectors(f.FS, name, file, ErrDamaged), nil
}

func (f sectorFS) Unwrap() vfs.FS { return f.FS }
