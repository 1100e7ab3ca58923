package corrections

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/values/topology"
)

func TestReliancesStayFewAndMissNoWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all Reliances
	var exact []Reliance
	for stamp := topology.Stamp(1); stamp < 300_000; stamp += topology.Stamp(random.IntN(200)) {
		from := int64(stamp) - random.Int64N(300)
		all.Add(from, stamp)
		exact = append(exact, Reliance{from, stamp, stamp})
		var err error
		if all, err = DecodeReliances(all.Encode()); err != nil || len(all.List) > 12 {
			t.Fatalf("at %d the row has %d notes: %v", stamp, len(all.List), err)
		}
		age, through := min(stamp, topology.Stamp(random.IntN(2000))), int64(stamp)-random.Int64N(20_000)
		within := func(age topology.Stamp) bool {
			return slices.ContainsFunc(exact, func(r Reliance) bool { return r.Last+age > stamp && r.From <= through })
		}
		if got := all.On(through, stamp-age); !got && within(age) || got && !within((blur+1)*age) {
			t.Fatalf("at %d, a reliance up to %d in the last %d stamps is %t", stamp, through, age, got)
		}
	}
}
