package storage

import (
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/segment"
	"shoal/internal/storage/series"
	"shoal/internal/values/keys"
)

// groupSums is the scratch memory of segmentCursor.Sums.
type groupSums struct {
	sheets  segment.Sheets
	parts   []segment.Part
	members []segment.Member
	// positions has that of each member among the wanted slots, and sums its summary.
	positions []uint8
	sums      []scan.Summary
	text      []byte
}

// Sums implements series.History. It takes the list of segments after the column, as every reader must.
func (c *segmentCursor) Sums(wanted []series.Slot, window scan.Window, through []int64, need scan.Need, out []scan.Summary) (isSealed, isDear bool, _ error) {
	v, s := c.view, &c.sums
	clear(out)
	if c.listMembers(wanted, window.From, through); len(s.members) == 0 {
		return false, false, nil
	}
	span := keys.Span{Start: s.members[0].Device, End: s.members[len(s.members)-1].Device.Next()}
	state, end := v.sealedFrom(span.Start)
	if end < span.End || !state.Covers(span) {
		return false, false, nil
	}
	// What a newer state has given up was announced before it.
	if err := v.checkUnexpired(c.table); err != nil {
		return true, false, err
	}
	s.parts, s.sums = state.Parts(c.table, span, window, s.parts[:0]), slices.Grow(s.sums[:0], len(s.members))[:len(s.members)]
	s.sheets.Onward = v.line.Line != nil
	rest, isDear, err := s.sheets.Read(v.store.segments(v.task), c.sensor, s.parts, s.members, window, need, s.sums)
	if err != nil {
		return true, false, v.historyError(err)
	}
	for i := 0; i < len(rest) && err == nil; i++ {
		member := sort.Search(len(s.members), func(k int) bool { return s.members[k].Device >= rest[i].Device })
		sum := &s.sums[member]
		_, err = c.Pieces(wanted[s.positions[member]], rest[i].Window, scan.Buckets{}, need, func(part *scan.Summary) { block.Merge(sum, part, need) },
			func(times []int64, values []float64) { block.AddReadings(sum, times, values, need) })
	}
	for i, position := range s.positions {
		out[position] = s.sums[i]
	}
	if err == nil {
		err = v.task.Yield()
	}
	return true, isDear || 2*len(rest) > len(s.members), err
}

// listMembers lists the devices of some slots in their order, but for those whose windows are empty. Their keys share one string.
func (c *segmentCursor) listMembers(wanted []series.Slot, from int64, through []int64) {
	s := &c.sums
	var positionAfter [scan.MaxBatchDevices]uint8
	for i, slot := range wanted {
		if through[i] >= from {
			positionAfter[slot] = uint8(i + 1)
		}
	}
	var ends [scan.MaxBatchDevices]int
	s.members, s.positions, s.text = s.members[:0], s.positions[:0], s.text[:0]
	for device, slot := range c.layout.Slots {
		if after := positionAfter[slot]; after > 0 {
			s.text = c.line.AppendDevice(s.text, c.layout.Names[device])
			ends[len(s.positions)], s.positions = len(s.text), append(s.positions, after-1)
		}
	}
	all, start := keys.Key(s.text), 0
	for i, position := range s.positions {
		s.members, start = append(s.members, segment.Member{Device: all[start:ends[i]], Window: scan.Window{From: from, To: through[position]}}), ends[i]
	}
}
