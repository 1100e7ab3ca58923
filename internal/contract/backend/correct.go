package backend

import (
	"context"

	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Corrector changes the past of sensors. Its calls are not atomic across devices, and are safe
// to repeat.
type Corrector interface {
	// DeleteReadings removes what a snapshot shows of a series table in some windows, and nothing
	// that was written after it. doomed is in the order of its devices. Each device loses its
	// readings at one stamp, and all have once the call returns no error. It may return a CorrectedError.
	DeleteReadings(ctx context.Context, snapshot Snapshot, table catalog.TableID, doomed []Deletion, by Author) error
	// BackfillReadings is Writer.StreamReadings, except that a reading is saved wherever its
	// time is vacant.
	BackfillReadings(options WriteOptions) ReadingStream
	// ForeseeReadings tells what a write of some readings would do to what a snapshot shows.
	// It saves nothing, and reorders the list. The snapshot's catalog may be a transaction's own.
	ForeseeReadings(ctx context.Context, snapshot Snapshot, readings []Reading) (Foreseen, error)
	// RemoveRejected deletes those rows of tables of rejected readings that have not changed after a stamp. It reorders the list.
	RemoveRejected(ctx context.Context, since topology.Stamp, readings []Reading, by Author) error
	// NewestTime returns the latest time at which a series table has had a reading, deleted or not, or its cutoff if that is later. It needs version.V8.
	NewestTime(ctx context.Context, snapshot Snapshot, table catalog.TableID) (int64, error)
	// LastCorrections returns, for the tables that have had a deletion or a backfill, a stamp that
	// each further one raises. None is above the given one.
	LastCorrections(ctx context.Context, stamp topology.Stamp) (map[catalog.TableID]topology.Stamp, error)
}

// Foreseen is what a write would do. A repeat is in neither list.
type Foreseen struct {
	// Saved has the readings that it would add, or put in the place of others.
	Saved []Reading
	// Rejected has the Line of each that it would reject.
	Rejected []int32
}

// CorrectedError says that a deletion is complete but for some devices, which it has left alone
// because doomed readings of theirs were overwritten, or relied on by a write, after its snapshot.
type CorrectedError struct{ Devices map[keys.Key]bool }

var errCorrected = sqlstate.Errorf(sqlstate.OutcomeUnknown, "some devices keep their readings, which were corrected meanwhile; running the statement again is safe")

func (CorrectedError) Error() string { return errCorrected.Error() }

func (CorrectedError) Unwrap() error { return errCorrected }

// Deletion is times of one sensor.
type Deletion struct {
	Device keys.Key
	Sensor string
	// Windows are in order, and do not overlap. There is at least one.
	Windows []scan.Window
}
