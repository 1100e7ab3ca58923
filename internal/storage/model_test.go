package storage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// model is the naive store that the real one is compared with. It forgets nothing.
type model struct {
	readings map[sensorID][]stampedReading
	rows     map[keyspace.RowID][]stampedRow
	// forgotten counts a sensor's first readings that no longer make another one late.
	forgotten map[sensorID]int
}

type sensorID struct {
	table  catalog.TableID
	device keys.Key
	sensor string
}

type stampedReading struct {
	time  int64
	value float64
	// deleted is 0 until it is.
	stamp, deleted topology.Stamp
}

type stampedRow struct {
	row   []types.Value
	stamp topology.Stamp
}

func newModel() *model {
	return &model{readings: map[sensorID][]stampedReading{}, rows: map[keyspace.RowID][]stampedRow{}, forgotten: map[sensorID]int{}}
}

func (m *model) append(stamp topology.Stamp, readings []backend.Reading) (skipped []int) {
	for i, r := range readings {
		id := sensorID{r.Table, r.Device, r.Sensor}
		if all := m.readings[id]; len(all) > m.forgotten[id] && r.Time <= all[len(all)-1].time {
			skipped = append(skipped, i)
		} else {
			m.readings[id] = append(all, stampedReading{r.Time, r.Value, stamp, 0})
		}
	}
	return skipped
}

func (m *model) forget(span keys.Span, before int64) {
	for id, all := range m.readings {
		if span.Contains(id.device) && all[len(all)-1].time < before {
			m.forgotten[id] = len(all)
		}
	}
}

func (m *model) commit(stamp topology.Stamp, mutations []backend.Mutation) {
	for i := range mutations {
		id := idOf(&mutations[i])
		m.rows[id] = append(m.rows[id], stampedRow{mutations[i].New, stamp})
	}
}

func (m *model) row(id keyspace.RowID, stamp topology.Stamp) (row []types.Value) {
	for _, version := range m.rows[id] {
		if version.stamp <= stamp {
			row = version.row
		}
	}
	return row
}

func (m *model) window(id sensorID, at *pin, window scan.Window) (times []int64, values []float64) {
	shows := func(r stampedReading) bool {
		return r.stamp <= at.stamp && (r.deleted == 0 || r.deleted > at.stamp) && r.time >= window.From && r.time <= window.To
	}
	all, count := m.readings[id], 0
	for _, r := range all {
		if shows(r) {
			count++
		}
	}
	if count == 0 {
		return nil, nil
	}
	times, values = make([]int64, 0, count), make([]float64, 0, count)
	for _, r := range all {
		if shows(r) {
			times, values = append(times, r.time), append(values, r.value)
		}
	}
	return times, values
}

// deviceRow is a row as a view shows it.
type deviceRow struct {
	device keys.Key
	row    []types.Value
}

func (m *model) table(table catalog.TableID, span keys.Span, stamp topology.Stamp) (all []deviceRow) {
	ids := slices.SortedFunc(maps.Keys(m.rows), func(a, b keyspace.RowID) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Key, b.Key))
	})
	for _, id := range ids {
		if row := m.row(id, stamp); row != nil && id.Table == table && span.Contains(id.Device) {
			all = append(all, deviceRow{id.Device, row})
		}
	}
	return all
}

func deviceOf(b scan.Batch, device int32) keys.Key {
	plant, line := b.Line()
	if name := b.Devices()[device]; plant+line+name != "" {
		return keys.Device(plant, line, name)
	}
	return keys.Global
}

func readTable(view scan.View, table catalog.TableID) (all []deviceRow, err error) {
	err = view.Batches(func(b scan.Batch) error {
		return b.ScanRows(scan.AllRows(table), func(rows scan.Rows) bool {
			for i, device := range rows.Device {
				row := make([]types.Value, len(rows.Columns))
				for c := range row {
					row[c] = rows.Columns[c].Get(i)
				}
				if rows.Width != nil {
					row = row[:rows.Width[i]]
				}
				all = append(all, deviceRow{deviceOf(b, device), row})
			}
			return true
		})
	})
	return all, err
}

func sameRows(a, b []deviceRow) bool {
	return slices.EqualFunc(a, b, func(a, b deviceRow) bool { return a.device == b.device && slices.Equal(a.row, b.row) })
}

func sameBits(a, b []float64) bool {
	return slices.EqualFunc(a, b, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) })
}

// checkSummary compares the needed fields of a summary with the readings.
func checkSummary(t testing.TB, got scan.Summary, times []int64, values []float64, need scan.Need) {
	n := len(values)
	if need&^(scan.NeedEnds|scan.NeedLast) != 0 && got.Count != int64(n) || (got.Count == 0) != (n == 0) {
		t.Helper() // It costs more than the checks do.
		t.Fatalf("count is %d, want %d (need %b)", got.Count, n, need)
	}
	if n == 0 {
		return
	}
	var sum, magnitude, spread float64
	for _, value := range values {
		sum, magnitude = sum+value, magnitude+math.Abs(value)
	}
	for _, value := range values {
		spread += (value - sum/float64(n)) * (value - sum/float64(n))
	}
	wrong := need&scan.NeedSum != 0 && math.Abs(got.Sum-sum) > 1e-12*magnitude ||
		need&scan.NeedSpread != 0 && math.Abs(got.Spread-spread) > 1e-9*spread+1e-18*magnitude ||
		need&scan.NeedExtremes != 0 && (got.Min != slices.Min(values) || got.Max != slices.Max(values)) ||
		need&scan.NeedEnds != 0 && (got.FirstTime != times[0] || got.First != values[0]) ||
		need&(scan.NeedEnds|scan.NeedLast) != 0 && (got.LastTime != times[n-1] || got.Last != values[n-1])
	if wrong {
		t.Helper()
		t.Fatalf("summary is %+v (need %b), want sum %v and spread %v of %v", got, need, sum, spread, values)
	}
}
