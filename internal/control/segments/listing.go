package segments

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/storage"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// LiveEntries returns those of a replica's data, which may be the meta range's.
func LiveEntries(data any) []sealed.Entry {
	r, ok := data.(*storage.Range)
	if !ok {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Sealed().Copy().Entries), func(e sealed.Entry) bool { return e.Retired != 0 })
}

// serveEntries answers for the ranges that the node leads, or holds with no leader.
func (s *Service) serveEntries(ctx context.Context, _ struct{}) ([][]byte, error) {
	var all [][]byte
	if s.replicas.Host == nil {
		return nil, nil
	}
	status, err := s.replicas.Host.Status(ctx)
	for _, r := range status.Ranges {
		if leader, _ := find(s.knownMembers(), r.Leader); !r.Lost && (r.Leader == s.config.Node || !leader.Up) {
			all = append(all, sealed.AppendEntries(nil, LiveEntries(r.Data)))
		}
	}
	return all, err
}

func (s *Service) serveCopies(context.Context, struct{}) ([][]byte, error) {
	report := Report{Node: s.config.Node}
	for _, held := range s.config.Folder.List() {
		report.Copies = append(report.Copies, Copy{Copy: held})
	}
	return [][]byte{report.encode()}, nil
}

func (s *Service) serveTrouble(context.Context, struct{}) ([]archiveTrouble, error) {
	return []archiveTrouble{s.archiveTrouble()}, nil
}

// gather gives one node's answer at a time to take, and leaves out those that are slow.
func gather[Item any](ctx context.Context, s *Service, kind transport.Kind, take func(topology.NodeID, Item)) {
	const patience = 2 * time.Second
	var mu sync.Mutex
	eachUp(ctx, s.knownMembers(), func(ctx context.Context, node topology.NodeID) {
		ctx, cancel := context.WithTimeout(ctx, patience)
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
	gather(ctx, s, kindTrouble, func(node topology.NodeID, trouble archiveTrouble) {
		for _, id := range trouble.Missing {
			missing[id] = true
		}
		if trouble.Failure != "" {
			failure = max(failure, fmt.Sprintf("node %d cannot use the bucket: %s", node, trouble.Failure))
		}
	})
	return missing, failure
}

// List returns the segments that reads may need, or only those with a problem, with their copies on the nodes that answer. It needs no majority.
func (s *Service) List(ctx context.Context, onlyWeak bool) ([]backend.SegmentStatus, error) {
	s.noteMembers()
	files, c, copies := map[segment.Ref]backend.SegmentStatus{}, s.config.Meta.Catalog(), newTally(0)
	missing, failure := s.gatherTrouble(ctx)
	var lists [][]byte
	var report Report
	// Names come first, as a file has its copies by the time that it is named.
	gather(ctx, s, kindEntries, func(_ topology.NodeID, list []byte) { lists = append(lists, list) })
	gather(ctx, s, kindCopies, func(_ topology.NodeID, encoded []byte) {
		if report.decode(encoded) == nil {
			copies.add(&report)
		}
	})
	for _, list := range lists {
		for _, e := range sealed.ReadEntries(new(wire.NewReader(list))) {
			file := Describe(e)
			if e.Bin.IsArchive() {
				address, _ := s.archiveAddress(ctx, e.Bin) // Only the object's name is shown then.
				file.Object, file.Missing = address+"/"+file.ID, missing[e.ID]
			} else {
				file.Wanted = len(Bins(c.Bins).of(e.Bin))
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
	return slices.SortedFunc(maps.Values(files), func(a, b backend.SegmentStatus) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Span.Start, b.Span.Start), cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID))
	}), context.Cause(ctx)
}

// Describe says what an entry names, and nothing of its copies.
func Describe(e sealed.Entry) backend.SegmentStatus {
	return backend.SegmentStatus{ID: e.ID.String(), Table: keyspace.LayerOwner(e.Table), Span: e.Span, From: e.Window.From, To: e.Window.To, Bytes: e.Bytes}
}
