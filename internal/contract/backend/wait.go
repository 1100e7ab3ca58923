package backend

import (
	"fmt"
	"slices"
	"strings"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Awaited holds the first few nodes that one waits for, padded with zeros.
type Awaited [4]topology.NodeID

// Add ignores nodes for which there is no room.
func (a *Awaited) Add(nodes ...topology.NodeID) {
	for _, node := range nodes {
		if free := slices.Index(a[:], 0); free >= 0 && !slices.Contains(a[:], node) {
			a[free] = node
		}
	}
}

// Nodes leaves out the padding.
func (a Awaited) Nodes() []topology.NodeID {
	return slices.DeleteFunc(a[:], func(node topology.NodeID) bool { return node == 0 })
}

// DescribeWait says which nodes wait for which, and how to end that. It is empty unless some range, or the clock,
// is stopped by members that cannot prove their disks current.
func DescribeWait(nodes []NodeStatus) string {
	var suspects, missing []topology.NodeID
	for i := range nodes {
		if node := &nodes[i]; node.IsUp() && node.Awaits != (Awaited{}) {
			suspects, missing = append(suspects, node.ID), append(missing, node.Awaits.Nodes()...)
		}
	}
	if suspects == nil {
		return ""
	}
	return fmt.Sprintf("%s cannot prove, after a reboot or standstill, that no disk was rolled back; bring back %s, or if you know that none was, run: shoal vouch %s",
		nameNodes(suspects), nameNodes(missing), joinNodes(suspects, " "))
}

// ExplainWait adds what describe returns to an error of code 58000. describe may be nil.
func ExplainWait(err error, describe func() string) error {
	if describe == nil || !sqlstate.Is(err, sqlstate.Unavailable) {
		return err
	}
	wait := describe()
	if wait == "" {
		return err
	}
	explained := *sqlstate.From(err)
	explained.Message, explained.Hint = explained.Message+": "+wait, ""
	return &explained
}

func nameNodes(ids []topology.NodeID) string {
	listed := joinNodes(ids, ", ")
	if strings.Contains(listed, ",") {
		return "nodes " + listed
	}
	return "node " + listed
}

func joinNodes(ids []topology.NodeID, separator string) string {
	var texts []string
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		texts = append(texts, fmt.Sprint(id))
	}
	return strings.Join(texts, separator)
}
