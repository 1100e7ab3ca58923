package storage

import (
	"errors"
	"io/fs"
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/durable"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// This file has all that serves only folders which earlier releases wrote, but for the spares in package disk.

// anyTable is the key, which no series table has, of the one time below which format 2 deleted from all tables.
// Views do not go by it, since no catalog says what it hides. It travels with the others, for the audit.
const anyTable = catalog.SequenceTable

// loadAnyTable reads the time that format 2 kept in the store's own record.
func (s *Store) loadAnyTable() error {
	own, err := s.db.Lookup([]byte{keyspace.KindStore})
	if len(own) <= 1 {
		return err
	}
	rest := wire.NewReader(own[1:])
	s.expired.Raise(expiry.Times{anyTable: rest.Int()})
	return rest.Err()
}

// checkOldHistory looks for holes once, where a program that wrote a format before 4 may have left some.
func (s *Store) checkOldHistory(recovered []statemachine.Recovered) error {
	if checked, err := s.db.Lookup([]byte{keyspace.KindChecked}); checked != nil || err != nil {
		return err
	}
	if len(recovered) > 0 {
		s.options.Logger.Info("checking all archived readings, which is done once after an upgrade")
	}
	var checking errgroup.Group
	checking.SetLimit(runtime.GOMAXPROCS(0))
	for _, each := range recovered {
		if r, ok := each.Data.(*Range); ok && r.damage == nil {
			checking.Go(r.history.checkAll)
		}
	}
	// A damaged range may yet be loaded at a later start.
	if err := checking.Wait(); err != nil || slices.ContainsFunc(recovered, func(r statemachine.Recovered) bool { return r.Damage != nil }) {
		return err
	}
	batch := s.db.NewBatch()
	disk.Set(batch, []byte{keyspace.KindChecked}, []byte{1})
	return s.db.Commit(batch, pebble.Sync)
}

// checkAll is for a range that nothing else uses yet.
func (h *history) checkAll() error {
	r := h.owner
	a, err := r.audit(nil, gap{span: r.span, since: math.MinInt64})
	hole := a.hole
	if len(a.newest) > 0 && r.mayHideHoles() {
		hole = &gap{span: r.span, appends: r.publishedAppends.Load(), hole: true, doubted: true}
	}
	if hole == nil || err != nil {
		return err
	}
	h.warnOf(hole)
	j := writer.NewJob(nil)
	h.gaps = withHole(h.gaps, *hole)
	h.complete.Store(false)
	h.save(j)
	return h.owner.store.writer.Submit(j)()
}

// A voter that is silent may have the only copy of a block in a doubted hole. Its range cannot wait for it, so the
// others excuse their doubts: they answer, and take its blocks when it returns. If it has been replaced by then,
// nobody asks it, so it keeps its files before it drops the replica.

const uncomparedName = "uncompared"

// excuse is for a hole in which an audit has found nothing.
func (h *history) excuse(hole gap) error {
	h.owner.store.options.Logger.Warn("a replica goes on without comparing its archived readings with a silent voter's, and does so when that returns", "range", h.owner.id)
	return h.advance(writer.NewJob(nil), hole, nil, &gap{span: hole.span, appends: hole.appends, hole: true, doubted: true, excused: true})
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
	if err := errors.Join(files.RemoveAll(draft), disk.LinkFiles(files, s.checkpoints.Dir, files.PathJoin(draft, checkpoint.FolderName))); err != nil {
		return err
	}
	err := s.db.Checkpoint(files.PathJoin(draft, disk.PebbleName), pebble.WithFlushedWAL())
	if err := errors.Join(err, s.Err(), durable.SyncDir(files, files.PathJoin(draft, checkpoint.FolderName)), durable.SyncDir(files, draft)); err != nil {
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
