package node

import (
	"context"
	"math"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
)

const statusTimeout = time.Second

func (n *Node) addMetrics() {
	gauge := n.monitor.Gauge
	gauge("shoal_sql_connections", "Open SQL connections.", func() float64 { return float64(n.sqlServer.Connections()) })
	gauge("shoal_peer_connections", "Open connections to other nodes.", func() float64 { return float64(n.transport.Connections()) })
	gauge("shoal_clock_stamp", "The highest value read from the cluster clock.", func() float64 { return float64(n.clock.Reached()) })
	gauge("shoal_clock_round_seconds", "The least time between rounds of the clock, which grows with the load.", func() float64 { return n.clock.Tempo().Round().Seconds() })
	gauge("shoal_wall_clock_offset_seconds", "This machine's wall clock minus cluster time.", func() float64 {
		if now := n.clock.Wall(); now != 0 {
			return float64(n.config.wallClock()().UnixMicro()-now) / 1e6
		}
		return math.NaN()
	})
	gauge("shoal_replicas", "Replicas on this node.", func() float64 { return float64(n.balancer.Load().Replicas) })
	gauge("shoal_leaders", "Ranges that this node leads.", func() float64 { return float64(n.balancer.Load().Leaders) })
	gauge("shoal_followed_ranges", "Hot ranges of which this node keeps a copy.", func() float64 { return float64(len(n.readReplicas.Copies())) })
	gauge("shoal_lead_seconds", "The longest lead among the ranges that this node leads.", func() float64 { return longestLead(n.status()).Seconds() })
	gauge("shoal_sensors", "Sensors in this node's replicas.", func() float64 { return float64(n.balancer.Load().Sensors) })
	gauge("shoal_index_bytes", "The memory that indexes of busy sensors take.", func() float64 { return float64(n.store.Indexes().Bytes()) })
	gauge("shoal_disk_bytes", "The size of this node's data, without its log.", func() float64 { return float64(n.store.DiskBytes() + n.segments.Bytes()) })
	gauge("shoal_overdue_bytes", "The memory that readings take only because they are not yet sealed.", func() float64 { return float64(n.segments.Backlog().Overdue) })
	gauge("shoal_ranges_behind_sealing", "This node's replicas whose backlogs wait for a seal.", func() float64 { return float64(len(n.segments.Backlog().Behind)) })
	gauge("shoal_unmigrated_ranges", "This node's replicas that still have history in the format of 0.3.0.", func() float64 { return float64(n.segments.Backlog().Unmigrated) })
	n.addMemoryMetrics()
	n.segments.AddMetrics(n.monitor)
	gauge("shoal_disk_full", "1 while this node's disk has no room for new data.", func() float64 {
		if n.ownShortage().Disk {
			return 1
		}
		return 0
	})
	gauge("shoal_log_memory_bytes", "Raft entries held in memory.", func() float64 { return float64(n.status().LogBytes) })
	gauge("shoal_ranges_lacking_voters", "Ranges without three working voters on separate machines and zones that this node leads, or holds with no leader.", func() float64 { return float64(rangesLackingVoters(n.status(), n.nodes())) })
	gauge("shoal_ranges_unavailable", "Ranges on this node that have no leader or no majority.", func() float64 { return float64(len(unavailableRanges(n.status()))) })
	gauge("shoal_certificate_expiry_seconds", "The time until this node's first certificate expires.", func() float64 { return n.certificateLife().Seconds() })
	gauge("shoal_disk_free_bytes", "Free space on the disk of this node's data folder.", func() float64 {
		usage, err := n.folder.fs.GetDiskUsage(n.folder.dir)
		if err != nil {
			return math.NaN()
		}
		return float64(usage.AvailBytes)
	})

	counter := func(name, help string, read func() uint64) {
		n.monitor.Counter(name, help, func() float64 { return float64(read()) })
	}
	for subsystem, kind := range map[string]transport.Kind{
		"clock": transport.ClockKinds, "raft": transport.ReplicaKinds, "router": transport.RouterKinds,
		"balancer": transport.BalanceKinds, "meta": transport.MetaKinds, "gossip": transport.GossipKinds,
	} {
		counter("shoal_sent_"+subsystem+"_messages_total", "Messages sent to other nodes.", func() uint64 { return n.transport.Sent(kind) })
	}
	counter("shoal_sent_batches_total", "Writes to sockets that carried those messages.", n.transport.Writes)
	counter("shoal_clock_rounds_total", "Rounds in which this node read the clock.", func() uint64 { return n.clock.Stats().Rounds })
	counter("shoal_clock_pushes_total", "Rounds that had to be followed by a push.", func() uint64 { return n.clock.Stats().Pushes })
	counter("shoal_clock_reads_total", "Reads of the clock that those rounds served.", func() uint64 { return n.clock.Stats().Reads })
	n.monitor.Counter("shoal_clock_wait_seconds_total", "The time that those reads took.", func() float64 { return n.clock.Stats().Waited.Seconds() })
	counter("shoal_elections_total", "Elections that this node has won.", func() uint64 { return n.status().Elections })
	counter("shoal_false_alarms_total", "Suspected peers that turned out to be alive.", func() uint64 { return n.status().FalseAlarms })
	counter("shoal_read_waits_total", "Reads that found their stamp not yet closed.", func() uint64 { return n.status().Waits + n.readReplicas.Stats().Waits })
	counter("shoal_postponements_total", "Times that late writes gave way to readers.", func() uint64 { return n.host.Postponements() })
	counter("shoal_follower_snapshots_total", "Copies of hot ranges that this node has loaded.", func() uint64 { return n.readReplicas.Stats().Snapshots })
	counter("shoal_follower_switches_total", "Times that a copy went on from another feeder.", func() uint64 { return n.readReplicas.Stats().Switches })
	counter("shoal_rejected_readings_total", "Readings that were kept in rejected readings, by any protocol.", func() uint64 { return n.router.RejectedReadings() })
	counter("shoal_router_reads_total", "Reads of ranges.", func() uint64 { return n.router.Stats().Reads })
	counter("shoal_router_nodes_total", "Nodes that those reads asked.", func() uint64 { return n.router.Stats().Nodes })
	counter("shoal_router_requests_total", "Requests to read or write sent to other nodes.", func() uint64 { return n.router.Stats().Requests })
	counter("shoal_router_hedges_total", "Late requests also sent to another replica.", func() uint64 { return n.router.Stats().Hedges })
	counter("shoal_router_retries_total", "Requests that repeated a failed one.", func() uint64 { return n.router.Stats().Retries })
	counter("shoal_router_probes_total", "Checks on nodes that were quiet.", func() uint64 { return n.router.Stats().Probes })
	counter("shoal_router_denied_total", "Retries, hedges and probes put off for lack of budget.", func() uint64 { return n.router.Stats().Denied })
	counter("shoal_router_forwarded_total", "Reads and writes handed to a server.", func() uint64 { return n.router.Stats().Forwarded })
	counter("shoal_router_routed_total", "Reads and writes taken to replicas, for this node or as a server.", func() uint64 { return n.router.Stats().Routed })
	counter("shoal_router_stalls_total", "Requests that a node left without a sign of life.", func() uint64 { return n.router.Stats().Stalls })
	counter("shoal_router_shed_total", "Requests refused because this node was overloaded.", func() uint64 { return n.router.Stats().Shed })
	counter("shoal_router_unfinished_total", "Commits whose intents were left for others to settle.", func() uint64 { return n.router.Stats().Unfinished })
}

func longestLead(status replica.Status) (longest time.Duration) {
	for _, r := range status.Ranges {
		longest = max(longest, r.Lead)
	}
	return longest
}

func (n *Node) addMemoryMetrics() {
	gauge, usage := n.monitor.Gauge, n.config.memory.Usage
	gauge("shoal_memory_limit_bytes", "This node's memory budget.", func() float64 { return float64(usage().Limit) })
	gauge("shoal_memory_data_bytes", "The part of it that sensors and logs take. At half, new sensors are refused.", func() float64 { return float64(usage().Data) })
	gauge("shoal_memory_cache_bytes", "The part that caches take.", func() float64 { return float64(usage().Caches) })
	gauge("shoal_memory_work_bytes", "The part that statements, posts and queues have reserved.", func() (sum float64) {
		for _, bytes := range usage().Work {
			sum += float64(bytes)
		}
		return sum
	})
	n.monitor.Counter("shoal_memory_refusals_total", "Reservations of memory that were refused.", func() float64 { return float64(usage().Refusals) })
}

// status is zero once the host has stopped.
func (n *Node) status() replica.Status {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, _ := n.host.Status(ctx)
	return status
}
