package segments

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func (s *Service) serveCopies(context.Context, struct{}) ([][]byte, error) {
	report := Report{Node: s.config.Node}
	for _, held := range s.config.Folder.List() {
		report.Copies = append(report.Copies, Copy{Copy: held})
	}
	return [][]byte{report.encode()}, s.checkDisk()
}

func (s *Service) serveTrouble(context.Context, struct{}) ([]archiveTrouble, error) {
	return []archiveTrouble{s.archiveTrouble()}, nil
}

// gather gives one node's answer at a time to take, and leaves out those that are slow.
func gather[Item any](ctx context.Context, s *Service, members []Member, kind transport.Kind, take func(topology.NodeID, Item)) {
	var mu sync.Mutex
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		ctx, cancel := context.WithTimeout(ctx, quickCall)
		defer cancel()
		items, _ := transport.CallValue[[]Item](ctx, s.config.Transport, node, kind|transport.Bulk, struct{}{})
		mu.Lock()
		defer mu.Unlock()
		for _, item := range items {
			take(node, item)
		}
	})
}

// gatherTrouble returns the objects that are missing, and why some node cannot use the bucket.
func (s *Service) gatherTrouble(ctx context.Context) (missing map[segment.ID]bool, failure string) {
	if len(s.config.Meta.Catalog().Archives) == 0 {
		return nil, ""
	}
	missing = map[segment.ID]bool{}
	gather(ctx, s, s.knownMembers(), kindTrouble, func(node topology.NodeID, trouble archiveTrouble) {
		for _, id := range trouble.Missing {
			missing[id] = true
		}
		if trouble.Failure != "" {
			failure = max(failure, fmt.Sprintf("node %d cannot use the bucket: %s", node, trouble.Failure))
		}
	})
	return missing, failure
}

func (s *Service) serveSpoiled(context.Context, struct{}) ([]segment.Ref, error) {
	return s.archive.Damaged(), nil
}

// gatherSpoiled returns the objects that any node's reads have found damaged.
func (s *Service) gatherSpoiled(ctx context.Context) map[segment.Ref]bool {
	spoiled := map[segment.Ref]bool{}
	if len(s.config.Meta.Catalog().Archives) > 0 {
		gather(ctx, s, s.knownMembers(), kindSpoiled, func(_ topology.NodeID, ref segment.Ref) { spoiled[ref] = true })
	}
	return spoiled
}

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
	missing, failure := s.gatherTrouble(ctx)
	spoiled := s.gatherSpoiled(ctx)
	var report Report
	gather(ctx, s, s.knownMembers(), kindCopies, func(_ topology.NodeID, encoded []byte) {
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
			if failure != "" && (e.Bin.IsArchive() || c.Settings.Archive != "" && s.isOld(c.TableByID(file.Table), e)) {
				file.Failure = failure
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
