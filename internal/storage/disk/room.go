package disk

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/system/durable/reserve"
)

// A compaction writes its output before it frees its input, so it is often the first to find no room.
// Nothing is lost without it. So it is put off, and the store goes on, and asks for no new data meanwhile.

const (
	// roomPause is how long compactions rest after one has found no room.
	roomPause = 15 * time.Second
	// Pebble stops all writes at maxDepth tables on top of each other, which only a compaction mends.
	maxDepth = 64
)

var errPutOff = errors.New("a compaction is put off")

// room is what a store knows of its compactions' lack of room. Any goroutine may use it.
type room struct {
	// db is nil until it is open, and lacked until a compaction has been put off.
	db     atomic.Pointer[pebble.DB]
	lacked atomic.Pointer[time.Time]
}

// putOff marks the error of a compaction's output, if the store can go on in spite of it.
func (r *room) putOff(err error) error {
	if !reserve.IsFull(err) {
		return err
	}
	if r.isDeep(maxDepth / 2) {
		return err
	}
	r.lacked.Store(new(time.Now()))
	return fmt.Errorf("%w: %w", errPutOff, err)
}

// rest waits out the pause after a compaction that was put off.
func (r *room) rest(closing <-chan struct{}) {
	if lacked := r.lacked.Load(); lacked != nil {
		select {
		case <-time.After(time.Until(lacked.Add(roomPause))):
		case <-closing:
		}
	}
}

// Cramped reports whether a compaction has lately found no room.
func (d *DB) Cramped() bool {
	lacked := d.room.lacked.Load()
	return lacked != nil && time.Since(*lacked) < 2*roomPause
}

func (d *DB) backgroundFailed(err error) {
	if errors.Is(err, errPutOff) {
		d.options.Logger.Warn("the disk has no room for a compaction; it takes no new data until it has", "error", err)
	} else {
		_ = d.Fail(err)
	}
}

// logDeleter has Pebble delete its old logs. It would keep several for reuse, each as large as
// the largest save, unless its cleaner is of the kind that archives.
type logDeleter struct {
	pebble.DeleteCleaner
	archiving
}

type archiving struct{ pebble.ArchiveCleaner }

// isDeep reports whether so many tables lie on top of each other.
func (r *room) isDeep(depth int32) bool {
	db := r.db.Load()
	return db != nil && db.Metrics().Levels[0].Sublevels >= depth
}
