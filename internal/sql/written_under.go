package sql

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// A commit saves all its readings of a table at once, so they must all have been written under one choice of late_readings:
// the stored one, or else the transaction's last, which is then stored ahead of them.

// choosesAnew reports whether the transaction has changed a stored table's late_readings, and has written nothing under that.
func (t *transaction) choosesAnew(table catalog.TableID) bool {
	if t.Catalog == nil || slices.Contains(t.ChosenAhead, table) {
		return false
	}
	stored, own := t.Base.TableByID(table), t.Catalog.TableByID(table)
	return stored != nil && own != nil && stored.StoresLate != own.StoresLate
}

// admitReadings comes before a statement adds readings of a table to the transaction.
func (t *transaction) admitReadings(table *catalog.Table) error {
	if !t.choosesAnew(table.ID) {
		return nil
	}
	if slices.ContainsFunc(t.Writes.Readings, func(r backend.Reading) bool { return r.Table == table.ID }) {
		return errTwoChoices(table)
	}
	t.ChosenAhead = append(slices.Clip(t.ChosenAhead), table.ID)
	return nil
}

// checkChoicesKept comes before the transaction's catalog becomes next.
func (t *transaction) checkChoicesKept(next *catalog.Catalog) error {
	for _, id := range t.ChosenAhead {
		if table := next.TableByID(id); table != nil && table.StoresLate != t.Catalog.TableByID(id).StoresLate {
			return errTwoChoices(table)
		}
	}
	return nil
}

// checkNoneExpire refuses a catalog under which the commit would reject readings that had not expired when they were written.
// A new table has its last retention from the start, and a stored one the longer of that and its stored one.
func (t *transaction) checkNoneExpire(next *catalog.Catalog, now int64) error {
	if t.Catalog == nil {
		return nil
	}
	for _, id := range t.Writes.Tables {
		written, cutoff := t.Catalog.Retention(id).Cutoff(now), next.Retention(id).Cutoff(now)
		if id < catalog.FirstPrivateID {
			cutoff = min(cutoff, t.Base.Retention(id).Cutoff(now))
		}
		if t.hasReadings(id, written, cutoff) {
			return errCommitReadings("this transaction has written readings of %q that would have expired before they are saved", next.TableByID(id).Name)
		}
	}
	return nil
}

// checkNoneHidden comes before a query of a table's roll-up. That would lack the readings which the commit saves under the stored
// retention, and the transaction's shorter one hides.
func (t *transaction) checkNoneHidden(table *catalog.Table, now int64) error {
	if t.Catalog == nil || table.ID >= catalog.FirstPrivateID || !t.hasReadings(table.ID, t.Base.Retention(table.ID).Cutoff(now), t.Catalog.Retention(table.ID).Cutoff(now)) {
		return nil
	}
	return errCommitReadings("a roll-up cannot show the readings of %q that this transaction has both written and hidden", table.Name)
}

func (t *transaction) hasReadings(table catalog.TableID, from, end int64) bool {
	return from < end && slices.ContainsFunc(t.Writes.Readings, func(r backend.Reading) bool { return r.Table == table && from <= r.Time && r.Time < end })
}

func errTwoChoices(table *catalog.Table) error {
	return errCommitReadings("this transaction has already written readings of %q under another choice of late_readings", table.Name)
}

func errCommitReadings(format string, args ...any) error {
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, format, args...)
	err.Hint = "Commit those readings first."
	return err
}
