package storage

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/cpu"
)

// upkeep returns a task for work that no client waits for.
func (s *Store) upkeep() *cpu.Task { return s.options.CPU.Background(context.Background()) }

// transfer returns a task for sending or receiving a range's data. Repair takes what clients
// leave. An urgent transfer makes a copy that will relieve the node, and competes as a user does.
func (s *Store) transfer(urgent bool) *cpu.Task {
	if urgent {
		return s.options.CPU.Start(context.Background(), "")
	}
	return s.options.CPU.Transfer(context.Background())
}

// yield is for a task that nothing cancels.
func yield(task *cpu.Task) { _ = task.Yield() }

// enter is yield for a task that starts a step, and has no free turn.
func enter(task *cpu.Task) { _ = task.Enter() }

// compactionCategory is Pebble's name for the tables that its compactions write.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// syncBytes is the most of one of Pebble's files that is left for one sync. Raft's syncs wait behind that.
const syncBytes = 2 << 20

// pacedFS lies under Pebble, which has no hook in a compaction but its writes. Flushes are not
// held up, as commits wait for them.
type pacedFS struct {
	vfs.FS
	store *Store
}

func (f pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.pace(file, category, err)
}

func (f pacedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return f.pace(file, category, err)
}

func (f pacedFS) pace(file vfs.File, category vfs.DiskWriteCategory, err error) (vfs.File, error) {
	switch {
	case err != nil:
		return nil, err
	case category == compactionCategory:
		return pacedFile{&tricklingFile{File: file}, f.store.upkeep()}, nil
	}
	return &tricklingFile{File: file}, nil
}

// tricklingFile syncs as it is written. It has one writer at a time.
type tricklingFile struct {
	vfs.File
	unsynced int
}

func (f *tricklingFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	f.unsynced += n
	if err == nil && f.unsynced >= syncBytes {
		f.unsynced, err = 0, f.SyncData()
	}
	return n, err
}

func (f pacedFS) Unwrap() vfs.FS { return f.FS }

type pacedFile struct {
	vfs.File
	task *cpu.Task
}

func (f pacedFile) Write(data []byte) (int, error) {
	yield(f.task)
	return f.File.Write(data)
}

func (f pacedFile) Sync() error {
	f.task.Pause()
	return f.File.Sync()
}

func (f pacedFile) SyncData() error {
	f.task.Pause()
	return f.File.SyncData()
}

func (f pacedFile) SyncTo(length int64) (bool, error) {
	f.task.Pause()
	return f.File.SyncTo(length)
}

func (f pacedFile) Close() error {
	f.task.Pause()
	return f.File.Close()
}
