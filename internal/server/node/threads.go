package node

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
)

const (
	threadsInterval = time.Second
	// oneThreadMillis is the CPU in a second up to which one thread seldom keeps a request waiting.
	oneThreadMillis = 300
	// probedMillis is that from which fewer threads save more than it costs to look for queues.
	probedMillis = 100
	// heldShare is the stolen time from which all threads more than halve a machine's slow queries, for a twentieth more CPU.
	heldShare = 0.05
)

// tuneThreads runs a node on as few threads as keep its queues short. One that only hands light traffic to its servers
// syncs nothing, and needs no second thread.
func (n *Node) tuneThreads(ctx context.Context) {
	defer cpu.LimitThreads(0)
	onlyForwards := func() bool {
		load := n.balancer.Load()
		return n.router.Forwards() && load.Replicas == 0 && !n.meta.View().Keepers.Contains(n.ID()) && load.CPUMillisPerSecond < oneThreadMillis
	}
	busy := func() bool { return n.balancer.Load().CPUMillisPerSecond >= probedMillis && !onlyForwards() }
	held := func() bool { return isHeldByHost(n.balancer.Load()) }
	for wait.Tick(ctx, threadsInterval) {
		n.config.scheduler.KeepThreadsFew(ctx, busy, held)
		if onlyForwards() {
			cpu.LimitThreads(1)
		} else {
			cpu.LimitThreads(0)
		}
	}
}

// isHeldByHost reports whether a node has a virtual machine to itself whose host keeps its cores waiting.
func isHeldByHost(load backend.NodeLoad) bool {
	return load.MachineStolen >= heldShare && load.MachineCores <= load.Cores
}
