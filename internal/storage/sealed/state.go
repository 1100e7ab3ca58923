// Package sealed is what a range knows of its sealed segments: which it names, and how far a seal has come. All of it is
// replicated state, and immutable. The package touches no file.
package sealed

import (
	"cmp"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Entry names the readings that a segment has of a span. Several ranges may name one segment, each for its own span.
type Entry struct {
	segment.File
	// Table may be one of further layers.
	Table  catalog.TableID
	Span   keys.Span
	Window scan.Window
	// Purged is a stamp. The segment has no deleted reading of a sensor whose last deletion is at or below it.
	Purged topology.Stamp
	// Final says that it came from the merge of a stretch of time that had ended.
	Final bool
	// Retired is 0, or the stamp at which the entry was replaced, expired or dropped. It then only keeps its file.
	Retired topology.Stamp
}

// Part returns what a reader needs of the entry.
func (e *Entry) Part() segment.Part { return segment.Part{Ref: e.Ref, Span: e.Span, Window: e.Window} }

// NeedsDisk reports whether the range's voters must have the entry's file.
func (e *Entry) NeedsDisk() bool { return e.Retired == 0 && !e.Bin.IsArchive() }

// Cut is the start of a seal. The zero Cut is none.
type Cut struct {
	Span keys.Span
	// Stamp is the highest whose readings are to be sealed. Replicas keep the stamps of all above it.
	Stamp topology.Stamp
	// Since is the stamp of the first of the cuts in a row that have had this span. None of the span's blocks has gone to Pebble since.
	Since topology.Stamp
}

// State is that of one range. The nil State is that of a range that has never had a cut.
type State struct {
	// Spans holds the devices whose history lies in segments. That of the others lies in Pebble.
	Spans keyspace.Runs
	Cut   Cut
	// Entries are in the order of their tables and times.
	Entries []Entry
}

// Holds reports whether a device's history lies in segments.
func (s *State) Holds(device keys.Key) bool {
	return s != nil && slices.ContainsFunc(s.Spans, func(span keys.Span) bool { return span.Contains(device) })
}

// Covers reports whether that of all a span's devices does.
func (s *State) Covers(span keys.Span) bool {
	return s != nil && slices.ContainsFunc(s.Spans, func(own keys.Span) bool { return own.Covers(span) })
}

// DiskBytes returns about the size of the files that the range's voters must have.
func (s *State) DiskBytes() (bytes int64) {
	for i := 0; s != nil && i < len(s.Entries); i++ {
		if e := &s.Entries[i]; e.NeedsDisk() && (i == 0 || e.ID != s.Entries[i-1].ID) {
			bytes += e.Bytes
		}
	}
	return bytes
}

// CanSeal is false while Pebble may have blocks of the cut's span with readings above its stamp, which no segment would get.
func (s *State) CanSeal() bool { return s.Covers(s.Cut.Span) || s.Cut.Since <= s.Cut.Stamp }

// Copy returns a state that the caller may change until it shares it, but for the elements of its lists.
func (s *State) Copy() *State {
	if s == nil {
		return new(State)
	}
	return &State{slices.Clip(s.Spans), s.Cut, slices.Clip(s.Entries)}
}

// KeepFrom returns the lowest stamp that a range must tell from later ones, given the lowest that can be read.
func (s *State) KeepFrom(oldest topology.Stamp) topology.Stamp {
	if s == nil || s.Cut.Span.Empty() {
		return oldest
	}
	return min(oldest, s.Cut.Stamp)
}

// Within returns the state of a piece of the range.
func (s *State) Within(span keys.Span) *State {
	if s == nil {
		return nil
	}
	piece := &State{Spans: s.Spans.Intersect(keyspace.Runs{span})}
	if span.Covers(s.Cut.Span) {
		piece.Cut = s.Cut
	}
	for _, e := range s.Entries {
		if e.Span = e.Span.Intersect(span); !e.Span.Empty() {
			piece.Entries = append(piece.Entries, e)
		}
	}
	return piece
}

// Join returns the state of the range that two neighbours make. It has no cut.
func (s *State) Join(right *State) *State {
	if s == nil && right == nil {
		return nil
	}
	s, right = s.Copy(), right.Copy()
	both := &State{Spans: s.Spans.Union(right.Spans)}
	for _, e := range inOrder(slices.Concat(s.Entries, right.Entries)) {
		if n := len(both.Entries); n > 0 {
			if last := &both.Entries[n-1]; last.File == e.File && last.Retired == e.Retired && last.Span.End == e.Span.Start {
				last.Span.End = e.Span.End
				continue
			}
		}
		both.Entries = append(both.Entries, e)
	}
	return both
}

func inOrder(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int {
		if order := cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Window.From, b.Window.From)); order != 0 {
			return order
		}
		return cmp.Or(slices.Compare(a.ID[:], b.ID[:]), cmp.Compare(a.Span.Start, b.Span.Start))
	})
	return entries
}

