package segment

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
)

// Member is a device, and the times that are wanted of it.
type Member struct {
	Device keys.Key
	Window scan.Window
}

// Across reads one sensor name of many devices together, from the totals of their runs. Totals serve for the times at which all of
// a run's readings are wanted, and no other part may have one of them too. It belongs to one goroutine.
type Across struct {
	// Keeps has it leave the cells that it decodes in the cache, for a line that is read often.
	Keeps bool

	runs []acrossRun
	// shares has each member's, linked from firsts in the order of their times.
	shares []share
	firsts []int32
	rest   []Member
	coder  chunkCoder
	frames []byte
}

// acrossRun is a run of a part.
type acrossRun struct {
	ref Ref
	// roster is nil if the run has no totals, or has a device that is no member.
	roster *roster
	// usable is the times for which its totals may stand, and then those for which they have.
	usable scan.Window
}

// share covers the readings that a run has of a member.
type share struct {
	scan.Window
	run, next int32
}

const noShare = -1

// HasTotals guesses, from each part's first run at or after a device, whether totals would serve most of a query's window.
func (f Files) HasTotals(sensor string, parts []Part, q Query) (bool, error) {
	var with, without float64
	for _, p := range parts {
		x, err := f.index(p.Ref)
		if err != nil {
			return false, err
		}
		runs := x.from(sensor, max(q.Device, p.Span.Start))
		if len(runs) == 0 || !overlap(runs[0].window, q.Window) {
			continue
		}
		w, sum := intersect(runs[0].window, q.Window), &without
		if runs[0].roster.size > 0 {
			t, err := f.roster(p.Ref, runs[0].roster)
			if err != nil {
				return false, err
			}
			if slices.ContainsFunc(t.levels[:], func(l totalsLevel) bool { return l.count > 0 && q.takesCells(l.width) }) {
				sum = &with
			}
		}
		*sum += float64(uint64(w.To - w.From))
	}
	return with > without, nil
}

// Read visits the summaries that totals have of the members' readings, in no order, as Query.Only describes them. The members
// must rise, and their windows lie within the query's. It returns what remains to be read of them, which is valid until the next call.
func (a *Across) Read(files Files, sensor string, parts []Part, members []Member, q Query, visit func([]scan.Summary) error) (rest []Member, _ error) {
	defer func() { clear(a.runs) }()
	a.runs, a.shares, a.firsts, a.rest = a.runs[:0], a.shares[:0], resize(a.firsts, len(members)), a.rest[:0]
	if len(members) == 0 {
		return nil, nil
	}
	for i := range a.firsts {
		a.firsts[i] = noShare
	}
	// Later parts come first, so that most shares go to the front of their lists.
	for _, p := range slices.Backward(parts) {
		if err := a.listPart(files, sensor, &p, members, q.Window); err != nil {
			return nil, err
		}
	}
	for i := range members {
		a.narrow(a.firsts[i], members[i].Window)
	}
	for i := range a.runs {
		r := &a.runs[i]
		usable := intersect(r.usable, scan.Window{From: -farthest, To: farthest})
		if r.usable = noTimes; r.roster != nil {
			if err := a.readLevels(files, r, len(totalsWidths)-1, usable, &q, visit); err != nil {
				return nil, err
			}
		}
	}
	for i, m := range members {
		a.listRest(a.firsts[i], m)
	}
	return a.rest, nil
}

func (a *Across) listPart(files Files, sensor string, p *Part, members []Member, window scan.Window) error {
	x, err := files.index(p.Ref)
	if err != nil {
		return err
	}
	position := func(device keys.Key) int {
		return sort.Search(len(members), func(i int) bool { return members[i].Device >= device })
	}
	first, end := position(p.Span.Start), position(p.Span.End)
	if first >= end {
		return nil
	}
	runs := x.from(sensor, members[first].Device)
	for i := 0; i < len(runs) && runs[i].first <= members[end-1].Device; i++ {
		r, own := &runs[i], acrossRun{ref: p.Ref, usable: window}
		if !overlap(r.window, window) {
			continue
		}
		m := max(first, position(r.first))
		if r.roster.size == 0 {
			for ; m < end && members[m].Device <= r.last; m++ {
				a.addShare(m, r.window)
			}
		} else if own.roster, err = files.roster(p.Ref, r.roster); err != nil {
			return err
		} else if !a.addShares(own.roster, members[:end], m) {
			own.roster = nil
		}
		a.runs = append(a.runs, own)
	}
	return nil
}

// addShares adds those of the next run's devices that are members from a position on, and reports whether all are.
func (a *Across) addShares(t *roster, members []Member, m int) (all bool) {
	all = true
	for d, device := range t.devices {
		for m < len(members) && members[m].Device != device && members[m].Device < device {
			m++
		}
		if m < len(members) && members[m].Device == device {
			a.addShare(m, t.times[d])
			m++
		} else {
			all = false
		}
	}
	return all
}

