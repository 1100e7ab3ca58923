package segment

import (
	"math"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
)

// Member is a device, and the times that are wanted of it.
type Member struct {
	Device keys.Key
	Window scan.Window
	// The rest is only for Across. Class is under 255.
	Class uint8
	// HasLast says that the window ends with a reading of the value Last, which the segments may lack.
	HasLast bool
	Last    float64
}

// Across reads one sensor name of many devices together, from the totals of their runs. Totals serve for the times at which all the
// readings of a run's members are wanted, and no other part may have one of them too. It belongs to one goroutine.
type Across struct {
	// Keeps has it leave the cells that it decodes in the cache, for a line that is read often.
	Keeps bool

	runs []acrossRun
	// shares has each member's, linked from firsts in the order of their times.
	shares []share
	firsts []int32
	// pages are stored, and classPages are made.
	pages, classPages []wantedPage
	rest              []Member
	coder             chunkCoder
	frames            []byte
	last              [1]scan.Summary
}

// acrossRun is a run of a part.
type acrossRun struct {
	ref Ref
	// roster is nil if the run has no totals, or those of its classes would spare little.
	roster *roster
	// isWhole says that all its devices are members of one class.
	classes runClasses
	isWhole bool
	// usable is the times for which its totals may stand, and then those for which they have.
	usable scan.Window
}

// share covers the readings that a run has of a member.
type share struct {
	scan.Window
	run, next int32
}

const noShare = -1

// Stretches cuts a window on the hour into pieces, each of which Across can read of so many devices and parts in little memory.
func Stretches(window scan.Window, parts []Part, devices int) (pieces []scan.Window) {
	const mostShares = 1 << 20
	step := max(mostShares/max(devices, 1), 1)
	for i := step; i < len(parts); i += step {
		if from := parts[i].Window.From; from > -farthest && from < farthest {
			if cut := floorDiv(from, hour) * hour; window.From < cut && cut <= window.To {
				pieces, window.From = append(pieces, scan.Window{From: window.From, To: cut - 1}), cut
			}
		}
	}
	return append(pieces, window)
}

// Read visits the summaries that totals have of the members' readings, in no order, as Query.Only describes them. The members
// must rise. It returns what remains to be read of them in the query's window, which is valid until the next call.
func (a *Across) Read(files Files, sensor string, parts []Part, members []Member, q Query, visit func(class uint8, _ []scan.Summary) error) (rest []Member, _ error) {
	defer func() { clear(a.runs) }()
	a.runs, a.shares, a.firsts, a.pages, a.rest = a.runs[:0], a.shares[:0], resize(a.firsts, len(members)), a.pages[:0], a.rest[:0]
	if a.classPages = a.classPages[:0]; len(members) == 0 {
		return nil, nil
	}
	for i := range a.firsts {
		a.firsts[i] = noShare
	}
	loaded, err := files.loadRuns(sensor, parts, keys.Span{Start: members[0].Device, End: members[len(members)-1].Device.Next()}, q.Window, math.MaxInt)
	if err != nil {
		return nil, err
	}
	// Later parts come first, so that most shares go to the front of their lists.
	for i := len(parts) - 1; i >= 0; i-- {
		a.listPart(&parts[i], loaded[i], members, q.Window)
	}
	for i := range members {
		if err := a.settleLast(a.firsts[i], &members[i], &q, visit); err != nil {
			return nil, err
		}
		a.narrow(a.firsts[i], members[i].Window)
	}
	for i := range a.runs {
		r := &a.runs[i]
		usable := intersect(r.usable, scan.Window{From: -farthest, To: farthest})
		if r.usable = noTimes; r.roster != nil {
			a.listPages(i, len(totalsWidths)-1, usable, &q)
		}
	}
	for i, m := range members {
		a.listRest(a.firsts[i], Member{Device: m.Device, Window: intersect(m.Window, q.Window), Class: m.Class})
	}
	if err := a.readPages(files, q.Only, visit); err != nil {
		return nil, err
	}
	return a.rest, a.readClassPages(files, sensor, visit)
}

