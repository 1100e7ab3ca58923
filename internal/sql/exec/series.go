package exec

import (
	"math"
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/scan"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/types"
)

// seriesScan is what the scans of readings and of summaries share.
type seriesScan struct {
	x      *execution
	table  catalog.TableID
	filter *deviceFilter
	// names holds all the batch's sensors, for sensorFilter.
	names        outputs
	sensorFilter predicate
	bounds       []bound

	// What the current run reads.
	devices []int32
	sensors rows
	window  scan.Window
	next    sink

	// one is a list of just one device.
	one [1]int32

	// owners holds the device of each row that has not been pushed yet.
	owners       []int32
	key          keyColumns
	sensorColumn plan.Column
	sensor       *types.Vector
}

// bound compares a column with a value that is the same for all rows.
type bound struct {
	op    plan.CompareOp
	value operand
}

func (b builder) seriesScan(n plan.Series) *seriesScan {
	s := &seriesScan{
		x: b.x, table: n.Table, filter: b.deviceFilter(n.Devices), names: newOutputs([]plan.Column{n.Sensor}),
		key: keyColumns{replica: b.x.replica, set: n.Devices}, sensorColumn: n.Sensor,
	}
	s.sensorFilter = b.predicate(n.Sensors, &s.names)
	s.bounds = b.bounds(n.Times)
	return s
}

// bounds builds an And of Compares whose right sides use no column of the scan.
func (b builder) bounds(conditions plan.Expr) []bound {
	return plan.Map(plan.Conjuncts(conditions), func(e plan.Expr) bound {
		compare, _ := e.(*plan.Compare)
		return bound{compare.Op, b.scalar(compare.Right)}
	})
}

func (s *seriesScan) column(c plan.Column) *types.Vector {
	if c.ID != s.sensorColumn.ID {
		return s.key.column(c)
	}
	if s.sensor == nil {
		s.sensor = newVector(c.Type)
	}
	return s.sensor
}

// begin works out what a run reads, and reports whether that is anything.
func (s *seriesScan) begin(next sink) (ok bool, err error) {
	s.next = next
	s.clear()
	if s.devices, err = s.filter.devices(); err != nil || len(s.devices) == 0 {
		return false, err
	}
	if s.window, err = timeWindow(s.bounds); err != nil || s.window.From > s.window.To {
		return false, err
	}
	names := s.x.replica.batch.Sensors(s.table)
	s.names.vectors[0].Strings = names
	s.sensors, err = s.sensorFilter.filter(rows{n: len(names)})
	return s.sensors.n > 0, err
}

func timeWindow(bounds []bound) (scan.Window, error) {
	// No reading lies at an infinity, which leaves room to step past the ends.
	const earliest, latest = types.MinusInfinity + 1, types.Infinity - 1
	window := scan.Window{From: earliest, To: latest}
	for _, edge := range bounds {
		value, err := edge.value.value()
		if err != nil || value.IsNull() {
			return scan.Window{From: latest, To: earliest}, err
		}
		at, accepts := min(max(value.Int(), earliest), latest), comparisonOf(edge.op)
		step := truth(!accepts.Holds(0))
		if !accepts.Holds(-1) {
			window.From = max(window.From, at+step)
		}
		if !accepts.Holds(1) {
			window.To = min(window.To, at-step)
		}
	}
	return window, nil
}

func (s *seriesScan) clear() {
	s.owners = s.owners[:0]
	if s.sensor != nil {
		s.sensor.Strings = s.sensor.Strings[:0]
	}
}

// labelRows gives a sensor to the rows that have an owner and no sensor yet.
func (s *seriesScan) labelRows(sensor int32) {
	if s.sensor != nil {
		s.sensor.Strings = column.Extended(s.sensor.Strings, len(s.owners), s.names.vectors[0].Strings[sensor])
	}
}

