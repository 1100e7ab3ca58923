package sql

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// What a DELETE on readings is charged for a sensor and for a window, with their tombstones.
const (
	erasureBytes = 160
	windowBytes  = 48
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
	doomed := erasures{x: x, positions: map[sensorNames]int{}}
	if err := x.query(c.query, doomed.add); err != nil || len(doomed.list) == 0 {
		return err
	}
	doomed.sort()
	x.session.recent = sharedSnapshot{}
	err := x.config().Writer.DeleteReadings(x.ctx, x.snapshot, c.Table.ID, doomed.list)
	if extent := "deleted"; err == nil || sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		if err != nil {
			extent = "deleted up to"
		}
		span := keys.Span{Start: doomed.list[0].Device, End: doomed.list[len(doomed.list)-1].Device.Next()}
		x.config().Record(backend.Event{Kind: "delete", Span: span,
			Reason: fmt.Sprintf("%s %s %d readings of %d sensors from %s", x.session.user, extent, x.rows, len(doomed.list), c.Table.Name)})
	}
	return err
}

type sensorNames [catalog.TimeColumn]types.Value

// erasures collects the rows of a DELETE's query, and counts their readings in x.rows.
type erasures struct {
	x         *execution
	list      []backend.Erasure
	positions map[sensorNames]int
}

func (e *erasures) add(rows [][]types.Value) error {
	for _, row := range rows {
		names, bytes := sensorNames(row), windowBytes
		position, known := e.positions[names]
		if !known {
			added := backend.Erasure{Device: keys.Device(row[0].Text(), row[1].Text(), row[2].Text()), Sensor: row[catalog.SensorColumn].Text()}
			position, e.list, bytes = len(e.list), append(e.list, added), bytes+erasureBytes+len(added.Device)+len(added.Sensor)
			e.positions[names] = position
		}
		if err := e.x.session.charge(bytes); err != nil {
			if failure := *sqlstate.From(err); failure.Code == sqlstate.PastLimit {
				failure.Message = "the DELETE matches too many sensors or single readings; nothing was deleted"
				failure.Hint = "Conditions on plant, line, device and sensor, with plain bounds on the time, can match any number of readings."
				return &failure
			}
			return err
		}
		times := row[catalog.TimeColumn:]
		e.list[position].Windows = append(e.list[position].Windows, scan.Window{From: times[0].Int(), To: times[1].Int()})
		e.x.rows += times[2].Int()
	}
	return nil
}

// sort orders the sensors and their windows. A join may have returned one reading several times.
func (e *erasures) sort() {
	slices.SortFunc(e.list, func(a, b backend.Erasure) int { return cmp.Compare(a.Device, b.Device) })
	for i := range e.list {
		windows := e.list[i].Windows
		slices.SortFunc(windows, func(a, b scan.Window) int { return cmp.Compare(a.From, b.From) })
		e.list[i].Windows = slices.Compact(windows)
		e.x.rows -= int64(len(windows) - len(e.list[i].Windows))
	}
}
