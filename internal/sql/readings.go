package sql

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/load"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// newLoader starts a load of readings that has the options of config.
func (x *execution) newLoader(table *catalog.Table, config load.Config) *load.Loader {
	c := x.config()
	config.Statement, config.Writer, config.Spools, config.AwaitTurn = loading{x.session}, c.Writer, c.Spools, c.AwaitTurn
	config.Snapshot, config.Table, config.Plants, config.Alone = &x.snapshot, table, x.plants, x.aloneWithReadings()
	config.By = x.session.author(x.snapshot.Catalog)
	return load.New(x.ctx, config)
}

// loading is a session as a load.Statement.
type loading struct{ *Session }

func (l loading) Charge(bytes int) error      { return l.charge(bytes) }
func (l loading) Readings() []backend.Reading { return l.transaction.Writes.Readings }

func (l loading) AddReading(reading backend.Reading, since topology.Stamp) {
	l.expectCopies(readingCopyBytes)
	l.transaction.Writes.AddReading(reading, since)
}

// SetRounded says what was rounded in the parameters of the statements that run until the next call.
func (s *Session) SetRounded(rounded load.RoundedIntegers) { s.rounded = rounded }

// finishLoad ends a load that may have failed. The noun says what the numbers of its readings count.
// It returns the positions of those that are left to the commit, and that this would reject.
func (x *execution) finishLoad(l *load.Loader, failure error, noun string) (rejected map[int]bool, _ error) {
	if l.Alone {
		x.session.recent = sharedSnapshot{}
	}
	err := l.Finish(failure, noun)
	if err == nil {
		rejected, err = x.foreseeRejected(l.Earlier)
	}
	x.rows = int64(l.Added - l.Skipped - len(rejected))
	if l.Skipped > 0 {
		x.notice("%d readings had the time of another with a different value, and were kept as rejected", l.Skipped)
	}
	return rejected, err
}

func (c *change) insertReadings(x *execution) error {
	if c.OnConflict == bind.DoUpdate {
		defer func() { x.audited.NoteRoutine(audit.Correction, int(x.rows)) }()
	}
	source := &load.Source{Texts: [...]string{x.source.Text, x.executeText}, Parameters: x.parameters, Rounded: x.session.rounded}
	l := x.newLoader(c.Table, load.Config{Source: source, RepeatsAllowed: c.OnConflict == bind.DoNothing, Overwrites: c.OnConflict == bind.DoUpdate})
	var returning [][]types.Value
	err := c.propose(x, func(rows [][]types.Value) error {
		for _, row := range rows {
			reading, err := l.Reading(row, l.Added+1)
			if err == nil && c.returns {
				returning = append(returning, slices.Clone(row[len(c.Table.Columns):]))
				err = x.session.chargeGathered(rowBytes + types.RowFootprint(row))
			}
			if err == nil {
				err = l.Add(reading)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	rejected, err := x.finishLoad(l, err, "row")
	if err != nil {
		return err
	}
	if l.Alone {
		x.noteSaved()
	} else if t := &x.session.transaction; c.OnConflict == bind.DoUpdate && t.snapshot.Catalog != nil && slices.Contains(t.read, c.Table.ID) {
		err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a REPEATABLE READ transaction cannot correct readings of %q once it has read that", c.Table.Name)
		err.Hint = "Its commit could not tell whether another has corrected them since. Use READ COMMITTED, and first read a common row FOR UPDATE."
		return err
	}
	if !c.returns {
		return nil
	}
	for position := range rejected {
		returning[position] = nil
	}
	return x.sink.Rows(slices.DeleteFunc(returning, func(row []types.Value) bool { return row == nil }))
}
