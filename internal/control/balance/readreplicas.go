package balance

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/control/balance/policy"
	"shoal/internal/replication/replica"
	"shoal/internal/router/rangeload"
	"shoal/internal/values/topology"
)

const (
	// A range may have hundreds of read replicas, so each reports less often than a replica, and with fewer samples.
	copyReportInterval = 3 * tick
	copySamples        = 4
	// A standing copy counts as a read replica only from followingReads a second, or no range would ever count as cool.
	followingReads = 100
	// readReplicaEventInterval bounds how often a range records who has begun or ceased to follow it.
	readReplicaEventInterval = 2 * time.Second
)

// measureCopiesLocked adds the node's read replica copies to held and to reports, and returns their work. That of standing
// copies is left out: it is what a server is for, and would send a server's voters away only for their size to bring them back.
func (b *Balancer) measureCopiesLocked(held map[topology.RangeID]*replicaUsage, reports map[topology.NodeID][]byte,
	next func(replica.RangeStatus) (*replicaUsage, rangeload.Usage)) (work float64) {
	for _, local := range b.Copies() {
		if held[local.Range.ID] != nil {
			continue
		}
		measured, used := next(replica.RangeStatus{Range: local.Range, Data: local.Data})
		held[local.Range.ID] = measured
		queries, stands := measured.queries.value, b.Stands(local.Range)
		if !stands {
			work += measured.read.value + measured.write.value
		}
		measured.follows = !stands || queries >= followingReads || measured.follows && queries >= followingReads/4
		if leader := local.Leader(); leader != 0 && b.now() >= measured.nextReport && (measured.follows || queries > 0) {
			measured.nextReport = (b.now() + copyReportInterval).Truncate(copyReportInterval)
			used.Reads = used.Reads[:min(len(used.Reads), copySamples)]
			reports[leader] = appendReport(reports[leader], local.Range, measured, used, measured.follows)
		}
	}
	return work
}

// recordReadReplicas puts changes to a led range's read replicas among the events.
func (b *Balancer) recordReadReplicas(now time.Duration, r *ledRange) {
	current := r.state.ReadReplicas
	if now < r.nextReadReplicaEvent || slices.Equal(current, r.recordedReadReplicas) {
		return
	}
	missingFrom := func(nodes, among []topology.NodeID) []topology.NodeID {
		return slices.DeleteFunc(slices.Clone(among), func(node topology.NodeID) bool { return slices.Contains(nodes, node) })
	}
	if added := missingFrom(r.recordedReadReplicas, current); len(added) > 0 {
		b.record(policy.AddReadReplica, r.state.Range, fmt.Sprintf("load: %s kept asking for the range, which now has %d read replicas", nameNodes(added), len(current)))
	}
	if dropped := missingFrom(current, r.recordedReadReplicas); len(dropped) > 0 {
		b.record(policy.DropReadReplica, r.state.Range, fmt.Sprintf("cooled: %s stopped following the range, which now has %d read replicas", nameNodes(dropped), len(current)))
	}
	r.recordedReadReplicas, r.nextReadReplicaEvent = current, now+readReplicaEventInterval
}

func nameNodes(nodes []topology.NodeID) string {
	const mostNamed = 8
	if len(nodes) > mostNamed {
		return fmt.Sprintf("%d nodes", len(nodes))
	}
	return fmt.Sprintf("nodes %v", nodes)
}

// standingCopy returns the node's standing copy of a range, or nil.
func (b *Balancer) standingCopy(id topology.RangeID) *replica.Local {
	for _, local := range b.Copies() {
		if local.Range.ID == id && b.Stands(local.Range) {
			return local
		}
	}
	return nil
}
