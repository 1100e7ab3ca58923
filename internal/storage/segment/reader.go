package segment

import (
	"cmp"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
)

// Part is the readings that a segment has of a span. Window covers them.
type Part struct {
	Ref
	Span   keys.Span
	Window scan.Window
}

// Query asks for one device's readings in a window.
type Query struct {
	Device   keys.Key
	Window   scan.Window
	Backward bool
	// Summaries lets a summary stand for readings that lie in one bucket. Buckets start at Origin + n*Width. If Width is 0, there is one.
	Summaries     bool
	Origin, Width int64
	// Only, unless it is 0, is all that summaries must have. Unless that includes the ends, their times may only bound their readings'.
	Only scan.Need
	// Settles is that of a scan.Pass.
	Settles func(*scan.Summary) bool
	// Deleted, if set, returns the times to leave out of the part at a position, as windows in order that do not overlap.
	Deleted func(part int) []scan.Window
	// Seek sets calendar, and the times in which summaries may stand for readings.
	calendar   calendar
	summarized scan.Window
}

func (q *Query) inOneBucket(w scan.Window) bool {
	return q.Width == 0 || uint64(w.To-w.From) < uint64(q.Width-((w.From%q.Width-q.Origin%q.Width)%q.Width+q.Width)%q.Width)
}

// takesCells reports whether cells of some width have what the query needs, and each lie in one of its buckets.
func (q *Query) takesCells(width int64) bool {
	return q.Summaries && !q.Backward && q.Only != 0 && q.Only&^cellFields == 0 && (q.Width == 0 || q.Width%width == 0 && q.Origin%width == 0)
}

// Piece is some readings, oldest first, or else their Summary, or Cells that each have one of some. It is empty after the last.
type Piece struct {
	Summary *scan.Summary
	Cells   []scan.Summary
	Times   []int64
	Values  []float64
}

// Done reports whether the piece is empty.
func (p Piece) Done() bool { return p.Summary == nil && len(p.Cells) == 0 && len(p.Times) == 0 }

// Reader reads one sensor name from some parts, a device at a time, and is quickest if those rise. The parts may
// overlap in time. If several have a reading of the same sensor and time, any one of those is read.
// It belongs to one goroutine, and the zero Reader is ready for Reset.
type Reader struct {
	files  Files
	sensor string
	parts  []openPart
	pages  pages
	remote lookahead

	query Query
	// pending is what remains to be read, with the next last.
	pending, cluster []item
	// rising counts the queries in a row that were each of a later device.
	rising int
	// ahead is how many parts are loaded at once, when one is needed.
	ahead  int
	coder  chunkCoder
	merged readings
	// cells has those that are pending, and sum that of the chunk that was cut last.
	cells []scan.Summary
	sum   scan.Summary
}

// item is a part, or some times of one of its days or chunks, or the reader's cells.
type item struct {
	scan.Window
	row   *row
	part  int32
	level level
}

// isWhole reports whether it is all of a row.
func (x *item) isWhole() bool { return x.row != nil && x.Window == x.row.window() }

type level uint8

const (
	cellsLevel level = iota
	chunkLevel
	dayLevel
	partLevel
)

// Reset points the reader at a sensor name. wide says that many neighbouring devices will be read in about the same window.
func (r *Reader) Reset(files Files, sensor string, parts []Part, wide bool) {
	// The indexes of files with many sensor names may not fit in the cache together.
	open := r.parts
	r.parts = nil
	r.Release()
	r.files, r.pages.wide, r.rising = files, wide, 0
	r.Turn(sensor)
	clear(open[min(len(open), len(parts)):])
	r.parts = open[:0]
	for i, part := range parts {
		next := openPart{Part: part}
		if i < len(open) && open[i].ID == part.ID {
			next.index, next.from = open[i].index, keys.Max
		}
		r.parts = append(r.parts, next)
	}
}

