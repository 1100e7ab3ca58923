package segments

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// List returns the segments that reads may need, with their copies on the nodes that answer. It fails unless every range's leader answers.
// If it is to return only those with a problem, it needs no majority, and adds a row for the keys that have no such answer.
func (s *Service) List(ctx context.Context, onlyWeak bool) ([]backend.SegmentStatus, error) {
	// Names come first, as a file has its copies by the time that it is named.
	names, unknown := s.gatherNames(ctx)
	if len(unknown) > 0 && !onlyWeak {
		return nil, cmp.Or[error](context.Cause(ctx), sqlstate.Errorf(sqlstate.Unavailable,
			"the segments of %s cannot be listed, since no leader answers for those keys; shoal.weak_segments has what is known", unknown[0]))
	}
	files, c, copies := map[segment.Ref]backend.SegmentStatus{}, s.config.Meta.Catalog(), newTally(0)
	missing, bucket := s.gatherTrouble(ctx)
	spoiled := s.gatherSpoiled(ctx)
	var report Report
	gather(ctx, s.env, s.knownMembers(), kindCopies, func(_ topology.NodeID, encoded []byte) {
		if report.decode(encoded) == nil {
			copies.add(&report)
		}
	})
	// What a replica that does not lead says counts only where no leader has answered.
	names = slices.DeleteFunc(names, func(n naming) bool { return !n.Current && !slices.ContainsFunc(unknown, n.Range.Span.Overlaps) })
	for _, n := range names {
		copies.place(n.placement())
	}
	for _, n := range names {
		for _, e := range n.entries() {
			file := Describe(e)
			if e.Bin.IsArchive() {
				address, _ := s.archiveAddress(ctx, e.Bin) // Only the object's name is shown then.
				file.Object, file.Missing, file.Spoiled = address+"/"+file.ID, missing[e.ID], spoiled[e.Ref]
			} else {
				file.Voters = copies.voters[copies.find(e.ID).voters]
				file.Holders, file.Damaged = copies.holdersOf(e.Ref)
			}
			if bucket.Failure != "" && (e.Bin.IsArchive() || c.Settings.Archive != "" && s.isOld(c.TableByID(file.Table), e)) {
				file.Failure = bucket.Failure
			}
			if other, found := files[e.Ref]; found {
				file.Span = keys.Span{Start: min(other.Span.Start, e.Span.Start), End: max(other.Span.End, e.Span.End)}
			}
			if !onlyWeak || file.Problem() != "" {
				files[e.Ref] = file
			}
		}
	}
	all := slices.SortedFunc(maps.Values(files), func(a, b backend.SegmentStatus) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Span.Start, b.Span.Start), cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID))
	})
	for _, span := range unknown {
		all = append(all, backend.SegmentStatus{Span: span, Unknown: true})
	}
	return all, context.Cause(ctx)
}

// Describe says what an entry names, and nothing of its copies.
func Describe(e sealed.Entry) backend.SegmentStatus {
	return backend.SegmentStatus{ID: e.ID.String(), Table: keyspace.LayerOwner(e.Table), Span: e.Span, From: e.Window.From, To: e.Window.To, Bytes: e.Bytes}
}
