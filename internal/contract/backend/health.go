package backend

import (
	"fmt"
	"slices"
	"strings"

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

// SpreadMachines counts the nodes' machines, for VotersFor and KeepersFor. It stops at four if three members
// would survive the loss of any zone, and five would not.
func SpreadMachines(nodes []NodeStatus) int {
	machines, inZone := map[string]bool{}, map[string]int{}
	for _, node := range nodes {
		if !machines[node.Machine] {
			machines[node.Machine] = true
			inZone[node.Zone]++
		}
	}
	spread := 0
	for _, count := range inZone {
		spread += min(count, 2)
	}
	if len(inZone) >= 3 && spread < 5 {
		return spread
	}
	return len(machines)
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

// IsUp reports whether the node answers, and so whether its load is current.
func (n *NodeStatus) IsUp() bool { return n.State == NodeLive || n.State == NodeDraining && !n.Silent }

// Problem says why a node that is up waits, refuses some writes or has a job that keeps failing, or that a draining one is not up, or is empty.
func (n *NodeStatus) Problem() string {
	if n.State == NodeDraining && n.Silent {
		return "does not answer"
	}
	var problems []string
	if n.IsUp() && n.Awaits != (Awaited{}) {
		problems = append(problems, "waits for "+nameNodes(n.Awaits.Nodes()))
	}
	if n.IsUp() && n.MemoryFull {
		problems = append(problems, "memory full")
	}
	if n.IsUp() && n.DiskFull {
		problems = append(problems, "disk full")
	}
	if n.IsUp() && n.Stalled != "" {
		problems = append(problems, n.Stalled)
	}
	return strings.Join(problems, ", ")
}

// Fits reports whether a node has room for a replica. The meta range is small, and the cluster cannot change without it.
func (n *NodeLoad) Fits(id topology.RangeID, bytes, sensors int64) bool {
	const negligibleBytes = 1 << 20
	if bytes < negligibleBytes {
		bytes = 0
	}
	return id == topology.MetaRange || !n.DiskFull && n.Room.Holds(bytes, sensors)
}

// WeakRange is a range that lacks a leader or a working voter, or that one machine or zone could stop.
type WeakRange struct {
	Range   *topology.Range
	Problem string
	// Refusing says that it has no majority.
	Refusing bool
}

// WeakRanges returns the ranges that need attention.
func WeakRanges(ranges []RangeStatus, nodes []NodeStatus) []WeakRange {
	up, zones := map[topology.NodeID]topology.Node{}, map[string]bool{}
	for _, node := range nodes {
		if node.IsUp() {
			up[node.ID], zones[node.Zone] = node.Node, true
		}
	}
	var weak []WeakRange
	for _, r := range ranges {
		if problem, refusing := r.problem(up, len(zones), nodes); problem != "" {
			weak = append(weak, WeakRange{r.Range, problem, refusing})
		}
	}
	return weak
}

func (r *RangeStatus) problem(up map[topology.NodeID]topology.Node, zones int, nodes []NodeStatus) (problem string, refusing bool) {
	voters, live, lacking, crowded := 0, 0, "", ""
	onMachine, inZone := map[string]int{}, map[string]int{}
	for _, member := range r.Range.Replicas {
		if member.Role != topology.Voter && member.Role != topology.OutgoingVoter {
			continue
		}
		voters++
		switch node, isUp := up[member.Node]; {
		case !isUp:
		case slices.Contains(r.Silent, member.Node):
			lacking += fmt.Sprintf("; node %d does not answer", member.Node)
		case slices.Contains(r.Lacking, member.Node):
			lacking += fmt.Sprintf("; node %d lacks its replica", member.Node)
		default:
			live++
			onMachine[node.Machine]++
			inZone[node.Zone]++
			if onMachine[node.Machine] > 1 {
				crowded = fmt.Sprintf("%d voters are on machine %q", onMachine[node.Machine], node.Machine)
			}
		}
	}
	for zone, count := range inZone {
		if crowded == "" && zones >= WantedVoters && 2*count > voters {
			crowded = fmt.Sprintf("%d of %d voters are in zone %q", count, voters, zone)
		}
	}
	switch wanted := max(voters, WantedVoters); {
	case len(r.Diverged) > 0:
		return fmt.Sprintf("nodes %v hold acknowledged writes that the others have lost; see their logs", r.Diverged), 2*live <= voters
	case 2*live <= voters:
		return fmt.Sprintf("no majority: %d of %d voters are live%s", live, voters, lacking), true
	case len(r.Awaited) > 0:
		return fmt.Sprintf("waits for %s: %d of %d voters are live, but not all can prove their disks current", nameNodes(r.Awaited), live, voters), true
	case r.Leader == 0:
		return "no leader", false
	case live < wanted:
		if r.lacksRoom(nodes, onMachine) {
			lacking += "; no other node has room for a replica"
		}
		return fmt.Sprintf("%d of %d voters are live%s", live, wanted, lacking), false
	}
	return crowded, false
}

// lacksRoom reports whether some nodes could hold one more replica but for their room, and none has the room.
// onMachine counts the live voters.
func (r *RangeStatus) lacksRoom(nodes []NodeStatus, onMachine map[string]int) (lacks bool) {
	for _, node := range nodes {
		member, isMember := r.Range.ReplicaOn(node.ID)
		switch {
		case node.State != NodeLive || onMachine[node.Machine] > 0 || isMember && member.Role.Votes():
		case isMember || node.Fits(r.Range.ID, r.Bytes, r.Sensors):
			return false
		default:
			lacks = true
		}
	}
	return lacks
}
