package readings

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
)

// rules decide what becomes of a reading, given the stored ones. They serve both a write and the queries of its transaction.
type rules struct {
	tables *catalog.Catalog
	// backfills is set in an admin's backfill, which fills any vacant time.
	backfills bool
}

// fates is what becomes of some sorted readings. A repeat is in none of its lists.
type fates struct {
	// late holds those to save that are not newer than their sensor's newest, and ahead the others.
	late, ahead []backend.Reading
	// overwriting holds those of late that take the place of others.
	overwriting []backend.Reading
	rejected    []rejectedReading
	// kept has the stored readings that repeats and conflicts have met, for the devices that are changed at one stamp.
	// behind has the times after which their rejected late readings found others.
	kept, behind claims
	// refills says that one of the late readings has a time that a DELETE has freed. Of those ahead, no check tells.
	refills bool
}

// decide adds the fates of some sorted readings.
func (f *fates) decide(by rules, sorted []backend.Reading, verdicts []verdict) {
	var table catalog.TableID
	var stores bool
	for len(sorted) > 0 {
		length, saved, kept, behind := deviceLength(sorted), len(f.late)+len(f.ahead), len(f.kept), len(f.behind)
		for start, end := 0, 1; start < length; start, end = end, end+1 {
			first := &sorted[start]
			for end < length && sorted[end].Time == first.Time && sameSensor(&sorted[end], first) {
				end++
			}
			if first.Table != table {
				table, stores = first.Table, storesLate(by.tables, first.Table)
			}
			f.decideTime(sorted[start:end], verdicts[start:end], stores, by.backfills)
		}
		if saved = len(f.late) + len(f.ahead) - saved; saved == 0 || saved > backend.AtomicReadings {
			f.kept, f.behind = f.kept[:kept], f.behind[:behind]
		}
		sorted, verdicts = sorted[length:], verdicts[length:]
	}
}

// decideTime takes a request's readings for one time of a sensor. The last that overwrites counts, or else the first.
// Those after it are compared with what the time then holds.
func (f *fates) decideTime(rivals []backend.Reading, verdicts []verdict, storesLate, backfills bool) {
	overwrites := false
	for i := len(rivals) - 1; i >= 0 && storesLate && !overwrites; i-- {
		if overwrites = rivals[i].Overwrites(); overwrites {
			rivals, verdicts = rivals[i:], verdicts[i:]
		}
	}
	first, saved := &rivals[0], true
	switch v := verdicts[0]; {
	case v == vacant:
		f.ahead = append(f.ahead, *first)
	case v == otherValue && overwrites:
		f.late, f.overwriting = append(f.late, *first), append(f.overwriting, *first)
	case v == otherValue, v == sameValue:
		f.kept, saved = f.kept.including(first), false
	case backfills, overwrites, !v.isLate(storesLate):
		f.late, f.refills = append(f.late, *first), f.refills || v == barred
	default:
		f.behind, saved = f.behind.after(first), false
	}
	for i, v := range verdicts {
		switch r := &rivals[i]; {
		case saved && !haveSameValue(first, r):
			f.rejected = append(f.rejected, otherValue.reject(*r))
		case !saved && v != sameValue:
			f.rejected = append(f.rejected, v.reject(*r))
		}
	}
}

func haveSameValue(a, b *backend.Reading) bool {
	if text, isText := a.Text(); isText {
		return text == b.Detail.Text
	}
	return sameNumber(a.Value, b.Value)
}

// sameNumber tells 0 from -0, as a query's result does, but no NaN from another.
func sameNumber(a, b float64) bool {
	return math.Float64bits(a) == math.Float64bits(b) || math.IsNaN(a) && math.IsNaN(b)
}

// reject gives the reason for a reading that is neither saved nor a repeat.
func (v verdict) reject(r backend.Reading) rejectedReading {
	if v == otherValue {
		return rejectedReading{r, backend.RejectedConflict}
	}
	if v == barred {
		backend.Reject(&r, backend.RejectedLate, "the sensor's readings of that time were deleted; use a backfill or ON CONFLICT DO UPDATE to put others there")
	}
	return rejectedReading{r, backend.RejectedLate}
}

// ForeseeReadings goes as far as a write's first check, as backend.Corrector describes.
func (w *Writer) ForeseeReadings(ctx context.Context, snapshot backend.Snapshot, readings []backend.Reading) (backend.Foreseen, error) {
	s := readingStream{writer: w}
	ctx = deadline.WithArrival(ctx, w.scheduler, len(readings) > largeReadings)
	return foresee(snapshot, readings, func(terms command.Terms, sorted []backend.Reading) ([]verdict, error) {
		return s.checkVacant(ctx, terms, sorted)
	})
}

// Foresee is ForeseeReadings for views that hold all the readings' devices.
func Foresee(snapshot backend.Snapshot, readings []backend.Reading, views []scan.View) (backend.Foreseen, error) {
	return foresee(snapshot, readings, func(terms command.Terms, sorted []backend.Reading) ([]verdict, error) {
		verdicts := make([]verdict, len(sorted))
		result, err := Compare(protocol.TaskSettle, command.EncodeWrite(nil, terms, sorted), views, nil)
		return verdicts, cmp.Or(err, readVerdicts(result, verdicts))
	})
}

func foresee(snapshot backend.Snapshot, readings []backend.Reading, check func(command.Terms, []backend.Reading) ([]verdict, error)) (foreseen backend.Foreseen, err error) {
	sorted, rejected := setAside(readings, snapshot)
	sortForAppend(sorted)
	verdicts := make([]verdict, len(sorted))
	if slices.ContainsFunc(sorted, func(r backend.Reading) bool { return r.Table < catalog.FirstPrivateID }) {
		if verdicts, err = check(command.Terms{Checked: snapshot.Stamp}, sorted); err != nil {
			return foreseen, err
		}
	}
	f := fates{rejected: rejected}
	f.decide(rules{tables: snapshot.Catalog}, sorted, verdicts)
	for _, r := range f.rejected {
		foreseen.Rejected = append(foreseen.Rejected, r.Line)
	}
	foreseen.Saved = append(f.late, f.ahead...)
	return foreseen, nil
}
