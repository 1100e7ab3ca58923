package checkpoint

import (
	"bufio"
	"errors"
	"slices"
	"sync"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/chunks"
	"shoal/internal/storage/group"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// A save writes a group whole only if it must. Otherwise it refers to the chunks that older files have of the group, and adds
// an increment for each column that has gained readings or been sealed. Under one layout, columns do nothing else.
// The ranges that a split or a merge makes go on from the old ones' files, so several may share one.
//
// A range is written whole again once its chunks take about maxGrowth times as much as that would, or their files maxWaste times as
// much, or those are more than maxOlderFiles. That bounds the disk that they take, and the time that a start needs for them.
const maxOlderFiles, maxGrowth, maxWaste = 32, 2, 6

// checkpoint is where a range's memory was last saved.
type checkpoint struct {
	// file is 0 if the range has no devices.
	file   uint64
	change uint64
	// files holds the checkpoint's own, and those that it refers to.
	files  Sizes
	groups map[groupID]savedGroup
}

// Sizes holds those of some files, by number.
type Sizes map[uint64]int64

// Total adds them up.
func (f Sizes) Total() (bytes int64) {
	for _, size := range f {
		bytes += size
	}
	return bytes
}

// groupID changes with all that a group's record holds. It keeps no column alive.
type groupID struct {
	start  keys.Key
	layout weak.Pointer[group.Layout]
}

func (g *groupImage) id() groupID { return groupID{g.Start, weak.Make(g.layout)} }

// savedGroup is what some files hold of a group. It is immutable.
type savedGroup struct {
	// chunks has those of the whole group, and then those of its increments. They take bytes.
	chunks  []chunkPlace
	bytes   int64
	columns []savedColumn
}

type savedColumn struct{ newest, sealed series.Progress }

func savedColumns(columns []series.Snapshot) []savedColumn {
	saved := make([]savedColumn, len(columns))
	for i, column := range columns {
		saved[i] = savedColumn{column.Progress(), column.SealedTimes()}
	}
	return saved
}

func (g *savedGroup) add(place chunkPlace, bytes int) {
	g.chunks, g.bytes = append(g.chunks, place), g.bytes+int64(bytes)
}

// wholeBytes returns about what it would take to write the group whole.
func (g *groupImage) wholeBytes() int64 {
	const columnBytes = 16
	names := g.layout.Names
	return g.Bytes.Load() + int64(chunks.HeaderLength+2*len(g.Start)+len(names)*(2+len(names[0]))+len(g.columns)*columnBytes)
}

type chunkPlace struct {
	file   uint64
	offset int64
}

// continued returns the groups of an image that need only increments, and the files that those rest on.
func (c *checkpoint) continued(m *Image) (map[groupID]savedGroup, Sizes) {
	groups, files := map[groupID]savedGroup{}, Sizes{}
	if c.change < m.Erased {
		return nil, files
	}
	var wholeBytes, savedBytes int64
	var pacer cpu.Pacer
	for i := range m.groups {
		g := &m.groups[i]
		saved, found := c.groups[g.id()]
		for k := 0; found && k < len(g.columns); k++ {
			pacer.Step()
			found = g.columns[k].Continues(saved.columns[k].newest)
		}
		if !found {
			continue
		}
		groups[g.id()], wholeBytes, savedBytes = saved, wholeBytes+g.wholeBytes(), savedBytes+saved.bytes
		for _, place := range saved.chunks {
			files[place.file] = c.files[place.file]
		}
	}
	// Each range has its own limit, so that those which were loaded together are not written together for ever.
	early := wholeBytes / 32 * int64(m.ID*7%16)
	if len(files) > maxOlderFiles || savedBytes+early > maxGrowth*wholeBytes || files.Total() > maxWaste*wholeBytes {
		return nil, Sizes{}
	}
	return groups, files
}

// fileWriter writes one file.
type fileWriter struct {
	*Folder
	pace  func()
	image *Image
	// The first error of out sticks until Flush.
	out *bufio.Writer
	// next is the place of the next chunk.
	next chunkPlace

	incrementer *series.Incrementer
	increment   []byte
}

// incrementerPool keeps their memory, which may be many megabytes, while saves follow each other.
var incrementerPool = sync.Pool{New: func() any { return new(series.Incrementer) }}

// writeCheckpoint writes what an image has and the old checkpoint lacks to a new file, and syncs it.
func (w *Folder) writeCheckpoint(m *Image, old checkpoint, pace, pause func()) (checkpoint, error) {
	if len(m.groups) == 0 {
		return checkpoint{change: m.change}, nil
	}
	continued, files := old.continued(m)
	c := checkpoint{file: w.number(), change: m.change, files: files, groups: make(map[groupID]savedGroup, len(m.groups))}
	file, err := w.fs.Create(w.Path(c.file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return checkpoint{}, err
	}
	// Writing back as it goes keeps the last sync short, and with it those of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunks.Bytes})
	f := fileWriter{Folder: w, pace: pace, image: m, out: bufio.NewWriterSize(file, 64<<10), next: chunkPlace{file: c.file}}
	f.incrementer = incrementerPool.Get().(*series.Incrementer)
	defer incrementerPool.Put(f.incrementer)
	for i := range m.groups {
		g := &m.groups[i]
		if saved, found := continued[g.id()]; found {
			c.groups[g.id()] = f.writeIncrements(g, saved)
		} else {
			c.groups[g.id()] = f.writeWhole(i)
		}
	}
	f.writeChunk(append(chunks.Start(w.buffer), RecordEnd))
	c.files[c.file] = f.next.offset
	pause()
	return c, errors.Join(f.out.Flush(), file.Sync(), file.Close())
}

// writeChunk finishes and writes a chunk, and keeps its memory for the next.
func (f *fileWriter) writeChunk(chunk []byte) chunkPlace {
	place := f.next
	_, _ = f.out.Write(chunks.Finish(chunk))
	f.buffer, f.next.offset = chunk, f.next.offset+int64(len(chunk))
	return place
}

func (f *fileWriter) writeWhole(position int) (saved savedGroup) {
	for encoder, more := (Encoder{groups: f.image.groups[position:][:1], oldest: f.image.oldest}), true; more; {
		f.pace()
		f.buffer, more = encoder.AppendRecords(chunks.Start(f.buffer), chunks.Bytes)
		saved.add(f.writeChunk(f.buffer), len(f.buffer))
	}
	saved.columns = savedColumns(f.image.groups[position].columns)
	return saved
}

func (f *fileWriter) writeIncrements(g *groupImage, old savedGroup) savedGroup {
	for _, place := range old.chunks {
		f.writeChunk(wire.AppendUint(wire.AppendUint(append(chunks.Start(f.buffer), recordReference), place.file), uint64(place.offset)))
	}
	saved, chunk := savedGroup{slices.Clip(old.chunks), old.bytes, savedColumns(g.columns)}, chunks.Start(f.buffer)
	for i, column := range g.columns {
		f.pace()
		resealed := !slices.Equal(saved.columns[i].sealed, old.columns[i].sealed)
		if resealed {
			f.increment = column.AppendSealed(f.increment[:0])
			chunk = wire.AppendBytes(wire.AppendUint(append(chunk, recordResealed), i), f.increment)
		}
		// An increment also says which blocks a seal has let go.
		if resealed || !slices.Equal(saved.columns[i].newest, old.columns[i].newest) {
			f.increment = f.incrementer.AppendIncrement(f.increment[:0], column, old.columns[i].newest, f.image.oldest, f.pace)
			chunk = wire.AppendBytes(wire.AppendUint(append(chunk, RecordIncrement), i), f.increment)
		}
		if len(chunk) >= chunks.Bytes || i == len(g.columns)-1 && len(chunk) > chunks.HeaderLength {
			saved.add(f.writeChunk(chunk), len(chunk))
			chunk = chunks.Start(chunk)
		}
	}
	return saved
}
