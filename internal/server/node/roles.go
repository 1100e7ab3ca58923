package node

import (
	"cmp"
	"context"
	"log/slog"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/router/choose/roles"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// A node looks at its place in the table every planInterval. The table is dealt every dealInterval.
const planInterval, dealInterval = time.Second, 2 * time.Second

// roleKeeper shows a roles.Planner the cluster, and tells the node's router, clock and read replicas of its plan.
type roleKeeper struct {
	node    *Node
	planner roles.Planner
	started time.Time
	// size counts the nodes of a View that are staying.
	counted *meta.View
	size    int
	// The node deals a table of its own while the cluster has none. It last did at dealtAt, for dealtFor.
	dealer   roles.Dealer
	dealt    *topology.Roles
	dealtAt  time.Duration
	dealtFor []topology.NodeID
	// state is the newest. Any goroutine may read it.
	state atomic.Pointer[roleState]
}

type roleState struct {
	roles.Plan
	// ready is the share of which the node has the copies, and wantedShares how many its memory calls for.
	ready        backend.Share
	wantedShares int
}

// newRoleKeeper makes its first plan at once. Otherwise each node of a crowd that is starting
// would send its first round to the keepers.
func (n *Node) newRoleKeeper() *roleKeeper {
	k := &roleKeeper{node: n, planner: roles.Planner{Self: n.ID()}, started: time.Now()}
	k.state.Store(new(roleState))
	k.plan()
	return k
}

func (k *roleKeeper) run(ctx context.Context) {
	for wait.Tick(ctx, planInterval) {
		k.plan()
	}
}

func (k *roleKeeper) plan() {
	n, now := k.node, time.Since(k.started)
	live, view, stats := n.gossip.Live(), n.meta.View(), n.router.Stats()
	if view != k.counted {
		k.counted, k.size = view, 0
		for i := range view.Nodes {
			if view.Nodes[i].State == meta.Active && !view.Nodes[i].Displaced {
				k.size++
			}
		}
	}
	last := k.state.Load()
	plan := k.planner.Plan(now, roles.Cluster{
		Table: k.table(now, view, live), Live: live, Size: k.size, Listed: len(view.Nodes), Keepers: view.Keepers, Load: n.gossip.Load,
		Node: func(id topology.NodeID) topology.Node {
			node, _ := view.Node(id)
			return node.Node
		},
	}, roles.Traffic{Own: stats.Own, Routed: stats.Routed, Work: stats.LocalWork, Cores: k.coresInUse(), Loaded: n.readReplicas.Stats().Snapshots})
	if k.size <= roles.CrowdLimit && slices.ContainsFunc(plan.Servers, func(order []topology.NodeID) bool { return !n.router.Reaches(order...) }) {
		// Gossip may think them up, but this node does better alone.
		plan = plan.Alone()
	}
	state := &roleState{Plan: plan}
	if place := n.useShare(plan, live); place != nil && !plan.Rests {
		progress := place.progress()
		state.ready, state.wantedShares = progress.Ready(plan.Own, last.ready), n.memoryForCopies().Shares(plan.Own.Of, progress)
	}
	k.state.Store(state)
	n.router.UseRoutes(plan.Routes)
	n.router.SetLarge(plan.Large)
	n.clock.UseRelays(plan.Relays, plan.SpareRelays...)
	if view.Catalog.ClusterVersion >= version.V7 {
		n.clock.UseSeat(plan.Seat)
	}
	if k.size > roles.CrowdLimit {
		n.meta.UseServer(k.homeServer())
	} else {
		n.meta.UseServer(0)
	}
	if plan.Servers == nil {
		for _, id := range slices.Concat(plan.Relays, plan.SpareRelays) {
			n.router.KeepLink(id)
		}
	}
}

// table returns the cluster's. Before cluster version 7 there is none, and all nodes work out about the same, without copies.
func (k *roleKeeper) table(now time.Duration, view *meta.View, live []topology.NodeID) *topology.Roles {
	if view.Roles != nil && len(view.Roles.Teams) > 0 {
		return view.Roles
	}
	if k.dealt == nil || !slices.Equal(live, k.dealtFor) || k.size > roles.DirectLimit && now-k.dealtAt >= upkeep.Period {
		k.dealt = k.dealer.Deal(now, roles.Facts{Nodes: k.node.stayingNodes(view)}, nil)
		k.dealtAt, k.dealtFor = now, live
	}
	return k.dealt
}

// stayingNodes leaves out those whose addresses others have taken.
func (n *Node) stayingNodes(view *meta.View) []backend.NodeStatus {
	return slices.DeleteFunc(n.nodes(), func(status backend.NodeStatus) bool {
		node, _ := view.Node(status.ID)
		return node.Displaced || node.State != meta.Active
	})
}

// dealRoles is the job that keeps the cluster's table.
func (n *Node) dealRoles() upkeep.Job {
	var dealer roles.Dealer
	var last *topology.Roles
	return upkeep.Job{Every: dealInterval, On: upkeep.Elected, Failure: "cannot publish the table of servers", Level: slog.LevelDebug, Round: func(ctx context.Context) error {
		view := n.meta.View()
		// A node that has just started, or was cut off, does not know who is up.
		if view.Catalog.ClusterVersion < version.V7 || view.Roles == nil && len(view.Nodes) <= roles.DirectLimit || n.gossip.WasCutOff(upkeep.Period) {
			return nil
		}
		former := cmp.Or(view.Roles, new(topology.Roles))
		if !reflect.DeepEqual(last, former) {
			// Another node has dealt since.
			dealer = roles.Dealer{Options: roles.Options{Copies: n.config.StandingCopies, LeastShares: n.config.StandingShares}}
		}
		cells := cellsOrNodes(n.nodes())
		facts := roles.Facts{
			Nodes: n.stayingNodes(view), Room: n.memoryForCopies().Room(),
			Cell: func(id topology.NodeID) int { return int(cells[id]) }, Ranges: func() []roles.Placed { return n.placeRanges(ctx, cells) },
		}
		if last = dealer.Deal(wait.Uptime(), facts, former); reflect.DeepEqual(last, former) {
			return nil
		}
		if len(last.Teams) > 0 {
			team := last.Teams[0]
			n.log.Info("deals the servers", "teams", len(last.Teams), "copies", last.Shares != nil, "shares", len(team.Servers), "each", len(team.Servers[0]), "relays", len(team.Relays))
		}
		return n.meta.SetRoles(ctx, last)
	}}
}

// cellsOrNodes counts each node as a cell in a cluster that has none.
func cellsOrNodes(nodes []backend.NodeStatus) map[topology.NodeID]policy.Cell {
	cells := policy.AssignCells(nodes)
	if cells == nil {
		cells = map[topology.NodeID]policy.Cell{}
		for i := range nodes {
			cells[nodes[i].ID] = policy.Cell(i)
		}
	}
	return cells
}

func (n *Node) placeRanges(ctx context.Context, cells map[topology.NodeID]policy.Cell) (placed []roles.Placed) {
	if n.directory.Refresh(ctx, keys.Span{Start: keys.Min, End: keys.Max}) != nil {
		return nil
	}
	for entry := range n.directory.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		placed = append(placed, roles.Placed{Start: entry.Span.Start, Cell: int(policy.MainCell(entry.Range, cells))})
	}
	return placed
}

