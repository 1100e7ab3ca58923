package storage

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/cpu"
	"shoal/internal/system/durable/reserve"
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

// syncBytes is the most of one of Pebble's files that is left for one sync. Raft's syncs wait behind that.
const syncBytes = 2 << 20

// pacedFS lies under Pebble, which has no hook in a compaction but its writes. Flushes are not
// held up, as commits wait for them.
type pacedFS struct {
	vfs.FS
	store *Store
}

func (f pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == reserve.Compaction {
		f.store.room.rest(f.store.closing)
	}
	file, err := f.FS.Create(name, category)
	return f.pace(file, category, err)
}

func (f pacedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return f.pace(file, category, err)
}

func (f pacedFS) pace(file vfs.File, category vfs.DiskWriteCategory, err error) (vfs.File, error) {
	switch {
	case category == reserve.Compaction && err != nil:
		return nil, f.store.room.putOff(err)
	case category == reserve.Compaction:
		return pacedFile{&tricklingFile{File: file}, f.store.upkeep(), &f.store.room}, nil
	case err != nil:
		return nil, err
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
	room *room
}

func (f pacedFile) Write(data []byte) (int, error) {
	yield(f.task)
	n, err := f.File.Write(data)
	return n, f.room.putOff(err)
}

func (f pacedFile) Sync() error {
	f.task.Pause()
	return f.room.putOff(f.File.Sync())
}

func (f pacedFile) SyncData() error {
	f.task.Pause()
	return f.room.putOff(f.File.SyncData())
}

func (f pacedFile) SyncTo(length int64) (bool, error) {
	f.task.Pause()
	full, err := f.File.SyncTo(length)
	return full, f.room.putOff(err)
}

func (f pacedFile) Close() error {
	f.task.Pause()
	return f.room.putOff(f.File.Close())
}
