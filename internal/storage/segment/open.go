package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// openFiles keeps open the files that were read last, since opening one takes twice as long as reading a chunk.
type openFiles struct {
	mu sync.Mutex
	// idle has those that no read is using, the newest last.
	idle []openFile
	// closings counts the calls of closeAll.
	closings int
}

type openFile struct {
	vfs.File
	key      openKey
	closings int
}

// openKey stands for a copy, or for the name of any other file. It takes less time to make than a path.
type openKey struct {
	copy File
	name string
}

const mostOpenFiles = 128

var errNotResident = errors.New("some frames of a segment are only on the disk")

// readAt is vfs.File.ReadAt, or readResident.
type readAt func(file vfs.File, data []byte, offset int64) (int, error)

func (o *openFiles) readFrames(disk vfs.FS, key openKey, path func() string, ref Ref, frames []byte, offset int64, read readAt) (err error) {
	file := o.take(key)
	if file.File == nil {
		file.File, err = durable.Open(disk, path(), ErrDamaged, vfs.RandomReadsOption)
	}
	if err == nil {
		var n int
		if n, err = read(file.File, frames, offset); n == len(frames) {
			err = ref.CheckFrames(frames, offset)
		}
		o.giveBack(file, err == nil || errors.Is(err, errNotResident))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, path())
	}
	return err
}

// take returns one whose File is nil if none is open.
func (o *openFiles) take(key openKey) openFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, file := range slices.Backward(o.idle) {
		if file.key == key {
			o.idle = slices.Delete(o.idle, i, i+1)
			return file
		}
	}
	return openFile{key: key, closings: o.closings}
}

func (o *openFiles) giveBack(file openFile, sound bool) {
	if spare := o.keep(file, sound); spare != nil {
		_ = spare.Close() // It was only read.
	}
}

// keep returns a file to close, or nil.
func (o *openFiles) keep(file openFile, sound bool) (spare vfs.File) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !sound || file.closings != o.closings {
		return file.File
	}
	if len(o.idle) == mostOpenFiles {
		spare = o.idle[0].File
		o.idle = slices.Delete(o.idle, 0, 1)
	}
	o.idle = append(o.idle, file)
	return spare
}

// closeAll must follow the deletion or replacement of a file. Those in use are closed once their reads end.
func (o *openFiles) closeAll() {
	o.mu.Lock()
	idle := o.idle
	o.idle = nil
	o.closings++
	o.mu.Unlock()
	for _, file := range idle {
		_ = file.Close() // It was only read.
	}
}
