package segments

import (
	"math/rand/v2"
	"testing"

	"shoal/internal/values/topology"
)

func TestARepairSpreadsOverAllSourcesThatAreUp(t *testing.T) {
	const files, sources, down = 1000, 6, 6
	s, random := newRepairer(&env{config: Config{Node: 9}}), rand.NewChaCha8([32]byte{})
	var members []Member
	for id := range topology.NodeID(sources) {
		members = append(members, Member{Node: topology.Node{ID: id + 1}, Up: id+1 != down})
	}
	s.listed.Store(&members)
	asked := map[topology.NodeID]int{}
	for range files {
		next := Transfer{Sources: ids(members)}
		_, _ = random.Read(next.File.ID[:]) // It cannot fail.
		asked[s.sourcesOf(next)[0]]++
	}
	for _, m := range members {
		if m.Up && asked[m.ID] < files/sources/2 || !m.Up && asked[m.ID] > 0 {
			t.Fatalf("the nodes are asked first for so many files: %v", asked)
		}
	}
}
