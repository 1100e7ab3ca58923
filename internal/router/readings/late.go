package readings

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// A write to a table that stores late readings first goes as any other does, except that a device with a late
// reading is left alone. Such devices are then backfilled. An overwrite is a backfill that brings the tombstones of what it replaces.

// appendTerms returns the terms of readings that are sent with no check.
func (s *readingStream) appendTerms(tables *catalog.Catalog) command.Terms {
	terms := command.Terms{Since: s.since, Whole: true, Notes: true, Fixed: tables.ClusterVersion >= version.V7, Guard: s.guard()}
	if slices.ContainsFunc(s.tables, func(id catalog.TableID) bool { return storesLate(tables, id) }) {
		terms.Checked = command.Unchecked
	}
	return terms
}

// guard returns that of the commands which are about to be sent.
func (s *readingStream) guard() command.Guard {
	newest := s.writer.asker.NewestCatalog()
	if newest.ClusterVersion < version.V8 {
		return command.Guard{}
	}
	guard := command.Guard{Latest: s.options.By.LeasedThrough(newest), Arrived: s.options.Undated}
	if guard.Arrived != 0 {
		guard.After = cmp.Or(s.options.HeldSince, s.since-min(s.since, command.DeletedFor))
	}
	return guard
}

// lease is guard for commands that add no readings.
func (s *readingStream) lease() command.Guard { return command.Guard{Latest: s.guard().Latest} }

// errLeaseEnded is for a command that a range has found to be past its lease.
var errLeaseEnded = sqlstate.Errorf(sqlstate.Overloaded, "the session's advisory lock was not renewed in time for this write; try again")

func storesLate(tables *catalog.Catalog, id catalog.TableID) bool {
	table := tables.TableByID(id)
	return table != nil && table.StoresLate
}

// needChecking reports whether some readings may overwrite, or are so old that trying to append them would mostly be wasted.
func needChecking(readings []backend.Reading, now int64) bool {
	if len(readings) == 0 {
		return false
	}
	age := time.UnixMicro(now).Sub(time.UnixMicro(backend.NewestTime(readings[0].Time, readings)))
	return admission.IsBacklog(len(readings), age) || slices.ContainsFunc(readings, func(r backend.Reading) bool { return r.Overwrites() })
}

// checkRepeats is checkStatuses for readings that have not been sent yet.
func (s *readingStream) checkRepeats(ctx context.Context, tables *catalog.Catalog, sorted []backend.Reading, verdicts []verdict) ([]rejectedReading, error) {
	var taken, repeats []backend.Reading
	for i, v := range verdicts {
		if v == sameValue || v == otherValue {
			taken = append(taken, sorted[i])
		}
		if v == sameValue {
			repeats = append(repeats, sorted[i])
		}
	}
	return s.checkStatuses(ctx, tables, sorted, taken, repeats, nil)
}
