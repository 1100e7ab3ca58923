package importer

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"shoal/internal/tools/vocabulary"
)

// Whatever its heading, a column of whole numbers may say which device a row is from. The rows show it by taking turns, or by starting again.
// Turns are enough under an unknown heading. Under that of a measurement, the devices' values must differ too.
// Rows that are logged on change take no turns. They show it if a sensor goes back to a level of its own with each number.

const (
	// leastTurns is how many rows a number must have to take turns, or to start again.
	leastTurns = 3
	// One of the first mostCompared sensors must jump leastJumpRatio times as far from row to row as from one row of a device to the next.
	mostCompared, leastJumpRatio = 32, 5
	// A value goes back to a level if that is leastReturnRatio times nearer than the row before is. One in five does so by chance.
	leastReturnRatio = 3
)

// deviceRows are those of the sample that have the first row's names.
type deviceRows struct {
	rows []*row
	// times is nil unless all can be read. numbers has those of the first sensors, and NaN for a cell that is none.
	times   func() []int64
	numbers func() map[int][]float64
}

// checkTurns fails if a column that was taken for a sensor tells devices apart.
func (l *layout) checkTurns() error {
	if !l.wide || len(l.values) < 2 || l.SensorColumns != nil || len(l.sample) == 0 {
		return nil
	}
	first := l.identity(l.sample[0])
	d := deviceRows{rows: slices.DeleteFunc(slices.Clone(l.sample), func(r *row) bool { return l.identity(r) != first })}
	d.times = sync.OnceValue(func() []int64 { return l.timesOf(d.rows) })
	d.numbers = sync.OnceValue(func() map[int][]float64 { return d.parse(l.values[:min(len(l.values), mostCompared)]) })
	// Beside nothing but other such columns, one that goes round is a signal like them.
	hasMeasurement := sync.OnceValue(func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(d.numbers())), func(column int) bool {
			return !d.takeTurns(d.groupsBy(column)) && variation(d.numbers()[column], d.all()) > 0
		})
	})
	for _, column := range l.values {
		groups, isKnown := d.groupsBy(column), vocabulary.HeadsMeasurements(l.headings[column])
		if groups == nil {
			continue
		}
		goesRound := d.takeTurns(groups) && (!isKnown && hasMeasurement() || d.differ(column, groups))
		if goesRound || d.startAgain(groups) || d.picksLevels(column, groups, isKnown) {
			return fmt.Errorf("the column %[1]q seems to tell devices apart, or tags, whose readings would become one sensor; "+
				"give --column device=%[1]q or --column sensor=%[1]q, or name the sensors with --sensor-columns", l.headings[column])
		}
	}
	return nil
}

func (d *deviceRows) parse(columns []int) map[int][]float64 {
	numbers := map[int][]float64{}
	for _, column := range columns {
		values := make([]float64, len(d.rows))
		for i, r := range d.rows {
			var err error
			if values[i], err = strconv.ParseFloat(strings.Replace(r.cell(column), ",", ".", 1), 64); err != nil {
				values[i] = math.NaN()
			}
		}
		numbers[column] = values
	}
	return numbers
}

// groupsBy returns the positions of the rows that have each number of a column. It is nil unless those could be devices.
func (d *deviceRows) groupsBy(column int) (groups [][]int) {
	positions := map[string]int{}
	for i, r := range d.rows {
		at, isKnown := positions[r.cell(column)]
		if !isKnown {
			// A data frame writes 2.0 once a column has a gap.
			if !isDigits(strings.TrimSuffix(r.cell(column), ".0")) {
				return nil
			}
			at, positions[r.cell(column)], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[at] = append(groups[at], i)
	}
	if len(groups) < 2 || 2*len(groups) > len(d.rows) {
		return nil
	}
	return groups
}

func isRare(rows []int) bool { return len(rows) < leastTurns }

func (d *deviceRows) all() []int { return where(len(d.rows), func(int) bool { return true }) }

// takeTurns reports whether there are groups, and none misses two rounds.
func (d *deviceRows) takeTurns(groups [][]int) bool {
	for _, rows := range groups {
		earlier := -1
		for _, row := range append(slices.Clip(rows), len(d.rows)) {
			if row-earlier > 2*len(groups) {
				return false
			}
			earlier = row
		}
	}
	return groups != nil && !slices.ContainsFunc(groups, isRare)
}

// differ reports whether some sensor is much steadier within a column's groups than across them.
func (d *deviceRows) differ(column int, groups [][]int) bool {
	all := d.all()
	for sensor, values := range d.numbers() {
		var within float64
		for _, rows := range groups {
			within += variation(values, rows)
		}
		// One that never moves within a group only follows from the column.
		if sensor != column && within > 0 && variation(values, all) > leastJumpRatio*within {
			return true
		}
	}
	return false
}

// picksLevels reports whether a column's numbers come in any order, and some sensor goes on with each where it left off.
// A machine's state picks levels too, but it lasts, it is often a switch, and a known heading may say what it is.
func (d *deviceRows) picksLevels(column int, groups [][]int, isKnown bool) bool {
	runs, shortRuns := countRuns(groups)
	isSwitch := len(groups) == 2 && !slices.ContainsFunc(groups, func(rows []int) bool { return size(d.rows[rows[0]].cell(column)) > 1 })
	var filled, picked int
	for sensor, values := range d.numbers() {
		if sensor != column && slices.ContainsFunc(values, isFinite) {
			if filled++; goesBack(values, groups) {
				picked++
			}
		}
	}
	keepsChanging := 4*runs > len(d.rows)
	switch {
	case picked == 0:
		return false
	case isKnown:
		return keepsChanging && d.differ(column, groups)
	case isSwitch:
		return keepsChanging
	}
	// One number and one value are just what a table of tags has.
	return keepsChanging || 3*shortRuns > runs || filled == 1
}

func isFinite(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }

// countRuns counts the stretches of rows that have one number, and those that are a single row.
func countRuns(groups [][]int) (runs, single int) {
	for _, rows := range groups {
		for i, row := range rows {
			if i > 0 && rows[i-1] == row-1 {
				continue
			}
			if runs++; i == len(rows)-1 || rows[i+1] != row+1 {
				single++
			}
		}
	}
	return runs, single
}

// goesBack reports whether a sensor mostly returns to a group's last value when the group does.
func goesBack(values []float64, groups [][]int) bool {
	var returns, near, moved float64
	for _, rows := range groups {
		moved += variation(values, rows)
		for i, row := range rows[1:] {
			fromOwn, fromOther := math.Abs(values[row]-values[rows[i]]), math.Abs(values[row]-values[row-1])
			if rows[i] == row-1 || math.IsNaN(fromOwn+fromOther) {
				continue
			}
			if returns++; leastReturnRatio*fromOwn < fromOther {
				near++
			}
		}
	}
	// One that never moves within a group only follows from the column. The root keeps chance from deciding in a short file.
	return moved > 0 && returns > 0 && near >= returns/2+math.Sqrt(returns)
}

// variation sums how far a sensor moves from each of some rows to the next.
func variation(values []float64, rows []int) (sum float64) {
	last := math.NaN()
	for _, row := range rows {
		if step := math.Abs(values[row] - last); !math.IsNaN(step) {
			sum += step
		}
		if !math.IsNaN(values[row]) {
			last = values[row]
		}
	}
	return sum
}

// startAgain reports whether the groups follow each other, and each covers much of the time of the one before.
func (d *deviceRows) startAgain(groups [][]int) bool {
	for i := 1; i < len(groups); i++ {
		if groups[i][0] < groups[i-1][len(groups[i-1])-1] {
			return false
		}
	}
	if groups = slices.DeleteFunc(slices.Clone(groups), isRare); len(groups) < 2 {
		return false
	}
	times := d.times()
	span := func(rows []int) (from, to int64) {
		first, last := times[rows[0]], times[rows[len(rows)-1]]
		return min(first, last), max(first, last)
	}
	for i := 1; i < len(groups) && times != nil; i++ {
		earlierFrom, earlierTo := span(groups[i-1])
		if from, to := span(groups[i]); 2*(min(to, earlierTo)-max(from, earlierFrom)) <= to-from {
			return false
		}
	}
	return times != nil
}
