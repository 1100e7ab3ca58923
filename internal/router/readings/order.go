package readings

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
)

// sortForAppend sorts by compareForAppend. A request has far fewer names than readings, and each sensor's
// readings mostly come in order. So it sorts only the names, and places the readings by counting.
func sortForAppend(readings []backend.Reading) {
	var pacer cpu.Pacer
	if sortNeighbours(readings, &pacer) {
		return
	}
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	s.order, s.readings = s.order[:0], cpu.Grown(s.readings[:0], len(readings))
	for i := range readings {
		pacer.Step()
		s.devices.add(rankedName{name: string(readings[i].Device)})
		s.sensors.add(rankedName{readings[i].Table, readings[i].Sensor})
		s.order = append(s.order, int32(i))
		s.readings = append(s.readings, readings[i])
	}
	devices, sensors := s.devices.finish(&pacer), s.sensors.finish(&pacer)
	s.sortBy(sensors)
	s.sortBy(devices)
	start, sorted := 0, true
	for i, from := range s.order {
		pacer.Step()
		readings[i] = s.readings[from]
		if i > start {
			sorted = sorted && readings[i-1].Time < readings[i].Time
		}
		if i+1 < len(s.order) && devices[s.order[i+1]] == devices[from] && sensors[s.order[i+1]] == sensors[from] {
			continue
		}
		if !sorted {
			slices.SortFunc(readings[start:i+1], func(a, b backend.Reading) int {
				pacer.Step()
				return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Line, b.Line))
			})
		}
		start, sorted = i+1, true
	}
	clear(s.readings)
}

// sortNeighbours sorts by insertion. It gives up, and reports false, unless the devices are in order and little else must move.
func sortNeighbours(readings []backend.Reading, pacer *cpu.Pacer) bool {
	const firstMoves = 16
	for i, moves := 1, 0; i < len(readings); i++ {
		pacer.Step()
		for at := i; at > 0; at, moves = at-1, moves+1 {
			order := strings.Compare(string(readings[at-1].Device), string(readings[at].Device))
			if order < 0 || order == 0 && backend.CompareInDevice(&readings[at-1], &readings[at]) <= 0 {
				break
			}
			if order > 0 || moves > firstMoves+i {
				return false
			}
			readings[at-1], readings[at] = readings[at], readings[at-1]
		}
	}
	return true
}

// sorter is the memory of one sort. order holds positions in readings.
type sorter struct {
	devices, sensors     ranking
	order, spare, starts []int32
	readings             []backend.Reading
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// sortBy is stable.
func (s *sorter) sortBy(ranks []int32) {
	starts, sorted := slices.Grow(s.starts[:0], len(ranks)+1)[:slices.Max(ranks)+2], slices.Grow(s.spare[:0], len(ranks))[:len(ranks)]
	clear(starts)
	for _, rank := range ranks {
		starts[rank+1]++
	}
	for rank := 1; rank < len(starts); rank++ {
		starts[rank] += starts[rank-1]
	}
	for _, position := range s.order {
		sorted[starts[ranks[position]]] = position
		starts[ranks[position]]++
	}
	s.order, s.spare, s.starts = sorted, s.order, starts
}

type rankedName struct {
	table catalog.TableID
	name  string
}

// ranking gives each of a list of names its place among the distinct ones.
type ranking struct {
	// list holds positions in names, which has few repeats. recent holds the last position for each hash, or any other.
	list   []int32
	names  []listedName
	recent [4096]int32
}

type listedName struct {
	rankedName
	// next is the position of the name that last followed it, and most likely will again.
	position, next int32
}

var nameSeed = maphash.MakeSeed()

func (r *ranking) has(position int32, name rankedName) bool {
	return int(position) < len(r.names) && r.names[position].rankedName == name
}

func (r *ranking) add(name rankedName) {
	var last int32
	if len(r.list) > 0 {
		last = r.list[len(r.list)-1]
		for _, guess := range [...]int32{r.names[last].next, last} {
			if r.has(guess, name) {
				r.list = append(r.list, guess)
				return
			}
		}
	}
	position := &r.recent[(maphash.String(nameSeed, name.name)+uint64(name.table))%uint64(len(r.recent))]
	if !r.has(*position, name) {
		*position = int32(len(r.names))
		r.names = cpu.Append(r.names, listedName{name, *position, *position})
	}
	r.list = append(r.list, *position)
	r.names[last].next = *position
}

// finish returns the ranks, which are valid until the next add starts another list.
func (r *ranking) finish(pacer *cpu.Pacer) (ranks []int32) {
	slices.SortFunc(r.names, func(a, b listedName) int {
		if pacer.Step(); a.table != b.table {
			return cmp.Compare(a.table, b.table)
		}
		return strings.Compare(a.name, b.name)
	})
	// From here on, next is the rank of the name that was at its place.
	var rank int32
	for i := range r.names {
		if i > 0 && r.names[i].rankedName != r.names[i-1].rankedName {
			rank++
		}
		r.names[r.names[i].position].next = rank
	}
	for i, position := range r.list {
		r.list[i] = r.names[position].next
	}
	clear(r.names)
	ranks, r.list, r.names = r.list, r.list[:0], r.names[:0]
	return ranks
}

func compareForAppend(a, b backend.Reading) int { return backend.CompareReadings(&a, &b) }
