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
func (s *Service) serveEntries(ctx context.Context, _ struct{}) (all []sealed.Entry, _ error) {
	if s.replicas.Host == nil {
		return nil, nil
	}
	status, err := s.replicas.Host.Status(ctx)
	for _, r := range status.Ranges {
		if leader, _ := find(s.knownMembers(), r.Leader); !r.Lost && (r.Leader == s.config.Node || !leader.Up) {
			all = append(all, LiveEntries(r.Data)...)
		}
	}
	return all, err
}

func (s *Service) serveCopies(context.Context, struct{}) ([]segment.Copy, error) {
	return s.config.Folder.List(), nil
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

// List returns the segments that reads may need, with their copies on the nodes that answer. It needs no majority.
func (s *Service) List(ctx context.Context) ([]backend.SegmentStatus, error) {
	s.noteMembers()
	files, c := map[segment.Ref]backend.SegmentStatus{}, s.config.Meta.Catalog()
	onDisk, missing, failure := map[segment.ID]segment.Ref{}, map[segment.ID]bool{}, ""
	if len(c.Archives) > 0 {
		gather(ctx, s, kindTrouble, func(node topology.NodeID, trouble archiveTrouble) {
			for _, id := range trouble.Missing {
				missing[id] = true
			}
			if trouble.Failure != "" {
				failure = max(failure, fmt.Sprintf("node %d cannot use the bucket: %s", node, trouble.Failure))
			}
		})
	}
	// Names come first, as a file has its copies by the time that it is named.
	gather(ctx, s, kindEntries, func(_ topology.NodeID, e sealed.Entry) {
		file := Describe(e)
		if other, found := files[e.Ref]; found {
			file.Span = keys.Span{Start: min(other.Span.Start, e.Span.Start), End: max(other.Span.End, e.Span.End)}
		}
		if e.Bin.IsArchive() {
			address, _ := s.archiveAddress(ctx, e.Bin) // Only the object's name is shown then.
			file.Object, file.Missing, file.Failure = address+"/"+file.ID, missing[e.ID], failure
		} else {
			file.Wanted, onDisk[e.ID] = len(Bins(c.Bins).of(e.Bin)), e.Ref
			if c.Settings.Archive != "" && s.isOld(c.TableByID(file.Table), e) {
				file.Failure = failure
			}
		}
		files[e.Ref] = file
	})
	gather(ctx, s, kindCopies, func(node topology.NodeID, held segment.Copy) {
		if file, named := files[onDisk[held.ID]]; named {
			if held.Damaged || held.Bytes != file.Bytes {
				file.Damaged = append(file.Damaged, node)
			} else {
				file.Holders = append(file.Holders, node)
			}
			files[onDisk[held.ID]] = file
		}
	})
	return slices.SortedFunc(maps.Values(files), func(a, b backend.SegmentStatus) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Span.Start, b.Span.Start), cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID))
	}), context.Cause(ctx)
}

// Describe says what an entry names, and nothing of its copies.
func Describe(e sealed.Entry) backend.SegmentStatus {
	return backend.SegmentStatus{ID: e.ID.String(), Table: keyspace.LayerOwner(e.Table), Span: e.Span, From: e.Window.From, To: e.Window.To, Bytes: e.Bytes}
}
