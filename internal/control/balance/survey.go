package balance

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/router/directory"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// sighting is a range as one of its replicas has it. Only a leader fills in the rest
// of the status.
type sighting struct {
	Status backend.RangeStatus
	Term   uint64
}

func (b *Balancer) serveSurvey(ctx context.Context, _ bool) ([]sighting, error) {
	status, err := b.Host.Status(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	var sightings []sighting
	for _, local := range status.Ranges {
		seen := sighting{Status: backend.RangeStatus{Range: local.Range}, Term: local.Term}
		if local.Leader == b.self {
			seen.Status.Leader, seen.Status.Bytes = b.self, sizeOf(local).Bytes
		}
		if r := b.led[local.Range.ID]; r != nil && r.state.Range != nil && local.Leader == b.self {
			seen.Status.QueriesPerSecond, seen.Status.WritesPerSecond = r.usage.queriesPerSecond, r.usage.readingsPerSecond
			seen.Status.CPUMillisPerSecond, seen.Status.Followers = r.totalLoad(), r.state.Followers
		}
		sightings = append(sightings, seen)
	}
	return sightings, err
}

// Ranges implements backend.Admin. It asks the nodes themselves, so it works while the
// meta range is down, and lists the meta range first.
func (b *Balancer) Ranges(ctx context.Context) ([]backend.RangeStatus, error) {
	everything := keys.Span{Start: keys.Min, End: keys.Max}
	newest := directory.New(nil)
	metaRange := b.Meta.View().Meta
	leaders := map[topology.RangeID]sighting{}
	for _, sightings := range poll[[]sighting](ctx, b, kindSurvey, true) {
		for _, seen := range sightings {
			r := seen.Status.Range
			newest.Learn(r, 0)
			if r.ID == topology.MetaRange && (metaRange == nil || r.Generation > metaRange.Generation) {
				metaRange = r
			}
			if seen.Status.Leader != 0 && seen.Term > leaders[r.ID].Term {
				leaders[r.ID] = seen
			}
		}
	}
	if !tiles(newest, everything) {
		// Some range has no replica that answers. The directory still knows of it.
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
		r.Span, status.Range = span, &r
		ranges = append(ranges, status)
	}
	if metaRange != nil {
		list(*metaRange, metaRange.Span)
	}
	for entry := range newest.Overlapping(everything) {
		list(*entry.Range, entry.Span)
	}
	if !tiles(newest, everything) {
		return nil, sqlstate.Errorf(sqlstate.Unavailable, "some ranges have no replica that answers, and the meta range has none either")
	}
	return ranges, context.Cause(ctx)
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
