package policy

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/topology"
)

// busyPieceQueries is how many queries a second make a small piece of a line busy.
const busyPieceQueries = 200

// isBusyPiece reports whether a range's load is a small part of each of many queries of one
// line. A line that was cut finely can be hot although none of its pieces is.
func (c *Cluster) isBusyPiece(r *Range) bool {
	if r.Queries < busyPieceQueries || r.share() > c.fairShare()/4 {
		return false
	}
	line, crossing := lineOf(r.Span.Start), 0
	for _, read := range r.Reads {
		if line.Covers(read.Whole) && !r.Span.Covers(read.Whole) {
			crossing++
		}
	}
	return 2*crossing > len(r.Reads)
}

// copyBusyPiece gives read replicas to a busy piece on crowded nodes. All the pieces of a line
// choose the same nodes, so that a query still needs only one.
func (p *Planner) copyBusyPiece(_ time.Duration, r *Range, c *Cluster) (Step, bool) {
	relaxed := func(id topology.NodeID) bool { return c.node(id).WorkMillisPerSecond <= c.work+c.workTolerance() }
	if HasReaders(r.Range) || !c.isBusyPiece(r) || slices.ContainsFunc(voters(r.Range), relaxed) {
		return Step{}, false
	}
	line := uint64(crc32.ChecksumIEEE([]byte(lineOf(r.Span.Start).Start)))
	rank := func(node *cluster.NodeStatus) uint64 { return rand.NewPCG(line, uint64(node.ID)).Uint64() }
	candidates := c.outsiders(r.Range)
	slices.SortFunc(candidates, func(a, b *cluster.NodeStatus) int { return cmp.Compare(rank(a), rank(b)) })
	step := Step{Kind: AddReadReplica, Reason: fmt.Sprintf("load: %.0f queries a second cross this piece of a line, whose nodes are crowded", r.Queries)}
	for _, node := range candidates[:min(len(candidates), (maxGrowth-1)*len(r.Replicas))] {
		step.Readers = append(step.Readers, node.ID)
	}
	return step, len(step.Readers) > 0
}
