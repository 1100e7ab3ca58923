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

// admitReadings comes before a statement adds readings of a table to the transaction.
func (t *transaction) admitReadings(table *catalog.Table) error {
	if t.Catalog == nil || slices.Contains(t.ChosenAhead, table.ID) {
		return nil
	}
	stored, own := t.Base.TableByID(table.ID), t.Catalog.TableByID(table.ID)
	if stored == nil || stored.StoresLate == own.StoresLate {
		return nil
	}
	if slices.ContainsFunc(t.Writes.Readings, func(r backend.Reading) bool { return r.Table == table.ID }) {
		return errTwoChoices(own)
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

func errTwoChoices(table *catalog.Table) error {
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "this transaction has already written readings of %q under another choice of late_readings", table.Name)
	err.Hint = "Commit those readings first."
	return err
}
