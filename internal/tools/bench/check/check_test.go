package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

const (
	origin = 1_767_607_200 * fleet.Second
	// Every gateway's readings up to acked are acknowledged before the query is
	// sent. Those up to pending are on their way, and those up to unsent are
	// sent after its reply.
	older, acked, pending, unsent = origin + 690*fleet.Second, origin + 700*fleet.Second, origin + 705*fleet.Second, origin + 710*fleet.Second
	sent, replied                 = origin + 720*fleet.Second, origin + 721*fleet.Second
)

type row struct {
	line           *fleet.Line
	device, sensor int
	fleet.Reading
}

// store answers questions the slow way, from a list of rows.
type store struct {
	*fleet.Fleet
	checker *Checker
	rows    []row
	open    map[int]int
}

// newStore returns a store that has each device's readings up to cut(device).
// Gateway 0 and the orders of device 3 have a write on its way, if overlap is set.
func newStore(t testing.TB, devicesPerLine int, overlap bool, cut func(device int) fleet.Time) *store {
	t.Helper()
	w, err := workload.Load("veltra", fmt.Sprint("fleet.devices_per_line = ", devicesPerLine), "writes.devices_per_gateway = 20", "work_orders.open_share = 0.4")
	if err != nil {
		t.Fatal(err)
	}
	s := &store{Fleet: fleet.New(w.Scaled(0.005), 11, "", origin), open: map[int]int{}}
	ledger := NewLedger(s.Fleet)
	s.checker = New(ledger)
	write := func(write Write, from, to fleet.Time) {
		ledger.Sent(write, from)
		ledger.Acknowledged(write, to)
	}
	for gateway := range s.Gateways {
		write(Write{Source: gateway, State: int64(older)}, sent-9, sent-8)
		write(Write{Source: gateway, State: int64(acked)}, sent-2, sent-1)
		if overlap && gateway == 0 {
			write(Write{Source: gateway, State: int64(pending)}, sent-1, replied+1)
		}
		write(Write{Source: gateway, State: int64(unsent)}, replied+1, replied+2)
	}
	for device := range s.Devices() {
		_, s.open[device] = s.FirstOrders(device)
		until := cut(device)
		for sensor := range s.Sensors {
			series := s.Series(s.LineOf(device), device, sensor)
			for reading := range series.Readings(origin, until) {
				s.rows = append(s.rows, row{s.LineOf(device), device, sensor, reading})
			}
		}
	}
	if overlap {
		write(Write{Orders: true, Source: 3, State: int64(s.open[3] + 1)}, replied, replied+1)
	}
	return s
}

func upTo(cut fleet.Time) func(int) fleet.Time { return func(int) fleet.Time { return cut } }

// questions returns one of each of veltra's kinds, about a device with open orders.
func (s *store) questions() []*Question {
	focus := 0
	for s.open[focus] == 0 {
		focus++
	}
	var questions []*Question
	for i := range s.Workload.Queries {
		kind := &s.Workload.Queries[i]
		edge := sent - fleet.Length(kind.Window)
		q := &Question{Kind: kind, Sensor: AllSensors, EarliestEdge: edge, LatestEdge: edge, Until: fleet.Never, Sent: sent, Replied: replied}
		if kind.Sensor != "" {
			q.Sensor = slices.Index(s.SensorNames, "vibration")
		}
		q.Devices = map[workload.Scope]fleet.Span{
			workload.ScopeDevice: {First: focus, End: focus + 1}, workload.ScopeNeighbours: {End: kind.Neighbours},
			workload.ScopeLine: s.Lines[0].Span, workload.ScopePlant: {End: s.Devices()},
		}[kind.Scope]
		questions = append(questions, q)
	}
	return questions
}

