package sql

import (
	"fmt"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/load"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// errInTransaction refuses a correction of readings that a rollback could not undo.
func errInTransaction(what string) error {
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "%s cannot run inside a transaction block, because it cannot be rolled back", what)
	err.Hint = "Send it by itself, with the driver in autocommit mode."
	return err
}

// deleteReadings removes the readings that the statement's snapshot shows and its query matches.
func (c *change) deleteReadings(x *execution) error {
	if !x.aloneWithReadings() {
		return errInTransaction("DELETE on a table of readings")
	}
	if err := c.checkRollupsFollow(x); err != nil {
		return err
	}
	doomed := load.Erasures{Statement: loading{x.session}}
	if err := x.query(c.query, doomed.Add); err != nil || len(doomed.List) == 0 {
		return err
	}
	doomed.Sort()
	x.rows = doomed.Readings
	x.session.recent = sharedSnapshot{}
	err := x.config().Writer.DeleteReadings(backend.NamedIn(x.ctx, x.snapshot.Catalog), x.snapshot, c.Table.ID, doomed.List)
	if extent := "deleted"; err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		if err != nil {
			extent = "deleted up to"
		}
		span := keys.Span{Start: doomed.List[0].Device, End: doomed.List[len(doomed.List)-1].Device.Next()}
		x.config().Record(backend.Event{Kind: "delete", Span: span,
			Reason: fmt.Sprintf("%s %s %d readings of %d sensors from %s", x.session.user, extent, x.rows, len(doomed.List), c.Table.Name)})
	}
	return err
}
