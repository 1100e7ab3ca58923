package check

import (
	"fmt"
	"slices"

	"shoal/internal/tools/bench/fleet"
)

const (
	// searchBudget is the number of steps after which a search gives up.
	searchBudget = 200_000
	// maxOverlapping is the number of devices with a write on its way at which it is not begun.
	maxOverlapping = 10_000
)

// search looks for a state of the store that explains an answer. A state is one
// edge of the window for all devices, and a cut and a number of open orders for
// each device. Once the edge is chosen, the blocks are independent.
type search struct {
	*table
	// sums holds what is certain of each group, plus the choices being tried.
	sums []summary
	// undecided lists each block's devices that leave a choice.
	undecided   [][]undecidedDevice
	edges       []fleet.Time
	budget      int
	expected    []float64
	keepsShapes bool
}

type undecidedDevice struct {
	deviceState
	// certain is indexed by offset in the block.
	certain []summary
	// loose holds the readings that the edge or the cut may exclude.
	loose []looseReading
}

type looseReading struct {
	fleet.Reading
	offset  int
	summary summary
}

func (c *Checker) checkValues(t *table) error {
	s := &search{
		table: t, sums: make([]summary, t.count()), undecided: make([][]undecidedDevice, t.blocks()),
		edges: []fleet.Time{t.q.EarliestEdge}, budget: searchBudget, expected: make([]float64, len(t.columns)),
		keepsShapes: needsShape(t.q.Kind),
	}
	// The states are copied first, so that writers do not wait for the arithmetic.
	var states []deviceState
	overlapping := 0
	c.ledger.eachDevice(t.q, func(state *deviceState) {
		overlapping += min(len(state.cuts)-1, 1)
		if state.mostOpen > 0 || !t.q.Kind.OnlyOpenOrders {
			states = append(states, *state)
			states[len(states)-1].cuts = slices.Clone(state.cuts)
		}
	})
	if overlapping > maxOverlapping {
		return ErrUndecided
	}
	for _, state := range states {
		s.addDevice(state)
	}
	slices.Sort(s.edges)
	s.edges = slices.Compact(s.edges)
	return s.run()
}

func (s *search) addDevice(state deviceState) {
	device := undecidedDevice{deviceState: state, certain: make([]summary, s.blockSize())}
	block := s.blockOf(state.line, state.device)
	for sensor := s.firstSensor; sensor < s.endSensor; sensor++ {
		series := s.fleet.Series(state.line, state.device, sensor)
		for reading := range series.Readings(s.q.EarliestEdge, state.cuts[len(state.cuts)-1]) {
			offset := s.offset(sensor, s.bucketOf(reading.Time))
			if reading.Time > s.q.LatestEdge && reading.Time <= state.cuts[0] {
				device.certain[offset].merge(s.summaryIn(block*s.blockSize()+offset, reading))
				continue
			}
			device.loose = append(device.loose, looseReading{reading, offset, s.summaryIn(block*s.blockSize()+offset, reading)})
			if reading.Time <= s.q.LatestEdge {
				s.edges = append(s.edges, reading.Time)
			}
		}
	}
	if len(device.loose) == 0 && state.fewestOpen == state.mostOpen {
		s.apply(block, s.choices(&device, s.q.EarliestEdge)[0])
	} else {
		s.undecided[block] = append(s.undecided[block], device)
	}
}

// choices lists everything that a device could add to its block.
func (s *search) choices(device *undecidedDevice, edge fleet.Time) [][]summary {
	var choices [][]summary
	for _, cut := range device.cuts {
		for open := device.fewestOpen; open <= device.mostOpen; open++ {
			choice := make([]summary, len(device.certain))
			addLoose := func(after, until fleet.Time) {
				for i := range device.loose {
					if reading := &device.loose[i]; reading.Time > after && reading.Time <= until {
						choice[reading.offset].merge(reading.summary)
					}
				}
			}
			addLoose(edge, min(cut, s.q.LatestEdge))
			for i := range choice {
				choice[i].merge(device.certain[i])
			}
			addLoose(s.q.LatestEdge, cut)
			for i := range choice {
				choice[i].openOrders = open
			}
			if open == 0 && s.q.Kind.OnlyOpenOrders {
				clear(choice)
			}
			if !slices.ContainsFunc(choices, func(other []summary) bool { return slices.Equal(choice, other) }) {
				choices = append(choices, choice)
			}
		}
	}
	return choices
}

