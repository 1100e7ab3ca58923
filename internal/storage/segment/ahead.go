package segment

import (
	"cmp"
	"slices"
	"sync"

	"shoal/internal/contract/scan"
)

// lookahead is a reader's Source of chunks. When it lacks some frames of a file on another machine, it fetches with them, side by
// side, those that the reader will likely ask for next.
type lookahead struct {
	r *Reader
	// current has the reader's chunks that come before those that are pending.
	current []item
	// The last summaries that Settles has turned down all reach from low to high, so its limit likely lies there.
	low, high float64
	held      heldSpans
	// foreseen is how many more reads the disk has been told of.
	foreseen int
}

// heldSpans is in the order of compareSpans.
type heldSpans []frameSpan

// frameSpan is some whole frames of a file. Their data is nil until it has been read.
type frameSpan struct {
	Ref
	from, to int64
	data     []byte
}

func compareSpans(a, b frameSpan) int {
	return cmp.Or(slices.Compare(a.ID[:], b.ID[:]), cmp.Compare(a.from, b.from))
}

// One fetch has up to mostAheadChunks and mostAheadBytes. Chunks near each other share a read, up to mostJoinedBytes.
const mostAheadChunks, mostAheadBytes, mostJoinedBytes = 512, 8 << 20, TransferBytes - FrameBytes

// joinedGap is about how many bytes cost as much as a further read.
func joinedGap(bin Bin) int64 {
	if bin.IsArchive() {
		return 24 * FrameBytes
	}
	return 4 * FrameBytes
}

// find returns nil unless all of a span is held.
func (held heldSpans) find(s frameSpan) []byte {
	i, found := slices.BinarySearchFunc(held, s, compareSpans)
	if !found {
		i--
	}
	if i < 0 || held[i].ID != s.ID || held[i].to < s.to || held[i].data == nil {
		return nil
	}
	return held[i].data[s.from-held[i].from : s.to-held[i].from]
}

// ReadFrames implements Source.
func (l *lookahead) ReadFrames(ref Ref, frames []byte, offset int64) error {
	wanted := frameSpan{Ref: ref, from: offset, to: offset + int64(len(frames))}
	if l.r.files.holds(ref.ID) {
		l.foreseen--
		return l.r.files.readLocal(ref, frames, offset, func() { l.foresee(wanted) })
	}
	if l.held.find(wanted) == nil {
		spans := l.plan(wanted, false)
		if len(spans) == 1 {
			return l.r.files.ReadFrames(ref, frames, offset)
		}
		if err := l.fetch(joinSpans(spans), wanted); err != nil {
			return err
		}
	}
	copy(frames, l.held.find(wanted))
	return nil
}

// foresee has this machine's disk start on what the reader will likely ask for after a span, unless it has been told.
func (l *lookahead) foresee(wanted frameSpan) {
	if l.foreseen >= 0 {
		return
	}
	spans := l.plan(wanted, true)[1:]
	for _, s := range spans {
		l.r.files.prefetchFrames(s.Ref, s.from, s.to)
	}
	l.foreseen = len(spans)
}

// settles is that of the query.
func (l *lookahead) settles(q *Query, s *scan.Summary) bool {
	if q.Settles(s) {
		return true
	}
	if l.low, l.high = max(l.low, s.Min), min(l.high, s.Max); !(l.low < l.high) {
		l.low, l.high = s.Min, s.Max
	}
	return false
}

// plan takes more the further a query has gone, or the one before it went. It lists only what is on this machine, or only what is not.
func (l *lookahead) plan(wanted frameSpan, isLocal bool) []frameSpan {
	const growth = 32
	pages := &l.r.pages
	most := max(pages.lastNeeded, growth*(pages.needed-1))
	if isLocal && l.r.query.Summaries {
		// It has no limit that could end it early.
		most = mostAheadChunks
	}
	spans, bytes := []frameSpan{wanted}, int64(0)
	addPlace := func(x *item, ofCells bool) {
		p := &l.r.parts[x.part]
		if at, _ := pages.toRead(pages.locate(p, x.row, ofCells)); at.size > 0 && l.r.files.holds(p.ID) == isLocal {
			from, to := p.framesOf(at)
			spans, bytes = append(spans, frameSpan{Ref: p.Ref, from: from, to: to}), bytes+to-from
		}
	}
	add := func(x item) bool {
		byCells := l.r.suitsCells(&x)
		if byCells {
			addPlace(&x, true)
		}
		if x.level == chunkLevel && (!byCells || !covers(l.r.query.Window, x.Window)) {
			addPlace(&x, false)
		}
		most--
		return most > 1 && len(spans) < mostAheadChunks && bytes < mostAheadBytes
	}
	more := most > 1
	for i := 0; i < len(l.current) && more; i++ {
		more = add(l.current[i])
	}
	for i := len(l.r.pending) - 1; i >= 0 && more; i-- {
		more = l.eachChunk(l.r.pending[i], add)
	}
	return spans
}

// eachChunk visits those of an item that no summary can stand for, or its cells. It reports false once visit has, or at a table that is not loaded.
func (l *lookahead) eachChunk(x item, visit func(item) bool) bool {
	r := l.r
	p := &r.parts[x.part]
	switch {
	case r.summarizes(&x) && (r.query.Summaries || r.query.Settles != nil && (x.row.Max < l.low || x.row.Min > l.high)):
		return true
	case x.level == cellsLevel:
		return true
	case x.level == chunkLevel || r.suitsCells(&x):
		return visit(x)
	case !p.isLoaded(&r.query, &x):
		return false
	}
	items := p.appendItems(nil, &r.query, &x)
	if r.query.Backward {
		slices.Reverse(items)
	}
	return !slices.ContainsFunc(items, func(own item) bool { return !l.eachChunk(own, visit) })
}

func joinSpans(spans []frameSpan) []frameSpan {
	slices.SortFunc(spans, compareSpans)
	joined := spans[:1]
	for _, s := range spans[1:] {
		last := &joined[len(joined)-1]
		if s.ID == last.ID && (s.from == last.from || s.to <= last.to || s.from <= last.to+joinedGap(s.Bin) && s.to-last.from <= mostJoinedBytes) {
			last.to = max(last.to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// fetch fails only if the wanted span does. Another fails again once it is needed.
func (l *lookahead) fetch(spans []frameSpan, wanted frameSpan) (failure error) {
	files := l.r.files
	defer files.pause(slices.ContainsFunc(spans, func(s frameSpan) bool { return s.Bin.IsArchive() }))()
	files.Task = nil
	var fetching sync.WaitGroup
	failures := make([]error, len(spans))
	for i, s := range spans {
		if spans[i].data = l.held.find(s); spans[i].data == nil {
			fetching.Go(func() {
				data := make([]byte, s.to-s.from)
				if failures[i] = files.ReadFrames(s.Ref, data, s.from); failures[i] == nil {
					spans[i].data = data
				}
			})
		}
	}
	fetching.Wait()
	l.held = spans
	for i, s := range spans {
		if compareSpans(s, wanted) <= 0 {
			failure = failures[i]
		}
	}
	return failure
}
