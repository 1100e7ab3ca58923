package command

import (
	"slices"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Apply returns the state that the command leaves in a range with some span and tables, if its status is Done.
func (s *Sealing) Apply(state *sealed.State, stamp topology.Stamp, span keys.Span, tables []catalog.TableID) (*sealed.State, Status) {
	next := state.Copy()
	if status := s.admit(next, stamp, span, tables); status != Done {
		return nil, status
	}
	switch s.Kind {
	case Cut:
		if next.Cut.Span != s.Span {
			next.Cut = sealed.Cut{Span: s.Span, Since: stamp}
		}
		next.Cut.Stamp = stamp - 1
	case Uncut:
		if next.Cut.Stamp != s.Stamp {
			return nil, Conflicted
		}
		next.Cut = sealed.Cut{}
	case Seal:
		if next.Cut.Span != s.Span || next.Cut.Stamp != s.Stamp || !next.CanSeal() {
			return nil, Conflicted
		}
		next = next.Change(s.Added, stamp, func(*sealed.Entry) bool { return false })
		next.Cut, next.Spans = sealed.Cut{}, next.Spans.Union(keyspace.Runs{s.Span})
	default:
		if len(s.Sensors) > 0 {
			next = next.CutAt(s.Retired[0].Table, s.Span)
		}
		if slices.ContainsFunc(s.Retired, func(e sealed.Entry) bool { return e.Retired != 0 || !slices.Contains(next.Entries, e) }) {
			return nil, Conflicted
		}
		next = next.Change(s.Added, stamp, func(e *sealed.Entry) bool { return slices.Contains(s.Retired, *e) })
		next.Entries = slices.DeleteFunc(next.Entries, func(e sealed.Entry) bool { return e.Retired != 0 && e.Retired <= s.Stamp })
	}
	return next, Done
}

// admit checks the command's span, and the entries that it adds.
func (s *Sealing) admit(state *sealed.State, stamp topology.Stamp, span keys.Span, tables []catalog.TableID) Status {
	switch {
	case s.Span.Empty() || !span.Covers(s.Span):
		return OutOfSpan
	case s.Kind == Archive:
		if !slices.EqualFunc(s.Retired, s.Added, func(old, moved sealed.Entry) bool {
			old.Bin = moved.Bin
			return old == moved && moved.Bin.IsArchive()
		}) {
			return Conflicted
		}
	case slices.ContainsFunc(s.Added, func(e sealed.Entry) bool { return stamp > e.Deadline }):
		return Expired
	case slices.ContainsFunc(s.Added, func(e sealed.Entry) bool {
		named := slices.ContainsFunc(state.Entries, func(own sealed.Entry) bool { return own.ID == e.ID })
		return named || !s.Span.Covers(e.Span) || !slices.Contains(tables, e.Table)
	}):
		return Conflicted
	}
	return Done
}
