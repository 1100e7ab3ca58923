package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Query is one kind of query: its text, and a description of its answer from
// which the checker computes what the store must return.
type Query struct {
	Name string `toml:"name"`
	// Share is the kind's weight among all kinds.
	Share float64 `toml:"share"`
	// SQL is the text, with placeholders in braces; see Template.
	SQL string `toml:"sql"`
	// Window is how far back the query looks. If MinWindow is set, each query
	// that names its window's start draws a length between the two.
	Window    time.Duration `toml:"window"`
	MinWindow time.Duration `toml:"min_window"`
	// PastShare of the queries end their window up to MaxAge before they are due.
	PastShare float64       `toml:"past_share"`
	MaxAge    time.Duration `toml:"max_age"`

	// Scope says which devices around the focus device the query covers.
	Scope Scope `toml:"scope"`
	// Neighbours is the number of devices in ScopeNeighbours.
	Neighbours int `toml:"neighbours"`
	// Sensor is a sensor's name, AnySensor for one drawn at random, or empty
	// for all sensors.
	Sensor string `toml:"sensor"`
	// OnlyOpenOrders keeps only the devices that have an open work order.
	OnlyOpenOrders bool `toml:"only_open_orders"`
	// Columns lists the answer's columns. It has one row for each combination
	// of the key columns that has readings.
	Columns []Column `toml:"columns"`
	// Bucket is the width of ColumnBucket. It divides a day.
	Bucket time.Duration `toml:"bucket"`
	// Threshold is the value that ColumnAbove and ColumnCubes measure from, and Fraction that of ColumnPercentile.
	Threshold float64 `toml:"threshold"`
	Fraction  float64 `toml:"fraction"`
	// OrderBy lists columns, each optionally followed by " desc".
	OrderBy []string `toml:"order_by"`
	Limit   int      `toml:"limit"`
}

// AnySensor as a query's sensor stands for one drawn anew for each query.
const AnySensor = "{sensor}"

// Scope is a set of devices around a focus device.
type Scope string

// The scopes, from the narrowest.
const (
	ScopeDevice     Scope = "device"
	ScopeNeighbours Scope = "neighbours"
	ScopeLine       Scope = "line"
	ScopePlant      Scope = "plant"
	ScopeFleet      Scope = "fleet"
)

// Column is what one column of an answer holds.
type Column int

// The key columns, then the aggregates over a row's readings.
const (
	ColumnPlant Column = iota
	ColumnLine
	ColumnDevice
	ColumnModel
	ColumnSensor
	ColumnBucket
	ColumnCount
	ColumnSum
	ColumnAvg
	ColumnMin
	ColumnMax
	ColumnStddev
	ColumnLastTime
	ColumnLastValue
	// ColumnOpenOrders counts the open orders of the devices behind a row.
	ColumnOpenOrders
	ColumnRMS
	// ColumnAbove counts the values above the threshold, and ColumnCubes sums the cubes of their distances from it.
	ColumnAbove
	ColumnCubes
	// ColumnFloors sums the values rounded down.
	ColumnFloors
	// ColumnSlope is that of the line that fits the values best, for a second.
	ColumnSlope
	// ColumnMaxStep is the largest distance between one value and the next.
	ColumnMaxStep
	// ColumnPercentile is percentile_disc.
	ColumnPercentile
)

func columnNames() []string {
	return []string{"plant", "line", "device", "model", "sensor", "bucket",
		"count", "sum", "avg", "min", "max", "stddev", "last_time", "last_value", "open_orders",
		"rms", "above", "cubes", "floors", "slope", "max_step", "percentile"}
}

// IsKey reports whether rows are grouped by the column.
func (c Column) IsKey() bool { return c <= ColumnBucket }

// String returns the column's name in workload files.
func (c Column) String() string { return columnNames()[c] }

