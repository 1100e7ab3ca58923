package scan

import "shoal/internal/values/catalog"

// ValueBatch is a Batch that can spare a reader the times. A Batch need not be one.
type ValueBatch interface {
	Batch
	// Values is Readings, oldest first, except that only the last time of each run need be right.
	Values(table catalog.TableID, sensor int, device int32, window Window, visit func(times []int64, values []float64) bool) error
}
