package plan

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Changed is the rows of a table that the statement's own transaction has added,
// or the stored rows that it has replaced or deleted.
type Changed struct {
	Table   catalog.TableID
	Removed bool
	Columns []Column
}

// Gather runs a fragment at the replicas, and returns the rows of all its results.
type Gather struct {
	Fragment Fragment
	// Args are the fragment's parameters, and Tables the rows of its Shipped nodes.
	// Both are computed at the receiving node.
	Args   []Expr
	Tables []Node
	// Spans is true of every device that matters, or nil if all do. It is an And or Or of
	// tests. Each is a Compare, In, Quantified, LIKE or starts_with with a KeyColumn on its
	// left, or has none.
	Spans Expr
	// Global reads the tables that have no device key, instead of Spans.
	Global bool
	// Since holds lower bounds on the times that are read, from which the work is judged.
	Since []Expr
	// Ordered returns the results in key order.
	Ordered bool
}

// Fragment is the part of a plan that replicas run.
type Fragment struct {
	Root Node
	// Single says that the spans hold one key. Root then has no EachBatch, and runs
	// exactly once, whether or not there is such a device.
	Single bool
	// Stops says that its reader may not want all the rows. A row's error then ends a page, after the rows before it.
	Stops bool
	// Measures is for EXPLAIN ANALYZE. Each page then starts with what its nodes have done.
	Measures bool `since:"7"`
}

// Shipped is, in a fragment, the rows of its Gather's Tables[Index].
type Shipped struct {
	Index   int
	Columns []Column
}

// EachBatch runs Input for one batch of devices after another. Within it a device is
// known by its number in the batch. It may stop early, between devices, and have
// the rest asked for again, so all that is above it in a fragment must be partial.
type EachBatch struct {
	Input Node
}

// The parts of a device's key.
const (
	PlantPart = iota
	LinePart
	DevicePart
	KeyParts
)

// KeyColumn stands for a part of the device key in Gather.Spans. No other column has
// a negative id.
func KeyColumn(part int) Column { return Column{ColumnID(-1 - part), types.Text} }

// KeyPart is the inverse of KeyColumn, and negative for any other column.
func (e Column) KeyPart() int { return int(-1 - e.ID) }

// KeyName is a part of the key of the device whose number is Device.
type KeyName struct {
	Part   int
	Device Column
}

// ResultType implements Expr.
func (KeyName) ResultType() types.Type { return types.Text }

// DeviceSet is the devices of the current batch that a scan reads.
type DeviceSet struct {
	// Table is the name that EXPLAIN shows.
	Table  string
	Key    [KeyParts]Column
	Number Column
	// Where may use Key. Only is the number of the one device to read. Both may be nil.
	Where, Only Expr
}

// RowScan is the current batch's rows of a row table, or of a global table, in primary key order.
type RowScan struct {
	Devices DeviceSet
	Table   catalog.TableID
	// Fields are the columns that are not part of the device key.
	Fields []Field
	// Key holds the positions of the primary key's columns after the device's.
	Key []int
	// Keys is nil, or true of every row that matters. It is an And or Or of tests as in
	// Gather.Spans, with one of the first KeyParts columns of Key on their left. The scan
	// may return other rows too.
	Keys Expr
	// Backward returns the last key first. The scan then reads at most one device.
	Backward bool
	// Plants is nil unless the first column of Key is a plant. It is then an array of the only plants whose rows may be returned, or NULL for all.
	Plants Expr `since:"7"`
}

// SessionPlants is the array of the plants that the session is limited to, or NULL. Only the receiving node knows it.
type SessionPlants struct{}

// ResultType implements Expr.
func (SessionPlants) ResultType() types.Type { return types.TextArray }

// ShapePosition is the Position of a Field that is a catalog.Column's Shape.
const ShapePosition = 1 << 16

// Field is a stored column.
type Field struct {
	Name     string
	Column   Column
	Position int
	// Missing is the value in rows that are older than the column.
	Missing types.Value
}

