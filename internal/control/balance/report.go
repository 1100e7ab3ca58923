package balance

import (
	"maps"
	"slices"
	"time"

	"shoal/internal/control/balance/policy"
	"shoal/internal/network/transport"
	"shoal/internal/router/rangeload"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// reportLife is how long a replica's report counts without another.
	reportLife = idleTick + tick
	// keptSamples bounds a leader's samples of each kind. Newer ones push out older.
	keptSamples = 256
)

// rangeUsage is what a range's replicas have told its leader.
type rangeUsage struct {
	reports       map[topology.NodeID]report
	reads, writes []rangeload.Sample
	// These are sums over the replicas.
	queriesPerSecond, readingsPerSecond float64
}

type report struct {
	receivedAt              time.Duration
	span                    keys.Span
	readReplica             bool
	read, queries, readings float64
}

func appendReport(dst []byte, r *topology.Range, local *replicaUsage, used rangeload.Usage, readReplica bool) []byte {
	dst = wire.AppendBool(keys.AppendSpan(wire.AppendUint(dst, r.ID), r.Span), readReplica)
	dst = wire.AppendFloat(dst, local.read.value)
	dst = wire.AppendFloat(dst, local.queries.value)
	dst = wire.AppendFloat(dst, local.readings.value)
	if local.read.value+local.write.value < policy.LeastSampledLoad {
		used = rangeload.Usage{}
	}
	for _, samples := range [][]rangeload.Sample{used.Reads, used.Writes} {
		dst = wire.AppendUint(dst, len(samples))
		for _, sample := range samples {
			dst = keys.AppendSpan(keys.AppendSpan(dst, sample.Served), sample.Whole)
		}
	}
	return dst
}

func readSamples(in *wire.Reader) []rangeload.Sample {
	samples := make([]rangeload.Sample, in.Count())
	for i := range samples {
		samples[i] = rangeload.Sample{Served: keys.ReadSpan(in), Whole: keys.ReadSpan(in)}
	}
	return samples
}

// receiveReports takes in one node's reports. It leaves the connection's reader at
// once, which must not wait for the lock.
func (b *Balancer) receiveReports(message transport.Message) {
	select {
	case b.inbox <- receivedReports{message.From, slices.Clone(message.Payload)}:
	default: // The next tick brings newer ones.
	}
}

type receivedReports struct {
	from    topology.NodeID
	payload []byte
}

// readReportsLocked applies the reports that came since the last tick.
func (b *Balancer) readReportsLocked(now time.Duration) {
	for range len(b.inbox) {
		received := <-b.inbox
		for in := wire.NewReader(received.payload); in.Len() > 0; {
			id := topology.RangeID(in.Uint())
			newest := report{receivedAt: now, span: keys.ReadSpan(&in), readReplica: in.Bool(), read: in.Float(), queries: in.Float(), readings: in.Float()}
			reads, writes := readSamples(&in), readSamples(&in)
			if r := b.led[id]; r != nil && in.Err() == nil {
				r.usage.add(received.from, newest, reads, writes)
			}
		}
	}
}

func (u *rangeUsage) add(from topology.NodeID, newest report, reads, writes []rangeload.Sample) {
	if u.reports == nil {
		u.reports = map[topology.NodeID]report{}
	}
	u.reports[from] = newest
	u.reads = append(u.reads[max(0, len(u.reads)+len(reads)-max(keptSamples, len(reads))):], reads...)
	u.writes = append(u.writes[max(0, len(u.writes)+len(writes)-max(keptSamples, len(writes))):], writes...)
}

// fill sums the reports into r, leaving out what is old or from before a split.
func (u *rangeUsage) fill(now time.Duration, r *policy.Range, keepSamples bool) {
	maps.DeleteFunc(u.reports, func(_ topology.NodeID, old report) bool {
		return now-old.receivedAt > reportLife || old.span != r.Span
	})
	if len(u.reports) == 0 && !keepSamples {
		u.reads, u.writes = nil, nil
	}
	u.queriesPerSecond, u.readingsPerSecond = 0, 0
	for node, each := range u.reports {
		if _, member := r.ReplicaOn(node); each.readReplica && !member {
			r.ReadReplicas = append(r.ReadReplicas, node)
		}
		r.ReadLoad += each.read
		u.queriesPerSecond += each.queries
		u.readingsPerSecond += each.readings
	}
	slices.Sort(r.ReadReplicas)
	outside := func(sample rangeload.Sample) bool { return !r.Span.Overlaps(sample.Served) }
	u.reads, u.writes = slices.DeleteFunc(u.reads, outside), slices.DeleteFunc(u.writes, outside)
	r.Reads, r.Writes = u.reads, u.writes
}

// totalLoad is the range's CPU on all its replicas and read replicas, in milliseconds a second.
func (r *ledRange) totalLoad() float64 {
	return r.state.ReadLoad + r.state.WriteLoad*float64(len(r.state.Replicas)+len(r.state.ReadReplicas))
}