func (a *Across) listPart(p *Part, runs []loadedRun, members []Member, window scan.Window) {
	position := func(device keys.Key) int {
		return sort.Search(len(members), func(i int) bool { return members[i].Device >= device })
	}
	first, end := position(p.Span.Start), position(p.Span.End)
	for _, r := range runs {
		own, m := acrossRun{ref: p.Ref, usable: window}, max(first, position(r.first))
		if r.roster == nil {
			for ; m < end && members[m].Device <= r.last; m++ {
				a.addShare(m, r.window)
			}
		} else {
			const leastInClass = 4
			a.addShares(r.roster, members[:end], m, &own.classes)
			classes, count := own.classes.count(len(r.roster.devices))
			if own.isWhole = classes == 1 && count == len(r.roster.devices); count >= max(classes, 1)*leastInClass {
				own.roster = r.roster
			}
		}
		a.runs = append(a.runs, own)
	}
}

// addShares adds those of the next run's devices that are members from a position on, and sets their classes.
func (a *Across) addShares(t *roster, members []Member, m int, classes *runClasses) {
	for d, device := range t.devices {
		for m < len(members) && members[m].Device != device && members[m].Device < device {
			m++
		}
		if classes[d] = noClass; m < len(members) && members[m].Device == device {
			a.addShare(m, t.times[d])
			classes[d], m = members[m].Class, m+1
		}
	}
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

// settleLast visits a member's last reading, and takes it out of its window, unless a roster shows that a run has it.
// Totals can stand for the end of a run only if all of it is wanted.
func (a *Across) settleLast(first int32, m *Member, q *Query, visit func(uint8, []scan.Summary) error) error {
	time := m.Window.To
	if !m.HasLast || time < q.Window.From || time > q.Window.To {
		return nil
	}
	for i := first; i != noShare; i = a.shares[i].next {
		if s := &a.shares[i]; s.To == time && a.runs[s.run].roster != nil {
			return nil
		}
	}
	m.Window.To, m.HasLast, a.last = time-1, false, [1]scan.Summary{}
	block.AddReadings(&a.last[0], []int64{time}, []float64{m.Last}, cellFields)
	a.last[0].FirstTime, a.last[0].LastTime = time, time
	return visit(m.Class, a.last[:])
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

// listPages covers what it can of a window with a level's cells, and its ends with finer ones. It widens the run's usable times to those.
func (a *Across) listPages(run, level int, window scan.Window, q *Query) {
	r, pages := &a.runs[run], &a.pages
	if !r.isWhole {
		pages = &a.classPages
	}
	if level < 0 || window.From > window.To || !r.isWhole && !q.takesClassCells(level, a.Keeps) {
		return
	}
	l, width := &r.roster.levels[level], totalsWidths[level]
	first, end := floorDiv(window.From+width-1, width), floorDiv(window.To+1, width)
	if l.count == 0 || !q.takesCells(width) || first >= end {
		a.listPages(run, level-1, window, q)
		return
	}
	whole := scan.Window{From: first * width, To: end*width - 1}
	widen(&r.usable, whole.From, whole.To)
	first, end = max(first-l.first, 0), min(end-l.first, int64(l.count))
	for page := int(first / pageCells); first < end && int64(page*pageCells) < end; page++ {
		g := grid{width, l.first + int64(page*pageCells), min(pageCells, l.count-page*pageCells)}
		*pages = append(*pages, wantedPage{r.ref, run, extent{l.pages[page], l.pages[page+1] - l.pages[page]}, g, whole})
	}
	a.listPages(run, level-1, scan.Window{From: window.From, To: whole.From - 1}, q)
	a.listPages(run, level-1, scan.Window{From: whole.To + 1, To: window.To}, q)
}

// listRest lists the times of a member's shares for which no totals have stood. No other share has readings at the times for which some have.
func (a *Across) listRest(first int32, m Member) {
	open := noTimes
	end := func() {
		if w := intersect(open, m.Window); w.From <= w.To {
			a.rest = append(a.rest, Member{Device: m.Device, Window: w, Class: m.Class})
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
