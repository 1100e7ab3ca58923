package segments

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// The pieces of a split share files. Once one has written its part again, that part is abandoned: no range's deletions
// reach it any more. Only a census can see that. The other ranges then write their parts again too, so that the file goes.

// sharing is how ranges name a file.
type sharing struct {
	segment.File
	named keyspace.Runs
	// cut says that an entry ends where its range does.
	cut bool
}

// sharingsOf leaves out the files that more ranges may yet adopt after a stamp.
func sharingsOf(names []naming, stamp topology.Stamp) map[segment.ID]sharing {
	files := map[segment.ID]sharing{}
	for _, n := range names {
		for _, e := range n.entries() {
			if f := files[e.ID]; n.Current && e.Deadline <= stamp {
				files[e.ID] = sharing{e.File, append(f.named, e.Span), f.cut || e.Span.Start == n.Range.Span.Start || e.Span.End == n.Range.Span.End}
			}
		}
	}
	return files
}

// censused is the part of a census, to which all ranges have answered, that shows what is abandoned. It is immutable.
type censused struct {
	stamp  topology.Stamp
	names  []naming
	copies *tally
}

// searchAbandoned follows the node's censuses until ctx ends. It may wait for a bucket, which they must not.
func (cs *census) searchAbandoned(ctx context.Context) {
	var objectSpans map[segment.ID]keys.Span
	for wait.Tick(ctx, cs.config.Tuning.Step) {
		if found := cs.censused.Swap(nil); found != nil {
			var abandoned map[segment.ID]bool
			abandoned, objectSpans = cs.findAbandoned(ctx, found, objectSpans)
			cs.tellAbandoned(ctx, found.names, abandoned)
		}
	}
}

// findAbandoned also returns the spans of the objects that it has looked at, given those from before.
func (cs *census) findAbandoned(ctx context.Context, found *censused, objectSpans map[segment.ID]keys.Span) (map[segment.ID]bool, map[segment.ID]keys.Span) {
	abandoned, spans, began := map[segment.ID]bool{}, map[segment.ID]keys.Span{}, time.Now()
	// A new census taker may need several rounds to look at every object once. Those that a split may have cut go first.
	var cut, others []sharing
	for _, f := range sharingsOf(found.names, found.stamp) {
		if f.cut {
			cut = append(cut, f)
		} else {
			others = append(others, f)
		}
	}
	for _, f := range append(cut, others...) {
		span, known := found.copies.spanOf(f.ID)
		if !known && f.Bin.IsArchive() {
			if span, known = objectSpans[f.ID]; !known && time.Since(began) < cs.config.Tuning.CensusEvery && ctx.Err() == nil {
				part, err := segment.Files{Source: cs.files, Cache: new(segment.Cache)}.Describe(f.Ref)
				span, known = part.Span, err == nil
			}
		}
		if known && f.Bin.IsArchive() {
			spans[f.ID] = span
		}
		if named := f.named.Union(nil); len(named) > 1 || known && !named[0].Covers(span) {
			abandoned[f.ID] = true
		}
	}
	return abandoned, spans
}

// tellAbandoned tells the voters of the ranges that name some files. The next census does so again.
func (cs *census) tellAbandoned(ctx context.Context, names []naming, abandoned map[segment.ID]bool) {
	if len(abandoned) == 0 {
		return
	}
	lists := map[topology.NodeID][]segment.ID{}
	for _, n := range names {
		for _, e := range slices.DeleteFunc(n.entries(), func(e sealed.Entry) bool { return !abandoned[e.ID] }) {
			for _, node := range votersOf(&n.Range) {
				lists[node] = append(lists[node], e.ID)
			}
		}
	}
	told := slices.DeleteFunc(slices.Clone(cs.knownMembers()), func(m Member) bool { return lists[m.ID] == nil })
	eachUp(ctx, told, func(ctx context.Context, node topology.NodeID) {
		_, _ = transport.CallValue[struct{}](ctx, cs.config.Transport, node, kindAbandoned|transport.Bulk, lists[node])
	})
}

func (mg *merger) serveAbandoned(_ context.Context, files []segment.ID) (struct{}, error) {
	abandoned := map[segment.ID]bool{}
	for _, id := range files {
		abandoned[id] = true
	}
	mg.abandoned.Store(&abandoned)
	return struct{}{}, nil
}

// leaveAbandoned writes a range's part of one such file again, and reports whether it has.
func (mg *merger) leaveAbandoned(ctx context.Context, task *cpu.Task, r led, room func() int64) (left bool, failures error) {
	abandoned := mg.abandoned.Load()
	if abandoned == nil {
		return false, nil
	}
	policy := sealed.Policy{Fits: func(bytes int64) bool { return bytes <= room() }}
	for _, e := range entriesOf(r.data) {
		if e.Retired == 0 && (*abandoned)[e.ID] && policy.Affords(e) {
			err := mg.takeStep(ctx, task, r, sealed.Rewrite(e))
			if err == nil {
				return true, failures
			}
			// One that cannot be read waits for the next census.
			delete(*abandoned, e.ID)
			failures = errors.Join(failures, err)
		}
	}
	return false, failures
}