func (s *store) cell(q *Question, column workload.Column, rows []row) any {
	first, sum, squares, devices := rows[0], 0.0, 0.0, map[int]bool{}
	var values []float64
	for _, r := range rows {
		values, devices[r.device] = append(values, float64(r.Thousandths)/1000), true
		sum += float64(r.Thousandths) / 1000
	}
	count, open := float64(len(rows)), 0.0
	for _, value := range values {
		squares += (value - sum/count) * (value - sum/count)
	}
	for device := range devices {
		open += float64(s.open[device])
	}
	plant, line, device := s.Names(first.line, first.device)
	const layout = "2006-01-02 15:04:05.999999-07"
	return []any{plant, line, device, s.ModelNames[s.Model(first.device)], s.SensorNames[first.sensor],
		first.Time.UTC().Truncate(q.Kind.Bucket).Format(layout), count, sum, sum / count, slices.Min(values), slices.Max(values),
		math.Sqrt(squares / (count - 1)), rows[len(rows)-1].Time.UTC().Format(layout), values[len(values)-1], open}[column]
}

func (s *store) table(q *Question, edge fleet.Time) [][]any {
	groups := map[string][]row{}
	for _, r := range s.rows {
		if r.device < q.Devices.First || r.device >= q.Devices.End || q.Sensor != AllSensors && r.sensor != q.Sensor ||
			r.Time <= edge || q.Kind.OnlyOpenOrders && s.open[r.device] == 0 {
			continue
		}
		key := ""
		for _, column := range q.Kind.Columns {
			if column.IsKey() {
				key += s.cell(q, column, []row{r}).(string)
			}
		}
		groups[key] = append(groups[key], r)
	}
	var table [][]any
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		var cells []any
		for _, column := range q.Kind.Columns {
			cells = append(cells, s.cell(q, column, groups[key]))
		}
		table = append(table, cells)
	}
	if q.Kind.Limit > 0 {
		mean := slices.Index(q.Kind.Columns, workload.ColumnAvg)
		slices.SortFunc(table, func(a, b []any) int { return cmp.Compare(b[mean].(float64), a[mean].(float64)) })
	}
	return table
}

func answerOf(q *Question, table [][]any) *Answer {
	answer := new(Answer)
	for i, cells := range table {
		if q.Kind.Limit > 0 && i == q.Kind.Limit {
			break
		}
		var texts [][]byte
		for _, cell := range cells {
			texts = append(texts, fmt.Append(nil, cell))
		}
		answer.AddRow(texts)
	}
	return answer
}

func (s *store) verdicts(q *Question, table [][]any) (bounds, values error) {
	return s.checker.Bounds(q, answerOf(q, table)), s.checker.Values(q, answerOf(q, table))
}

func TestEveryStateThatAQueryCouldSeeIsAccepted(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newStore(t, 60, true, func(device int) fleet.Time {
			if device < 20 && random.IntN(2) == 0 {
				return pending
			}
			return acked
		})
		s.open[3] += random.IntN(2)
		for _, q := range s.questions() {
			q.LatestEdge += fleet.Second
			if bounds, values := s.verdicts(q, s.table(q, q.EarliestEdge+fleet.Time(random.IntN(1_000_001)))); bounds != nil || values != nil {
				t.Errorf("seed %d, %s: bounds: %v; values: %v", seed, q.Kind.Name, bounds, values)
			}
		}
	}
}

// newestOfTopRow returns the index of the newest reading behind the first row of q's answer.
func (s *store) newestOfTopRow(q *Question) int {
	top := s.table(q, q.EarliestEdge)[0]
	for i, r := range slices.Backward(s.rows) {
		one := store{Fleet: s.Fleet, rows: []row{r}, open: s.open}
		if table := one.table(q, q.EarliestEdge); len(table) == 1 && table[0][0] == top[0] {
			return i
		}
	}
	panic("the row has no readings")
}

func TestADroppedOrDoubledReadingIsCaught(t *testing.T) {
	s := newStore(t, 60, false, upTo(acked))
	right := s.rows
	for _, q := range s.questions() {
		s.rows = right
		i := s.newestOfTopRow(q)
		for name, rows := range map[string][]row{
			"dropped": slices.Delete(slices.Clone(right), i, i+1),
			"doubled": slices.Insert(slices.Clone(right), i, right[i]),
		} {
			s.rows = rows
			if name == "doubled" && !q.Kind.Has(workload.ColumnCount) {
				continue // The newest reading is the same.
			}
			if bounds, values := s.verdicts(q, s.table(q, q.EarliestEdge)); bounds == nil || values == nil {
				t.Errorf("%s with a %s reading: bounds: %v; values: %v", q.Kind.Name, name, bounds, values)
			}
		}
	}
}

