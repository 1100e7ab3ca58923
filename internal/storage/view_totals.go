package storage

import (
	"cmp"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/segment"
	"shoal/internal/storage/series"
	"shoal/internal/values/keys"
)

// This file makes a wholeLine a series.LineHistory.

// lineTotals is the scratch memory of that.
type lineTotals struct {
	members []segment.Member
	parts   []segment.Part
	across  segment.Across
}

func summaryQuery(window scan.Window, buckets scan.Buckets, need scan.Need) segment.Query {
	return segment.Query{Window: window, Summaries: true, Origin: buckets.Start, Width: buckets.Width, Only: need | scan.NeedCount}
}

// HasTotals implements series.LineHistory.
func (l *wholeLine) HasTotals(window scan.Window, buckets scan.Buckets, need scan.Need) (bool, error) {
	v, t := l.view, &l.view.totals
	first, last := l.Layouts[0].Names, l.Layouts[len(l.Layouts)-1].Names
	if len(first) == 0 || len(last) == 0 {
		return false, nil
	}
	span := keys.Span{Start: l.Groups[0].Line.Device(first[0]), End: l.Groups[len(l.Groups)-1].Line.Device(last[len(last)-1]).Next()}
	t.members, t.parts = t.members[:0], t.parts[:0]
	for rest := span; !rest.Empty(); {
		state, end := v.sealedFrom(rest.Start)
		own := keys.Span{Start: rest.Start, End: min(end, rest.End)}
		if own.Empty() || !state.Covers(own) {
			return false, nil
		}
		t.parts, rest.Start = state.Parts(l.table, own, window, t.parts), end
	}
	has, err := v.store.segments(v.task).HasTotals(l.sensor, t.parts, span, summaryQuery(window, buckets, need))
	return has, v.historyError(err)
}

// Enlist implements series.LineHistory.
func (l *wholeLine) Enlist(slot series.Slot, class uint8, window scan.Window) {
	t, at := &l.view.totals, &l.view.blocks.target
	t.members = append(t.members, segment.Member{Device: at.line.Device(at.layout.NameOf(slot)), Window: window, Class: class})
}

// EnlistLast implements series.LineHistory.
func (l *wholeLine) EnlistLast(value float64) {
	last := &l.view.totals.members[len(l.view.totals.members)-1]
	last.HasLast, last.Last = true, value
}

// ReadEnlisted implements series.LineHistory. It takes the list of segments after the columns, as every reader must.
func (l *wholeLine) ReadEnlisted(window scan.Window, buckets scan.Buckets, need scan.Need, isHot bool, sink series.ClassSink) error {
	v, t, q := l.view, &l.view.totals, summaryQuery(window, buckets, need)
	t.across.Keeps = isHot
	byDevice := func(a, b segment.Member) int { return cmp.Compare(a.Device, b.Device) }
	if !slices.IsSortedFunc(t.members, byDevice) {
		slices.SortFunc(t.members, byDevice)
	}
	for members := t.members; len(members) > 0; {
		state, end := v.sealedFrom(members[0].Device)
		own := members[:max(sort.Search(len(members), func(i int) bool { return members[i].Device >= end }), 1)]
		members = members[len(own):]
		// What a newer state has given up was announced before it.
		if err := v.checkUnexpired(l.table); err != nil {
			return err
		}
		span := keys.Span{Start: own[0].Device, End: own[len(own)-1].Device.Next()}
		t.parts = state.Parts(l.table, span, window, t.parts[:0])
		for _, q.Window = range segment.Stretches(window, t.parts, len(own)) {
			t.parts = state.Parts(l.table, span, q.Window, t.parts[:0])
			if err := l.readAcross(own, q, sink); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *wholeLine) readAcross(members []segment.Member, q segment.Query, sink series.ClassSink) error {
	v, t := l.view, &l.view.totals
	var ended error
	rest, err := t.across.Read(v.store.segments(v.task), l.sensor, t.parts, members, q, func(class uint8, cells []scan.Summary) error {
		for i := range cells {
			sink.AddPart(int(class), &cells[i])
		}
		ended = v.task.Yield()
		return ended
	})
	if err != nil {
		return cmp.Or(ended, v.historyError(err))
	}
	return v.segments.readMembers(l.sensor, t.parts, rest, q, sink)
}

// readMembers reads some devices of a line, which leaves the cursor at no column.
func (c *segmentCursor) readMembers(sensor string, parts []segment.Part, members []segment.Member, q segment.Query, sink series.ClassSink) (err error) {
	const fewMembers = 4
	if len(members) == 0 {
		return nil
	}
	c.tableReader.release()
	c.reader.Reset(c.view.store.segments(c.view.task), sensor, parts, len(members) > fewMembers)
	defer c.reader.Release()
	var class int
	summary, readings := func(part *scan.Summary) { sink.AddPart(class, part) }, func(times []int64, values []float64) { sink.AddRun(class, times, values) }
	for i := 0; i < len(members) && err == nil; i++ {
		q.Device, q.Window, class = members[i].Device, members[i].Window, int(members[i].Class)
		c.reader.Seek(q)
		err = c.eachPiece(summary, readings)
	}
	return err
}
