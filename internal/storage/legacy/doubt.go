package legacy

import (
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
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
		if h, ok := each.Data.History().(Pull); ok && each.Damage == nil {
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
