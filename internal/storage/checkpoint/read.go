package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// fileReader loads one checkpoint.
type fileReader struct {
	folder  *Folder
	decoder Decoder
	open    map[uint64]vfs.File
	files   Sizes
	chunk   []byte
	// saved is by group. mixed says that some chunk is of several, as in the first release.
	saved []savedGroup
	mixed bool
}

// Loaded is a checkpoint's groups, and the files that they lie in.
type Loaded struct {
	newest uint64
	Groups group.Index
	Files  Sizes
	// saved is by group, and lacks their columns. It is nil if no save can refer to the chunks.
	saved []savedGroup
}

// Read loads the checkpoint in a file, for readers at or above oldest.
func (w *Folder) Read(file uint64, oldest topology.Stamp) (Loaded, error) {
	r := fileReader{folder: w, open: map[uint64]vfs.File{}, files: Sizes{}}
	r.decoder.oldest = oldest
	err := r.readAll(file)
	groups := r.decoder.Finish()
	if err := r.finish(file, cmp.Or(err, r.decoder.err)); err != nil {
		return Loaded{}, err
	}
	if r.mixed || r.decoder.reordered {
		r.saved = nil
	}
	return Loaded{file, groups, r.files, r.saved}, nil
}

// checkFile checks the checksums of a file that should have some size.
func (w *Folder) checkFile(file uint64, size int64, pace func() bool) (err error) {
	r := fileReader{folder: w, open: map[uint64]vfs.File{}, files: Sizes{}}
	for place := (chunkPlace{file: file}); place.offset < size && err == nil && pace(); place.offset += int64(len(r.chunk)) {
		_, err = r.readChunk(place)
	}
	return r.finish(file, err)
}

// finish closes the reader's files, and returns the error to report for the reading of one.
func (r *fileReader) finish(file uint64, err error) error {
	for _, opened := range r.open {
		err = errors.Join(err, opened.Close())
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: it, or a file that it refers to, is missing or cut short", disk.ErrDamaged)
	}
	if err != nil {
		return fmt.Errorf("checkpoint %s: %w", r.folder.Path(file), err)
	}
	return nil
}

func (r *fileReader) readAll(file uint64) error {
	for next := (chunkPlace{file: file}); ; {
		place, first := next, true
		in, err := r.readChunk(place)
		next.offset += int64(len(r.chunk))
		for err == nil && in.Len() > 0 {
			kind := in.Byte()
			r.mixed = r.mixed || !first && (kind == RecordEnd || kind == recordReference || kind == recordGroup)
			switch kind {
			case RecordEnd:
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
			r.decoder.ReadRecord(kind, &in)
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
func (r *fileReader) readChunk(at chunkPlace) (wire.Reader, error) {
	file, err := r.openFile(at.file)
	if err != nil {
		return wire.Reader{}, err
	}
	var header [chunks.HeaderLength]byte
	if _, err := file.ReadAt(header[:], at.offset); err != nil {
		return wire.Reader{}, err
	}
	length := chunks.Length(header[:])
	if length < chunks.HeaderLength || int64(length) > r.files[at.file] {
		return wire.Reader{}, fmt.Errorf("%w: a chunk has an impossible length", disk.ErrDamaged)
	}
	r.chunk = slices.Grow(r.chunk[:0], length)[:length]
	if n, err := file.ReadAt(r.chunk, at.offset); n < length {
		return wire.Reader{}, err
	}
	return chunks.Open(r.chunk)
}

func (r *fileReader) openFile(number uint64) (vfs.File, error) {
	if file := r.open[number]; file != nil {
		return file, nil
	}
	file, err := disk.SectorFS{FS: r.folder.fs}.Open(r.folder.Path(number))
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
