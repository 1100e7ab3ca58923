package sql

import (
	"slices"
	"time"

	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// A write that began before a table was closed can land after the digest, and then goes with the table although it was not
// copied. It is not acknowledged, and nobody may see it either: every snapshot that could show it has the table closed or gone.

// closedWait is how long a statement waits for the commit that has closed one of its tables.
const closedWait = 4 * time.Second

// noteTables records the stored tables that a statement reads or changes.
func (p *planner) noteTables(query *program, change *bind.Change) {
	for _, table := range query.tables {
		p.tables = append(p.tables, table.ID)
	}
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
	for began := time.Now(); ; {
		if err := x.plan(p); err != nil || !x.meetsClosed(p.statement) || time.Since(began) > closedWait {
			return err
		}
		if err := x.awaitCatalogAfter(x.snapshot.Catalog.Version, began.Add(closedWait)); err != nil {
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
