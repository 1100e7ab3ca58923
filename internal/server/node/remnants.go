package node

import (
	"context"

	"shoal/internal/system/wait"
)

// remnantPieces is how many ranges a round looks up for one remnant. Any others have their turn once those are cut off.
const remnantPieces = 256

// sweepRemnants shows the host what the directory says of the keys that it keeps of replicas which missed a split.
func (n *Node) sweepRemnants(ctx context.Context) {
	for wait.Tick(ctx, sweepInterval) {
		status, _ := n.host.Status(ctx) // It fails only as the node stops.
		for _, r := range status.Remnants {
			known, err := n.meta.Ranges(ctx, r.Range.Span, remnantPieces)
			if err != nil {
				break // The next round tries again.
			}
			for _, described := range known {
				n.host.Observe(described)
			}
		}
	}
}
