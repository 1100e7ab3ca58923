package series

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// slowArchive keeps archived blocks in the tile until its flag is set.
type slowArchive struct {
	filledArchive
	keepsRecent bool
	written     *atomic.Bool
}

func (a slowArchive) KeepsRecent() bool { return a.keepsRecent }

func (a slowArchive) Add(Slot, block.Block) *atomic.Bool { return a.written }

// describe lists what a column holds, and how far each reader from oldest on sees.
func describe(c *Column, oldest, newest topology.Stamp) (lines []string) {
	s := c.Snapshot()
	var r Reader
	for slot := range Slot(len(s.Progress())) {
		lines = append(lines, fmt.Sprint("archived ", slot, s.archivedOf(slot), s.rollupOf(slot)))
		for _, h := range s.staying(slot) {
			times, values := r.decode(s.block(&h), 0, int(h.Count))
			for i, value := range values {
				times[i] ^= int64(math.Float64bits(value))
			}
			lines = append(lines, fmt.Sprint("block ", h.First, h.Last, times))
		}
	}
	for stamp := oldest; stamp <= newest; stamp++ {
		r.Reset(c, stamp, nil, nil)
		for slot := range Slot(len(s.Progress())) {
			all := r.visible(slot, s.Extent())
			times, values := r.logged(slot, s.Extent())
			lines = append(lines, fmt.Sprint("at ", stamp, slot, all.To, times, values))
		}
	}
	return lines
}

func TestASnapshotAndItsIncrementsGiveTheColumnBack(t *testing.T) {
	extended := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		var w Incrementer
		phase, archive := uint8(random.Uint32()), slowArchive{keepsRecent: seed%5 > 0, written: new(atomic.Bool)}
		column, newest, period := NewColumn(phase), make([]int64, 1+random.IntN(6)), int64(1e3)<<random.IntN(16)
		var whole []byte
		var increments [][]byte
		var progress Progress
		var stamp, oldest topology.Stamp = 1, 0
		for range 200 {
			slot, count := Slot(random.IntN(len(newest))), 1+random.IntN(1+random.IntN(40))
			times, values := make([]int64, count), make([]float64, count)
			for i := range times {
				newest[slot] += period + random.Int64N(40)*[]int64{1, 1e3, 1e6}[seed%3]
				times[i], values[i] = newest[slot]-1e9, float64(random.IntN(2000))/100
				if random.IntN(200) == 0 {
					values[i] = []float64{math.NaN(), math.Copysign(0, -1), math.Pi, values[i] * 0.1}[random.IntN(4)]
				}
			}
			stamp += topology.Stamp(random.IntN(2))
			oldest = max(oldest, stamp-min(stamp, topology.Stamp(1+random.IntN(30))))
			w.Append(column, slot, times, values, stamp, nil)
			w.Publish(column, oldest-min(oldest, 2), archive)
			if random.IntN(10) == 0 {
				archive.written.Store(true)
				archive.written = new(atomic.Bool)
			}
			if random.IntN(4) > 0 {
				continue
			}
			s := column.Snapshot()
			if whole == nil || !s.Continues(progress) || random.IntN(40) == 0 {
				whole, increments, progress = s.Append(nil, oldest), nil, s.Progress()
				continue
			}
			increments, progress = append(increments, w.AppendIncrement(nil, s, progress, oldest, func() {})), s.Progress()
			in := wire.NewReader(whole)
			restored, err := w.Extend(w.Read(&in, phase), increments, oldest)
			if err != nil {
				t.Fatal(err)
			}
			got, want := describe(restored, oldest, stamp), describe(column, oldest, stamp)
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("seed %d, after %d increments: got %.200s, want %.200s", seed, len(increments), got[i], want[i])
				}
			}
			if len(got) != len(want) || !slices.Equal(restored.newest, column.newest) {
				t.Fatalf("seed %d: the newest times are %v, want %v", seed, restored.newest, column.newest)
			}
			extended++
		}
	}
	if extended < 1000 {
		t.Errorf("only %d columns were extended", extended)
	}
}

func TestALargeIncrementYieldsAsItGoes(t *testing.T) {
	const sensors, each = 40, 2500
	var w Incrementer
	column, archive := NewColumn(0), slowArchive{keepsRecent: true, written: new(atomic.Bool)}
	whole, progress := column.Snapshot().Append(nil, 0), column.Snapshot().Progress()
	for i := range each {
		for slot := range Slot(sensors) {
			w.Append(column, slot, []int64{int64(i*1000 + i*i%7)}, []float64{float64(i * int(slot) % 977)}, 1, nil)
		}
		w.Publish(column, 1, archive)
	}
	yields := 0
	increment := w.AppendIncrement(nil, column.Snapshot(), progress, 1, func() { yields++ })
	// Each reading is decoded, made a difference, and packed into three lists.
	if least := 4 * sensors * each / pacedReadings; yields < least {
		t.Errorf("it yielded %d times, want at least %d", yields, least)
	}
	// Growing its long lists step by step would take over 80 more than the short ones do.
	fresh := func() { new(Incrementer).AppendIncrement(increment[:0], column.Snapshot(), progress, 1, func() {}) }
	if allocations := testing.AllocsPerRun(1, fresh); allocations > 110 {
		t.Errorf("it made %v allocations", allocations)
	}
	in := wire.NewReader(whole)
	restored, err := w.Extend(w.Read(&in, 0), [][]byte{increment}, 1)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(describe(restored, 1, 1), describe(column, 1, 1)) {
		t.Error("the increment does not give the column back")
	}
}
