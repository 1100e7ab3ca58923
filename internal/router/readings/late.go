package readings

import (
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/admission"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// A write to a table that stores late readings first goes as any other does, except that a device with a late
// reading is left alone. Such devices are then backfilled. An overwrite is a backfill that brings the tombstones of what it replaces.

func (s *readingStream) storesLate(tables *catalog.Catalog) bool {
	return slices.ContainsFunc(s.tables, func(id catalog.TableID) bool { return storesLate(tables, id) })
}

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

func (b *backfills) storesLate(r *backend.Reading) bool {
	if r.Table != b.lastTable {
		b.lastTable, b.lastStores = r.Table, b.tables != nil && storesLate(b.tables, r.Table)
	}
	return b.lastStores
}

func (b *backfills) overwrites(r *backend.Reading) bool { return r.Overwrites() && b.storesLate(r) }

// takesLate reports whether a reading may go behind its sensor's newest. No ordinary write undoes a DELETE.
func (b *backfills) takesLate(r *backend.Reading, v verdict) bool {
	return b.tables == nil || b.storesLate(r) && (v != barred || r.Overwrites())
}

// superseded reports whether the first of some sorted readings is overwritten by a later one.
func (b *backfills) superseded(sorted []backend.Reading) bool {
	for i := 1; b.upserts && i < len(sorted) && sorted[i].Time == sorted[0].Time && sameSensor(&sorted[i], &sorted[0]); i++ {
		if b.overwrites(&sorted[i]) {
			return true
		}
	}
	return false
}

func lateReading(r backend.Reading, v verdict) rejectedReading {
	if v == barred {
		backend.Reject(&r, backend.RejectedLate, "the sensor's readings of that time were deleted; use a backfill or ON CONFLICT DO UPDATE to put others there")
	}
	return rejectedReading{r, backend.RejectedLate}
}

// checkRepeats is checkStatuses for readings that have not been sent yet.
func (s *readingStream) checkRepeats(ctx context.Context, tables *catalog.Catalog, sorted []backend.Reading, verdicts []verdict, rejected []rejectedReading) ([]rejectedReading, error) {
	var taken, repeats []backend.Reading
	for i, v := range verdicts {
		if v == sameValue || v == otherValue {
			taken = append(taken, sorted[i])
		}
		if v == sameValue {
			repeats = append(repeats, sorted[i])
		}
	}
	return s.checkStatuses(ctx, tables, sorted, taken, repeats, rejected)
}

// locateOverwritten finds the tombstones for those of a round's overwrites that it still has.
func (s *readingStream) locateOverwritten(ctx context.Context, snapshot backend.Snapshot, b *backfills) (err error) {
	var doomed []backend.Erasure
	for _, r := range b.overwriting {
		if _, sent := slices.BinarySearchFunc(b.late, r, compareForAppend); !sent {
			continue
		}
		if n := len(doomed); n == 0 || doomed[n-1].Device != r.Device || doomed[n-1].Sensor != r.Sensor {
			doomed = append(doomed, backend.Erasure{Device: r.Device, Sensor: r.Sensor})
		}
		last := &doomed[len(doomed)-1]
		last.Windows = append(last.Windows, scan.Window{From: r.Time, To: r.Time})
	}
	if len(doomed) == 0 {
		return nil
	}
	snapshot.Stamp = b.terms.Checked
	b.doomed, err = s.writer.locate(ctx, snapshot, b.overwriting[0].Table, doomed)
	slices.SortStableFunc(b.doomed, byDevice)
	for _, sensor := range b.doomed {
		for i := range sensor.Tombstones {
			sensor.Tombstones[i].Barred = 0
		}
	}
	return err
}

func (b *backfills) termsFor(span keys.Span) command.Terms {
	terms := b.terms
	if own := tombstonesIn(b.doomed, span); len(own) > 0 {
		terms.Deletion = (&command.Deletion{Table: b.overwriting[0].Table, Sensors: own}).Encode(nil)
	}
	return terms
}
