package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/load"
	"shoal/internal/sql/rules"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// committing is a session as package commit sees it.
type committing struct{ *Session }

func (s committing) Authorize(c *catalog.Catalog) error { return s.authorize(c, s.transaction.role) }

func (s committing) NewestCatalog() *catalog.Catalog { return s.newestCatalog() }

func (s committing) MayHaveOlderNodes(ctx context.Context) bool {
	if s.newestCatalog().ClusterVersion >= version.V8 {
		return false
	}
	nodes, err := s.engine.config.Admin.Nodes(ctx)
	return err != nil || slices.ContainsFunc(nodes, func(node backend.NodeStatus) bool {
		return node.State != backend.NodeRemoved && node.Program.Newest < version.V8
	})
}

func (s committing) Mutations(ctx context.Context, newest commit.StoredRows) ([]backend.Mutation, error) {
	if len(newest) == 0 {
		return s.transaction.Writes.Mutations(), nil
	}
	if err := s.blameEntries(newest); err != nil {
		return nil, err
	}
	writes, err := s.transaction.repeated(ctx, newest)
	if err == nil {
		err = s.closeRules(ctx, writes)
	}
	if err != nil || !rules.Agree(s.newestCatalog(), writes.Mutations(), newest) {
		return nil, sqlstate.LostConflict()
	}
	return writes.Mutations(), nil
}

func (s committing) ListRows(ctx context.Context, snapshot backend.Snapshot, table *catalog.Table, visit func(commit.RowID, int)) error {
	return s.queryUnhidden(ctx, snapshot, table.ID, bind.Rows(table), func(row []types.Value) error {
		id, excess := commit.Identify(table, row), excessOf(row)
		visit(id, excess)
		return s.chargeRow(len(id.Key) + excess)
	})
}

// save stores the transaction's work, and uses it up. Clients take an ordinary error for a rollback,
// so rejected readings give one only if it has saved nothing.
func (s *Session) save(ctx context.Context) error {
	t := &s.transaction
	if err := cmp.Or(s.checkAdvisory(), s.closeRules(ctx, &t.Writes)); err != nil {
		return err
	}
	if err := s.checkCounted(ctx); err != nil {
		return err
	}
	t.GuardsReadings = t.GuardsReadings || t.hasReadReadings() && slices.ContainsFunc(t.Writes.Log, func(m backend.Mutation) bool { return m.Old != nil })
	rejections, savedMore, err := s.engine.committer.Save(ctx, &t.Work, committing{s}, s.author(t.named))
	if err != nil {
		return err
	}
	isMissed := func(r backend.Rejection) bool {
		return t.Writes.IsCounted(r.Line) && r.Reason.Main() != backend.RejectedExpired
	}
	var outcome load.Outcome
	outcome.Add(len(t.Writes.Readings), rejections)
	switch err = outcome.Err("reading"); {
	case err == nil || outcome.Saved == 0 && !savedMore:
		return err
	case outcome.Refused > 0 || slices.ContainsFunc(rejections, isMissed):
		return sqlstate.Partly("part of the transaction was saved", err)
	}
	if !s.settings.current.HidesWarnings {
		t.sink.Notice("WARNING", sqlstate.From(err))
	}
	return nil
}

// hasOnlyPlainRows reports whether the transaction's commit reads and writes nothing before its rows.
func (t *transaction) hasOnlyPlainRows() bool {
	return t.Catalog == nil && t.Pending == nil && len(t.Writes.Readings) == 0 && !t.touchesForeignKeys(&t.Writes)
}

// hasReadReadings reports whether the transaction has read a table of which it writes readings.
func (t *transaction) hasReadReadings() bool {
	return slices.ContainsFunc(backend.TablesOf(nil, t.Writes.Readings), func(id catalog.TableID) bool { return slices.Contains(t.read, id) })
}

// abandonPending gives up the transaction's locks, as Committer.Abandon does.
func (s *Session) abandonPending(patience time.Duration) {
	if s.transaction.Pending != nil {
		s.recent = sharedSnapshot{}
		s.Pause()
		s.engine.committer.Abandon(&s.transaction.Work, patience)
	}
}

// Settle ends a pending commit that may have died, as Committer.Settle does.
func (e *Engine) Settle(ctx context.Context, key uint64) error { return e.committer.Settle(ctx, key) }
