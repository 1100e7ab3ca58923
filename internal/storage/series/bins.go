package series

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/tally"
)

// This file keeps the single readings of tiers.

// bin is the readings of a short time. Those from first up to end of packed were there at the start, and the loose ones came later.
type bin struct {
	packed     *packedBins
	first, end uint16
	loose      []binned
}

type packedBins struct {
	classes  []uint8
	readings block.Mixed
}

// binned is a reading whose key is its time since the first bin's start, and then a byte for its class.
type binned struct {
	key   uint64
	value float64
}

// Readings are first sorted into bins that are 1<<coarseShift times too long. Few enough are then filled at once to stay in the caches.
const coarseShift = 6

// divide gives the bins their right length.
func (t *tiers) divide(yield func()) {
	const parts = 1 << coarseShift
	t.shift -= coarseShift
	var unsorted []binned
	fine, shift := make([]bin, len(t.bins)*parts), (t.shift+8)&63
	for i, coarse := range t.bins {
		yield()
		var ends [parts]int
		unsorted = append(unsorted[:0], coarse.loose...)
		for _, b := range unsorted {
			ends[b.key>>shift%parts]++
		}
		start := 0
		for part, count := range ends {
			fine[i*parts+part].loose, ends[part], start = coarse.loose[start:start+count:start+count], start, start+count
		}
		for _, b := range unsorted {
			end := &ends[b.key>>shift%parts]
			coarse.loose[*end], *end = b, *end+1
		}
	}
	t.bins = fine
}

// pack compresses the loose readings.
func (t *tiers) pack(r *Reader, yield func()) {
	const enough = 4096
	for rest := t.bins; len(rest) > 0; {
		yield()
		taken, count := 1, len(rest[0].loose)
		for ; taken < len(rest) && count+len(rest[taken].loose) <= enough; taken++ {
			count += len(rest[taken].loose)
		}
		if count > block.MaxMixed {
			rest[0].loose = slices.Clone(rest[0].loose)
		} else {
			t.packTogether(r, rest[:taken], count)
		}
		rest = rest[taken:]
	}
}

func (t *tiers) packTogether(r *Reader, bins []bin, count int) {
	_, times, values := r.scratch(count)
	packed, n := &packedBins{classes: make([]uint8, count)}, 0
	for i := range bins {
		first := n
		for _, b := range bins[i].loose {
			packed.classes[n], times[n], values[n], n = uint8(b.key), t.from+int64(b.key>>8), b.value, n+1
		}
		bins[i] = bin{packed: packed, first: uint16(first), end: uint16(n)}
	}
	packed.readings = r.builder.encoder.Mix(times, values)
	t.packedCount, t.packedBytes = t.packedCount+count, t.packedBytes+count+packed.readings.Bytes()
}

func (b *bin) prefetch() {
	prefetch.Slice(b.loose)
	if first, end := int(b.first), int(b.end); first < end {
		prefetch.Slice(b.packed.classes[first:end])
		prefetch.Slice(b.packed.readings.TimeBytes(0, 1))
		prefetch.Slice(b.packed.readings.TimeBytes(first, end))
		prefetch.Slice(b.packed.readings.ValueBytes(first, end))
	}
}

// addBin adds a bin's readings in a window to each class's cell from base on.
func (t *tiers) addBin(r *Reader, out *tally.Table, base int, b *bin, window scan.Window) {
	packed := int(b.end - b.first)
	cells, times, values := r.scratch(packed + len(b.loose))
	if packed > 0 {
		b.packed.readings.DecodeTimes(int(b.first), times[:packed])
		b.packed.readings.DecodeValues(int(b.first), values[:packed])
		for i, class := range b.packed.classes[b.first:b.end] {
			cells[i] = int32(base) + int32(class)
		}
	}
	for i, reading := range b.loose {
		cells[packed+i], times[packed+i], values[packed+i] = int32(base)+int32(uint8(reading.key)), t.from+int64(reading.key>>8), reading.value
	}
	n := 0
	for i, time := range times {
		cells[n], times[n], values[n] = cells[i], time, values[i]
		if uint64(time-window.From) <= uint64(window.To-window.From) {
			n++
		}
	}
	out.AddReadings(cells[:n], times, values)
}
