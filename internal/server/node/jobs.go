package node

import (
	"fmt"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/leases"
	"shoal/internal/control/retention"
	"shoal/internal/control/segments"
	"shoal/internal/control/sweep"
	"shoal/internal/control/upkeep"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/rollup/freezing"
	"shoal/internal/system/memory"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// registerJobs lists the node's background jobs.
func (n *Node) registerJobs() *upkeep.Runner {
	rollups := freezing.Config{
		Node: n.ID(), Host: n.host, Router: n.router, Meta: n.meta, Members: n.gossip.Members, CPU: n.config.scheduler, Log: n.log,
		IsElected: n.leadsMeta, Freed: n.expirer.Freed, Memory: &memory.Owner{Budget: n.config.memory},
	}
	deleted := &sweep.Deleted{Node: n.ID(), Host: n.host, Router: n.router, CPU: n.config.scheduler, Kept: n.keptSnapshots}
	dropped := &sweep.Dropped{Node: n.ID(), Host: n.host, Router: n.router, Meta: n.meta, Cluster: n.balancer, Kept: n.keptSnapshots}
	holds := &leases.Holds{Node: n.ID(), Meta: n.meta, Oldest: func() (backend.Snapshot, time.Duration) {
		held := n.engine.OldestSnapshot(time.Now())
		return held.Snapshot, held.Age
	}}

	jobs := &upkeep.Runner{Log: n.log, IsElected: n.leadsMeta}
	jobs.Register(n.expirer.Job())
	jobs.Register(n.tempoJob())
	jobs.Register(deleted.Job())
	jobs.Register(dropped.Job())
	jobs.Register(sweep.Strays{Host: n.host, Meta: n.meta}.Job())
	jobs.Register(sweep.Abandoned(n.ID(), n.host, n.router))
	jobs.Register(sweep.Verdicts(n.meta, n.metaStore, n.router))
	jobs.Register(holds.Job())
	jobs.Register(n.dealRoles())
	jobs.Register(n.newReaper().Job())
	jobs.Register(segments.FollowArchiveSetting(n.meta))
	jobs.Register(n.eraseColumns())
	n.registerFeedJobs(jobs)
	n.registerRefreshing(jobs)
	jobs.Register(freezing.Mend(rollups))
	freeze := jobs.Register(freezing.Freeze(rollups))
	n.monitor.Gauge("shoal_rollup_delay_seconds", "For how long this node has been trying to freeze roll-ups, whose tables' expired readings stay on disk meanwhile.", func() float64 {
		return freeze.Delay().Truncate(time.Second).Seconds()
	})
	return jobs
}

// stalledJob is cut short, since gossip carries it.
func (n *Node) stalledJob(jobs *upkeep.Runner) string {
	if n.meta.Catalog().ClusterVersion < version.V8 {
		return ""
	}
	return fmt.Sprintf("%.300s", jobs.Stalled())
}

func (n *Node) newExpirer() *retention.Expirer {
	expirer := retention.NewExpirer(retention.Config{
		Node: n.ID(), Host: n.host, Store: n.store, Router: n.router, Meta: n.meta, Members: n.gossip.Members,
		IsElected: n.leadsMeta, Kept: n.keptSnapshots, Disk: n.freeDisk,
	})
	if err := expirer.LoadWhole(n.folder.fs, n.folder.path(frozenName)); err != nil {
		n.log.Warn("cannot read how far this node has the frozen buckets of roll-ups, and will find that out again", "error", err)
	}
	return expirer
}

func (n *Node) newReaper() *leases.Reaper {
	return &leases.Reaper{Meta: n.meta, Snapshot: n.router.Snapshot, IsElected: n.leadsMeta, Settle: n.engine.Settle, PendingLease: commit.PendingLease}
}

// keptSnapshots returns for how long this node keeps snapshots readable.
func (n *Node) keptSnapshots() time.Duration {
	kept, _ := leases.Kept(n.meta, n.config.memory)
	return kept
}

func (n *Node) eraseColumns() upkeep.Job {
	eraser := n.engine.Eraser()
	eraser.Nodes = func() map[topology.NodeID]backend.NodeLoad {
		loads := map[topology.NodeID]backend.NodeLoad{}
		for _, member := range n.gossip.Members() {
			if member.IsUp() {
				loads[member.ID] = member.NodeLoad
			}
		}
		return loads
	}
	return upkeep.Job{Round: eraser.Run, Every: upkeep.Period, On: upkeep.Elected, Failure: "erasing the values of dropped columns is put off"}
}
