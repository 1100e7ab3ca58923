package scan

import "shoal/internal/values/topology"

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
}

// FirstDeleted returns the time of the first reading that a DELETE's tombstone takes. Its window reaches further back.
func (t Tombstone) FirstDeleted() int64 { return t.To - t.Barred + 1 }