// addShare adds one of the next run.
func (a *Across) addShare(member int, times scan.Window) {
	own := int32(len(a.shares))
	a.shares = append(a.shares, share{Window: times, run: int32(len(a.runs))})
	link := &a.firsts[member]
	for *link != noShare && a.shares[*link].From < times.From {
		link = &a.shares[*link].next
	}
	a.shares[own].next, *link = *link, own
}

// narrow takes from the usable times of a member's runs those at which it has readings that are not wanted, or that may be in another run too.
func (a *Across) narrow(first int32, wanted scan.Window) {
	for i := first; i != noShare; i = a.shares[i].next {
		s, own := &a.shares[i], wanted
		if s.next != noShare {
			own.To = min(own.To, max(a.shares[s.next].From, math.MinInt64+1)-1)
		}
		usable := &a.runs[s.run].usable
		if own.From > s.From {
			usable.From = max(usable.From, own.From)
		}
		if own.To < s.To {
			usable.To = min(usable.To, own.To)
		}
		wanted.From = max(wanted.From, min(s.To, math.MaxInt64-1)+1)
	}
}

// readLevels covers what it can of a window with a level's cells, and its ends with finer ones. It widens the run's usable times to those.
func (a *Across) readLevels(files Files, r *acrossRun, level int, window scan.Window, q *Query, visit func([]scan.Summary) error) error {
	if level < 0 || window.From > window.To {
		return nil
	}
	l, width := &r.roster.levels[level], totalsWidths[level]
	first, end := floorDiv(window.From+width-1, width), floorDiv(window.To+1, width)
	if l.count == 0 || !q.takesCells(width) || first >= end {
		return a.readLevels(files, r, level-1, window, q, visit)
	}
	whole := scan.Window{From: first * width, To: end*width - 1}
	widen(&r.usable, whole.From, whole.To)
	return cmp.Or(a.readCells(files, r.ref, l, whole, q.Only, visit),
		a.readLevels(files, r, level-1, scan.Window{From: window.From, To: whole.From - 1}, q, visit),
		a.readLevels(files, r, level-1, scan.Window{From: whole.To + 1, To: window.To}, q, visit))
}

// readCells visits those that make up a window.
func (a *Across) readCells(files Files, ref Ref, l *totalsLevel, window scan.Window, need scan.Need, visit func([]scan.Summary) error) error {
	first, last := max(floorDiv(window.From, l.width)-l.first, 0), min(floorDiv(window.To, l.width)-l.first, int64(l.count-1))
	if first > last {
		return nil
	}
	for page := int(first / pageCells); page <= int(last/pageCells); page++ {
		cells, err := a.readPage(files, ref, l, page, need)
		if err != nil {
			return err
		}
		cells = cells[sort.Search(len(cells), func(i int) bool { return cells[i].FirstTime >= window.From }):]
		if err := visit(cells[:sort.Search(len(cells), func(i int) bool { return cells[i].LastTime > window.To })]); err != nil {
			return err
		}
	}
	return nil
}

// cellPage is those of a page's cells that have readings. It is immutable.
type cellPage []scan.Summary

func (p cellPage) bytes() int64 { return int64(len(p)) * int64(unsafe.Sizeof(p[0])) }

// readPage returns cells that are valid until the next call.
func (a *Across) readPage(files Files, ref Ref, l *totalsLevel, page int, need scan.Need) (cellPage, error) {
	at := extent{l.pages[page], l.pages[page+1] - l.pages[page]}
	decode := func(need scan.Need) (cellPage, error) {
		// A line's coarse levels are small, and lie together.
		source := Source(files)
		if l.pages[len(l.pages)-1]-l.pages[0] < tablePieceBytes/4 {
			source = Buffered{files, files.Cache, tablePieceBytes}
		}
		encoded, frames, err := read(source, ref, at, a.frames)
		if a.frames = frames; err != nil {
			return nil, err
		}
		cells, err := a.coder.readCells(encoded, grid{l.width, l.first + int64(page*pageCells), min(pageCells, l.count-page*pageCells)}, need)
		if err != nil {
			return nil, errMalformed(ref)
		}
		return cells, nil
	}
	if !a.Keeps {
		return decode(need)
	}
	return cached(files.Cache, cacheKey{id: ref.ID, offset: at.offset, size: cellPageSize}, func() (cellPage, error) {
		cells, err := decode(cellFields)
		return slices.Clone(cells), err
	})
}

// listRest lists the times of a member's shares for which no totals have stood. No other share has readings at the times for which some have.
func (a *Across) listRest(first int32, m Member) {
	open := noTimes
	end := func() {
		if w := intersect(open, m.Window); w.From <= w.To {
			a.rest = append(a.rest, Member{m.Device, w})
		}
		open = noTimes
	}
	for i := first; i != noShare; i = a.shares[i].next {
		s := &a.shares[i]
		read := intersect(s.Window, a.runs[s.run].usable)
		if read.From > read.To {
			widen(&open, s.From, s.To)
			continue
		}
		if s.From < read.From {
			widen(&open, s.From, read.From-1)
		}
		if end(); read.To < s.To {
			open = scan.Window{From: read.To + 1, To: s.To}
		}
	}
	end()
}
