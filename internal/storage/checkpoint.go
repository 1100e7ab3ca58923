package storage

import (
	"maps"
	"weak"

	"bufio"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/group"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const recentName = "recent"

// A save writes a group whole only if it must. Otherwise it refers to the chunks that older files have of the group, and adds
// an increment for each column that has gained readings. That is right because, under one layout, columns do nothing else.
//
// Everything is written whole again once those files are more than maxOlderFiles, or take maxGrowth times as much as
// the groups did whole. That bounds the disk that they take, and the time that a start needs for them.
const maxOlderFiles, maxGrowth = 32, 2

// checkpoint is where a range's memory was last saved.
type checkpoint struct {
	// file is 0 if the range has no devices.
	file   uint64
	change uint64
	// files holds the checkpoint's own, and those that it refers to.
	files fileSizes
	// groups is empty until the first save after a start, which therefore writes everything.
	groups map[groupID]savedGroup
}

type fileSizes map[uint64]int64

func (f fileSizes) total() (bytes int64) {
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
	// chunks has those of the whole group, which took wholeBytes, and then those of its increments.
	chunks     []chunkPlace
	wholeBytes int64
	// progress is by column.
	progress []series.Progress
}

type chunkPlace struct {
	file   uint64
	offset int64
}

func (s *Store) checkpointDir() string { return s.options.FS.PathJoin(s.options.Dir, recentName) }

func (s *Store) checkpointPath(file uint64) string {
	return s.options.FS.PathJoin(s.checkpointDir(), fmt.Sprintf("%016x", file))
}

// continued returns the groups of an image that need only increments, and the files that those rest on.
func (c *checkpoint) continued(m *image) (map[groupID]savedGroup, fileSizes) {
	groups, files, wholeBytes := map[groupID]savedGroup{}, fileSizes{}, int64(0)
	var pacer cpu.Pacer
	for i := range m.groups {
		g := &m.groups[i]
		saved, found := c.groups[g.id()]
		for k := 0; found && k < len(g.columns); k++ {
			pacer.Step()
			found = g.columns[k].Continues(saved.progress[k])
		}
		if !found {
			continue
		}
		groups[g.id()], wholeBytes = saved, wholeBytes+saved.wholeBytes
		for _, place := range saved.chunks {
			files[place.file] = c.files[place.file]
		}
	}
	if len(files) > maxOlderFiles || files.total() > maxGrowth*wholeBytes {
		return nil, fileSizes{}
	}
	return groups, files
}

// inheritCheckpoints gives the checkpoint of each range that has ended to one that has its groups, so that a
// merge writes none of them again. A file still belongs to one range.
func (w *writer) inheritCheckpoints(ids []topology.RangeID, final map[topology.RangeID]*image) {
	for _, ended := range ids {
		if final[ended] != nil {
			continue
		}
		left := w.checkpoints[ended]
		isLeft := func(g groupImage) bool { return left.groups[g.id()].chunks != nil }
		heir := slices.IndexFunc(ids, func(id topology.RangeID) bool {
			return final[id] != nil && slices.ContainsFunc(final[id].groups, isLeft)
		})
		if heir < 0 {
			continue
		}
		both := w.checkpoints[ids[heir]]
		both.files, both.groups = joinMaps(left.files, both.files), joinMaps(left.groups, both.groups)
		w.checkpoints[ids[heir]] = both
		delete(w.checkpoints, ended)
	}
}

func joinMaps[M ~map[K]V, K comparable, V any](first, second M) M {
	both := maps.Clone(first)
	maps.Copy(both, second)
	return both
}

// checkpointWriter writes one file.
type checkpointWriter struct {
	*writer
	task  *cpu.Task
	image *image
	// The first error of out sticks until Flush.
	out *bufio.Writer
	// next is the place of the next chunk.
	next chunkPlace

	incrementer series.Incrementer
	increment   []byte
}

// writeCheckpoint writes what an image has and the old checkpoint lacks to a new file, and syncs it.
func (w *writer) writeCheckpoint(m *image, old checkpoint) (checkpoint, error) {
	if len(m.groups) == 0 {
		return checkpoint{change: m.change}, nil
	}
	continued, files := old.continued(m)
	c := checkpoint{file: w.store.lastID.Add(1), change: m.change, files: files, groups: make(map[groupID]savedGroup, len(m.groups))}
	file, err := w.store.options.FS.Create(w.store.checkpointPath(c.file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return checkpoint{}, err
	}
	// Writing back as it goes keeps the last sync short, and with it those of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunkBytes})
	f := checkpointWriter{writer: w, task: w.store.upkeep(), image: m, out: bufio.NewWriterSize(file, 64<<10), next: chunkPlace{file: c.file}}
	for i := range m.groups {
		g := &m.groups[i]
		if saved, found := continued[g.id()]; found {
			c.groups[g.id()] = f.writeIncrements(g, saved)
		} else {
			c.groups[g.id()] = f.writeWhole(i)
		}
	}
	f.task.Pause()
	f.writeChunk(append(startChunk(w.buffer), recordEnd))
	c.files[c.file] = f.next.offset
	return c, errors.Join(f.out.Flush(), file.Sync(), file.Close())
}

// writeChunk finishes and writes a chunk, and keeps its memory for the next.
func (f *checkpointWriter) writeChunk(chunk []byte) chunkPlace {
	place := f.next
	_, _ = f.out.Write(finishChunk(chunk))
	f.buffer, f.next.offset = chunk, f.next.offset+int64(len(chunk))
	return place
}

func (f *checkpointWriter) writeWhole(position int) (saved savedGroup) {
	start := f.next.offset
	for encoder, more := (imageEncoder{groups: f.image.groups[position:][:1], oldest: f.image.keepFrom()}), true; more; {
		f.pace(f.task)
		f.buffer, more = encoder.appendRecords(startChunk(f.buffer), chunkBytes)
		saved.chunks = append(saved.chunks, f.writeChunk(f.buffer))
	}
	for _, column := range f.image.groups[position].columns {
		saved.progress = append(saved.progress, column.Progress())
	}
	saved.wholeBytes = f.next.offset - start
	return saved
}

func (f *checkpointWriter) writeIncrements(g *groupImage, old savedGroup) savedGroup {
	for _, place := range old.chunks {
		f.writeChunk(wire.AppendUint(wire.AppendUint(append(startChunk(f.buffer), recordReference), place.file), uint64(place.offset)))
	}
	saved, chunk := savedGroup{slices.Clip(old.chunks), old.wholeBytes, make([]series.Progress, len(g.columns))}, startChunk(f.buffer)
	for i, column := range g.columns {
		f.pace(f.task)
		if saved.progress[i] = column.Progress(); !slices.Equal(saved.progress[i], old.progress[i]) {
			f.increment = f.incrementer.AppendIncrement(f.increment[:0], column, old.progress[i], f.image.keepFrom())
			chunk = wire.AppendBytes(wire.AppendUint(append(chunk, recordIncrement), i), f.increment)
		}
		if len(chunk) >= chunkBytes || i == len(g.columns)-1 && len(chunk) > chunkHeaderLength {
			saved.chunks, chunk = append(saved.chunks, f.writeChunk(chunk)), startChunk(chunk)
		}
	}
	return saved
}