// Turn points the reader at another sensor name of the same parts, and keeps what it has read ahead of the others.
func (r *Reader) Turn(sensor string) {
	r.sensor = sensor
	r.pages.turn(sensor)
	for i := range r.parts {
		r.parts[i].from = keys.Max
	}
}

// Release lets go of the tables that the reader holds.
func (r *Reader) Release() {
	clear(r.parts)
	clear(r.pending[:cap(r.pending)])
	clear(r.cluster[:cap(r.cluster)])
	r.parts, r.pending, r.query, r.files = r.parts[:0], r.pending[:0], Query{}, Files{}
	r.pages.release()
	r.remote = lookahead{}
}

func overlap(a, b scan.Window) bool { return a.From <= b.To && b.From <= a.To }

func covers(outer, inner scan.Window) bool { return outer.From <= inner.From && inner.To <= outer.To }

func intersect(a, b scan.Window) scan.Window {
	return scan.Window{From: max(a.From, b.From), To: min(a.To, b.To)}
}

// Seek starts a query. It reads nothing.
func (r *Reader) Seek(q Query) {
	// A caller that goes from device to device will likely go on.
	const wideFrom = 4
	if q.Device > r.query.Device {
		r.rising++
		r.pages.wide = r.pages.wide || r.rising >= wideFrom
	}
	// A caller may read a long window in pieces, each with a seek of its own.
	if last := r.query.Window; q.Device != r.query.Device || q.Window.From < last.From || q.Window.To > last.To || q.Window == last {
		r.pages.needed, r.pages.lastNeeded, r.ahead = 0, r.pages.needed, 1
	}
	q.calendar, q.summarized = calendarOf(&q), q.Window
	r.query, r.pending, r.cluster = q, r.pending[:0], r.cluster[:0]
	for i := range r.parts {
		if p := &r.parts[i]; q.Window.From <= q.Window.To && overlap(p.Window, q.Window) && p.Span.Contains(q.Device) {
			r.cluster = append(r.cluster, item{Window: p.Window, part: int32(i), level: partLevel})
			p.wide = r.pages.wide
			widen(&r.pages.reach, max(p.Window.From, q.Window.From), min(p.Window.To, q.Window.To))
		}
	}
	r.push(r.cluster)
}

// push adds some items that come before all those that are pending.
func (r *Reader) push(items []item) {
	order := func(a, b item) int { return cmp.Compare(a.From, b.From) }
	if r.query.Backward {
		slices.Reverse(items)
		order = func(a, b item) int { return cmp.Compare(b.To, a.To) }
	}
	if !slices.IsSortedFunc(items, order) {
		slices.SortFunc(items, order)
	}
	slices.Reverse(items)
	r.pending = append(r.pending, items...)
}

// Next returns the query's next piece, which is valid until the next call. Pieces never overlap, and come oldest
// first, or newest first if the query is backward.
func (r *Reader) Next() (Piece, error) {
	for len(r.pending) > 0 {
		// The next items are those that overlap each other.
		first := len(r.pending) - 1
		covered, top := r.pending[first].Window, r.pending[first].level
		for ; first > 0 && overlap(covered, r.pending[first-1].Window); first-- {
			widen(&covered, r.pending[first-1].From, r.pending[first-1].To)
			top = max(top, r.pending[first-1].level)
		}
		next := r.pending[first:]
		switch q, x := &r.query, &next[0]; {
		case top == cellsLevel:
			r.pending = r.pending[:first]
			return Piece{Cells: r.cells}, nil
		case q.Summaries && len(next) == 1 && r.summarizes(x):
			r.pending = r.pending[:first]
			return Piece{Summary: &x.row.Summary}, nil
		case q.Settles != nil && len(next) == 1 && r.summarizes(x) && r.remote.settles(q, &x.row.Summary):
			r.pending = r.pending[:first]
		case len(next) == 1 && r.suitsCells(x):
			r.pending = r.pending[:first]
			if err := r.openCells(*x); err != nil {
				return Piece{}, err
			}
		case len(next) == 1 && r.suitsCut(x):
			r.pending = r.pending[:first]
			return r.sumCut(*x)
		case top == chunkLevel:
			r.pending = r.pending[:first]
			if piece, err := r.decode(next); err != nil || !piece.Done() {
				return piece, err
			}
		default:
			if err := r.expand(first, top); err != nil {
				return Piece{}, err
			}
		}
	}
	return Piece{}, nil
}

