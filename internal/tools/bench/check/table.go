package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// table is an answer whose rows have been parsed and matched with groups. Every
// value is a float: a name is its number, a time is in microseconds, NULL is NaN.
type table struct {
	groups
	columns  []workload.Column
	sortKeys []workload.SortKey
	values   []float64
	// rowOf holds each group's row, counted from 1, or 0 if it has none.
	rowOf []int32
	rows  int
}

// newTable refuses rows that are malformed, foreign, repeated or out of order.
func newTable(f *fleet.Fleet, q *Question, answer *Answer) (*table, error) {
	sortKeys, err := q.Kind.SortKeys()
	if err != nil {
		return nil, err
	}
	t := &table{groups: newGroups(f, q), columns: q.Kind.Columns, sortKeys: sortKeys}
	if len(answer.ends) > 0 && answer.columns != len(t.columns) {
		return nil, fmt.Errorf("%d columns; want %d", answer.columns, len(t.columns))
	}
	t.rows, t.rowOf, t.values = len(answer.ends)/len(t.columns), make([]int32, t.count()), make([]float64, len(answer.ends))
	if q.Kind.Limit > 0 && t.rows > q.Kind.Limit {
		return nil, fmt.Errorf("%d rows; the limit is %d", t.rows, q.Kind.Limit)
	}
	for i := range t.values {
		if t.values[i], err = t.parse(t.columns[i%len(t.columns)], answer.cell(i)); err != nil {
			return nil, fmt.Errorf("row %d: %w", i/len(t.columns)+1, err)
		}
	}
	for number := 1; number <= t.rows; number++ {
		group, found := t.find(t.row(number))
		switch {
		case !found:
			return nil, fmt.Errorf("row %d has keys that the query does not cover", number)
		case t.rowOf[group] != 0:
			return nil, fmt.Errorf("row %d repeats row %d", number, t.rowOf[group])
		case number > 1 && t.compare(t.row(number-1), t.row(number), false) > 0:
			return nil, fmt.Errorf("row %d is out of order", number)
		}
		t.rowOf[group] = int32(number)
	}
	return t, nil
}

func (t *table) row(number int) []float64 {
	return t.values[(number-1)*len(t.columns) : number*len(t.columns)]
}

// full reports whether the query's limit may have cut off rows.
func (t *table) full() bool { return t.q.Kind.Limit > 0 && t.rows == t.q.Kind.Limit }

// ungrouped reports whether the answer can have its one row even without readings.
func (t *table) ungrouped() bool { return !slices.ContainsFunc(t.columns, workload.Column.IsKey) }

// neverEmpty reports whether it must. The newest reading alone can be asked for with no aggregate.
func (t *table) neverEmpty() bool {
	return t.ungrouped() && slices.ContainsFunc(t.columns, func(c workload.Column) bool {
		return c != workload.ColumnLastTime && c != workload.ColumnLastValue
	})
}

// names returns the names that a column may hold, or nil if it holds no names.
func (t *table) names(column workload.Column) []string {
	if column >= workload.ColumnBucket {
		return nil
	}
	f := t.fleet
	return [...][]string{f.PlantNames, f.LineNames, f.DeviceNames, f.ModelNames, f.SensorNames}[column]
}

func (t *table) parse(column workload.Column, text []byte) (float64, error) {
	if len(text) == 0 {
		return math.NaN(), nil
	}
	if names := t.names(column); names != nil {
		number, found := slices.BinarySearch(names, string(text))
		if !found {
			return 0, fmt.Errorf("there is no %s %q", column, text)
		}
		return float64(number), nil
	}
	if column == workload.ColumnBucket || column == workload.ColumnLastTime {
		parsed, err := time.Parse(TimeLayout, string(text))
		return float64(parsed.UnixMicro()), err
	}
	return strconv.ParseFloat(string(text), 64)
}

// describe names a group by its keys.
func (t *table) describe(group int) string {
	text, k := "the row", t.keysOf(group)
	for _, column := range t.columns {
		if names := t.names(column); names != nil {
			text += " " + names[k[column]]
		} else if column == workload.ColumnBucket {
			text += " " + fleet.Time(k[column]).UTC().Format(time.RFC3339Nano)
		}
	}
	return text
}

// compare orders rows as the query does, with NULL above all values. If a row
// is recomputed, its floats may differ from the store's in their last digits. Where
// that could decide the order, the rows tie, even if the floats are equal here.
func (t *table) compare(a, b []float64, recomputed bool) int {
	for _, key := range t.sortKeys {
		x, y := a[key.Position], b[key.Position]
		if recomputed && computed(t.columns[key.Position]) && near(x, y) {
			return 0
		}
		order := cmp.Compare(x, y)
		if math.IsNaN(x) != math.IsNaN(y) {
			order = -order
		}
		if key.Descending {
			order = -order
		}
		if order != 0 {
			return order
		}
	}
	return 0
}

// computed reports whether a column's value depends on the order of additions.
func computed(column workload.Column) bool {
	switch column {
	case workload.ColumnSum, workload.ColumnAvg, workload.ColumnStddev, workload.ColumnRMS, workload.ColumnCubes, workload.ColumnSlope, workload.ColumnMaxStep:
		return true
	}
	return false
}

func equal(a, b float64) bool { return cmp.Compare(a, b) == 0 }

// near allows one part in 10^9, and a millionth of a reading's last digit for
// results that cancel out to almost nothing.
func near(a, b float64) bool {
	return equal(a, b) || math.Abs(a-b) <= 1e-9*max(math.Abs(a), math.Abs(b), 1)
}
