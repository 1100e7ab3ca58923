package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// checkpointReader loads one checkpoint.
type checkpointReader struct {
	store   *Store
	decoder imageDecoder
	open    map[uint64]vfs.File
	files   fileSizes
	chunk   []byte
	// saved is by group. mixed says that some chunk is of several, as in the first release.
	saved []savedGroup
	mixed bool
}

// loadedCheckpoint is a checkpoint's groups, and the files that they lie in.
type loadedCheckpoint struct {
	groups group.Index
	files  fileSizes
	// saved is by group, and lacks their columns. It is nil if no save can refer to the chunks.
	saved []savedGroup
}

// checkpoint returns what the next save goes on from, given an image of the groups as they were loaded.
func (l *loadedCheckpoint) checkpoint(file uint64, m *image) checkpoint {
	c := checkpoint{file, m.change, l.files, map[groupID]savedGroup{}}
	for i, saved := range l.saved {
		saved.columns = savedColumns(m.groups[i].columns)
		c.groups[m.groups[i].id()] = saved
	}
	return c
}

func (s *Store) readCheckpoint(file uint64, oldest topology.Stamp) (loadedCheckpoint, error) {
	r := checkpointReader{store: s, open: map[uint64]vfs.File{}, files: fileSizes{}}
	r.decoder.oldest = oldest
	err := r.readAll(file)
	groups := r.decoder.finish()
	if err := r.finish(file, cmp.Or(err, r.decoder.err)); err != nil {
		return loadedCheckpoint{}, err
	}
	if r.mixed {
		r.saved = nil
	}
	return loadedCheckpoint{groups, r.files, r.saved}, nil
}

// checkFile checks the checksums of a file that should have some size.
func (s *Store) checkFile(file uint64, size int64, task *cpu.Task) (err error) {
	r := checkpointReader{store: s, open: map[uint64]vfs.File{}, files: fileSizes{}}
	for place := (chunkPlace{file: file}); place.offset < size && err == nil; place.offset += int64(len(r.chunk)) {
		yield(task)
		_, err = r.readChunk(place)
	}
	return r.finish(file, err)
}

// finish closes the reader's files, and returns the error to report for the reading of one.
func (r *checkpointReader) finish(file uint64, err error) error {
	for _, opened := range r.open {
		err = errors.Join(err, opened.Close())
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: it, or a file that it refers to, is missing or cut short", ErrDamaged)
	}
	if err != nil {
		return fmt.Errorf("checkpoint %s: %w", r.store.checkpointPath(file), err)
	}
	return nil
}

func (r *checkpointReader) readAll(file uint64) error {
	for next := (chunkPlace{file: file}); ; {
		place, first := next, true
		in, err := r.readChunk(place)
		next.offset += int64(len(r.chunk))
		for err == nil && in.Len() > 0 {
			kind := in.Byte()
			r.mixed = r.mixed || !first && (kind == recordEnd || kind == recordReference || kind == recordGroup)
			switch kind {
			case recordEnd:
				return nil
			case recordReference:
				if place = (chunkPlace{in.Uint(), int64(in.Uint())}); in.Err() != nil || place.file >= file {
					return wire.ErrMalformed
				}
				in, err = r.readChunk(place)
				continue
			case recordGroup:
				r.saved = append(r.saved, savedGroup{})
			}
			r.decoder.readRecord(kind, &in)
			first = false
		}
		if err = errors.Join(err, in.Err()); err != nil {
			return err
		}
		if !first {
			r.saved[len(r.saved)-1].add(place, len(r.chunk))
		}
	}
}

// readChunk returns the body of a chunk, which is valid until the next call.
func (r *checkpointReader) readChunk(at chunkPlace) (wire.Reader, error) {
	file, err := r.openFile(at.file)
	if err != nil {
		return wire.Reader{}, err
	}
	var header [chunkHeaderLength]byte
	if _, err := file.ReadAt(header[:], at.offset); err != nil {
		return wire.Reader{}, err
	}
	length := chunkLength(header[:])
	if length < chunkHeaderLength || int64(length) > r.files[at.file] {
		return wire.Reader{}, fmt.Errorf("%w: a chunk has an impossible length", ErrDamaged)
	}
	r.chunk = slices.Grow(r.chunk[:0], length)[:length]
	if n, err := file.ReadAt(r.chunk, at.offset); n < length {
		return wire.Reader{}, err
	}
	return openChunk(r.chunk)
}

func (r *checkpointReader) openFile(number uint64) (vfs.File, error) {
	if file := r.open[number]; file != nil {
		return file, nil
	}
	file, err := disk.SectorFS{FS: r.store.options.FS}.Open(r.store.checkpointPath(number))
	if err != nil {
		return nil, err
	}
	r.open[number] = file
	info, err := file.Stat()
	if err == nil {
		r.files[number] = info.Size()
	}
	return file, err
}
