package tiling

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/values/keys"
)

const keyCount = 16

func testKey(n int) keys.Key { return keys.Key([]byte{byte('a' + n)}) }

// randomSpans returns disjoint spans in key order, some of which touch, and their keys.
func randomSpans(random *rand.Rand) (spans []keys.Span, members []int) {
	for start := random.IntN(keyCount); start < keyCount && len(spans) < 3; {
		end := min(start+1+random.IntN(3), keyCount)
		spans = append(spans, keys.Span{Start: testKey(start), End: testKey(end)})
		for n := start; n < end; n++ {
			members = append(members, n)
		}
		start = end + random.IntN(keyCount/2)
	}
	return spans, members
}

func TestSpanSetMatchesASetOfKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set SpanSet
	var want [keyCount]bool
	for range 5000 {
		spans, members := randomSpans(random)
		adding := random.IntN(2) == 0
		for _, span := range spans {
			if adding {
				set.Add(span)
			} else {
				set.Remove(span)
			}
		}
		for _, n := range members {
			want[n] = adding
		}
		for n := range keyCount {
			if set.Contains(testKey(n)) != want[n] {
				t.Fatalf("%q is wrong about key %d", set, n)
			}
		}
		for i, span := range set {
			if span.Empty() || (i > 0 && set[i-1].End >= span.Start) {
				t.Fatalf("%q has empty or touching spans", set)
			}
		}
	}
}

func TestTilingCountsEveryKeyOnce(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		tiles := Tiling{Ordered: seed%2 == 0}
		asked, missing := randomSpans(random)
		for _, span := range asked {
			tiles.Missing.Add(span)
		}
		for range 300 {
			spans, members := randomSpans(random)
			want := !slices.ContainsFunc(members, func(n int) bool { return !slices.Contains(missing, n) })
			if want && tiles.Ordered {
				want = slices.Equal(members, missing[:len(members)])
			}
			if tiles.Accept(spans) != want {
				t.Fatalf("seed %d: with %v missing, accepting %v must give %v", seed, missing, members, want)
			}
			if want {
				missing = slices.DeleteFunc(missing, func(n int) bool { return slices.Contains(members, n) })
			}
			if tiles.Complete() != (len(missing) == 0) {
				t.Fatalf("seed %d: complete is wrong with %v missing", seed, missing)
			}
		}
	}
}