// eachSeries calls read for each sensor of each device, in key order.
func (s *seriesScan) eachSeries(read func(device, sensor int32) error) error {
	for _, device := range s.devices {
		for i := range s.sensors.n {
			if err := read(device, s.sensors.at(i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// take completes the rows that have gathered, and returns them.
func (s *seriesScan) take() (rows, error) {
	s.key.fill(s.owners)
	s.x.replica.readings += len(s.owners)
	return rows{n: len(s.owners)}, s.x.ctx.Err()
}

// readingScan pushes only between visits of storage, because what it pushes to may
// read storage too.
type readingScan struct {
	*seriesScan
	own      outputs
	where    predicate
	limit    operand
	backward bool
	// thresholds are the conditions that a sensor's extremes can rule out.
	thresholds []bound
	extremes   [1]scan.Summary
	// wanted is the limit, and left what remains of it for the current sensor.
	wanted, left int64
	visit        func(times []int64, values []float64) bool
	// paused says that a visit was cut short.
	paused bool
}

func (b builder) readingScan(n *plan.ReadingScan) operator {
	s := &readingScan{seriesScan: b.seriesScan(n.Series), own: newOutputs([]plan.Column{n.Time, n.Value}), limit: b.scalar(n.Limit), backward: n.Backward}
	s.where, s.thresholds, s.visit = b.predicate(plan.Conjoin(n.Values, n.Where), s), b.bounds(n.Values), s.addRun
	return s
}

func (s *readingScan) column(c plan.Column) *types.Vector {
	return sources{&s.own, s.seriesScan}.column(c)
}

func (s *readingScan) run(next sink) error {
	ok, err := s.begin(next)
	if !ok {
		return err
	}
	if s.wanted, err = countOf(s.limit); err != nil {
		return err
	}
	s.own.truncate()
	if err := s.eachSeries(s.read); err != nil {
		return err
	}
	_, err = s.flush()
	return err
}

// countsAfterFilter reports whether rows count towards the limit only once they are pushed.
func (s *readingScan) countsAfterFilter() bool {
	return s.wanted != math.MaxInt64 && len(s.where.conditions) > 0
}

// canPass reports whether a sensor's extremes leave room for a reading within the thresholds.
func (s *readingScan) canPass(device, sensor int32) (bool, error) {
	s.one[0] = device
	err := s.x.replica.batch.Summarize(s.table, int(sensor), s.one[:], s.window, scan.NeedExtremes, s.extremes[:])
	if err != nil || s.extremes[0].Count == 0 {
		return false, err
	}
	for _, threshold := range s.thresholds {
		value, err := threshold.value.value()
		if err != nil || value.IsNull() {
			return false, err
		}
		low, high := types.CompareFloats(s.extremes[0].Min, value.Float()), types.CompareFloats(s.extremes[0].Max, value.Float())
		if accepts := comparisonOf(threshold.op); !accepts.Holds(low) && !accepts.Holds(high) && low*high >= 0 {
			return false, nil
		}
	}
	return true, nil
}

func (s *readingScan) read(device, sensor int32) error {
	if len(s.thresholds) > 0 {
		if ok, err := s.canPass(device, sensor); !ok {
			return err
		}
	}
	window, times := s.window, s.own.vectors[0]
	for s.left, s.paused = s.wanted, true; s.paused && s.left > 0; {
		s.paused = false
		if err := s.x.replica.batch.Readings(s.table, int(sensor), device, window, s.backward, s.visit); err != nil {
			return err
		}
		s.owners = column.Extended(s.owners, len(times.Ints), device)
		s.labelRows(sensor)
		if !s.paused {
			break
		}
		if last := times.Ints[len(times.Ints)-1]; s.backward {
			window.To = last - 1
		} else {
			window.From = last + 1
		}
		passed, err := s.flush()
		if err != nil {
			return err
		}
		if s.countsAfterFilter() {
			s.left -= int64(passed)
		}
	}
	return nil
}

func (s *readingScan) addRun(times []int64, values []float64) bool {
	if n := int(min(s.left, int64(len(times)))); !s.countsAfterFilter() {
		if s.left -= int64(n); s.backward {
			times, values = times[len(times)-n:], values[len(values)-n:]
		} else {
			times, values = times[:n], values[:n]
		}
	}
	allTimes, allValues := s.own.vectors[0], s.own.vectors[1]
	old := len(allTimes.Ints)
	allTimes.Ints, allValues.Floats = append(allTimes.Ints, times...), append(allValues.Floats, values...)
	if s.backward {
		slices.Reverse(allTimes.Ints[old:])
		slices.Reverse(allValues.Floats[old:])
	}
	s.paused = len(times) > 0 && (len(allTimes.Ints) >= batchRows || s.countsAfterFilter())
	return !s.paused && s.left > 0
}

func (s *readingScan) flush() (passed int, err error) {
	r, err := s.take()
	if err == nil {
		r, err = s.where.filter(r)
	}
	if err == nil {
		err = pushAny(s.next, r)
	}
	s.clear()
	s.own.truncate()
	return r.n, err
}

type summaryScan struct {
	*seriesScan
	node  *plan.SummaryScan
	stats outputs
	need  scan.Need
	// summaries holds those that have not been copied to stats yet.
	summaries []scan.Summary

	// rounding holds the arguments of the node's Rounding, with NULL for the time.
	rounding operands
	args     []types.Value
	function *builtin.Function
	cells    cells
	times    outputs
	visit    func(start int64, summary *scan.Summary)
	held     account
}

func (b builder) summaryScan(n *plan.SummaryScan) operator {
	s := &summaryScan{seriesScan: b.seriesScan(n.Series), node: n}
	for _, stat := range n.Stats {
		s.stats.add(stat.Column)
		s.need |= [...]scan.Need{
			plan.CountStat: scan.NeedCount, plan.SumStat: scan.NeedSum, plan.SpreadStat: scan.NeedSpread,
			plan.MinStat: scan.NeedExtremes, plan.MaxStat: scan.NeedExtremes, plan.FirstTimeStat: scan.NeedEnds,
			plan.LastTimeStat: scan.NeedLast, plan.FirstStat: scan.NeedEnds, plan.LastStat: scan.NeedLast,
		}[stat.Kind]
	}
	if s.need == 0 {
		s.need = scan.NeedLast
	}
	if call, ok := n.Rounding.(*plan.Call); ok {
		args := slices.Clone(call.Args)
		args[1] = plan.Const{Type: n.Time.Type}
		s.function, s.rounding = call.Func, b.operands(args, sources{})
		times := s.times.add(n.Time)
		s.visit = func(start int64, summary *scan.Summary) {
			times.Ints, s.summaries = append(times.Ints, max(start, s.cells.from)), append(s.summaries, *summary)
		}
	}
	return s
}

func (s *summaryScan) column(c plan.Column) *types.Vector {
	return sources{&s.stats, &s.times, s.seriesScan}.column(c)
}

func (s *summaryScan) run(next sink) error {
	ok, err := s.begin(next)
	if !ok {
		return err
	}
	s.stats.truncate()
	if s.function != nil {
		err = s.readBuckets()
	} else {
		err = s.readWhole()
	}
	if err != nil {
		return err
	}
	return s.flush()
}

func (s *summaryScan) readWhole() error {
	for i := range s.sensors.n {
		sensor, devices := s.sensors.at(i), s.devices
		if s.node.AnyDevice {
			devices = devices[:1]
		}
		found, err := s.readDevices(sensor, devices)
		if err == nil && found == 0 && len(devices) < len(s.devices) {
			_, err = s.readDevices(sensor, s.devices)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *summaryScan) readDevices(sensor int32, devices []int32) (found int, err error) {
	summaries := column.Resized(s.summaries, len(devices))
	s.summaries = summaries
	if err := s.x.replica.batch.Summarize(s.table, int(sensor), devices, s.window, s.need, summaries); err != nil {
		return 0, err
	}
	for found < len(summaries) && summaries[found].Count != 0 {
		found++
	}
	s.owners = append(s.owners, devices[:found]...)
	for position := found + 1; position < len(summaries); position++ {
		if summaries[position].Count != 0 {
			summaries[found], s.owners = summaries[position], append(s.owners, devices[position])
			found++
		}
	}
	return found, s.add(summaries[:found], sensor)
}

func (s *summaryScan) readBuckets() (err error) {
	if s.args, err = s.rounding.values(s.args[:0]); err != nil {
		return err
	}
	s.times.truncate()
	s.cells = s.cellsFrom(s.window.From)
	return s.eachSeries(s.readSeries)
}

// cells cuts the times from from to until so that no cell crosses the edge of a bucket.
type cells struct {
	origin, width, from, until int64
}

func (s *summaryScan) cellsFrom(from int64) cells {
	if origin, width, until, ok := s.function.Grid(s.x.functions, s.args, from); ok {
		return cells{origin, width, from, until}
	}
	return cells{0, 1, from, types.Infinity}
}

func (s *summaryScan) readSeries(device, sensor int32) error {
	rest, batch := s.window, s.x.replica.batch
	if s.cells.from > rest.From || s.cells.until < rest.To {
		// The zone's offset changes, perhaps for ever, so keep to the times that have readings.
		s.one[0], s.summaries = device, column.Resized(s.summaries, 1)
		if err := batch.Summarize(s.table, int(sensor), s.one[:], rest, scan.NeedEnds, s.summaries); err != nil || s.summaries[0].Count == 0 {
			return err
		}
		rest = scan.Window{From: s.summaries[0].FirstTime, To: s.summaries[0].LastTime}
	}
	for s.summaries = s.summaries[:0]; rest.From <= rest.To; {
		if rest.From < s.cells.from || rest.From > s.cells.until {
			s.cells = s.cellsFrom(rest.From)
		}
		part := scan.Window{From: rest.From, To: min(rest.To, s.cells.until)}
		if err := batch.SummarizeBuckets(s.table, int(sensor), device, part, s.cells.origin, s.cells.width, s.need, s.visit); err != nil {
			return err
		}
		rest.From = part.To + 1
	}
	const summaryBytes = 72
	if err := s.x.charge(&s.held, summaryBytes*len(s.summaries)); err != nil {
		return err
	}
	s.owners = column.Extended(s.owners, len(s.owners)+len(s.summaries), device)
	return s.add(s.summaries, sensor)
}

// add completes the rows whose owners were just added.
func (s *summaryScan) add(summaries []scan.Summary, sensor int32) error {
	s.labelRows(sensor)
	for i, stat := range s.node.Stats {
		appendStat(s.stats.vectors[i], stat.Kind, summaries)
	}
	if len(s.owners) < batchRows {
		return nil
	}
	return s.flush()
}

func appendStat(v *types.Vector, kind plan.StatKind, summaries []scan.Summary) {
	switch kind {
	case plan.CountStat:
		v.Ints = appendEach(v.Ints, summaries, func(s *scan.Summary) int64 { return s.Count })
	case plan.SumStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Sum })
	case plan.SpreadStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Spread })
	case plan.MinStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Min })
	case plan.MaxStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Max })
	case plan.FirstTimeStat:
		v.Ints = appendEach(v.Ints, summaries, func(s *scan.Summary) int64 { return s.FirstTime })
	case plan.LastTimeStat:
		v.Ints = appendEach(v.Ints, summaries, func(s *scan.Summary) int64 { return s.LastTime })
	case plan.FirstStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.First })
	case plan.LastStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Last })
	}
}

func appendEach[T any](dst []T, summaries []scan.Summary, field func(*scan.Summary) T) []T {
	for i := range summaries {
		dst = append(dst, field(&summaries[i]))
	}
	return dst
}

func (s *summaryScan) flush() error {
	r, err := s.take()
	if err == nil {
		err = pushAny(s.next, r)
	}
	s.clear()
	s.stats.truncate()
	s.times.truncate()
	return err
}
