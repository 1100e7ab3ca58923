package sql

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// A write of readings, which no seal stops, that began before a commit became pending can land after its last digest, and then goes with the table although it was not
// copied. It is not acknowledged, and nobody may see it either: every snapshot that could show it has the table closed or gone.

// closedWait is how long a statement waits for the commit that has closed one of its tables.
const closedWait = 1500 * time.Millisecond

func (v *saver) close(ctx context.Context, tables []catalog.TableID) error {
	v.session.engine.closing.Store(v.pending, nil)
	return unseen(v.config.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if !c.Close(v.pending, v.config.Node, tables) {
			return errLapsed
		}
		return nil
	}))
}

// Reopen settles the commits that have closed tables and no longer run, on this node or on one that is down. Any goroutine may call it.
func (e *Engine) Reopen(ctx context.Context, isDown func(topology.NodeID) bool) (err error) {
	for key, p := range e.config.Schema.Catalog().Pending {
		_, running := e.closing.Load(key)
		if len(p.Closed) > 0 && !running && (p.Closer == e.config.Node || isDown(p.Closer)) {
			err = errors.Join(err, e.Settle(ctx, key))
		}
	}
	return err
}

// noteTables records the stored tables that a statement reads or changes.
func (p *planner) noteTables(query *program, change *bind.Change) {
	p.tables = append(p.tables, query.ids...)
	if change == nil {
		return
	}
	p.tables = append(p.tables, change.Table.ID)
	for _, part := range append([]*program{p.change.keeping, p.change.revision, p.change.returning}, p.change.kept...) {
		if part != nil {
			p.noteTables(part, nil)
		}
	}
}

// checkOpen fails if a snapshot's catalog, which may be nil, has closed one of the tables.
func checkOpen(c *catalog.Catalog, tables []catalog.TableID) error {
	if c == nil || len(c.Pending) == 0 {
		return nil
	}
	for _, id := range c.Closed() {
		if slices.Contains(tables, id) {
			err := sqlstate.Errorf(sqlstate.Conflict, "another transaction has read table %q, and is committing its drop or truncation", c.TableByID(id).Name)
			err.Hint = retryHint
			return err
		}
	}
	return nil
}

// planOpen is plan for a statement that is about to run. If it may, it waits for a snapshot in which its tables are open.
func (x *execution) planOpen(p *Prepared) error {
	limit := x.started.Add(closedWait)
	for last := false; ; last = time.Now().After(limit) {
		if err := x.plan(p); err != nil || last || !x.meetsClosed(p.statement) {
			return err
		}
		if err := x.awaitCatalogAfter(x.snapshot.Catalog.Version, limit); err != nil {
			return err
		}
		x.snapshot.Catalog, x.session.recent = nil, sharedSnapshot{}
	}
}

// meetsClosed reports whether a later snapshot might spare the statement, or its transaction, a closed table.
func (x *execution) meetsClosed(s *statement) bool {
	c, t := x.snapshot.Catalog, &x.session.transaction
	if c == nil || len(c.Pending) == 0 || t.snapshot.Catalog != nil {
		return false
	}
	return checkOpen(c, s.tables) != nil || x.fixesSnapshot(s) && len(c.Closed()) > 0
}

// awaitCatalogAfter returns when the node has a later catalog, or at the limit.
func (x *execution) awaitCatalogAfter(version uint64, limit time.Time) error {
	x.session.Pause()
	for {
		select {
		case <-time.After(claimPoll):
		case <-x.ctx.Done():
			return x.ctx.Err()
		}
		if x.config().Schema.Catalog().Version > version || time.Now().After(limit) {
			return nil
		}
	}
}
