package storage

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/system/cpu"
	"shoal/internal/values/wire"
)

const recentName = "recent"

// maxOlderFiles bounds the files that a checkpoint refers to, beside its own.
const maxOlderFiles = 7

// checkpoint is where a range's memory was last saved. Each group starts a new chunk, and a chunk
// that an earlier file holds already is not written again but referred to.
type checkpoint struct {
	// file is 0 if the range has no devices.
	file   uint64
	change uint64
	// files holds the checkpoint's own, and those that it refers to.
	files map[uint64]fileUse
	// chunks is empty until the first save after a start, which therefore writes everything.
	chunks map[chunkID]chunkPlace
}

// fileUse is a file's size, and how much of that a checkpoint needs.
type fileUse struct{ bytes, used int64 }

// chunkID stands for a chunk's content. Two that differ have the same one with a chance of 1 in 2^96.
type chunkID struct {
	hash   uint64
	header [chunkHeaderLength]byte
}

type chunkPlace struct {
	file   uint64
	offset int64
}

func (c *checkpoint) bytes() (total int64) {
	for _, use := range c.files {
		total += use.bytes
	}
	return total
}

// worthKeeping lists the files that the next checkpoint may refer to. Giving up those that are mostly
// unused keeps the space that they waste in proportion.
func (c *checkpoint) worthKeeping() []uint64 {
	files := slices.DeleteFunc(slices.Sorted(maps.Keys(c.files)), func(file uint64) bool { return 2*c.files[file].used < c.files[file].bytes })
	slices.SortStableFunc(files, func(a, b uint64) int { return cmp.Compare(c.files[b].used, c.files[a].used) })
	return files[:min(len(files), maxOlderFiles)]
}

func (s *Store) checkpointDir() string { return s.options.FS.PathJoin(s.options.Dir, recentName) }

func (s *Store) checkpointPath(file uint64) string {
	return s.options.FS.PathJoin(s.checkpointDir(), fmt.Sprintf("%016x", file))
}

// writeCheckpoint writes what an image has and the old checkpoint lacks to a new file, and syncs it.
func (w *writer) writeCheckpoint(m *image, old checkpoint) (checkpoint, error) {
	if len(m.groups) == 0 {
		return checkpoint{change: m.change}, nil
	}
	c := checkpoint{file: w.store.lastID.Add(1), change: m.change, files: map[uint64]fileUse{}, chunks: make(map[chunkID]chunkPlace, len(old.chunks))}
	file, err := w.store.options.FS.Create(w.store.checkpointPath(c.file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return checkpoint{}, err
	}
	// Writing back as it goes keeps the last sync short, and with it those of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunkBytes})
	// The first error of out sticks until Flush.
	out, written, kept := bufio.NewWriterSize(file, 64<<10), int64(0), old.worthKeeping()
	task := w.store.upkeep()
	for encoder, more := (imageEncoder{image: m, byGroup: true}), true; more; {
		w.pace(task)
		w.buffer, more = encoder.appendRecords(startChunk(w.buffer), chunkBytes)
		chunk := finishChunk(w.buffer)
		id := chunkID{maphash.Bytes(w.seed, chunk), [chunkHeaderLength]byte(chunk)}
		place, found := old.chunks[id]
		if found && slices.Contains(kept, place.file) {
			c.files[place.file] = fileUse{old.files[place.file].bytes, c.files[place.file].used + int64(len(chunk))}
			chunk = finishChunk(wire.AppendUint(wire.AppendUint(append(startChunk(chunk), recordReference), place.file), uint64(place.offset)))
		} else {
			place = chunkPlace{c.file, written}
		}
		_, _ = out.Write(chunk)
		c.chunks[id], written = place, written+int64(len(chunk))
	}
	task.Pause()
	end := finishChunk(append(startChunk(w.buffer), recordEnd))
	_, _ = out.Write(end)
	written += int64(len(end))
	c.files[c.file] = fileUse{written, written}
	return c, errors.Join(out.Flush(), file.Sync(), file.Close())
}

// checkpointReader loads one checkpoint.
type checkpointReader struct {
	store   *Store
	decoder imageDecoder
	open    map[uint64]vfs.File
	files   map[uint64]fileUse
	chunk   []byte
}

// readCheckpoint returns a checkpoint's groups, and the files that they lie in.
func (s *Store) readCheckpoint(file uint64) (group.Index, map[uint64]fileUse, error) {
	r := checkpointReader{store: s, open: map[uint64]vfs.File{}, files: map[uint64]fileUse{}}
	if err := r.finish(file, r.readAll(file)); err != nil {
		return nil, nil, err
	}
	return r.decoder.finish(), r.files, nil
}

// checkFile checks the checksums of a file that should have some size.
func (s *Store) checkFile(file uint64, size int64, task *cpu.Task) (err error) {
	r := checkpointReader{store: s, open: map[uint64]vfs.File{}, files: map[uint64]fileUse{}}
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
	for place := (chunkPlace{file: file}); ; {
		in, err := r.readChunk(place)
		place.offset += int64(len(r.chunk))
		for err == nil && in.Len() > 0 {
			switch kind := in.Byte(); kind {
			case recordEnd:
				return nil
			case recordReference:
				older := chunkPlace{in.Uint(), int64(in.Uint())}
				if in.Err() != nil || older.file >= file {
					return wire.ErrMalformed
				}
				in, err = r.readChunk(older)
			default:
				r.decoder.readRecord(kind, &in)
			}
		}
		if err = errors.Join(err, in.Err()); err != nil {
			return err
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
	if length < chunkHeaderLength || int64(length) > r.files[at.file].bytes {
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
		r.files[number] = fileUse{bytes: info.Size()}
	}
	return file, err
}
