package node

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
	"shoal/internal/control/leases"
	"shoal/internal/control/meta"
	"shoal/internal/replication/replica"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

const (
	// A node looks at its place in the cluster this often, and at every change of the
	// View. The meta range's leader also watches the keepers, more often.
	upkeepInterval  = 2 * time.Second
	stewardInterval = 200 * time.Millisecond
	// Measuring the distance to its peers takes a system call for each.
	distanceInterval = 10 * time.Second
)

func (n *Node) startUpkeep(isNew bool, role *roleKeeper) {
	n.background(context.Background(), n.meta.Run, n.followView, role.run, n.listRanges)
	var farthest, measureAt time.Duration
	jobs := n.registerJobs()
	load := func() backend.NodeLoad {
		if now := wait.Uptime(); now >= measureAt {
			farthest, measureAt = n.transport.Farthest(), now+min(now, distanceInterval)
		}
		load := role.addTo(n.load(farthest))
		load.Stalled = n.stalledJob(jobs)
		return load
	}
	// A node that has failed goes quiet, so that the others take over its work.
	n.background(n.healthy, n.balancer.Run, n.segments.Run, jobs.Run, n.warmRows, n.watchCertificate, n.awaitRebuilt, func(ctx context.Context) { n.gossip.Run(ctx, load) })
	n.background(n.healthy, func(ctx context.Context) {
		if err := n.introduce(ctx, isNew); err != nil {
			n.fail(err)
		}
	})
}

func (n *Node) load(farthest time.Duration) backend.NodeLoad {
	load := n.balancer.Load()
	load.Cores, load.FarthestPeerMillis = cpu.Cores(), farthest.Seconds()*1000
	if n.meta.Catalog().ClusterVersion >= version.V7 {
		load.Awaits = n.knownWaits()[n.ID()]
	}
	lacks := n.ownShortage()
	load.MemoryFull, load.DiskFull = lacks.Memory, lacks.Disk
	if lacks.Memory {
		load.Room.Sensors = sensorRoom(n.config.memory.Usage())
	}
	if lacks.Disk {
		load.Room = load.Room.WithFullDisk(n.lendable())
	}
	return load
}

// followView keeps the node's parts in step with what the meta range says.
func (n *Node) followView(ctx context.Context) {
	var settings replica.Settings
	var deaths deathWatch
	var finalized bool
	for {
		view, changed := n.meta.Watch()
		wanted := replica.DefaultSettings()
		_, wanted.Held = leases.Kept(n.meta, n.config.memory)
		wanted.Lead = view.Catalog.Settings.Lead
		if wanted != settings {
			settings = wanted
			n.host.Configure(settings)
		}
		if !finalized && view.Catalog.ClusterVersion >= version.V7 {
			finalized = true
			n.host.Finalize()
		}
		n.checkMembership(ctx, view)
		pause := upkeepInterval
		if n.leads(topology.MetaRange) {
			n.reportDeaths(ctx, &deaths)
			n.tendKeepers(ctx)
			pause = gossip.ListPause(len(view.Nodes), stewardInterval)
		} else {
			deaths = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-n.metaLeadership:
		case <-time.After(wait.UntilTick(pause)):
		}
	}
}

func (n *Node) checkMembership(ctx context.Context, view *meta.View) {
	recorded, known := view.Node(n.ID())
	switch actual, outdated := n.description().AsOf(view.Catalog.ClusterVersion), version.Own().CheckCluster(view.Catalog.ClusterVersion); {
	case recorded.State == meta.Removed || view.Disowns(n.ID(), n.identity.Folder, n.identity.Era):
		n.fail(ErrRemoved)
	case outdated != nil:
		n.fail(outdated)
	case !known:
	case recorded.Folder != "" && recorded.Folder != n.identity.Folder:
		n.fail(ErrIDTaken)
	case recorded.Node != actual.Node || recorded.Key() != actual.Key() || recorded.Displaced:
		if err := n.checkFormerAddress(ctx); err != nil {
			n.fail(err)
		} else if err := n.meta.Register(ctx, actual); err != nil {
			n.log.Warn("cannot record this node's new addresses, release or key yet", "error", err)
		}
	}
}

// keeperLostAfter is how long a keeper is suspect before it is replaced. That moves no data, so it need not
// outlast a restart. With a bare majority, every read waits for the slowest keeper.
const keeperLostAfter = 2 * time.Second

func (n *Node) tendKeepers(ctx context.Context) {
	var nodes []backend.NodeStatus
	for _, member := range n.gossip.Members() {
		// A node that has joined may not have started yet.
		if member.State == backend.NodeLive && member.LoadAge == gossip.Unheard {
			member.State = backend.NodeSuspect
		}
		if member.State == backend.NodeSuspect && member.DownFor > keeperLostAfter {
			member.State = backend.NodeDead
		}
		nodes = append(nodes, member.NodeStatus)
	}
	if err := n.meta.TendKeepers(ctx, nodes); err != nil && ctx.Err() == nil {
		n.log.Warn("cannot replace the clock's keepers yet", "error", err)
	}
}
