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
	"io/fs"
	"path/filepath"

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
	path, err := f.currentPath()
	if err != nil {
		return nil, err
	}
	file, err := Open(f.FS, path, ErrDamaged)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	if string(data) == disowned {
		return nil, fmt.Errorf("%s: %w", f.Path, fs.ErrNotExist)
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
func (f File) Write(contents []byte) error { return f.replace(f.Encode(contents)) }

func (f File) replace(data []byte) error {
	staged := f.Path + ".new"
	file, err := f.FS.Create(staged, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", staged, err)
	}
	if err := f.moveIn(staged); err != nil {
		return err
	}
	return SyncDir(f.FS, f.FS.PathDir(f.Path))
}

// Remove durably deletes the file. One that has had a damaged inode is emptied, and so reads as damaged, since a repair may bring back its old contents.
func (f File) Remove() error {
	path, err := f.currentPath()
	if err == nil {
		path, err = UsablePath(f.FS, path)
	}
	if err != nil {
		return err
	}
	if path != f.Path {
		return f.replace(nil)
	}
	if err := f.FS.RemoveAll(f.Path); err != nil {
		return err
	}
	return SyncDir(f.FS, f.FS.PathDir(f.Path))
}

// MakeDirs durably makes a folder and those above it, unless it exists.
func MakeDirs(disk vfs.FS, dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := MakeDirs(disk, parent); err != nil {
		return err
	}
	return errors.Join(disk.MkdirAll(dir, 0o700), SyncDir(disk, parent))
}

// SyncDir makes the entries of a folder durable.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }
