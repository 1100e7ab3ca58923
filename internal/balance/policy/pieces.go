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

// busyPieceQueries is how many queries a second make a piece of a line busy.
const busyPieceQueries = 200

// isCrossed reports whether a range is a piece of a line, and most of its reads need other
// pieces too. Such reads are cheapest where one node has all the pieces.
func (r *Range) isCrossed() bool {
	line, crossing := lineOf(r.Span.Start), 0
	for _, read := range r.Reads {
		if line.Covers(read.Whole) && !r.Span.Covers(read.Whole) {
			crossing++
		}
	}
	return 2*crossing > len(r.Reads)
}

func (r *Range) isBusyPiece() bool { return r.Queries >= busyPieceQueries && r.isCrossed() }

// copyBusyPiece gives a busy piece its first read replicas all at once, if it has a real
// load or its nodes are crowded. A line that was cut can be hot although none of its pieces is.
func (p *Planner) copyBusyPiece(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	relaxed := func(id topology.NodeID) bool { return c.node(id).WorkMillisPerSecond <= c.work+c.workTolerance() }
	wanted := maxGrowth * cluster.WantedVoters
	busy := len(r.Replicas) < wanted && (r.Queries >= busyPieceQueries || p.Surging(now)) && r.isCrossed()
	if !busy || r.shareAmong(cluster.WantedVoters) <= c.fairShare()/4 && slices.ContainsFunc(voters(r.Range), relaxed) {
		return Step{}, false
	}
	return p.addReaders(r, c, wanted, fmt.Sprintf("load: reads that cross this piece of a line take %.0f ms/s", r.ReadLoad))
}

// firstForLine returns the candidate that every piece of a range's line would prefer.
func firstForLine(r *Range, candidates []*cluster.NodeStatus) *cluster.NodeStatus {
	line := uint64(crc32.ChecksumIEEE([]byte(lineOf(r.Span.Start).Start)))
	rank := func(node *cluster.NodeStatus) uint64 { return rand.NewPCG(line, uint64(node.ID)).Uint64() }
	return slices.MinFunc(candidates, func(a, b *cluster.NodeStatus) int { return cmp.Compare(rank(a), rank(b)) })
}
