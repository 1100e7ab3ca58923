package series

import (
	"math"
	"sync/atomic"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/wire"
)

// rollupArchive keeps only rollups, which it passes through their stored form.
type rollupArchive struct{ rollups []scan.Summary }

func (*rollupArchive) Add(Slot, block.Block) *atomic.Bool { return new(atomic.Bool) }

func (*rollupArchive) Takes(Slot) bool { return true }

func (*rollupArchive) KeepsRecent() bool { return true }

func (a *rollupArchive) AddRollup(_ Slot, b block.Block, s scan.Summary) {
	in := wire.NewReader(block.AppendRollup(nil, &s, b.Last))
	a.rollups = append(a.rollups, block.ReadRollup(&in, b.Last))
}

func TestRollupsAdjoinAndEndOnTheHour(t *testing.T) {
	for period, hoursEach := range map[int64]int64{hour / 3600: 1, hour / 750: 1, hour / 256: 1, hour / 100: 3, hour: 256} {
		var w Writer
		var archive rollupArchive
		column, start := NewColumn(7), -3*hour-period
		for time := start; time < 5*hoursEach*hour; time += period {
			w.Append(column, 0, []int64{time}, []float64{1}, 1, nil)
			w.Publish(column, math.MaxInt64, &archive)
		}
		if len(archive.rollups) < 4 {
			t.Fatalf("period %d: %d rollups", period, len(archive.rollups))
		}
		for i, rollup := range archive.rollups {
			next := rollup.LastTime + period
			if rollup.FirstTime != start || next%hour != 0 || rollup.Count != (next-start)/period || i > 0 && next-start != hoursEach*hour {
				t.Errorf("period %d: the rollup from %d is %+v", period, start, rollup)
			}
			start = next
		}
	}
}
