package scan

import "shoal/internal/values/catalog"

// Pass is a visit of readings that may do with less than Batch.Readings gives.
type Pass struct {
	Backward bool
	// Untimed says that only the last time of each run need be right.
	Untimed bool
	// Settles, if set, may be shown the summary of some readings in their turn. If it returns true, they are not visited.
	Settles func(*Summary) bool
	Visit   func(times []int64, values []float64) bool
}

// PassBatch is a Batch that can spare a Pass some work. A Batch need not be one.
type PassBatch interface {
	Batch
	Pass(table catalog.TableID, sensor int, device int32, window Window, pass Pass) error
}

// SparseBatch is a Batch that can tell quickly which devices lack a sensor name. A Batch need not be one.
type SparseBatch interface {
	// AppendHolders appends those of some devices that may have readings of a sensor in a window.
	AppendHolders(dst []int32, table catalog.TableID, sensor int, devices []int32, window Window) []int32
}