// homeServer returns the node's best that is thought to be up, or 0.
func (k *roleKeeper) homeServer() topology.NodeID {
	for _, id := range k.state.Load().Home {
		if k.node.router.Reaches(id) {
			return id
		}
	}
	return 0
}

// coresInUse counts the kernel's work on packets too, if no other node could be its cause.
func (k *roleKeeper) coresInUse() float64 {
	load := k.node.balancer.Load()
	if cores := runtime.GOMAXPROCS(0); cores >= runtime.NumCPU() {
		return load.MachineBusy * float64(cores)
	}
	return load.CPUMillisPerSecond / 1000
}

// addTo adds to a load what the dealer and the other nodes need.
func (k *roleKeeper) addTo(load backend.NodeLoad) backend.NodeLoad {
	state := k.state.Load()
	load.RoutingMillisPerSecond, load.Hub, load.Slow = state.RoutingMillisPerSecond, state.IsServer || state.IsRelay, state.Slow
	load.Standing, load.HubSizes.Shares = state.ready, state.wantedShares
	return load
}

// beat returns the time between two batches of statements. A node with servers has no round of
// the clock to wait for.
func (n *Node) beat(holdsBack bool) time.Duration {
	if n.router.Forwards() {
		return 0
	}
	return n.clock.Pace(holdsBack)
}

func (n *Node) expectPost() {
	if n.router.Hurries() {
		n.clock.Hurry()
	}
}
