package disk

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// tablePause slows Pebble, which tries a table that it could not write again at once.
const tablePause = 100 * time.Millisecond

// flushCategory is that of the tables into which Pebble flushes its memory.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// failStopFS lies under Pebble, which ends the process if it cannot write its log or its
// manifest. Such an error fails the store instead, and Pebble is told that all went well.
// Once the store has failed, those files stay as a crash would have left them: changes to
// them are dropped, and no file that they may name is removed.
type failStopFS struct {
	vfs.FS
	db *DB
	// late holds the names of the tables that were made after the failure, each with the vfs.FS that it is on.
	late *sync.Map
	// started is set once Pebble has read its folder, and begun to make files of its own.
	started *atomic.Bool
}

// change runs a change to the files, unless the store has failed. It never fails itself.
func (f failStopFS) change(run func() error) error {
	if f.db.Err() == nil {
		if err := run(); err != nil {
			_ = f.db.Fail(err)
		}
	}
	return nil
}

// create returns the file that open makes, or else a stand-in.
func (f failStopFS) create(open func() (vfs.File, error)) (file vfs.File, err error) {
	f.started.Store(true)
	_ = f.change(func() error {
		file, err = open()
		return err
	})
	if file == nil || err != nil {
		file, err = vfs.NewMem().Create("dropped", vfs.WriteCategoryUnspecified)
	}
	return failStopFile{file, f}, err
}

// Create leaves tables alone. Pebble reads them back, and survives their errors.
func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble syncs a new manifest's name only together with the marker that points to it.
	if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
		_ = f.change(func() error { return durable.SyncDir(f.FS, f.PathDir(name)) })
	}
	if filepath.Ext(name) != ".sst" {
		return f.create(func() (vfs.File, error) { return f.FS.Create(name, category) })
	}
	switch {
	case f.db.Err() == nil:
	case category == flushCategory:
		// Pebble does not finish opening until its flush has worked. No manifest will name the table.
		memory := vfs.NewMem()
		if err := memory.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return nil, err
		}
		f.late.Store(name, memory)
	default:
		f.late.Store(name, f.FS)
		time.Sleep(tablePause)
	}
	return f.holder(name).Create(name, category)
}

func (f failStopFS) holder(name string) vfs.FS {
	if holder, late := f.late.Load(name); late {
		return holder.(vfs.FS)
	}
	return f.FS
}

func (f failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.holder(name).Open(name, options...)
}

func (f failStopFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.create(func() (vfs.File, error) { return f.FS.ReuseForWrite(from, to, category) })
}

// List fails the store in place of Pebble's opening, which cannot be given up once it has started its goroutines.
// By then Pebble only looks for files to remove.
func (f failStopFS) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	if err != nil && f.started.Load() {
		_ = f.db.Fail(err)
		return nil, nil
	}
	return names, err
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopFile{dir, f}, nil
}

func (f failStopFS) Rename(from, to string) error {
	return f.change(func() error { return f.FS.Rename(from, to) })
}

// Remove passes its errors on. Pebble expects some files to be missing.
func (f failStopFS) Remove(name string) error {
	holder := f.holder(name)
	if _, late := f.late.LoadAndDelete(name); !late && f.db.Err() != nil {
		return nil
	}
	return holder.Remove(name)
}

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fs failStopFS
}

func (f failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.change(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f failStopFile) Sync() error { return f.fs.change(f.File.Sync) }

func (f failStopFile) SyncData() error { return f.fs.change(f.File.SyncData) }

func (f failStopFile) SyncTo(length int64) (full bool, _ error) {
	err := f.fs.change(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, err
}

func (f failStopFile) Close() error {
	if err := f.File.Close(); err != nil {
		_ = f.fs.db.Fail(err)
	}
	return nil
}
