package balance

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/storage"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// sighting is a range as one of its replicas has it. Only a leader fills in the rest
// of the status.
type sighting struct {
	Status          backend.RangeStatus
	Term, LastIndex uint64
	Whole           bool
}

// holdings is one node's answer to a survey.
type holdings struct {
	Node      topology.NodeID
	Sightings []sighting
}

func holdingsOf(node topology.NodeID, status replica.Status) holdings {
	held := holdings{Node: node}
	for _, local := range status.Ranges {
		held.Sightings = append(held.Sightings, sighting{
			Status: backend.RangeStatus{Range: local.Range, Diverged: local.Diverged, Applied: local.Applied},
			Term:   local.Term, LastIndex: local.LastIndex, Whole: local.Complete && !local.Lost && !storage.IsHoled(local.Data),
		})
		if local.Wait != nil {
			held.Sightings[len(held.Sightings)-1].Status.Awaited = local.Wait.Missing
		}
	}
	return held
}

// lacks reports whether the node has no whole replica of a range. One that has yet to apply the range's split will do.
func (h holdings) lacks(r *topology.Range) bool {
	return !slices.ContainsFunc(h.Sightings, func(seen sighting) bool {
		own := seen.Status.Range
		return seen.Whole && (own.ID == r.ID || !r.Span.Empty() && own.Span.Covers(r.Span))
	})
}

// Lacks reports whether a node with that status has no whole and working replica of a range.
func Lacks(status replica.Status, r *topology.Range) bool { return holdingsOf(0, status).lacks(r) }

func (b *Balancer) serveSurvey(ctx context.Context, _ bool) (holdings, error) {
	status, err := b.Host.Status(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	held := holdingsOf(b.self, status)
	for i, local := range status.Ranges {
		seen := &held.Sightings[i]
		if local.Leader == b.self {
			size := sizeOf(local)
			seen.Status.Leader, seen.Status.Bytes, seen.Status.Sensors = b.self, size.Bytes, size.Sensors
		}
		if r := b.led[local.Range.ID]; r != nil && r.state.Range != nil && local.Leader == b.self {
			seen.Status.QueriesPerSecond, seen.Status.WritesPerSecond = r.usage.queriesPerSecond, r.usage.readingsPerSecond
			seen.Status.CPUMillisPerSecond, seen.Status.ReadReplicas = r.totalLoad(), r.state.ReadReplicas
		}
	}
	return held, err
}

// Ranges implements backend.Admin. It asks the nodes themselves, so it works while the
// meta range is down, and lists the meta range first.
func (b *Balancer) Ranges(ctx context.Context) ([]backend.RangeStatus, error) {
	ranges, _, err := b.survey(ctx)
	return ranges, err
}

// Descriptions is Ranges, and also returns for each range the earlier descriptions that some of its voters still hold.
func (b *Balancer) Descriptions(ctx context.Context) ([]backend.RangeStatus, map[topology.RangeID][]*topology.Range, error) {
	ranges, answers, err := b.survey(ctx)
	newest, earlier := map[topology.RangeID]*topology.Range{}, map[topology.RangeID][]*topology.Range{}
	for _, r := range ranges {
		newest[r.Range.ID] = r.Range
	}
	for node, held := range answers {
		for _, seen := range held.Sightings {
			own := seen.Status.Range
			if r := newest[own.ID]; r != nil && own.Generation < r.Generation {
				if member, listed := r.ReplicaOn(node); listed && member.Role.Votes() {
					earlier[r.ID] = append(earlier[r.ID], own)
				}
			}
		}
	}
	return ranges, earlier, err
}

// survey also returns each node's answer.
func (b *Balancer) survey(ctx context.Context) ([]backend.RangeStatus, map[topology.NodeID]holdings, error) {
	everything := keys.Span{Start: keys.Min, End: keys.Max}
	newest := directory.New(nil)
	metaRange := b.Meta.View().Meta
	leaders := map[topology.RangeID]sighting{}
	diverged, awaited := map[topology.RangeID][]topology.NodeID{}, map[topology.RangeID][]topology.NodeID{}
	// A copy of another generation may be of a history that a recovery gave up.
	type version struct {
		id         topology.RangeID
		generation uint64
	}
	applied := map[version]uint64{}
	answers := map[topology.NodeID]holdings{}
	for _, held := range poll[holdings](ctx, b, kindSurvey, true) {
		answers[held.Node] = held
		for _, seen := range held.Sightings {
			r := seen.Status.Range
			newest.Learn(r, 0)
			diverged[r.ID], awaited[r.ID] = append(diverged[r.ID], seen.Status.Diverged...), append(awaited[r.ID], seen.Status.Awaited...)
			if of := (version{r.ID, r.Generation}); seen.Whole {
				applied[of] = max(applied[of], seen.Status.Applied)
			}
			if r.ID == topology.MetaRange && (metaRange == nil || r.Generation > metaRange.Generation) {
				metaRange = r
			}
			if seen.Status.Leader != 0 && seen.Term > leaders[r.ID].Term {
				leaders[r.ID] = seen
			}
		}
	}
	unled := false
	for entry := range newest.Overlapping(everything) {
		unled = unled || leaders[entry.Range.ID].Status.Leader == 0
	}
	if unled || !tiles(newest, everything) {
		// Some range has no replica that answers, or perhaps only one that is out of date. The directory still knows of it.
		refresh, cancel := context.WithTimeout(ctx, quickCall)
		defer cancel()
		_ = b.Directory.Refresh(refresh, everything)
		for entry := range b.Directory.Overlapping(everything) {
			newest.Learn(entry.Range, 0)
		}
	}

	var ranges []backend.RangeStatus
	list := func(r topology.Range, span keys.Span) {
		status := leaders[r.ID].Status
		r.Span, status.Range, status.Diverged = span, &r, slices.Compact(slices.Sorted(slices.Values(diverged[r.ID])))
		status.Applied, status.Awaited = applied[version{r.ID, r.Generation}], slices.Compact(slices.Sorted(slices.Values(awaited[r.ID])))
		for _, member := range r.Replicas {
			held, answered := answers[member.Node]
			if !member.Role.Votes() {
				continue
			}
			if !answered {
				status.Silent = append(status.Silent, member.Node)
				continue
			}
			if held.lacks(&r) {
				status.Lacking = append(status.Lacking, member.Node)
			}
		}
		ranges = append(ranges, status)
	}
	if metaRange != nil {
		list(*metaRange, metaRange.Span)
	}
	for entry := range newest.Overlapping(everything) {
		list(*entry.Range, entry.Span)
	}
	if !tiles(newest, everything) {
		return nil, nil, sqlstate.Errorf(sqlstate.Unavailable, "some ranges have no replica that answers, and the meta range has none either")
	}
	return ranges, answers, context.Cause(ctx)
}

// tiles reports whether known has a current range for every key of span.
func tiles(known *directory.Directory, span keys.Span) bool {
	next := span.Start
	for entry := range known.Overlapping(span) {
		if entry.Span.Start != next {
			return false
		}
		next = entry.Span.End
	}
	return next == span.End
}
