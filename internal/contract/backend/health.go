package backend

import (
	"fmt"
	"slices"

	"shoal/internal/values/topology"
)

// WantedVoters is how many voters a range of data has, given the machines.
const WantedVoters = 3

// VotersFor returns how many voters a range should have. The meta range has five where
// there are machines for it, since every change of the cluster needs it.
func VotersFor(id topology.RangeID, machines int) int {
	if id == topology.MetaRange && machines >= 5 {
		return 5
	}
	return WantedVoters
}

// KeepersFor returns how many nodes should keep the clock: one, three or five.
func KeepersFor(machines int) int {
	count := min(machines, 5)
	return count - (1 - count%2)
}

// RangeVotes says who leads a range, or 0, and who votes in it.
type RangeVotes struct {
	ID     topology.RangeID
	Leader topology.NodeID
	Voters []topology.NodeID
}

// CheckReplicated returns nil once the clock and every range have as many members as they
// should on the nodes that are up, each its own machine. A new cluster starts with one of each.
func CheckReplicated(up, keepers []topology.NodeID, ranges []RangeVotes) error {
	countUp := func(nodes []topology.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return !slices.Contains(up, id) }))
	}
	if countUp(keepers) < KeepersFor(len(up)) {
		return fmt.Errorf("the clock's keepers are nodes %v", keepers)
	}
	for _, r := range ranges {
		if r.Leader == 0 || countUp(r.Voters) < min(VotersFor(r.ID, len(up)), len(up)) {
			return fmt.Errorf("range %d has leader %d and voters %v", r.ID, r.Leader, r.Voters)
		}
	}
	return nil
}

// WeakRange is a range that lacks a leader or a live voter.
type WeakRange struct {
	Range   *topology.Range
	Problem string
	// Refusing says that it has no majority.
	Refusing bool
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
			weak = append(weak, WeakRange{r.Range, fmt.Sprintf("no majority: %d of %d voters are live", live, voters), true})
		case r.Leader == 0:
			weak = append(weak, WeakRange{r.Range, "no leader", false})
		case live < wanted:
			weak = append(weak, WeakRange{r.Range, fmt.Sprintf("%d of %d voters are live", live, wanted), false})
		}
	}
	return weak
}