func TestAStaleOrPrematureAnswerIsCaught(t *testing.T) {
	for name, cut := range map[string]fleet.Time{"stale": older, "premature": unsent} {
		s := newStore(t, 60, true, upTo(cut))
		for _, q := range s.questions() {
			if bounds, values := s.verdicts(q, s.table(q, q.EarliestEdge)); bounds == nil || values == nil {
				t.Errorf("%s %s: bounds: %v; values: %v", name, q.Kind.Name, bounds, values)
			}
		}
	}
}

func TestOnlyTheNewestOfNoReadingsMayHaveNoRow(t *testing.T) {
	s := newStore(t, 60, false, upTo(acked))
	newest := []workload.Column{workload.ColumnLastTime, workload.ColumnLastValue}
	for name, c := range map[string]struct {
		columns []workload.Column
		edge    fleet.Time
		right   bool
	}{
		"the newest of none": {newest, acked, true},
		"the newest of some": {newest, origin, false},
		"the count of none":  {[]workload.Column{workload.ColumnCount}, acked, false},
	} {
		q := &Question{Kind: &workload.Query{Scope: workload.ScopeDevice, Columns: c.columns}, Devices: fleet.Span{End: 1},
			EarliestEdge: c.edge, LatestEdge: c.edge, Until: fleet.Never, Sent: sent, Replied: replied}
		if bounds, values := s.verdicts(q, nil); (bounds == nil) != c.right || (values == nil) != c.right {
			t.Errorf("%s: bounds: %v; values: %v", name, bounds, values)
		}
	}
}

func TestDamagedResultRowsAreCaught(t *testing.T) {
	s := newStore(t, 60, true, upTo(acked))
	for _, q := range s.questions() {
		for name, damage := range map[string]func([][]any) [][]any{
			"dropped": func(table [][]any) [][]any { return table[1:] },
			"doubled": func(table [][]any) [][]any { return slices.Insert(table, 0, table[0]) },
			"swapped": func(table [][]any) [][]any { table[0], table[1] = table[1], table[0]; return table },
			"foreign": func(table [][]any) [][]any { table[0][0] = "elsewhere"; return table },
			"slightly wrong": func(table [][]any) [][]any {
				value := max(slices.Index(q.Kind.Columns, workload.ColumnAvg), slices.Index(q.Kind.Columns, workload.ColumnLastValue))
				table[0][value] = table[0][value].(float64) * (1 + 1e-8)
				return table
			},
		} {
			if _, values := s.verdicts(q, damage(s.table(q, q.EarliestEdge))); values == nil {
				t.Errorf("%s with a %s row passed", q.Kind.Name, name)
			}
		}
	}
}

// The counts of both answers lie within the bounds.
func TestAGapOrAHalfVisibleRequestIsCaught(t *testing.T) {
	for name, hidden := range map[string]func(row) bool{
		"a gap before a newer reading": func(r row) bool { return r.sensor == 0 && r.Time > older && r.Time <= older+4840*fleet.Millisecond },
		"one sensor of a request":      func(r row) bool { return r.sensor == 0 && r.Time > acked },
	} {
		s := newStore(t, 60, true, upTo(pending))
		s.rows = slices.DeleteFunc(s.rows, hidden)
		q := s.questions()[0]
		if bounds, values := s.verdicts(q, s.table(q, q.EarliestEdge)); bounds != nil || values == nil {
			t.Errorf("%s: bounds: %v; values: %v", name, bounds, values)
		}
	}
}

func TestOnlyATieInComputedFloatsMayBeCutEitherWay(t *testing.T) {
	for _, c := range []struct {
		column     workload.Column
		kept, cut  float64
		recomputed bool
		allowed    bool
	}{
		{workload.ColumnAvg, 3.036512, 3.036512, true, true},
		{workload.ColumnAvg, 3.036512, 3.036513, true, false},
		{workload.ColumnAvg, 3.036512, 3.036512, false, false},
		{workload.ColumnMax, 3.036, 3.036, true, false},
	} {
		order := table{columns: []workload.Column{c.column, workload.ColumnDevice}, sortKeys: []workload.SortKey{{Descending: true}, {Position: 1}}}
		if allowed := order.compare([]float64{c.kept, 168}, []float64{c.cut, 147}, c.recomputed) <= 0; allowed != c.allowed {
			t.Errorf("%+v: got %t", c, allowed)
		}
	}
}

