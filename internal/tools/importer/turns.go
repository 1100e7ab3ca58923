package importer

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// Whatever its heading, a column of whole numbers may say which device a row is from. The rows show it in one of two ways.

const (
	// leastTurns is how many rows each of its numbers must have, and mostDevices bounds the numbers.
	leastTurns, mostDevices = 3, 1000
	// A sensor must jump leastJumpRatio times as far from row to row as it does from one row of a device to the next.
	leastJumpRatio = 5
)

// checkTurns fails if a column that was taken for a sensor tells devices apart.
func (l *layout) checkTurns() error {
	if !l.wide || len(l.values) < 2 || l.SensorColumns != nil {
		return nil
	}
	for _, column := range l.values {
		if groups := l.groupsBy(column); groups != nil && (l.takeTurns(column, groups) || l.startAgain(groups)) {
			return fmt.Errorf("the column %[1]q seems to tell devices apart, whose readings would become one sensor; give --column device=%[1]q, or name the sensors with --sensor-columns", l.headings[column])
		}
	}
	return nil
}

// groupsBy returns the positions of the sample's rows that have each number of a column, among those with the first row's names. It is nil unless those could be devices.
func (l *layout) groupsBy(column int) (groups [][]int) {
	var numbers []string
	for i, r := range l.sample {
		cell := r.cell(column)
		if !isDigits(cell) || len(numbers) > mostDevices {
			return nil
		} else if l.identity(r) != l.identity(l.sample[0]) {
			continue
		}
		at := slices.Index(numbers, cell)
		if at < 0 {
			at, numbers, groups = len(numbers), append(numbers, cell), append(groups, nil)
		}
		groups[at] = append(groups[at], i)
	}
	if len(groups) < 2 || slices.ContainsFunc(groups, func(rows []int) bool { return len(rows) < leastTurns }) {
		return nil
	}
	return groups
}

// takeTurns reports whether each group comes again and again, and some sensor is much steadier within the groups than across them.
func (l *layout) takeTurns(column int, groups [][]int) bool {
	all := slices.Sorted(slices.Values(slices.Concat(groups...)))
	// A round has a row of each group, and those of other names between them.
	round := len(groups) * len(l.sample) / len(all)
	for _, rows := range groups {
		earlier := -1
		for _, row := range append(slices.Clone(rows), len(l.sample)) {
			if row-earlier > 2*round {
				return false
			}
			earlier = row
		}
	}
	return slices.ContainsFunc(l.values, func(sensor int) bool {
		var within float64
		for _, rows := range groups {
			within += l.variation(sensor, rows)
		}
		// One that never moves within a group only follows from the column.
		return sensor != column && within > 0 && l.variation(sensor, all) > leastJumpRatio*within
	})
}

// variation sums how far a column moves from each of some rows to the next.
func (l *layout) variation(column int, rows []int) (sum float64) {
	last := math.NaN()
	for _, row := range rows {
		cell := l.sample[row].cell(column)
		value, err := strconv.ParseFloat(cell, 64)
		if err != nil {
			value, err = decimalMark(',').read(cell)
		}
		if step := math.Abs(value - last); err == nil && !math.IsNaN(step) {
			sum += step
		}
		if err == nil {
			last = value
		}
	}
	return sum
}

// startAgain reports whether the groups follow each other, and each covers much of the time of the one before.
func (l *layout) startAgain(groups [][]int) bool {
	for i := 1; i < len(groups); i++ {
		if groups[i][0] < groups[i-1][len(groups[i-1])-1] {
			return false
		}
	}
	times, hasTimes := l.sampleTimes()
	span := func(rows []int) (from, to int64) {
		first, last := times[rows[0]], times[rows[len(rows)-1]]
		return min(first, last), max(first, last)
	}
	for i := 1; i < len(groups) && hasTimes; i++ {
		earlierFrom, earlierTo := span(groups[i-1])
		if from, to := span(groups[i]); 2*(min(to, earlierTo)-max(from, earlierFrom)) <= to-from {
			return false
		}
	}
	return hasTimes
}
