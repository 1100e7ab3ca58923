package sql

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/refresh"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Refresher returns what refreshes views on this node.
func (e *Engine) Refresher() *refresh.Refresher {
	c := &e.config
	return &refresh.Refresher{Reader: c.Reader, Writer: c.Writer, Schema: c.Schema, Node: c.Node, CPU: c.CPU, Memory: c.Memory}
}

// refreshNow carries out REFRESH MATERIALIZED VIEW. It acts at once, on what is committed.
func (x *execution) refreshNow(view *catalog.View) error {
	if x.session.transaction.HasWork() {
		return sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a refresh would not see the transaction's changes; commit first")
	}
	x.session.recent = sharedSnapshot{}
	if err := cmp.Or(x.checkWritable("REFRESH MATERIALIZED VIEW"), x.ConfirmAdmin()); err != nil {
		return err
	}
	return x.session.engine.Refresher().Now(x.ctx, view.ID)
}

// RefreshState implements system.Session.
func (x *execution) RefreshState(view *catalog.View) (catalog.RefreshState, error) {
	if view.ID >= catalog.FirstPrivateID {
		return catalog.RefreshState{}, nil
	}
	snapshot := x.snapshot
	if snapshot.Catalog == nil {
		return catalog.RefreshState{}, sqlstate.Errorf(sqlstate.Unavailable, "the cluster clock has no majority")
	}
	return x.session.engine.Refresher().State(x.ctx, snapshot, view)
}
