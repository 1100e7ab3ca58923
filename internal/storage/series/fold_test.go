package series

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/values/topology"
)

// sealingArchive takes no blocks, so they stay until they are sealed.
type sealingArchive struct{ filledArchive }

func (sealingArchive) Takes(Slot) bool { return false }

var noCaches Caches

// inMemory returns a slot's readings at a stamp, from a time on.
func inMemory(t *testing.T, c *Column, slot Slot, stamp topology.Stamp, from int64) (all []point) {
	t.Helper()
	var r Reader
	r.Reset(c, stamp, nil, &noCaches)
	err := r.Readings(slot, scan.Window{From: from, To: math.MaxInt64}, false, func(times []int64, values []float64) bool {
		for i, time := range times {
			all = append(all, point{time, values[i]})
		}
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func samePoint(a, b point) bool {
	return a.time == b.time && math.Float64bits(a.value) == math.Float64bits(b.value)
}

func TestReadingsComeBackAtEachStampWhateverFormTheLogTakes(t *testing.T) {
	short, widened := 0, 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 3))
		kinds := []func() float64{
			func() float64 { return float64(random.IntN(100)) },
			func() float64 { return float64(random.IntN(1<<random.IntN(34))-5) / 1000 },
			func() float64 { return float64(random.Float32()) },
			random.NormFloat64,
			func() float64 { return []float64{math.Copysign(0, -1), math.NaN(), math.Inf(1)}[random.IntN(3)] },
		}
		var w Writer
		var written [3][]point
		var stamps [3][]topology.Stamp
		column, time, stamp, usual := NewColumn(uint8(seed)), random.Int64N(1<<50)/1000*1000, topology.Stamp(1), 0
		for range 400 {
			value, gap := kinds[usual], 1000*(1+random.Int64N(5000))
			switch random.IntN(120) {
			case 0:
				usual = random.IntN(3)
			case 1:
				value = kinds[random.IntN(len(kinds))]
			case 2:
				gap = 1 + random.Int64N(1<<random.IntN(45))
			case 3:
				stamp += 1 << (30 + random.IntN(4))
			}
			time, stamp = time+gap, stamp+topology.Stamp(random.IntN(2))
			slot, p, before := Slot(random.IntN(len(written))), point{time, value()}, column.Snapshot()
			if !column.TryAppendOne(slot, p.time, p.value, stamp) {
				w.Append(column, slot, []int64{p.time}, []float64{p.value}, stamp, nil)
			}
			w.Publish(column, 0, sealingArchive{})
			written[slot], stamps[slot] = append(written[slot], p), append(stamps[slot], stamp)
			if !column.log.isLong() {
				short++
			} else if !before.log.isLong() && before.id == column.Snapshot().id {
				widened++
			}
			at := stamps[slot][max(len(stamps[slot])-1-random.IntN(20), 0)]
			visible, _ := slices.BinarySearch(stamps[slot], at+1)
			if got := inMemory(t, column, slot, at, never+1); !slices.EqualFunc(got, written[slot][:visible], samePoint) {
				t.Fatalf("seed %d: at stamp %d slot %d has %v, want %v", seed, at, slot, got, written[slot][:visible])
			}
		}
	}
	if short < 3000 || widened < 50 {
		t.Fatalf("%d readings went to a short log, and %d logs were widened", short, widened)
	}
}

func TestSealedReadingsLeaveSoonAfterTheyAreNoLongerRecent(t *testing.T) {
	const period, minute, sealEvery = hour / 750, hour / 60, 150
	var w Writer
	var written []point
	column, every := NewColumn(9), []Slot{0, 1, 2, 3}
	for i := range int64(3000) {
		p, stamp := point{i*period + i%7*1000, float64(i%100) / 10}, topology.Stamp(i+1)
		for _, slot := range every {
			w.Append(column, slot, []int64{p.time}, []float64{p.value}, stamp, nil)
		}
		w.Publish(column, stamp-1, sealingArchive{})
		// The last seals never come.
		if written = append(written, p); i%sealEvery == 0 && i < 2000 {
			w.Seal(column, every, stamp, stamp-1, sealingArchive{})
		}
		s := column.Snapshot()
		from := s.archivedOf(1) + 1
		first, _ := slices.BinarySearchFunc(written, from, func(p point, time int64) int { return cmp.Compare(p.time, time) })
		if got := inMemory(t, column, 1, stamp, from); !slices.Equal(got, written[first:]) {
			t.Fatalf("after %d readings memory has %d, want %d", len(written), len(got), len(written)-first)
		}
		if gone := s.archivedOf(1); gone != never && (gone > s.Sealed(1) || p.time-gone <= int64(recentSpan)) {
			t.Fatalf("at %d, readings up to %d have left, and those up to %d are sealed", p.time, gone, s.Sealed(1))
		}
		if age := p.time - written[first].time; i < 2000 && age > 23*minute {
			t.Fatalf("after %d readings memory still has %d minutes", len(written), age/minute)
		}
	}
}
