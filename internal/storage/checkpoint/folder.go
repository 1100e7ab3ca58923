// Package checkpoint saves ranges' recent readings to files, and loads them again. A snapshot has the same records.
package checkpoint

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
	"shoal/internal/values/topology"
)

// FolderName is that of the folder within a store's.
const FolderName = "recent"

// Folder is a store's checkpoints. Any goroutine may read files. One at a time may call the methods that change them, and Files.
type Folder struct {
	fs  vfs.FS
	Dir string
	// number returns one that is higher than any file's.
	number func() uint64

	checkpoints map[topology.RangeID]checkpoint
	buffer      []byte
	// published is a copy of checkpoints for the scrub.
	published atomic.Pointer[map[topology.RangeID]checkpoint]
}

// OpenFolder makes a store's folder if there is none.
func OpenFolder(files vfs.FS, store string, number func() uint64) (*Folder, error) {
	w := &Folder{fs: files, Dir: files.PathJoin(store, FolderName), number: number, checkpoints: map[topology.RangeID]checkpoint{}}
	w.publish()
	return w, files.MkdirAll(w.Dir, 0o700)
}

func (w *Folder) publish() { w.published.Store(new(maps.Clone(w.checkpoints))) }

// Path returns that of a file.
func (w *Folder) Path(file uint64) string { return w.fs.PathJoin(w.Dir, fmt.Sprintf("%016x", file)) }

// Newest returns the file of a range's checkpoint, or 0 if that has no devices.
func (w *Folder) Newest(id topology.RangeID) uint64 { return w.checkpoints[id].file }

// Files returns those that any range's checkpoint needs.
func (w *Folder) Files() Sizes {
	all := Sizes{}
	for _, c := range w.checkpoints {
		maps.Copy(all, c.files)
	}
	return all
}

// Save writes and syncs the checkpoints of some ranges. A nil image ends its range. It returns the files that are
// obsolete once the ranges' records name the new ones. It calls pace as it works, and pause before a sync.
func (w *Folder) Save(images map[topology.RangeID]*Image, pace, pause func()) (obsolete []uint64, err error) {
	old, created := checkpoint{files: Sizes{}, groups: map[groupID]savedGroup{}}, false
	for id := range images {
		maps.Copy(old.files, w.checkpoints[id].files)
		maps.Copy(old.groups, w.checkpoints[id].groups)
	}
	for _, id := range slices.Sorted(maps.Keys(images)) {
		if m := images[id]; m == nil {
			delete(w.checkpoints, id)
		} else if m.change != w.checkpoints[id].change {
			if w.checkpoints[id], err = w.writeCheckpoint(m, old, pace, pause); err != nil {
				return nil, err
			}
			created = created || w.Newest(id) != 0
		}
	}
	if w.publish(); created {
		err = durable.SyncDir(w.fs, w.Dir)
	}
	for file := range w.Files() {
		delete(old.files, file)
	}
	return slices.Sorted(maps.Keys(old.files)), err
}

// Resume has a range's next save go on from what was loaded, given an image of just that.
func (w *Folder) Resume(l Loaded, m *Image) {
	c := checkpoint{l.newest, m.change, l.Files, map[groupID]savedGroup{}}
	for i, saved := range l.saved {
		saved.columns = savedColumns(m.groups[i].columns)
		c.groups[m.groups[i].id()] = saved
	}
	w.checkpoints[m.ID] = c
	w.publish()
}

// Scrub checks each file of each range, and tells found of those that it cannot read. It ends early if pace returns false.
func (w *Folder) Scrub(pace func() bool, found func(topology.RangeID, uint64, error)) {
	for id, c := range *w.published.Load() {
		for file, size := range c.files {
			if err := w.checkFile(file, size, pace); err != nil {
				found(id, file, err)
			}
		}
	}
}

// GiveUp has a range's next save write everything, if it still needs a file, and reports whether it does.
func (w *Folder) GiveUp(id topology.RangeID, file uint64) bool {
	c := w.checkpoints[id]
	_, needed := c.files[file]
	if needed {
		c.change, c.groups = 0, nil
		w.checkpoints[id] = c
	}
	return needed
}
