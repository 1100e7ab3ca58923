package node

import (
	"context"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
)

const (
	threadsInterval = time.Second
	// oneThreadMillis is the CPU in a second up to which one thread seldom keeps a request waiting.
	oneThreadMillis = 300
)

// tuneThreads runs a node on one thread while it only hands light traffic to its hubs. It then syncs
// nothing, and waking further threads would be a third of its work.
func (n *Node) tuneThreads(ctx context.Context) {
	defer cpu.UseOneThread(false)
	for wait.Tick(ctx, threadsInterval) {
		load := n.balancer.Load()
		cpu.UseOneThread(n.router.Forwards() && load.Replicas == 0 && !n.meta.View().Keepers.Contains(n.ID()) && load.CPUMillisPerSecond < oneThreadMillis)
	}
}
