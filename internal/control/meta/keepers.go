package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// ChooseKeepers returns, in ascending order, the nodes that should keep the clock: one,
// three or five, as the machines allow, and spread over the zones. A keeper stays
// unless it is dead or draining, or another node would spread them better. They become five only if five machines are live.
// Rounds wait for no one keeper, so slow ones are replaced only once there are two. Newcomers are on the machines that lose least time to their hosts.
// Two, which release 0.6.0 may have left, stay two while a third machine is a member.
func ChooseKeepers(current clock.Set, nodes []backend.NodeStatus) []topology.NodeID {
	var candidates, staying, working, live []backend.NodeStatus
	for _, node := range nodes {
		if node.State == backend.NodeRemoved || node.State != backend.NodeLive && !current.Contains(node.ID) {
			continue
		}
		candidates = append(candidates, node)
		if node.State != backend.NodeDraining {
			staying = append(staying, node)
		}
		if !isGoing(node) {
			working = append(working, node)
		}
		if node.State == backend.NodeLive {
			live = append(live, node)
		}
	}
	// Five of which two are dead survive no further loss, and three that work do.
	machines := min(backend.SpreadMachines(staying), backend.SpreadMachines(working)+1)
	if len(current.Nodes()) <= backend.WantedVoters {
		machines = min(machines, backend.SpreadMachines(live))
	}
	machines = max(machines, min(backend.SpreadMachines(candidates), backend.WantedVoters))
	if machines == 0 {
		return current.Nodes()
	}
	var chosen []topology.NodeID
	inZone, holdsData := map[string]int{}, map[string]bool{}
	for _, node := range live {
		holdsData[node.Machine] = holdsData[node.Machine] || node.Sensors > 0
	}
	count := backend.KeepersFor(machines)
	if count == 1 && len(current.Nodes()) == 2 && awaitsThirdMachine(nodes) {
		count = 2
	}
	slowKeepers := len(slices.DeleteFunc(slices.Clone(live), func(node backend.NodeStatus) bool { return !node.Slow || !current.Contains(node.ID) }))
	stays := func(node backend.NodeStatus) bool {
		return current.Contains(node.ID) && (!node.Slow || slowKeepers < 2)
	}
	for range count {
		best := slices.MinFunc(candidates, func(a, b backend.NodeStatus) int {
			return cmp.Or(
				trueLast(isGoing(a), isGoing(b)),
				trueLast(a.State == backend.NodeDraining, b.State == backend.NodeDraining),
				cmp.Compare(inZone[a.Zone], inZone[b.Zone]),
				trueLast(!stays(a), !stays(b)),
				trueLast(a.Slow, b.Slow),
				trueLast(!current.Contains(a.ID), !current.Contains(b.ID)),
				// A large cluster would move the data away.
				trueLast(holdsData[a.Machine], holdsData[b.Machine]),
				cmp.Compare(int(a.MachineStolen/stolenStep), int(b.MachineStolen/stolenStep)),
				cmp.Compare(a.ID, b.ID))
		})
		chosen = append(chosen, best.ID)
		inZone[best.Zone]++
		candidates = slices.DeleteFunc(candidates, func(node backend.NodeStatus) bool { return node.Machine == best.Machine })
	}
	slices.Sort(chosen)
	return chosen
}

// Smaller differences in stolen time than stolenStep come and go.
const stolenStep = 0.1

func awaitsThirdMachine(nodes []backend.NodeStatus) bool {
	members := slices.DeleteFunc(slices.Clone(nodes), func(node backend.NodeStatus) bool { return node.State == backend.NodeRemoved })
	return backend.SpreadMachines(members) >= 3
}

// answerTimeout bounds the call that shows whether a node is up, and allAnswersTimeout those of one choice.
const answerTimeout, allAnswersTimeout = time.Second, 5 * time.Second

// A choice is given up after mostSilent nodes. Gossip will soon know of so many, and each costs a pass over all nodes.
const mostSilent = 5