func TestAWrongNumberOfOpenOrdersIsCaught(t *testing.T) {
	s := newStore(t, 60, false, upTo(acked))
	questions := s.questions()
	s.open[questions[0].Devices.First] = 0
	for _, q := range questions {
		matters := q.Kind.OnlyOpenOrders || q.Kind.Has(workload.ColumnOpenOrders)
		if bounds, _ := s.verdicts(q, s.table(q, q.EarliestEdge)); (bounds != nil) != matters {
			t.Errorf("%s: %v", q.Kind.Name, bounds)
		}
	}
}

func TestAuditCatchesOneReading(t *testing.T) {
	s := newStore(t, 60, false, upTo(unsent))
	var count, open int64
	var sum float64
	for _, r := range s.rows[:slices.IndexFunc(s.rows, func(r row) bool { return r.line.Index > 0 })] {
		count, sum = count+1, sum+float64(r.Thousandths)/1000
	}
	for device := range s.Lines[0].End {
		open += int64(s.open[device])
	}
	if _, err := s.checker.Audit(&s.Lines[0], origin, count, sum, open); err != nil {
		t.Error(err)
	}
	for _, wrong := range [][3]float64{{-1, 0, 0}, {0, 0.5, 0}, {0, 0, 1}} {
		if _, err := s.checker.Audit(&s.Lines[0], origin, count+int64(wrong[0]), sum+wrong[1], open+int64(wrong[2])); err == nil {
			t.Errorf("totals that are off by %v passed", wrong)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	s := newStore(b, 1500, true, upTo(acked))
	for _, q := range s.questions() {
		answer := answerOf(q, s.table(q, q.EarliestEdge))
		q.LatestEdge += 25 * fleet.Millisecond
		for name, check := range map[string]func(*Question, *Answer) error{"bounds": s.checker.Bounds, "values": s.checker.Values} {
			b.Run(q.Kind.Name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if err := check(q, answer); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestAWrongFigureOfSingleReadingsIsCaught(t *testing.T) {
	s := newStore(t, 60, true, upTo(pending))
	kind := &workload.Query{Scope: workload.ScopeDevice, Threshold: 2.5, Fraction: 0.9}
	for column := workload.ColumnRMS; column <= workload.ColumnPercentile; column++ {
		kind.Columns = append(kind.Columns, column)
	}
	edge := sent - 300*fleet.Second
	q := &Question{Kind: kind, Devices: fleet.Span{End: 1}, EarliestEdge: edge - 20*fleet.Second, LatestEdge: edge + 20*fleet.Second, Until: fleet.Never, Sent: sent, Replied: replied}
	var values []float64
	var squares, above, cubes, floors, step, x, y, xx, xy float64
	for _, r := range s.rows {
		if value, at := float64(r.Thousandths)/1000, float64(r.Time-edge)/1e6; r.device == 0 && r.sensor == 0 && r.Time > edge {
			values = append(values, value)
			squares, above, cubes, floors = squares+value*value, above+float64(oneIf(value > 2.5)), cubes+(value-2.5)*(value-2.5)*(value-2.5), floors+math.Floor(value)
			step, x, y, xx, xy = max(step, math.Abs(value-values[max(len(values)-2, 0)])), x+at, y+value, xx+at*at, xy+at*value
		}
	}
	n := float64(len(values))
	slices.Sort(values)
	right := []any{math.Sqrt(squares / n), above, cubes, floors, (n*xy - x*y) / (n*xx - x*x), step, values[int(math.Ceil(0.9*n))-1]}
	if _, err := s.verdicts(q, [][]any{right}); err != nil {
		t.Fatal(err)
	}
	for i, column := range kind.Columns {
		wrong := slices.Clone(right)
		wrong[i] = right[i].(float64)*1.00001 + 1e-6
		if _, err := s.verdicts(q, [][]any{wrong}); err == nil {
			t.Errorf("a wrong %s passed", column)
		}
	}
}