func (r *Reader) summarizes(x *item) bool {
	q := &r.query
	return x.isWhole() && covers(q.summarized, x.Window) && q.inOneBucket(x.Window) && len(r.deletedIn(x)) == 0
}

func (r *Reader) deletedIn(x *item) []scan.Window {
	if r.query.Deleted == nil {
		return nil
	}
	deleted := r.query.Deleted(int(x.part))
	deleted = deleted[sort.Search(len(deleted), func(i int) bool { return deleted[i].To >= x.From }):]
	return deleted[:sort.Search(len(deleted), func(i int) bool { return deleted[i].From > x.To })]
}

// expand replaces the items of one level, among those that are pending from a position on, with their rows.
func (r *Reader) expand(first int, top level) error {
	r.cluster = r.cluster[:0]
	for i := len(r.pending) - 1; i >= first; i-- {
		x := r.pending[i]
		if x.level != top {
			r.cluster = append(r.cluster, x)
			continue
		}
		p := &r.parts[x.part]
		if !p.isLoaded(&r.query, &x) {
			if top == partLevel || !r.files.holds(p.ID) {
				r.loadAhead(r.pending[:i+1], top == partLevel)
			}
			if err := p.load(r.files, r.sensor, &r.query, &x); err != nil {
				return err
			}
		}
		r.cluster = p.appendItems(r.cluster, &r.query, &x)
	}
	r.pending = r.pending[:first]
	r.push(r.cluster)
	return nil
}

// readings are sorted by time.
type readings struct {
	times  []int64
	values []float64
}

func (s *readings) Len() int           { return len(s.times) }
func (s *readings) Less(i, j int) bool { return s.times[i] < s.times[j] }
func (s *readings) Swap(i, j int) {
	s.times[i], s.times[j], s.values[i], s.values[j] = s.times[j], s.times[i], s.values[j], s.values[i]
}

func (s *readings) dropRepeats() {
	n := min(len(s.times), 1)
	for i, time := range s.times {
		if time != s.times[n-1] {
			s.times[n], s.values[n], n = time, s.values[i], n+1
		}
	}
	s.times, s.values = s.times[:n], s.values[:n]
}

// cut removes the readings in a window, from a position on.
func (s *readings) cut(start int, w scan.Window) {
	i, _ := slices.BinarySearch(s.times[start:], w.From)
	j := sort.Search(len(s.times)-start, func(k int) bool { return s.times[start+k] > w.To })
	s.times, s.values = slices.Delete(s.times, start+i, start+j), slices.Delete(s.values, start+i, start+j)
}

// decode returns the wanted readings of some chunks that overlap.
func (r *Reader) decode(chunks []item) (Piece, error) {
	all := &r.merged
	all.times, all.values = all.times[:0], all.values[:0]
	for i := range chunks {
		x, start := &chunks[i], len(all.times)
		p := &r.parts[x.part]
		r.remote.r, r.remote.current = r, chunks[i+1:]
		chunk, err := r.pages.bytesAt(&r.remote, p, x.row, false)
		if err != nil {
			return Piece{}, err
		}
		if _, err := r.coder.read(all, chunk, &x.row.Summary, intersect(x.Window, r.query.Window)); err != nil {
			return Piece{}, errMalformed(p.Ref)
		}
		for _, deleted := range r.deletedIn(x) {
			all.cut(start, deleted)
		}
	}
	if len(chunks) > 1 {
		sort.Stable(all)
		all.dropRepeats()
	}
	return Piece{Times: all.times, Values: all.values}, nil
}