// Series is the readings of a series table that a scan covers.
type Series struct {
	Devices             DeviceSet
	Table               catalog.TableID
	Sensor, Time, Value Column
	// Sensors may use Sensor, or is nil.
	Sensors Expr
	Bounds
	// Unhidden includes what the table's retention hides.
	Unhidden bool
}

// Bounds is the conditions on single readings that a scan tests by itself.
type Bounds struct {
	// Each is nil or an And of Compares, with no column of the scan on their right. On the left
	// Values has Value, and Times has Time or a chain of calls that can follow it.
	Times, Values Expr
}

// ReadingScan is the current batch's readings, in primary key order.
type ReadingScan struct {
	Series
	// Where is any other condition, or nil.
	Where Expr
	// Limit, if not nil, lets the scan leave a sensor once that many of its readings have
	// passed. Backward reads each sensor newest first.
	Limit    Expr
	Backward bool
	// Contends says that the rows go to a sort under a limit, whose first key is Time or Value.
	Contends bool
}

// SummaryScan has one row for each sensor of each device that has readings.
type SummaryScan struct {
	Series
	// Roundings are calls such as time_bucket, whose second argument is Time, Shifted any number of times.
	// If there are some, there is a row for each part of their buckets that has readings, and Time is
	// some time in those buckets. Otherwise Time is not returned.
	Roundings []Expr
	Stats     []Stat
	// AnyDevice lets the scan leave a sensor once it has a row for some device of the batch.
	AnyDevice bool
	// MergesDevices lets one row stand for several devices of a line. The joins above say which devices they
	// must tell apart, and nothing else may use a device's number but to name its plant or line.
	MergesDevices bool
	// Final says that no aggregate takes in the sums, so the scan itself must fail if one has overflowed.
	Final bool
}

// Stat is a column that comes from a summary.
type Stat struct {
	Column Column
	Kind   StatKind
	// Filter leaves some readings out of this column alone.
	Filter Bounds
}

// StatKind names a field of a summary.
type StatKind uint8

// The fields of a summary.
const (
	CountStat StatKind = iota
	SumStat
	SpreadStat
	MinStat
	MaxStat
	FirstTimeStat
	LastTimeStat
	FirstStat
	LastStat
	// DevicesStat is how many devices a row stands for, in a scan with no Roundings.
	DevicesStat
)

func (k StatKind) String() string {
	return [...]string{"count", "sum", "spread", "min", "max", "first time", "last time", "first", "last", "devices"}[k]
}

// DeviceJoin makes a Join pair only rows of the same device. The side that runs
// second reads only the devices that the first returned, where that is enough.
type DeviceJoin struct {
	// Left and Right hold the sides' device numbers.
	Left, Right Column
	// LeftFirst runs the left side first, and holds its rows, because it is the cheaper.
	LeftFirst bool
	// Classifies says that the left side's scan merges devices.
	Classifies bool
}

// Output implements Node.
func (n *Changed) Output() []Column { return n.Columns }

// Output implements Node.
func (n *Gather) Output() []Column { return n.Fragment.Root.Output() }

// Output implements Node.
func (n *Shipped) Output() []Column { return n.Columns }

// Output implements Node.
func (n *EachBatch) Output() []Column { return n.Input.Output() }

// Columns returns the key's columns and the device number. A global table has no key.
func (s DeviceSet) Columns() []Column {
	if s.Key[PlantPart].ID == 0 {
		return nil
	}
	return append(s.Key[:], s.Number)
}

// Output implements Node.
func (n *RowScan) Output() []Column {
	return append(n.Devices.Columns(), Map(n.Fields, func(f Field) Column { return f.Column })...)
}

// Output implements Node.
func (n *ReadingScan) Output() []Column {
	return append(n.Devices.Columns(), n.Sensor, n.Time, n.Value)
}

// Output implements Node.
func (n *SummaryScan) Output() []Column {
	columns := append(n.Devices.Columns(), n.Sensor)
	if len(n.Roundings) > 0 {
		columns = append(columns, n.Time)
	}
	return append(columns, Map(n.Stats, func(s Stat) Column { return s.Column })...)
}
