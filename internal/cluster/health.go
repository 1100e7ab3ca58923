package cluster

import (
	"fmt"

	"shoal/internal/topology"
)

// WantedVoters is how many voters a range of data has, given the machines.
const WantedVoters = 3

// WeakRange is a range that lacks a leader or a live voter.
type WeakRange struct {
	Range   *topology.Range
	Problem string
}

// WeakRanges returns the ranges that need attention.
func WeakRanges(ranges []RangeStatus, nodes []NodeStatus) []WeakRange {
	up := map[topology.NodeID]bool{}
	for _, node := range nodes {
		up[node.ID] = node.State == NodeLive || node.State == NodeDraining
	}
	var weak []WeakRange
	for _, r := range ranges {
		voters, live := 0, 0
		for _, member := range r.Range.Replicas {
			if member.Role == topology.Voter || member.Role == topology.OutgoingVoter {
				voters++
				if up[member.Node] {
					live++
				}
			}
		}
		wanted := max(voters, WantedVoters)
		switch {
		case 2*live <= voters:
			weak = append(weak, WeakRange{r.Range, fmt.Sprintf("no majority: %d of %d voters are live", live, voters)})
		case r.Leader == 0:
			weak = append(weak, WeakRange{r.Range, "no leader"})
		case live < wanted:
			weak = append(weak, WeakRange{r.Range, fmt.Sprintf("%d of %d voters are live", live, wanted)})
		}
	}
	return weak
}
