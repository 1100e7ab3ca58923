package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

const (
	anchorVersion = 1
	// anchorBytes is within one sector, so that a write is whole or absent.
	anchorBytes       = 64
	anchorHeaderBytes = 4 + 4 + 1
)

// Anchor is a small file, apart from a log, that holds a note of how far the log went. It is written
// in place after each batch has been synced, so it is never ahead of a log that has forgotten nothing.
//
// An anchor that is missing, damaged or behind proves nothing. It belongs to one goroutine at a time.
type Anchor struct {
	file   vfs.File
	path   string
	synced bool
}

// ReadAnchor returns the note in an anchor, or nil if there is no sound one.
func ReadAnchor(disk vfs.FS, path string) ([]byte, error) {
	file, err := durable.Open(disk, path, errDamaged)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); errors.Is(err, errDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(data) != anchorBytes || binary.LittleEndian.Uint32(data) != checksum(0, data[4:]) {
		return nil, nil
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != anchorVersion {
		return nil, fmt.Errorf("%s has anchor format %d, and this program knows only format %d; run a newer shoal", path, version, anchorVersion)
	}
	note, length := data[anchorHeaderBytes:], int(data[anchorHeaderBytes-1])
	if length == 0 || length > len(note) {
		return nil, nil
	}
	return note[:length], nil
}

// OpenAnchor opens an anchor for writing, and creates it if need be. It keeps the note that is there.
// If synced is not set, a power cut may leave the anchor behind.
func OpenAnchor(disk vfs.FS, path string, synced bool) (*Anchor, error) {
	note, err := ReadAnchor(disk, path)
	if err != nil {
		return nil, err
	}
	var file vfs.File
	if note == nil {
		file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	a := &Anchor{file: file, path: path, synced: synced}
	if err := errors.Join(a.Write(note), durable.SyncDir(disk, disk.PathDir(path))); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Write replaces the note.
func (a *Anchor) Write(note []byte) error {
	var data [anchorBytes]byte
	if copy(data[anchorHeaderBytes:], note) < len(note) {
		return fmt.Errorf("a note of %d bytes is too large for an anchor", len(note))
	}
	data[anchorHeaderBytes-1] = byte(len(note))
	binary.LittleEndian.PutUint32(data[4:], anchorVersion)
	binary.LittleEndian.PutUint32(data[:], checksum(0, data[4:]))
	_, err := a.file.WriteAt(data[:], 0)
	if err == nil && a.synced {
		err = a.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("writing the anchor %s: %w", a.path, err)
	}
	return nil
}

// Close closes the file.
func (a *Anchor) Close() error { return a.file.Close() }
