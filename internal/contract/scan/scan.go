// Package scan is the contract between storage and the query fragments that run
// at replicas.
//
// A View shows exactly the writes stamped at or below its stamp. A View and its
// batches belong to one goroutine. Slices that they return are read-only, and
// are valid until the batch's visit returns unless a method says otherwise. The
// strings in them never change, and may be kept.
package scan

import (
	"context"
	"errors"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// ErrHistoryMissing means that the replica does not hold the asked window yet.
// The router asks another.
var ErrHistoryMissing = errors.New("the replica does not hold that history yet")

// Executor runs query fragments. Any goroutine may call it.
type Executor interface {
	// Execute runs a fragment over views, which are disjoint and in key order, and
	// appends one partial result to out. To bound that result it may stop between
	// devices, having covered only the keys below resume. Otherwise resume is
	// keys.Max.
	Execute(ctx context.Context, fragment, args []byte, views []View, out []byte) (result []byte, resume keys.Key, err error)
}

// Runner runs one fragment whose arguments and result stay in the process.
type Runner interface {
	// Run covers all of some views, which are as for an Executor, or else fails. Each call starts the result afresh.
	Run(ctx context.Context, views []View) error
}

// LineExecutor is an Executor that knows which fragments read each line's devices all together. An Executor need not be one.
type LineExecutor interface {
	// ReadsTotals reports whether a fragment asks only for what segments have of many devices together, by the minute. A part
	// of a line would then take far longer than the whole.
	ReadsTotals(fragment []byte) bool
}

// View is one span of one replica at one stamp.
type View interface {
	Span() keys.Span
	// Batches visits the span's devices in key order, and stops at the first error.
	Batches(visit func(Batch) error) error
}

// MaxBatchDevices is the most devices that a Batch has.
const MaxBatchDevices = 128

// Batch is a run of neighbouring devices of one line, numbered from 0. A device
// in it may have no visible data. The tables with no device key lie in a batch of
// one device whose names are empty.
type Batch interface {
	// Line returns the names that all the devices share.
	Line() (plant, line string)
	// Devices returns the devices' own names, in order.
	Devices() []string
	// ScanRows visits a row table's rows in primary key order, in pieces of bounded
	// size, until visit returns false. A piece is valid only during its visit, and
	// may end inside a device.
	ScanRows(read RowRead, visit func(Rows) bool) error
	// ScanKeys is ScanRows for a reader that needs only the rows with keys in
	// some ranges, which are in order. The read must list its devices. If backward is set,
	// there is one device, and the pieces come last first, each still in key order.
	ScanKeys(read RowRead, ranges []KeyRange, backward bool, visit func(Rows) bool) error
	// Sensors returns the sensor names of a series table, in order. A sensor's
	// number is its position here. A device need not have every sensor.
	Sensors(table catalog.TableID) []string
	// Summarize sets out[i] to the summary of devices[i]'s readings in the window.
	// No device may be listed twice.
	Summarize(table catalog.TableID, sensor int, devices []int32, window Window, need Need, out []Summary) error
	// SummarizeBuckets visits, oldest first, the summary of each bucket of one
	// device's sensor that has readings in the window. Buckets start at
	// origin + n*width.
	SummarizeBuckets(table catalog.TableID, sensor int, device int32, window Window, origin, width int64, need Need, visit func(start int64, s *Summary)) error
	// Readings visits one device's sensor in runs until visit returns false. Each
	// run is oldest first, and is valid only during its visit. Runs come oldest
	// first, or newest first if backward is set.
	Readings(table catalog.TableID, sensor int, device int32, window Window, backward bool, visit func(times []int64, values []float64) bool) error
	// Texts appends the texts that some values of one device's sensor stand for. In a table of
	// text, values are codes: only the first and last of a Summary mean anything.
	Texts(table catalog.TableID, sensor int, device int32, codes []float64, dst []string) ([]string, error)
	// Tombstones returns those that delete one device's readings of a sensor in some windows, which
	// are in order. Times before cutoff are neither read nor deleted.
	Tombstones(table catalog.TableID, sensor int, device int32, windows []Window, cutoff int64) ([]Tombstone, error)
	// Barred returns the stretches of readings that a DELETE has taken from one device's sensor, in order. It may leave out those outside a window.
	// One of a DELETE after the view's stamp is there only if that may have left newer readings.
	Barred(table catalog.TableID, sensor int, device int32, window Window) ([]Window, error)
	// OnlyInMemory returns, in order, the times in a window of the sealed readings that the view shows and no segment has.
	OnlyInMemory(table catalog.TableID, sensor int, device int32, window Window) ([]int64, error)
	// LastCorrections raises each table's entry to the stamp of its last deletion or backfill in
	// the batch or near it. That may be above the view's.
	LastCorrections(into map[catalog.TableID]topology.Stamp) error
	// NewestCorrected returns the latest time of a table's deleted and backfilled readings in the batch or near it, or math.MinInt64.
	// That includes those of sensors which have none left, and so are not among Sensors.
	NewestCorrected(table catalog.TableID) (int64, error)
}

// Window is the times from From to To, both included, in Unix microseconds.
type Window struct {
	From, To int64
}

// Need names the fields of a Summary that the caller will read.
type Need uint8

// The fields that can be asked for. Count is always set, except that with only
// NeedEnds or NeedLast it need only be zero or not.
const (
	NeedCount Need = 1 << iota
	NeedSum
	NeedSpread
	NeedExtremes
	NeedEnds
	// NeedLast is the half of NeedEnds that seldom has to read the disk.
	NeedLast
)

// Summary aggregates readings of one sensor. Floats order as in PostgreSQL.
type Summary struct {
	Count int64
	Sum   float64
	// Spread is the sum of squared distances from the mean.
	Spread              float64
	Min, Max            float64
	FirstTime, LastTime int64
	First, Last         float64
}