// MarshalText implements encoding.TextMarshaler.
func (c Column) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Column) UnmarshalText(text []byte) error {
	index := slices.Index(columnNames(), string(text))
	if index < 0 {
		return fmt.Errorf("unknown column %q; the columns are %s", text, strings.Join(columnNames(), ", "))
	}
	*c = Column(index)
	return nil
}

// Has reports whether the answer has the column.
func (q *Query) Has(column Column) bool { return slices.Contains(q.Columns, column) }

// SortKey is one entry of a query's OrderBy.
type SortKey struct {
	// Position indexes the query's Columns.
	Position   int
	Descending bool
}

// SortKeys parses OrderBy.
func (q *Query) SortKeys() ([]SortKey, error) {
	var keys []SortKey
	for _, entry := range q.OrderBy {
		name, descending := strings.CutSuffix(entry, " desc")
		position := slices.IndexFunc(q.Columns, func(c Column) bool { return c.String() == name })
		if position < 0 {
			return nil, fmt.Errorf("order_by names %q, which is not among the columns", name)
		}
		keys = append(keys, SortKey{Position: position, Descending: descending})
	}
	return keys, nil
}

func (q *Query) validate(sensors []Sensor) error {
	_, sortErr := q.SortKeys()
	_, templateErr := ParseTemplate(q.SQL)
	knownSensor := q.Sensor == "" || q.Sensor == AnySensor ||
		slices.ContainsFunc(sensors, func(s Sensor) bool { return s.Name == q.Sensor })
	oneSeries := (q.Scope == ScopeDevice || q.Has(ColumnDevice)) && (q.Sensor != "" || q.Has(ColumnSensor))
	manyLines := q.Scope == ScopePlant || q.Scope == ScopeFleet
	scopes := []Scope{ScopeDevice, ScopeNeighbours, ScopeLine, ScopePlant, ScopeFleet}
	return errors.Join(sortErr, templateErr,
		require(q.Name != "", "name is missing"),
		require(q.Share > 0, "share must be positive"),
		require(q.Window >= time.Second, "window must be at least 1s"),
		require(q.MinWindow >= 0 && q.MinWindow <= q.Window, "min_window must not exceed window"),
		require(q.PastShare >= 0 && q.PastShare <= 1, "past_share must be from 0 to 1"),
		require(q.MaxAge >= 0 && (q.PastShare > 0) == (q.MaxAge > 0), "past_share goes with a positive max_age"),
		require(q.PastShare == 0 || strings.Contains(q.SQL, "{to}"), "past_share needs {from} and {to} in sql"),
		require(slices.Contains(scopes, q.Scope), "scope must be device, neighbours, line, plant or fleet"),
		require((q.Scope == ScopeNeighbours) == (q.Neighbours > 0), "neighbours goes with scope = \"neighbours\""),
		require(knownSensor, "sensor is not one of the fleet's"),
		require(len(q.Columns) > 0, "columns is missing"),
		require(q.Has(ColumnBucket) == (q.Bucket > 0), "bucket goes with the bucket column"),
		require(q.Bucket <= 0 || q.Bucket >= time.Millisecond && 24*time.Hour%q.Bucket == 0, "bucket must divide a day"),
		require(q.Limit == 0 || q.Limit > 0 && len(q.OrderBy) > 0, "limit must be positive and needs order_by"),
		require(oneSeries || !q.Has(ColumnLastValue), "last_value needs a row for each device and sensor"),
		require(oneSeries || !q.Has(ColumnMaxStep), "max_step needs a row for each device and sensor"),
		require(q.Has(ColumnPercentile) == (q.Fraction > 0) && q.Fraction <= 1, "percentile goes with a fraction above 0, up to 1"),
		require(q.Limit == 0 || !q.Has(ColumnPercentile), "percentile cannot be checked under a limit"),
		require(!manyLines || !q.Has(ColumnDevice) || q.Has(ColumnLine), "in this scope the device column needs the line column"),
		require(q.Scope != ScopeFleet || !q.Has(ColumnLine) || q.Has(ColumnPlant), "in this scope the line column needs the plant column"),
	)
}
