package readreplica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestCopiesFillOnlyTheGapsBetweenReplicas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	someSpan := func(longest int) keys.Span {
		start := 'a' + random.IntN(24)
		return keys.Span{Start: keys.Key(rune(start)), End: keys.Key(rune(start + 1 + random.IntN(longest)))}
	}
	// add is the plain way to add a local that overlaps span and no other.
	add := func(to []*replica.Local, local *replica.Local, span keys.Span) []*replica.Local {
		own := local.Range.Span
		if own.Overlaps(span) && !slices.ContainsFunc(to, func(other *replica.Local) bool { return other.Range.Span.Overlaps(own) }) {
			to = append(to, local)
		}
		return slices.SortedFunc(slices.Values(to), byStartKey)
	}
	for range 2000 {
		var replicas, copies []*replica.Local
		span := someSpan(20)
		for range 5 {
			replicas = add(replicas, &replica.Local{Range: &topology.Range{Span: someSpan(3)}}, span)
			copies = append(copies, &replica.Local{Range: &topology.Range{Span: someSpan(3)}}, &replica.Local{Range: &topology.Range{Span: someSpan(6)}})
		}
		table, want := newCopyTable(copies), slices.Clone(replicas)
		for _, local := range table.all {
			want = add(want, local, span)
		}
		if got := table.addOverlapping(span, replicas, 0); !slices.Equal(got, want) {
			t.Fatalf("%v has %d locals, want %d", span, len(got), len(want))
		}
	}
}
