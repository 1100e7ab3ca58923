package exec

import (
	"cmp"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// seriesScan is what the scans of readings and of summaries share.
type seriesScan struct {
	x        *execution
	table    catalog.TableID
	unhidden bool
	filter   *deviceFilter
	// names holds all the batch's sensors, for sensorFilter.
	names        outputs
	sensorFilter predicate
	// soleName, if set, says all that sensorFilter does.
	soleName operand
	bounds   *bounds

	// What the current run reads.
	devices []int32
	sensors rows
	next    sink
	// failures has the error of each of those sensors on whose name the condition fails. A scan raises it at that sensor's first reading.
	failures map[int32]error

	// one is a list of just one device, and sole of one sensor.
	one, sole  [1]int32
	holders    []int32
	holderSets []deviceBits

	// owners holds the device of each row that has not been pushed yet.
	owners       []int32
	key          keyColumns
	sensorColumn plan.Column
	sensor       *types.Vector
	// textBytes is what the long texts of those rows take.
	textBytes int
	textsHeld account
}

func (b builder) seriesScan(n plan.Series) *seriesScan {
	s := &seriesScan{
		x: b.x, table: n.Table, unhidden: n.Unhidden, filter: b.deviceFilter(n.Devices), names: newOutputs([]plan.Column{n.Sensor}),
		key: keyColumns{replica: b.x.replica, set: n.Devices}, sensorColumn: n.Sensor,
	}
	s.sensorFilter = b.predicate(n.Sensors, &s.names)
	if test, ok := n.Sensors.(*plan.Compare); ok && test.Op == plan.Equal && test.Left == plan.Expr(n.Sensor) && !varies(test.Right) {
		s.soleName = b.scalar(test.Right)
	}
	s.bounds = b.bounds(n.Bounds)
	b.x.replica.scans = append(b.x.replica.scans, s)
	return s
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
	s.next, s.failures = next, nil
	s.clear()
	s.devices, err = s.filter.devices(s.devicesWithReadings)
	if err != nil || len(s.devices) == 0 {
		return false, err
	}
	if ok, err := s.settleWindow(); !ok {
		return false, err
	}
	if s.chooseSensors(s.x.replica.batch.Sensors(s.table)) == nil {
		return s.sensors.n > 0, nil
	}
	// As with devices, a condition may fail only on the names of sensors that have readings.
	_, sensors, err := s.withReadings(s.devices)
	if err == nil {
		s.sensors, err = s.sensorFilter.filter(pick(sensors))
	}
	if bool(s.filter.retrier) && isOfOneRow(err) {
		s.failures, err = map[int32]error{}, nil
		s.sensors = pick(slices.DeleteFunc(sensors, func(sensor int32) bool {
			passed, err := s.sensorFilter.filter(pick([]int32{sensor}))
			s.failures[sensor] = err
			return err == nil && passed.n == 0
		}))
	}
	return err == nil && s.sensors.n > 0, err
}

func (s *seriesScan) chooseSensors(names []string) (err error) {
	s.names.vectors[0].Strings = names
	if s.soleName.evaluator != nil {
		if name, err := s.soleName.value(); err == nil && !name.IsNull() {
			position, found := slices.BinarySearch(names, name.Text())
			s.sole[0] = int32(position)
			s.sensors = pick(s.sole[:truth(found)])
			return nil
		}
	}
	s.sensors, err = s.sensorFilter.filter(rows{n: len(names)})
	return err
}

// mayBeSparse reports whether the batch has so many sensor names that most devices may lack each.
func (s *seriesScan) mayBeSparse() bool {
	const manyNames, fewDevices = 32, 4
	return len(s.names.vectors[0].Strings) > manyNames && len(s.devices) > fewDevices
}

// holdersOf returns the run's devices, perhaps without those that lack a sensor. The list is valid until the next call.
func (s *seriesScan) holdersOf(sensor int32) []int32 {
	batch, ok := s.x.replica.batch.(scan.SparseBatch)
	if !ok || !s.mayBeSparse() {
		return s.devices
	}
	s.holders = batch.AppendHolders(s.holders[:0], s.table, int(sensor), s.devices, s.bounds.window)
	return s.holders
}

type deviceBits [scan.MaxBatchDevices / 64]uint64

// settleWindow works out the times to read, and reports whether there are any.
func (s *seriesScan) settleWindow() (ok bool, err error) {
	if ok, err := s.bounds.settle(); !ok {
		return false, err
	}
	window := &s.bounds.window
	if !s.unhidden {
		window.From = max(window.From, s.x.replica.cutoffs.of(s.table))
	}
	return window.From <= window.To, nil
}

func (s *seriesScan) devicesWithReadings(candidates []int32) (devices []int32, err error) {
	if ok, err := s.settleWindow(); !ok {
		return nil, err
	}
	devices, _, err = s.withReadings(candidates)
	return devices, err
}

// withReadings returns those of some devices that have readings in the window, and the sensors of those.
func (s *seriesScan) withReadings(candidates []int32) (devices, sensors []int32, _ error) {
	batch, summaries := s.x.replica.batch, make([]scan.Summary, len(candidates))
	var found [scan.MaxBatchDevices]bool
	for sensor := range batch.Sensors(s.table) {
		if err := cmp.Or(batch.Summarize(s.table, sensor, candidates, s.bounds.window, scan.NeedLast, summaries), s.x.pace(len(candidates))); err != nil {
			return nil, nil, err
		}
		used := false
		for i, summary := range summaries {
			if summary.Count != 0 {
				found[candidates[i]], used = true, true
			}
		}
		if used {
			sensors = append(sensors, int32(sensor))
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(device int32) bool { return !found[device] }), sensors, nil
}

func (s *seriesScan) clear() {
	s.owners, s.textBytes = s.owners[:0], 0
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

// readings is scan.PassBatch.Pass for any batch.
func (s *seriesScan) readings(sensor, device int32, window scan.Window, pass scan.Pass) error {
	if batch, ok := s.x.replica.batch.(scan.PassBatch); ok {
		return batch.Pass(s.table, int(sensor), device, window, pass)
	}
	return s.x.replica.batch.Readings(s.table, int(sensor), device, window, pass.Backward, pass.Visit)
}

// eachSeries calls read for each sensor of each device, in key order.
func (s *seriesScan) eachSeries(read func(device, sensor int32) error) error {
	sets := s.holderSets[:0]
	for i := 0; i < s.sensors.n && s.mayBeSparse(); i++ {
		sets = append(sets, deviceBits{})
		for _, device := range s.holdersOf(s.sensors.at(i)) {
			sets[i][device/64] |= 1 << (device % 64)
		}
	}
	s.holderSets = sets
	for _, device := range s.devices {
		for i := range s.sensors.n {
			if len(sets) > 0 && sets[i][device/64]>>(device%64)&1 == 0 {
				continue
			}
			if err := cmp.Or(read(device, s.sensors.at(i)), s.x.pace(1)); err != nil {
				return err
			}
		}
	}
	return nil
}

// take counts the rows that have gathered, and returns them.
func (s *seriesScan) take() (rows, error) {
	s.x.replica.readings += len(s.owners)
	return rows{n: len(s.owners)}, s.x.pace(len(s.owners))
}

// Texts are decoded textStep at a time, and those of over longTextBytes are counted. A batch ends early once they take batchTextBytes.
const textStep, longTextBytes, batchTextBytes = 64, 256, 1 << 20

// decodeTexts turns the codes that have gathered in a text column's Floats into its last strings.
func (s *seriesScan) decodeTexts(v *types.Vector, sensor int32) (err error) {
	owners := s.owners[len(s.owners)-len(v.Floats):]
	for from, to := 0, 0; from < len(owners) && err == nil; from = to {
		for to < min(len(owners), from+textStep) && owners[to] == owners[from] {
			to++
		}
		known := len(v.Strings)
		if v.Strings, err = s.x.replica.batch.Texts(s.table, int(sensor), owners[from], v.Floats[from:to], v.Strings); err == nil {
			err = s.chargeTexts(v.Strings, known)
		}
	}
	v.Floats = v.Floats[:0]
	return err
}

// chargeTexts pays for the texts from a position on. A repeat of the one before takes nothing.
func (s *seriesScan) chargeTexts(texts []string, from int) error {
	for i := from; i < len(texts); i++ {
		if len(texts[i]) > longTextBytes && (i == 0 || texts[i] != texts[i-1]) {
			s.textBytes += len(texts[i])
		}
	}
	return s.x.charge(&s.textsHeld, s.textBytes)
}