// Change returns the state with some entries added, and with those retired at a stamp that pass a test.
func (s *State) Change(added []Entry, stamp topology.Stamp, retires func(*Entry) bool) *State {
	next := s.Copy()
	next.Entries = slices.Clone(next.Entries)
	for i := range next.Entries {
		if e := &next.Entries[i]; e.Retired == 0 && retires(e) {
			e.Retired = stamp
		}
	}
	next.Entries = inOrder(append(next.Entries, added...))
	return next
}

// CutAt returns the state in which none of a table's live entries reaches across an end of a span.
func (s *State) CutAt(table catalog.TableID, span keys.Span) *State {
	next := s.Copy()
	next.Entries = nil
	for _, e := range s.Copy().Entries {
		if e.Table != table || e.Retired != 0 {
			next.Entries = append(next.Entries, e)
			continue
		}
		for _, side := range [...]keys.Span{{End: span.Start}, span, {Start: span.End, End: keys.Max}} {
			piece := e
			if piece.Span = e.Span.Intersect(side); !piece.Span.Empty() {
				next.Entries = append(next.Entries, piece)
			}
		}
	}
	return next
}

// Live returns a table's entries that are not retired and overlap a span.
func (s *State) Live(table catalog.TableID, span keys.Span, dst []Entry) []Entry {
	if s == nil {
		return dst
	}
	for i := s.firstOf(table); i < len(s.Entries) && s.Entries[i].Table == table; i++ {
		if e := &s.Entries[i]; e.Retired == 0 && e.Span.Overlaps(span) {
			dst = append(dst, *e)
		}
	}
	return dst
}

// Parts is Live for a reader of a window.
func (s *State) Parts(table catalog.TableID, span keys.Span, window scan.Window, dst []segment.Part) []segment.Part {
	for i := s.firstOf(table); i < len(s.Entries) && s.Entries[i].Table == table; i++ {
		if e := &s.Entries[i]; e.Window.To >= window.From && e.Window.From <= window.To && e.Retired == 0 && e.Span.Overlaps(span) {
			dst = append(dst, e.Part())
		}
	}
	return dst
}

func (s *State) firstOf(table catalog.TableID) int {
	first, _ := slices.BinarySearchFunc(s.Entries, table, func(e Entry, table catalog.TableID) int { return cmp.Compare(e.Table, table) })
	return first
}

// Append encodes the state.
func (s *State) Append(dst []byte) []byte {
	if dst = wire.AppendBool(dst, s != nil); s == nil {
		return dst
	}
	dst = wire.AppendUint(wire.AppendUint(keys.AppendSpan(s.Spans.Append(dst), s.Cut.Span), s.Cut.Stamp), s.Cut.Since)
	return AppendEntries(dst, s.Entries)
}

// ReadState undoes State.Append. A header of an earlier format ends before it.
func ReadState(in *wire.Reader) *State {
	if in.Len() == 0 || !in.Bool() {
		return nil
	}
	return &State{keyspace.ReadRuns(in), Cut{keys.ReadSpan(in), topology.Stamp(in.Uint()), topology.Stamp(in.Uint())}, ReadEntries(in)}
}

// AppendEntries encodes a list of entries.
func AppendEntries(dst []byte, entries []Entry) []byte {
	dst = wire.AppendUint(dst, len(entries))
	for _, e := range entries {
		dst = wire.AppendUint(e.Append(dst), e.Deadline)
		dst = wire.AppendInt(wire.AppendInt(keys.AppendSpan(wire.AppendUint(dst, e.Table), e.Span), e.Window.From), e.Window.To)
		dst = wire.AppendBool(wire.AppendUint(wire.AppendUint(dst, e.Purged), e.Retired), e.Final)
	}
	return dst
}

// ReadEntries undoes AppendEntries.
func ReadEntries(in *wire.Reader) (entries []Entry) {
	// Most spans are those of a few lines.
	spans := map[keys.Span]keys.Span{}
	for range in.Count() {
		var e Entry
		e.Ref, e.Deadline = segment.ReadRef(in), topology.Stamp(in.Uint())
		e.Table, e.Span, e.Window = catalog.TableID(in.Uint()), keys.ReadSpan(in), scan.Window{From: in.Int(), To: in.Int()}
		e.Purged, e.Retired, e.Final = topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), in.Bool()
		e.Span = cmp.Or(spans[e.Span], e.Span)
		entries, spans[e.Span] = append(entries, e), e.Span
	}
	return entries
}