func (s *search) blockSums(block int) []summary {
	return s.sums[block*s.blockSize() : (block+1)*s.blockSize()]
}

func (s *search) apply(block int, choice []summary) {
	sums := s.blockSums(block)
	for i := range sums {
		sums[i].merge(choice[i])
	}
}

// run drops, block by block, the edges that cannot explain the block's rows.
func (s *search) run() error {
	for block := range s.undecided {
		var kept []fleet.Time
		explained := false
		for i, edge := range s.edges {
			if i == 0 || s.hasLooseReading(block, s.edges[i-1], edge) {
				explained = s.explainAt(block, edge)
			}
			if s.budget < 0 {
				return ErrUndecided
			}
			if explained {
				kept = append(kept, edge)
			}
		}
		if len(kept) == 0 {
			return s.complaint(block)
		}
		s.edges = kept
	}
	return nil
}

func (s *search) hasLooseReading(block int, after, until fleet.Time) bool {
	for i := range s.undecided[block] {
		for _, reading := range s.undecided[block][i].loose {
			if reading.Time > after && reading.Time <= until {
				return true
			}
		}
	}
	return false
}

func (s *search) explainAt(block int, edge fleet.Time) bool {
	certain := slices.Clone(s.blockSums(block))
	defer copy(s.blockSums(block), certain)
	var open [][][]summary
	for i := range s.undecided[block] {
		s.budget--
		if choices := s.choices(&s.undecided[block][i], edge); len(choices) == 1 {
			s.apply(block, choices[0])
		} else {
			open = append(open, choices)
		}
	}
	return s.explain(block, open, make([]summary, len(open)*s.blockSize()))
}

// explain tries every combination of the devices' choices. It uses saved to
// undo them.
func (s *search) explain(block int, devices [][][]summary, saved []summary) bool {
	s.budget--
	if len(devices) == 0 || s.budget < 0 {
		return s.firstMismatch(block) < 0
	}
	sums := s.blockSums(block)
	copy(saved, sums)
	for _, choice := range devices[0] {
		s.apply(block, choice)
		explained := s.explain(block, devices[1:], saved[len(sums):])
		copy(sums, saved)
		if explained || s.budget < 0 {
			return explained
		}
	}
	return false
}

// firstMismatch returns a group of the block that the answer gets wrong, or -1.
func (s *search) firstMismatch(block int) int {
	for group := block * s.blockSize(); group < (block+1)*s.blockSize(); group++ {
		if !s.matches(group) {
			return group
		}
	}
	return -1
}

func (s *search) matches(group int) bool {
	sum := &s.sums[group]
	if s.rowOf[group] == 0 {
		return sum.count == 0 && !s.neverEmpty() || s.full() && s.compare(s.row(s.rows), s.expectedRow(group), true) <= 0
	}
	for i, got := range s.row(int(s.rowOf[group])) {
		if column := s.columns[i]; !column.IsKey() {
			if want := sum.value(column); !equal(got, want) && (!computed(column) || !near(got, want)) {
				return false
			}
		}
	}
	return sum.count > 0 || s.ungrouped()
}

// expectedRow is valid until the next call.
func (s *search) expectedRow(group int) []float64 {
	k := s.keysOf(group)
	for i, column := range s.columns {
		if column.IsKey() {
			s.expected[i] = float64(k[column])
		} else {
			s.expected[i] = s.sums[group].value(column)
		}
	}
	return s.expected
}

// complaint shows how the answer differs from the oldest state that it could have seen.
func (s *search) complaint(block int) error {
	for i := range s.undecided[block] {
		s.apply(block, s.choices(&s.undecided[block][i], s.edges[0])[0])
	}
	group := s.firstMismatch(block)
	return fmt.Errorf("%s fits no state that the query could have seen; with only the acknowledged writes, %v would be %v",
		s.describe(group), s.columns, s.expectedRow(group))
}
