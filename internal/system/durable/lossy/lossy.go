// Package lossy is a disk in memory whose failed syncs do what Linux's may: they mark the pages clean. So the
// data can still be read, no later sync writes it or fails, and a power cut loses it.
//
// It is for tests. Any goroutine may use a Disk.
package lossy

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Disk is such a disk. A file must not be renamed once a sync of it has failed.
type Disk struct {
	vfs.FS
	memory *vfs.MemFS

	mu    sync.Mutex
	fails func(path string) bool
	// dropped holds, by path, what failed syncs have left of files on the disk.
	dropped map[string]*dropped
	// renamed holds the present paths of files, by those under which they were opened.
	renamed map[string]string
}

// dropped is a file whose bytes at some offsets are on the disk as in old, or are zeros past its end.
type dropped struct {
	old     []byte
	offsets map[int64]bool
}

// New returns an empty disk.
func New() *Disk {
	d := &Disk{memory: vfs.NewCrashableMem(), dropped: map[string]*dropped{}, renamed: map[string]string{}}
	d.FS = errorfs.Wrap(d.memory, errorfs.InjectorFunc(d.before))
	return d
}

// FailSync fails the next sync of a file whose path matches.
func (d *Disk) FailSync(matches func(path string) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fails = matches
}

func (d *Disk) before(op errorfs.Op) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if op.Kind == errorfs.OpCreate {
		// A new file may take the name of an old one.
		delete(d.dropped, op.Path)
		delete(d.renamed, op.Path)
	}
	if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData || d.fails == nil || !d.fails(op.Path) {
		return nil
	}
	path := cmp.Or(d.renamed[op.Path], op.Path)
	lost := &dropped{old: contents(d.memory.CrashClone(vfs.CrashCloneCfg{}), path), offsets: map[int64]bool{}}
	for offset, cached := range contents(d.memory, path) {
		if offset >= len(lost.old) || lost.old[offset] != cached {
			lost.offsets[int64(offset)] = true
		}
	}
	d.dropped[path], d.fails = lost, nil
	return syscall.EIO
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	d.mu.Lock()
	d.renamed[from] = to
	d.mu.Unlock()
	return d.FS.Rename(from, to)
}

// OpenReadWrite returns a file in which WriteAt makes bytes dirty again.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return file{opened, d, path}, nil
}

type file struct {
	vfs.File
	disk *Disk
	path string
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	if lost := f.disk.dropped[f.path]; lost != nil {
		for i := range int64(len(data)) {
			delete(lost.offsets, offset+i)
		}
	}
	f.disk.mu.Unlock()
	return f.File.WriteAt(data, offset)
}

// PowerCut returns what a machine would find on the disk after one.
func (d *Disk) PowerCut() (*vfs.MemFS, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := d.memory.CrashClone(vfs.CrashCloneCfg{})
	for path, lost := range d.dropped {
		data := contents(after, path)
		if data == nil {
			continue
		}
		old := slices.Concat(lost.old, make([]byte, len(data)))
		for offset := range lost.offsets {
			if offset < int64(len(data)) {
				data[offset] = old[offset]
			}
		}
		file, err := after.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		if _, err := file.WriteAt(data, 0); err != nil {
			return nil, err
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
	}
	return after, nil
}

// contents is nil for a file that is missing. Nothing else fails in memory.
func contents(disk *vfs.MemFS, path string) []byte {
	file, err := disk.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	return data
}
