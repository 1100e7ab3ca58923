package sql

import (
	"cmp"
	"errors"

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

// checkReadable fails unless a part of the statement that was planned apart can read all that it names.
func (x *execution) checkReadable(part *statement) error {
	if err := x.checkRestored(part); err != nil {
		return err
	}
	return x.checkFresh(part.refreshed...)
}

// checkFresh is staleAmong for a statement that has yet to do anything. It waits a moment, as for the first refresh after an outage.
func (x *execution) checkFresh(views ...string) error {
	err := x.staleAmong(views...)
	if stale, is := errors.AsType[*refresh.StaleError](err); is && stale.Failure == "" {
		return x.mayWaitFor(err)
	}
	return err
}

// staleAmong fails if one of some views is failing or far behind at the statement's snapshot. A guessed one is used only if none is.
func (x *execution) staleAmong(views ...string) error {
	if len(views) == 0 || x.snapshot.Guess != nil || x.snapshot.Catalog == nil {
		return nil
	}
	e := x.session.engine
	err := e.freshness.Check(x.ctx, e.Refresher(), x.snapshot, views)
	if stale, is := errors.AsType[*refresh.StaleError](err); is {
		// The failure may quote any plant's values.
		stale.HidesFailure = x.plants != nil
	}
	return err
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
