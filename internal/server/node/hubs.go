package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/router/choose/roles"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// hubInterval is how often a node looks at which hubs it should use.
const hubInterval = time.Second

// hubChooser shows a roles.Planner the cluster, and tells the node's router, clock and read replicas of its plan.
type hubChooser struct {
	node    *Node
	planner roles.Planner
	started time.Time
	// size counts the nodes of a View that are staying.
	counted *meta.View
	size    int
	// plan is the newest. Any goroutine may read it.
	plan atomic.Pointer[roles.Plan]
}

// newHubChooser makes its first choice at once. Otherwise each node of a crowd that is starting
// would send its first round to the keepers.
func (n *Node) newHubChooser() *hubChooser {
	h := &hubChooser{node: n, planner: roles.Planner{Self: n.ID(), StandingCopies: n.config.StandingCopies, LeastShares: n.config.StandingShares}, started: time.Now()}
	h.choose()
	return h
}

func (h *hubChooser) run(ctx context.Context) {
	for wait.Tick(ctx, hubInterval) {
		h.choose()
	}
}

func (h *hubChooser) choose() {
	n := h.node
	live, view, stats := n.gossip.Live(), n.meta.View(), n.router.Stats()
	if view != h.counted {
		h.counted, h.size = view, 0
		for i := range view.Nodes {
			if view.Nodes[i].State == meta.Active && !view.Nodes[i].Displaced {
				h.size++
			}
		}
	}
	plan := h.planner.Plan(time.Since(h.started), roles.Cluster{
		Live: live, Size: h.size, Listed: len(view.Nodes), Slow: n.gossip.Slow(), Keepers: view.Keepers, Load: n.gossip.Load,
		Node: func(id topology.NodeID) topology.Node {
			node, _ := view.Node(id)
			return node.Node
		},
	}, roles.Traffic{Own: stats.Own, Routed: stats.Routed, Reads: stats.RoutedReads, Work: stats.LocalWork, Cores: h.coresInUse(), Loaded: n.readReplicas.Stats().Snapshots, Room: n.memoryForCopies().Room()})
	if plan.Hubs != nil && h.size <= roles.CrowdLimit && !n.router.Reaches(plan.Hubs...) {
		// Gossip may think them up, but this node does better alone.
		plan = plan.Alone()
	}
	h.plan.Store(&plan)
	n.router.UseHubs(plan.Hubs)
	n.router.SetLarge(plan.Large)
	n.clock.UseRelays(plan.Relays)
	if h.size > roles.CrowdLimit {
		n.meta.UseHub(h.firstHub())
	} else {
		n.meta.UseHub(0)
	}
	for _, id := range plan.Links() {
		n.router.KeepLink(id)
	}
	n.useStanding(plan.Standing, view, live)
}

// firstHub returns the node's best hub that is thought to be up, or 0.
func (h *hubChooser) firstHub() topology.NodeID {
	for _, id := range h.plan.Load().Hubs {
		if h.node.router.Reaches(id) {
			return id
		}
	}
	return 0
}

// coresInUse counts the kernel's work on packets too, if no other node could be its cause.
func (h *hubChooser) coresInUse() float64 {
	load := h.node.balancer.Load()
	if cores := runtime.GOMAXPROCS(0); cores >= runtime.NumCPU() {
		return load.MachineBusy * float64(cores)
	}
	return load.CPUMillisPerSecond / 1000
}

// addTo adds to a load what the other nodes need in order to count hubs.
func (h *hubChooser) addTo(load backend.NodeLoad) backend.NodeLoad {
	plan := h.plan.Load()
	load.RoutingMillisPerSecond, load.HubSizes, load.Hub = plan.RoutingMillisPerSecond, plan.Sizes, plan.IsHub || plan.IsRelay
	load.Slow = plan.Slow
	if plan.Standing != nil {
		load.Standing = plan.Standing.Own
	}
	return load
}

// beat returns the time between two batches of statements. A node with hubs has no round of
// the clock to wait for.
func (n *Node) beat() time.Duration {
	if n.router.Forwards() {
		return 0
	}
	return n.clock.Pace()
}
