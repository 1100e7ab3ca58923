// Package durable keeps small files that are replaced whole.
//
// After a crash a file holds either its old or its new contents. Each file carries
// a format version and a checksum, which docs/internals/formats/node.md describes. One
// goroutine at a time may write a given file.
package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that a file does not match its checksum, or has a bad sector.
var ErrDamaged = errors.New("the file is damaged")

const headerBytes = 8

// File is one such file.
type File struct {
	FS   vfs.FS
	Path string
	// Version is the format that this program writes, and the newest that it reads.
	Version uint32
}

// Read returns the contents, or an error that wraps fs.ErrNotExist or ErrDamaged.
func (f File) Read() ([]byte, error) {
	file, err := Open(f.FS, f.Path, ErrDamaged)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	contents, _, err := f.Decode(data)
	return contents, err
}

// Decode returns the contents and the version that a file's bytes have. It needs no FS.
func (f File) Decode(data []byte) (contents []byte, version uint32, _ error) {
	if len(data) < headerBytes || binary.LittleEndian.Uint32(data) != checksum(data[4:]) {
		return nil, 0, fmt.Errorf("%s: %w", f.Path, ErrDamaged)
	}
	if version = binary.LittleEndian.Uint32(data[4:]); version > f.Version {
		return nil, 0, fmt.Errorf("%s has format version %d, and this program reads up to %d; run a newer shoal", f.Path, version, f.Version)
	}
	return data[headerBytes:], version, nil
}

// Encode returns the bytes that Write would write.
func (f File) Encode(contents []byte) []byte {
	data := append(make([]byte, headerBytes, headerBytes+len(contents)), contents...)
	binary.LittleEndian.PutUint32(data[4:], f.Version)
	binary.LittleEndian.PutUint32(data, checksum(data[4:]))
	return data
}

// Write replaces the contents, and returns once they are durable.
func (f File) Write(contents []byte) error {
	staged := f.Path + ".new"
	file, err := f.FS.Create(staged, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(f.Encode(contents))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", staged, err)
	}
	if err := f.FS.Rename(staged, f.Path); err != nil {
		return err
	}
	return SyncDir(f.FS, f.FS.PathDir(f.Path))
}

// Remove durably deletes the file.
func (f File) Remove() error {
	if err := f.FS.RemoveAll(f.Path); err != nil {
		return err
	}
	return SyncDir(f.FS, f.FS.PathDir(f.Path))
}

// SyncDir makes the entries of a folder durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }
