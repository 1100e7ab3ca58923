package exec

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/storage/tally"
	"shoal/internal/values/types"
)

// fusion makes one loop of a scan that merges devices, the joins by device above it, and the adding up.
//
// For each batch, the joins only say which devices are alike, and the scan adds their summaries to cells that stand
// for the whole line. No row is made. When the line ends, the operators run once more, to drain the cells: each class
// then poses as a device, and each join's right side is its distinct rows. So any filter or expression among them sees
// a row for each class of the line. A batch that does not fit is left to the operators.
type fusion struct {
	x    *execution
	scan *summaryScan
	classifier
	lineReader
	// draining is set during that last run.
	draining bool

	// classes lists the line's. slots is a hash table of 1 + their positions, and at least twice as long.
	classes []lineClass
	slots   []int32
	sensors []string
	// greatest is that of sensors.
	greatest string
	// sides follows joins.
	sides []lineSide
	// sets follows the scan's. Each has a row of width cells for each class, which are the buckets from grid.Start on.
	// None starts before from.
	sets  []lineCells
	grid  scan.Buckets
	from  int64
	width int
	// devices counts those of each class that have readings, if the scan asks.
	devices []int64
	bytes   int
	held    account
}

const (
	// mostFusedCells bounds a line's cells, and mostFusedSensors its sensor names.
	mostFusedCells, mostFusedSensors = 1 << 15, 64
	// No line's summaries that are below ordinarySum add up to an overflow.
	ordinarySum = 1e100
)

type lineCells struct {
	tally.Table
	need scan.Need
}

// lineClass is one sensor of the devices of a class.
type lineClass struct {
	classKey
	// sensor is a position in fusion.sensors.
	sensor int32
}

// lineSide is a join's right side for the line. heads holds each class's row, or none.
type lineSide struct {
	vectors []types.Vector
	heads   []int32
}

// showsLine reports whether the operators that drain the cells can tell one line from another. If not, a plant's short lines count as one.
func (f *fusion) showsLine() bool {
	return f.scan.key.names[plan.LinePart] != nil || f.x.replica.namesLines
}

// reset forgets the line.
func (f *fusion) reset() {
	if f.slots == nil {
		f.slots, f.sets = make([]int32, 128), make([]lineCells, len(f.scan.sets))
		f.sides = plan.Map(f.joins, func(j *join) lineSide {
			return lineSide{vectors: plan.Map(j.stored.vectors, func(v *types.Vector) types.Vector { return types.Vector{Kind: v.Kind} })}
		})
	}
	clear(f.slots)
	clear(f.classes)
	clear(f.sensors)
	clear(f.x.replica.lines)
	f.bytes, f.greatest, f.x.replica.lines = 0, "", f.x.replica.lines[:0]
	f.sensors, f.classes, f.devices, f.width, f.draining = f.sensors[:0], f.classes[:0], f.devices[:0], 0, false
	for i := range f.sides {
		side := &f.sides[i]
		side.heads = side.heads[:0]
		for k := range side.vectors {
			column.Truncate(&side.vectors[k])
		}
	}
}

// areOrdinary reports whether some summaries can be added with no check for an overflow.
func areOrdinary(summaries []scan.Summary) bool {
	total := 0.0
	for i := range summaries {
		if s := &summaries[i]; s.Count != 0 {
			total += math.Abs(s.Sum) + s.Spread
		}
	}
	return total < ordinarySum
}

// fit finds some of the batch's buckets among the line's, and returns the position of the first.
func (f *fusion) fit(buckets scan.Buckets, count int) (first int, fits bool) {
	from := f.scan.cells.from
	if f.width == 0 {
		f.grid, f.from, f.width = buckets, from, count
		for i, set := range f.scan.sets {
			f.sets[i].need = set.need
			f.sets[i].Reset(0, set.need)
		}
		if window := f.scan.bounds.window; buckets.Width > 0 && uint64(window.To-buckets.Start)/uint64(buckets.Width) >= uint64(count) {
			// The readings of other batches may go on a little longer.
			f.width += 2
		}
	}
	if buckets.Width != f.grid.Width || from != f.from || buckets.Start < f.grid.Start {
		return 0, false
	}
	steps, phase := uint64(buckets.Start-f.grid.Start), uint64(0)
	if buckets.Width > 0 {
		steps, phase = steps/uint64(buckets.Width), steps%uint64(buckets.Width)
	}
	return int(steps), phase == 0 && steps < uint64(f.width) && int(steps)+count <= f.width
}

// take adds the summaries of each bucket and class of the batch, or reports that they do not fit.
func (f *fusion) take(sensor int32, buckets scan.Buckets) (taken bool, _ error) {
	if f == nil || len(f.scan.classes.keys) == 0 || slices.ContainsFunc(f.scan.sets, func(set *statSet) bool { return !areOrdinary(set.cells) }) {
		return false, nil
	}
	classes, name, cells := f.scan.classes, f.scan.names.vectors[0].Strings[sensor], f.scan.sets[0].cells
	count, known := len(cells)/classes.Count, len(f.classes)
	first, fits := f.fit(buckets, count)
	position := -1
	if name <= f.greatest {
		position = slices.Index(f.sensors, name)
	}
	if !fits || (known+classes.Count)*f.width*len(f.sets) > mostFusedCells || position < 0 && len(f.sensors) == mostFusedSensors {
		return false, nil
	}
	if position < 0 {
		position, f.sensors, f.greatest = len(f.sensors), append(f.sensors, name), max(f.greatest, name)
	}
	for own, key := range classes.keys {
		if count == 1 && cells[own].Count == 0 {
			continue
		}
		class := f.number(lineClass{key, int32(position)})
		for i, set := range f.scan.sets {
			for bucket := range count {
				f.sets[i].AddSummary(int(class)*f.width+first+bucket, &set.cells[bucket*classes.Count+own])
			}
		}
		if f.scan.counted != nil {
			f.devices[class] += f.scan.present[own]
		}
	}
	for _, class := range f.classes[known:] {
		const cellBytes, classBytes = 160, 128
		f.bytes += classBytes + cellBytes*f.width*len(f.sets) + 4*len(class.rows)
	}
	return true, f.x.charge(&f.held, f.bytes)
}

func (f *fusion) slotOf(class lineClass) *int32 {
	for at := class.hash + uint64(class.sensor)*(class.hash>>32|1); ; at++ {
		if slot := &f.slots[at&uint64(len(f.slots)-1)]; *slot == 0 || f.classes[*slot-1] == class {
			return slot
		}
	}
}

// number returns a class's position among the line's, and adds it if it is new.
func (f *fusion) number(class lineClass) int32 {
	slot := f.slotOf(class)
	if *slot != 0 {
		return *slot - 1
	}
	f.classes, f.devices = append(f.classes, class), append(f.devices, 0)
	*slot = int32(len(f.classes))
	for i := range f.sets {
		f.sets[i].Extend(len(f.classes)*f.width, f.sets[i].need)
	}
	if 2*len(f.classes) > len(f.slots) {
		f.slots = make([]int32, 4*len(f.slots))
		for i, known := range f.classes {
			*f.slotOf(known) = int32(i + 1)
		}
	}
	return int32(len(f.classes) - 1)
}

// drain pushes the line's rows through the operators, and forgets the line.
func (f *fusion) drain(operators operator, next sink) error {
	if f == nil || len(f.classes) == 0 {
		return nil
	}
	r := f.x.replica
	for number, class := range f.classes {
		if f.showsLine() {
			r.lines = append(r.lines, cmp.Or(class.line, r.line))
		}
		for i := range f.sides {
			side := &f.sides[i]
			rest, found := readRow(class.rows, side.vectors)
			class.rows = rest
			if side.heads = append(side.heads, none); found {
				side.heads[number] = int32(number)
			}
		}
	}
	for i, j := range f.joins {
		j.showLine(&f.sides[i])
	}
	f.draining = true
	err := operators.run(next)
	f.reset()
	return err
}

// showLine makes the right side that of a line.
func (j *join) showLine(side *lineSide) {
	// Unmatched left rows are paired with a last row of NULLs.
	for i := range side.vectors {
		side.vectors[i].Append(types.Null())
	}
	j.stored.show(side.vectors, len(side.heads))
	j.own.links = column.Extended(j.own.links[:0], len(side.heads), none)
	j.chains = chains{rows: len(side.heads), heads: side.heads, links: j.own.links}
}

// pushCells is the scan's run while the line is drained.
func (f *fusion) pushCells(next sink) error {
	s := f.scan
	for i, set := range s.sets {
		set.cells = column.Resized(set.cells, len(f.classes)*f.width)
		f.sets[i].Summaries(set.cells)
	}
	s.clearRows()
	s.next, s.kept = next, s.kept[:0]
	for class := range f.classes {
		for bucket := range f.width {
			cell := class*f.width + bucket
			if s.sets[0].cells[cell].Count == 0 {
				continue
			}
			s.kept, s.owners = append(s.kept, int32(cell)), append(s.owners, int32(class))
			if s.roundings != nil {
				times := s.times.vectors[0]
				times.Ints = append(times.Ints, max(f.grid.Start+int64(bucket)*f.grid.Width, f.from))
			}
			if s.counted != nil {
				s.counted.Ints = append(s.counted.Ints, f.devices[class])
			}
		}
		if s.sensor != nil {
			s.sensor.Strings = column.Extended(s.sensor.Strings, len(s.owners), f.sensors[f.classes[class].sensor])
		}
		if len(s.kept) >= batchRows || class == len(f.classes)-1 {
			if err := s.appendKept(false); err != nil {
				return err
			}
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}
