package storage

import (
	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
	"shoal/internal/values/keys"
)

var _ statemachine.Revivable = (*Range)(nil)

// Revive implements statemachine.Revivable. A range that lacks blocks loses all its rollups: they
// may cover readings that never came, and a reader takes neighbouring ones to have nothing between them.
func (r *Range) Revive(parts []statemachine.Part, done func(error)) []statemachine.Range {
	s, j := r.store, writer.NewJob(done)
	r.beginChange()
	defer r.endChange()
	lacking := !r.history.Complete()
	r.retire(j)
	if lacking {
		for _, e := range r.groups {
			e.ForgetRollups()
		}
	}
	ranges, rest, from := make([]statemachine.Range, len(parts)), r.groups, r.span.Start
	for i, part := range parts {
		if from < part.Span.Start {
			r.giveUp(j, keys.Span{Start: from, End: part.Span.Start})
			_, rest = rest.Cut(part.Span.Start, &r.appender.writer)
		}
		var groups group.Index
		groups, rest = rest.Cut(part.Span.End, &r.appender.writer)
		revived := s.newRange(part.ID, part.Span, r.header, groups)
		revived.inherit(r)
		revived.history.Begin(j, nil, false)
		j.Fills = append(j.Fills, func(batch *pebble.Batch) error { return s.old.DeleteStrayBlocks(batch, part.Span, groups, lacking) })
		revived.capture(j, part.State)
		ranges[i], from = revived, part.Span.End
	}
	if from < r.span.End {
		r.giveUp(j, keys.Span{Start: from, End: r.span.End})
	}
	// The search for stray blocks must see those that are queued.
	queued := writer.NewJob(func(error) {})
	queued.Barrier = true
	s.writer.Add(queued)
	s.writer.Add(j)
	return ranges
}

// giveUp has j delete the rows and blocks of some keys of a retired range.
func (r *Range) giveUp(j *writer.Job, span keys.Span) {
	s := r.store
	s.pins.revoke(span)
	for _, used := range r.shelves {
		j.Sweep(func() error { return s.deleteRows(used, span) })
	}
	j.Sweep(func() error { return s.db.DeleteRuns([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, span) })
}

// LacksSince implements statemachine.Revivable.
func (r *Range) LacksSince() int64 { return r.history.LacksSince() }

// Salvage implements statemachine.Revivable.
func (r *Range) Salvage(since int64, from []byte) (piece, next []byte, err error) {
	return r.history.Salvage(since, from)
}

// AddSalvaged implements statemachine.Revivable.
func (r *Range) AddSalvaged(piece []byte) error { return r.history.AddSalvaged(piece) }
