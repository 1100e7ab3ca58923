package sql

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/load"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// errInTransaction refuses a correction of readings that a rollback could not undo.
func errInTransaction(what string) error {
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "%s cannot run inside a transaction block, because it cannot be rolled back", what)
	err.Hint = "Send it by itself, with the driver in autocommit mode."
	return err
}

// maxDeleteRounds is how often a DELETE starts again for the devices whose doomed readings others overwrite.
const maxDeleteRounds = 50

// deletion is what a DELETE of readings has been sent for so far.
type deletion struct {
	span    keys.Span
	sensors int
	// hidden counts the readings that the retention was hiding.
	hidden int64
	// corrected has the devices that its last round left alone. It is nil before the first.
	corrected map[keys.Key]bool
}

// deleteReadings removes the readings that the statement's snapshot has and its query matches.
// For a device that has one of those overwritten or relied on first, it starts again with a later snapshot.
func (c *change) deleteReadings(x *execution) error {
	if !x.aloneWithReadings() {
		return errInTransaction("DELETE on a table of readings")
	}
	var d deletion
	heldBytes := x.session.transaction.heldBytes
	err := c.deleteMatches(x, &d)
	for range maxDeleteRounds {
		left, again := errors.AsType[backend.CorrectedError](err)
		if !again || x.rows+d.hidden > 0 && c.consultsReadings() {
			break
		}
		d.corrected = left.Devices
		x.dropKept()
		if err = cmp.Or(x.session.charge(heldBytes-x.session.transaction.heldBytes), x.renewSnapshot(c.uses)); err == nil {
			err = c.deleteMatches(x, &d)
		}
		if err != nil && x.rows+d.hidden > 0 && !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
			err = sqlstate.Partly("the readings of some devices were deleted", err)
		}
	}
	if extent := "deleted"; d.sensors > 0 && (err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown)) {
		if err != nil {
			extent = "deleted up to"
		}
		x.config().Record(backend.Event{Kind: "delete", Span: d.span,
			Reason: fmt.Sprintf("%s %s %d readings of %d sensors from %s", x.session.user, extent, x.rows+d.hidden, d.sensors, c.Table.Name)})
		c.noteHidden(x, d.hidden)
	}
	return err
}

// consultsReadings reports whether a DELETE's condition reads any. What it has deleted could then make it match others.
func (c *change) consultsReadings() bool {
	scans := 0
	plan.Visitor{Node: func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok && scan.Table.Kind == catalog.SeriesTable {
			scans++
		}
	}}.WalkNode(c.query.logical)
	return scans > 1
}

// deleteMatches is one round of deleteReadings.
func (c *change) deleteMatches(x *execution, d *deletion) error {
	if err := c.checkRollupsFollow(x); err != nil {
		return err
	}
	if d.corrected != nil && !c.consultsReadings() {
		// Reading all the others again would give the next correction as long to overtake it.
		x.only = &exec.Devices{Table: c.Table.ID, Keys: slices.Sorted(maps.Keys(d.corrected))}
		defer func() { x.only = nil }()
	}
	doomed := load.Deletions{Statement: loading{x.session}, Only: d.corrected, Cutoff: x.snapshot.Cutoff(c.Table.ID)}
	if err := x.query(c.query, doomed.Add); err != nil {
		return err
	}
	if err := c.queryHidden(x, doomed.Add); err != nil || len(doomed.List) == 0 {
		return err
	}
	if doomed.Sort(); d.corrected == nil {
		d.span, d.sensors = keys.Span{Start: doomed.List[0].Device, End: doomed.List[len(doomed.List)-1].Device.Next()}, len(doomed.List)
	}
	x.session.recent = sharedSnapshot{}
	err := x.config().Writer.DeleteReadings(x.ctx, unhide(x.snapshot, c.Table.ID), c.Table.ID, doomed.List, x.session.author(x.snapshot.Catalog))
	if left, _ := errors.AsType[backend.CorrectedError](err); err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		count := doomed.ReadingsExcept(left.Devices)
		x.rows, d.hidden = x.rows+count.Shown, d.hidden+count.Hidden
	}
	return err
}
