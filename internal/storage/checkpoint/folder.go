// Package checkpoint saves ranges' recent readings to files, and loads them again. A snapshot has the same records.
package checkpoint

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
	"shoal/internal/values/topology"
)

// FolderName is that of the folder within a store's.
const FolderName = "recent"

// Folder is a store's checkpoints. Any goroutine may read files. One at a time may call the methods that change them, Files and Bytes.
type Folder struct {
	fs  vfs.FS
	Dir string
	// number returns one that is higher than any file's.
	number func() uint64

	// mu is held to change checkpoints, and by the scrub to copy them.
	mu          sync.Mutex
	checkpoints map[topology.RangeID]checkpoint
	// users counts the checkpoints that need each file, and bytes is the size of those files.
	users  map[uint64]int
	bytes  int64
	buffer []byte
}

// OpenFolder makes a store's folder if there is none.
func OpenFolder(files vfs.FS, store string, number func() uint64) (*Folder, error) {
	w := &Folder{fs: files, Dir: files.PathJoin(store, FolderName), number: number, checkpoints: map[topology.RangeID]checkpoint{}, users: map[uint64]int{}}
	return w, files.MkdirAll(w.Dir, 0o700)
}

// set replaces a range's checkpoint, or ends it if that is nil.
func (w *Folder) set(id topology.RangeID, c *checkpoint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for file, size := range w.checkpoints[id].files {
		if w.users[file]--; w.users[file] == 0 {
			delete(w.users, file)
			w.bytes -= size
		}
	}
	if delete(w.checkpoints, id); c == nil {
		return
	}
	w.checkpoints[id] = *c
	for file, size := range c.files {
		if w.users[file]++; w.users[file] == 1 {
			w.bytes += size
		}
	}
}

// Bytes returns the size of the Files.
func (w *Folder) Bytes() int64 { return w.bytes }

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
			w.set(id, nil)
		} else if m.change != w.checkpoints[id].change {
			written, err := w.writeCheckpoint(m, old, pace, pause)
			if err != nil {
				return nil, err
			}
			w.set(id, &written)
			created = created || w.Newest(id) != 0
		}
	}
	if created {
		err = durable.SyncDir(w.fs, w.Dir)
	}
	maps.DeleteFunc(old.files, func(file uint64, _ int64) bool { return w.users[file] > 0 })
	return slices.Sorted(maps.Keys(old.files)), err
}

// Resume has a range's next save go on from what was loaded, given an image of just that.
func (w *Folder) Resume(l Loaded, m *Image) {
	c := checkpoint{l.newest, m.change, l.Files, map[groupID]savedGroup{}}
	for i, saved := range l.saved {
		saved.columns = savedColumns(m.groups[i].columns)
		c.groups[m.groups[i].id()] = saved
	}
	w.set(m.ID, &c)
}

// Scrub checks each file of each range, and tells found of those that it cannot read. It ends early if pace returns false.
func (w *Folder) Scrub(pace func() bool, found func(topology.RangeID, uint64, error)) {
	w.mu.Lock()
	all := maps.Clone(w.checkpoints)
	w.mu.Unlock()
	for id, c := range all {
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
		w.set(id, &c)
	}
	return needed
}
