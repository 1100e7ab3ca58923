package storage

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/series"
	"shoal/internal/system/durable"
)

// A voter that is silent may have the only copy of a block in a doubted hole. Its range cannot wait for it, so the
// others excuse their doubts: they answer, and take its blocks when it returns. If it has been replaced by then,
// nobody asks it, so it keeps its files before it drops the replica.

const uncomparedName = "uncompared"

// excuse is for a hole in which an audit has found nothing.
func (h *history) excuse(hole gap) error {
	h.owner.store.options.Logger.Warn("a replica goes on without comparing its archived readings with a silent voter's, and does so when that returns", "range", h.owner.id)
	return h.advance(newJob(nil), hole, nil, &gap{span: hole.span, appends: hole.appends, hole: true, doubted: true, excused: true})
}

// forgetArchive follows the storing of blocks in a range that has answered without them.
func (r *Range) forgetArchive() {
	r.history.refilled.Store(true)
	forget := func(_ target, _ uint8, column *series.Column) { r.store.caches.Forget(column) }
	// What an older reader puts back may be extended by a newer one, so the first round is not enough.
	for range 2 {
		r.store.pins.awaitOpen(r.span)
		r.eachColumn(forget)
	}
}

// keepUncompared links all of the store's files into a folder, once. That holds every range that is dropped later too.
// It belongs to the writer's goroutine.
func (s *Store) keepUncompared() error {
	files, kept := s.options.FS, s.options.FS.PathJoin(s.options.Dir, uncomparedName)
	if _, err := files.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	draft := kept + ".new"
	if err := errors.Join(files.RemoveAll(draft), disk.LinkFiles(files, s.checkpointDir(), files.PathJoin(draft, recentName))); err != nil {
		return err
	}
	err := s.db.Checkpoint(files.PathJoin(draft, disk.PebbleName), pebble.WithFlushedWAL())
	if err := errors.Join(err, s.Err(), durable.SyncDir(files, files.PathJoin(draft, recentName)), durable.SyncDir(files, draft)); err != nil {
		return err
	}
	if err := errors.Join(files.Rename(draft, kept), durable.SyncDir(files, s.options.Dir)); err != nil {
		return err
	}
	s.reportUncompared()
	return nil
}

func (s *Store) reportUncompared() {
	kept := s.options.FS.PathJoin(s.options.Dir, uncomparedName)
	if _, err := s.options.FS.Stat(kept); err == nil {
		s.options.Logger.Warn("this node lost replicas after an upgrade before their archived readings were compared with the other voters'; "+
			"it keeps its files as they were, in case an earlier release left some readings only here; delete the folder if you miss none", "folder", kept)
	}
}
