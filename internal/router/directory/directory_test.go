package directory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func key(n int) keys.Key { return keys.Device("p", "l", fmt.Sprintf("%04d", n)) }

func describe(id topology.RangeID, start, end int, generation uint64) *topology.Range {
	return &topology.Range{
		ID: id, Span: keys.Span{Start: key(start), End: key(end)}, Generation: generation,
		Replicas: []topology.Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}},
	}
}

func TestEveryKeyKeepsItsNewestDescription(t *testing.T) {
	const size = 24
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		directory := New(nil)
		var newest [size]*topology.Range
		for id := range topology.RangeID(20) {
			start := random.IntN(size)
			end := start + 1 + random.IntN(size-start)
			described := describe(id, start, end, random.Uint64N(10))
			directory.Learn(described, 0)
			for n := range size {
				if start <= n && n < end && (newest[n] == nil || newest[n].Generation < described.Generation) {
					newest[n] = described
				}
				if entry, _ := directory.Lookup(key(n)); entry.Range != newest[n] {
					t.Fatalf("seed %d: key %d maps to %v, want %v", seed, n, entry.Range, newest[n])
				}
			}
		}
		previous := keys.Min
		for entry := range directory.Overlapping(keys.Prefix()) {
			if entry.Span.Start < previous || entry.Span.Empty() {
				t.Fatalf("seed %d: entry %v is empty or out of order", seed, entry.Span)
			}
			previous = entry.Span.End
		}
	}
}

func TestLeaderHints(t *testing.T) {
	directory := New(nil)
	for _, step := range []struct {
		name         string
		described    *topology.Range
		leader, want topology.NodeID
	}{
		{"learned", describe(3, 0, 10, 1), 2, 2},
		{"kept when none is given", describe(3, 0, 10, 1), 0, 2},
		{"inherited at a split", describe(4, 0, 5, 2), 0, 2},
		{"not taken from an older description", describe(3, 0, 10, 1), 1, 2},
		{"replaced", describe(4, 0, 5, 2), 1, 1},
	} {
		directory.Learn(step.described, step.leader)
		if entry, _ := directory.Lookup(key(0)); entry.Leader() != step.want {
			t.Errorf("%s: the leader is %d, want %d", step.name, entry.Leader(), step.want)
		}
	}
}

type fixedSource struct {
	ranges []*topology.Range
	err    error
}

func (s *fixedSource) Ranges(_ context.Context, span keys.Span, limit int) (found []*topology.Range, _ error) {
	for _, described := range s.ranges {
		if described.Span.Overlaps(span) && len(found) < limit {
			found = append(found, described)
		}
	}
	return found, s.err
}

func TestRefreshPagesAndSurvivesTheSource(t *testing.T) {
	const count = 2*fetchLimit + 7
	source := &fixedSource{}
	for n := range count {
		source.ranges = append(source.ranges, describe(topology.RangeID(n), n, n+1, 1))
	}
	directory := New(source)
	if err := directory.Refresh(t.Context(), keys.Prefix()); err != nil {
		t.Fatal(err)
	}
	source.err = errors.New("no majority")
	if err := directory.Refresh(t.Context(), keys.Prefix()); !errors.Is(err, source.err) {
		t.Fatalf("Refresh returned %v, want the source's error", err)
	}
	for n := range count {
		if entry, _ := directory.Lookup(key(n)); entry.Range != source.ranges[n] {
			t.Fatalf("key %d maps to %v", n, entry.Range)
		}
	}
}
