package legacy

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
	"shoal/internal/storage/writer"
	"shoal/internal/system/durable"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// anyTable is the key, which no series table has, of the one time below which format 2 deleted from all tables.
// Views do not go by it, since no catalog says what it hides. It travels with the others, for the audit.
const anyTable = catalog.SequenceTable

// LoadAnyTable reads the time that format 2 kept in the store's own record.
func LoadAnyTable(db *disk.DB, expired *expiry.List) error {
	own, err := db.Lookup([]byte{keyspace.KindStore})
	if len(own) <= 1 {
		return err
	}
	rest := wire.NewReader(own[1:])
	expired.Raise(expiry.Times{anyTable: rest.Int()})
	return rest.Err()
}

// CheckOldHistory looks for holes once, where a program that wrote a format before 4 may have left some.
func (s *Store) CheckOldHistory(recovered []statemachine.Recovered) error {
	if checked, err := s.Db.Lookup([]byte{keyspace.KindChecked}); checked != nil || err != nil {
		return err
	}
	if len(recovered) > 0 {
		s.Options.Logger.Info("checking all archived readings, which is done once after an upgrade")
	}
	var checking errgroup.Group
	checking.SetLimit(runtime.GOMAXPROCS(0))
	for _, each := range recovered {
		if h, ok := each.Data.History().(*History); ok && each.Damage == nil {
			checking.Go(h.checkAll)
		}
	}
	// A damaged range may yet be loaded at a later start.
	if err := checking.Wait(); err != nil || slices.ContainsFunc(recovered, func(r statemachine.Recovered) bool { return r.Damage != nil }) {
		return err
	}
	batch := s.Db.NewBatch()
	disk.Set(batch, []byte{keyspace.KindChecked}, []byte{1})
	return s.Db.Commit(batch, pebble.Sync)
}

// checkAll is for a range that nothing else uses yet.
func (h *History) checkAll() error {
	a, err := h.audit(nil, Gap{span: h.span, since: math.MinInt64})
	hole := a.hole
	if len(a.newest) > 0 && h.mayHideHoles() {
		hole = &Gap{span: h.span, appends: h.owner.Contents().Appends, hole: true, doubted: true}
	}
	if hole == nil || err != nil {
		return err
	}
	h.warnOf(hole)
	j := writer.NewJob(nil)
	h.gaps = withHole(h.gaps, *hole)
	h.complete.Store(false)
	h.save(j)
	return h.store.Writer.Submit(j)()
}

// A voter that is silent may have the only copy of a block in a doubted hole. Its range cannot wait for it, so the
// others excuse their doubts: they answer, and take its blocks when it returns. If it has been replaced by then,
// nobody asks it, so it keeps its files before it drops the replica.

const uncomparedName = "uncompared"

// excuse is for a hole in which an audit has found nothing.
func (h *History) excuse(hole Gap) error {
	h.store.Options.Logger.Warn("a replica goes on without comparing its archived readings with a silent voter's, and does so when that returns", "range", h.id)
	return h.advance(writer.NewJob(nil), hole, nil, &Gap{span: hole.span, appends: hole.appends, hole: true, doubted: true, excused: true})
}

// IsUncompared reports whether a replica that is dropped with the gap may have blocks that no other has.
func (g Gap) IsUncompared() bool { return g.doubted && !g.excused && len(g.lost) == 0 }

// KeepUncompared links all of the store's files into a folder, once. That holds every range that is dropped later too.
// It belongs to the writer's goroutine.
func (s *Store) KeepUncompared() error {
	files, kept := s.Options.FS, s.Options.FS.PathJoin(s.Options.Dir, uncomparedName)
	if _, err := files.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	draft := kept + ".new"
	if err := errors.Join(files.RemoveAll(draft), disk.LinkFiles(files, files.PathJoin(s.Options.Dir, checkpoint.FolderName), files.PathJoin(draft, checkpoint.FolderName))); err != nil {
		return err
	}
	err := s.Db.Checkpoint(files.PathJoin(draft, disk.PebbleName), pebble.WithFlushedWAL())
	if err := errors.Join(err, s.Db.Err(), durable.SyncDir(files, files.PathJoin(draft, checkpoint.FolderName)), durable.SyncDir(files, draft)); err != nil {
		return err
	}
	if err := errors.Join(files.Rename(draft, kept), durable.SyncDir(files, s.Options.Dir)); err != nil {
		return err
	}
	s.ReportUncompared()
	return nil
}

// ReportUncompared warns of that folder, if there is one.
func (s *Store) ReportUncompared() {
	kept := s.Options.FS.PathJoin(s.Options.Dir, uncomparedName)
	if _, err := s.Options.FS.Stat(kept); err == nil {
		s.Options.Logger.Warn("this node lost replicas after an upgrade before their archived readings were compared with the other voters'; "+
			"it keeps its files as they were, in case an earlier release left some readings only here; delete the folder if you miss none", "folder", kept)
	}
}
