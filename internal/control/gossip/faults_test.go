package gossip

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

func TestGossipFindsTheTruthAfterAnyFaults(t *testing.T) {
	for seed := range tier.Seeds[uint64](20) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 3 + random.IntN(45)
		c := newCrowd(size)
		for range 4 {
			side := make([]int, size+1)
			for id := 1; id <= size; id++ {
				switch side[id] = random.IntN(3); random.IntN(10) {
				case 0:
					c.tables[id] = nil
				case 1, 2:
					c.start(topology.NodeID(id))
				}
			}
			brokenWays := random.Uint64()
			c.blocked = func(from, to topology.NodeID) bool { return brokenWays>>(3*side[from]+side[to])&1 == 1 }
			c.rounds(random.IntN(60))
		}
		c.blocked = func(_, _ topology.NodeID) bool { return false }
		c.rounds(60)
		for range 30 {
			c.rounds(1)
			c.expectTruth(t, fmt.Sprintf("with seed %d and %d nodes", seed, size))
		}
	}
}
