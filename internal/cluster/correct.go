package cluster

import (
	"context"

	"shoal/internal/catalog"
	"shoal/internal/keys"
	"shoal/internal/scan"
)

// Corrector changes the past of sensors. Its calls are not atomic across devices, and are safe
// to repeat.
type Corrector interface {
	// DeleteReadings removes what a snapshot shows of a series table in some windows, and nothing
	// that was written after it. doomed is in the order of its devices. Each device loses its
	// readings at one stamp, and all have once the call returns no error.
	DeleteReadings(ctx context.Context, snapshot Snapshot, table catalog.TableID, doomed []Erasure) error
	// BackfillReadings is Writer.StreamReadings, except that a reading is saved wherever its
	// time is vacant.
	BackfillReadings() ReadingStream
}

// Erasure is times of one sensor.
type Erasure struct {
	Device keys.Key
	Sensor string
	// Windows are in order, and do not overlap. There is at least one.
	Windows []scan.Window
}