// chooseAnswering is ChooseKeepers, but asks the members of a new set first. Gossip takes seconds to miss a node, and
// may never miss one that hears nothing, and only a set whose majority answers can be changed again. So every newcomer has
// answered, and a set keeps a silent member only if most answer, and no fewer than now. It marks the silent ones among nodes as suspect.
func chooseAnswering(current clock.Set, nodes []backend.NodeStatus, ask func(topology.NodeID) bool) []topology.NodeID {
	answered := map[topology.NodeID]bool{}
	answers := func(id topology.NodeID) bool {
		if _, asked := answered[id]; !asked {
			answered[id] = ask(id)
		}
		return answered[id]
	}
	answering := func(ids []topology.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(ids), func(id topology.NodeID) bool { return !answers(id) }))
	}
	for range mostSilent + 1 {
		wanted := ChooseKeepers(current, nodes)
		if slices.Equal(wanted, current.Nodes()) {
			return wanted
		}
		silent := slices.IndexFunc(nodes, func(node backend.NodeStatus) bool {
			return node.State == backend.NodeLive && slices.Contains(wanted, node.ID) && !answers(node.ID)
		})
		if silent >= 0 {
			nodes[silent].State = backend.NodeSuspect
			continue
		}
		if count := answering(wanted); count == len(wanted) || 2*count > len(wanted) && count >= answering(current.Nodes()) {
			return wanted
		}
		break
	}
	return current.Nodes()
}

func isGoing(node backend.NodeStatus) bool {
	return node.State == backend.NodeDead || node.State == backend.NodeDraining
}

func trueLast(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// TendKeepers replaces the keepers if ChooseKeepers says so, or finishes a replacement
// that another node began. It is safe for several nodes to call it at once.
func (c *Client) TendKeepers(ctx context.Context, nodes []backend.NodeStatus) error {
	view := c.View()
	// Gossip calls a node dead, whether or not it is being drained.
	for i := range nodes {
		if node, _ := view.Node(nodes[i].ID); node.State == Draining {
			nodes[i].State = backend.NodeDraining
		}
	}
	asking, stop := context.WithTimeout(ctx, allAnswersTimeout)
	defer stop()
	old, wanted := view.Keepers, chooseAnswering(view.Keepers, nodes, func(id topology.NodeID) bool {
		ctx, cancel := context.WithTimeout(asking, answerTimeout)
		defer cancel()
		return id == c.transport.Self() || c.Sync(ctx, id) == nil
	})
	if old.Epoch == 0 || view.NextKeepers == nil && (c.spreadCanWait(old, wanted, nodes) || slices.Equal(wanted, old.Nodes())) {
		return nil
	}
	// A read shows that the old set can be sealed, and wakes this node's links to it.
	if view.NextKeepers == nil {
		if _, err := c.clock.Read(ctx); err != nil {
			return err
		}
	}
	if result, err := c.run(ctx, command{Keepers: &keeperChange{Epoch: old.Epoch, Intent: wanted}}); err != nil || result.Stale {
		return err
	}
	handoff, err := c.clock.Seal(ctx, old)
	if err != nil {
		return err
	}
	event := backend.Event{At: time.UnixMicro(c.Now()).UTC(), Kind: "keepers", Reason: fmt.Sprintf("the clock's keepers changed from nodes %v to %v", old.Nodes(), wanted)}
	_, err = c.run(ctx, command{Keepers: &keeperChange{Epoch: old.Epoch, Handoff: handoff}, Events: []backend.Event{event}})
	c.clock.Spread(old)
	return err
}

// A cluster of over crowd nodes replaces sound keepers only after spreadAfter, since the clock stops until this node has finished a change.
// While the clock depends on one zone, it waits only for rescueAfter. That outlasts the new links of a zone that returns, which keep this node busiest.
const crowd, spreadAfter, rescueAfter = 64, 2 * time.Minute, 5 * time.Second

// dependsOnAZone reports whether the loss of one zone would take the majority of some keepers.
func dependsOnAZone(keepers []topology.NodeID, nodes []backend.NodeStatus) bool {
	inZone := map[string]int{}
	for _, node := range nodes {
		if slices.Contains(keepers, node.ID) {
			if inZone[node.Zone]++; 2*inZone[node.Zone] >= len(keepers) {
				return true
			}
		}
	}
	return false
}

// spreadCanWait reports whether a change would only spread the keepers, and has not been wanted for long.
func (c *Client) spreadCanWait(current clock.Set, wanted []topology.NodeID, nodes []backend.NodeStatus) bool {
	sound := 0
	for _, node := range nodes {
		if current.Contains(node.ID) && !isGoing(node) && node.State != backend.NodeRemoved {
			sound++
		}
	}
	patience := spreadAfter
	if dependsOnAZone(current.Nodes(), nodes) && !dependsOnAZone(wanted, nodes) {
		patience = rescueAfter
	}
	if len(nodes) <= crowd || sound != len(wanted) || slices.Equal(wanted, current.Nodes()) {
		c.spreadWantedAt.Store(0)
		return false
	}
	c.spreadWantedAt.CompareAndSwap(0, int64(wait.Uptime()))
	return wait.Uptime()-time.Duration(c.spreadWantedAt.Load()) < patience
}
