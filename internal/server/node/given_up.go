package node

import (
	"context"

	"shoal/internal/control/recovery"
	"shoal/internal/storage"
	"shoal/internal/values/keys"
)

// copies lists the node's replicas and read replicas that hold devices.
func (n *Node) copies() (all []*storage.Range) {
	for _, local := range n.readReplicas.Overlapping(keys.Prefix(), nil) {
		if data, ok := local.Data.(*storage.Range); ok {
			all = append(all, data)
		}
	}
	return all
}

func (n *Node) sweepGivenUp(ctx context.Context) (found bool, _ error) {
	return recovery.Sweep(ctx, n.transport, n.meta.View())
}
