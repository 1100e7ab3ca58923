package readings

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
)

// deviceRun is some neighbouring readings of one device.
type deviceRun struct {
	device     keys.Key
	start, end int32
}

// sortScratch is the memory of one sort by device.
type sortScratch struct {
	runs     []deviceRun
	readings []backend.Reading
}

var sortScratches = sync.Pool{New: func() any { return new(sortScratch) }}

// sortForAppend sorts by compareForAppend. A request mostly names a device's readings together and
// in order, so it moves whole runs, and then compares each reading only with its neighbour.
func sortForAppend(readings []backend.Reading) {
	if !sortWithinDevices(readings) {
		sortByDevice(readings)
		sortWithinDevices(readings)
	}
}

// sortWithinDevices gives up, and reports false, if the devices are not in order.
func sortWithinDevices(readings []backend.Reading) bool {
	var pacer cpu.Pacer
	for start, end, sorted := 0, 1, true; end <= len(readings); end++ {
		pacer.Step()
		order := -1
		if end < len(readings) {
			order = strings.Compare(string(readings[start].Device), string(readings[end].Device))
		}
		switch {
		case order > 0:
			return false
		case order == 0:
			sorted = sorted && backend.CompareInDevice(&readings[end-1], &readings[end]) <= 0
			continue
		case !sorted:
			slices.SortFunc(readings[start:end], func(a, b backend.Reading) int {
				pacer.Step()
				return backend.CompareInDevice(&a, &b)
			})
		}
		start, sorted = end, true
	}
	return true
}

func sortByDevice(readings []backend.Reading) {
	s := sortScratches.Get().(*sortScratch)
	var pacer cpu.Pacer
	s.readings = cpu.Grown(s.readings, len(readings))
	for i := range readings {
		pacer.Step()
		s.readings = append(s.readings, readings[i])
		if i == 0 || readings[i].Device != readings[i-1].Device {
			s.runs = cpu.Append(s.runs, deviceRun{device: readings[i].Device, start: int32(i)})
		}
		s.runs[len(s.runs)-1].end = int32(i + 1)
	}
	slices.SortFunc(s.runs, func(a, b deviceRun) int {
		pacer.Step()
		return cmp.Or(strings.Compare(string(a.device), string(b.device)), int(a.start-b.start))
	})
	for _, run := range s.runs {
		pacer.Step()
		readings = readings[copy(readings, s.readings[run.start:run.end]):]
	}
	clear(s.runs)
	clear(s.readings)
	s.runs, s.readings = s.runs[:0], s.readings[:0]
	sortScratches.Put(s)
}

func compareForAppend(a, b backend.Reading) int { return backend.CompareReadings(&a, &b) }
