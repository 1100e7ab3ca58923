package disk

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/cpu"
	"shoal/internal/system/durable/reserve"
)

// syncBytes is the most of one of Pebble's files that is left for one sync. Raft's syncs wait behind that.
const syncBytes = 2 << 20

// pacedFS lies under Pebble, which has no hook in a compaction but its writes. Flushes wait
// for no turn, as commits wait for them, but let the node attend to its network.
type pacedFS struct {
	vfs.FS
	db *DB
}

func (f pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == reserve.Compaction {
		f.db.room.rest(f.db.closing)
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
		return nil, f.db.room.putOff(err)
	case category == reserve.Compaction:
		task := f.db.options.CPU.Background(context.Background())
		if f.db.room.isDeep(maxDepth / 8) {
			task.Hurry()
		}
		return &tricklingFile{File: pacedFile{file, task, &f.db.room}}, nil
	case err != nil:
		return nil, err
	case category == flushCategory:
		file = &flushedFile{File: file}
	}
	return &tricklingFile{File: file}, nil
}

type flushedFile struct {
	vfs.File
	pacer cpu.Pacer
}

func (f *flushedFile) Write(data []byte) (int, error) {
	f.pacer.Add(len(data))
	return f.File.Write(data)
}

func (f pacedFS) Unwrap() vfs.FS { return f.FS }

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

type pacedFile struct {
	vfs.File
	task *cpu.Task
	room *room
}

func (f pacedFile) Write(data []byte) (int, error) {
	_ = f.task.Yield() // Nothing cancels it.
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
