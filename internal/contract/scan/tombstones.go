package scan

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Tombstone deletes the readings of a window from one of a sensor's layers. A layer only ever gains
// newer readings, and a tombstone ends at one that exists. So it means the same whenever, and however
// often, it is applied.
type Tombstone struct {
	// Barred is for how long, up to its end, late readings must stay out. That is from the first reading that it deletes.
	Barred int64
	// Flattened is when the sensor's layers were last merged. The tombstone means nothing after the next time.
	Flattened topology.Stamp
	Layer     int
	Window
	// Readings is empty, or a changelog pack of those that it deletes.
	Readings string
}

// ListingBatch is a Batch that can give tombstones their Readings. A range that logs a table's readings takes none without, since it cannot read its history as it applies them.
type ListingBatch interface {
	// ListReadings takes what Batch.Tombstones has returned. It does nothing unless the range logs the table.
	ListReadings(table catalog.TableID, sensor int, device int32, tombstones []Tombstone, cutoff int64) error
}

// The Readings of one statement's tombstones may take MaxListedBytes, and those of one device MaxDeviceListedBytes.
const (
	MaxListedBytes       = 32 << 20
	MaxDeviceListedBytes = 4 << 20
)

// ErrTooMuchToList is the error past those.
func ErrTooMuchToList() error {
	err := sqlstate.Errorf(sqlstate.PastLimit, "the table has a feed, so one statement can delete or overwrite about ten million of its numbers, and a million of one device; nothing was deleted")
	err.Hint = "Take fewer devices or a shorter time in each statement."
	return err
}

// FirstDeleted returns the time of the first reading that a DELETE's tombstone takes. Its window reaches further back.
func (t Tombstone) FirstDeleted() int64 { return t.To - t.Barred + 1 }
