package node

import (
	"context"

	"shoal/internal/storage"
	"shoal/internal/system/memory"
)

// MendStore does what Run does once a node has stopped for damage to its store.
func MendStore(ctx context.Context, config Config) error {
	config, err := config.withDefaults()
	if err != nil {
		return err
	}
	return mend(ctx, config, storage.ErrDamaged)
}

// Memory returns the node's budget.
func (n *Node) Memory() *memory.Budget { return n.config.memory }
