package balance

import (
	"maps"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/monitor"
	"shoal/internal/values/topology"
)

const (
	// A step of traffic grows by a HeatStep for every nodesPerStep, so that the whole cluster's history stays small.
	nodesPerStep = 64
	// About outageWitnesses nodes record an outage. It has ended after outageCalm without a refusal.
	outageWitnesses, outageCalm = 8, 3 * monitor.Window
)

// trafficHistory is what this node's clients have lately got, oldest first.
type trafficHistory struct {
	steps []backend.Traffic
	// refusedAt is when a statement last found no majority, or zero once that is over.
	refusedAt time.Time
}

// record returns an event if an outage has begun or ended.
func (h *trafficHistory) record(wall time.Time, self topology.NodeID, nodes int, recent monitor.Recent) []backend.Event {
	if wall.UnixMicro() == 0 {
		return nil
	}
	at := wall.Truncate(backend.HeatStep * time.Duration(1+nodes/nodesPerStep))
	if len(h.steps) == 0 || at.After(h.steps[len(h.steps)-1].At) {
		h.steps = append(slices.DeleteFunc(h.steps, func(t backend.Traffic) bool { return at.Sub(t.At) > heatLife }), backend.Traffic{At: at})
	}
	step := &h.steps[len(h.steps)-1]
	step.QueriesPerSecond, step.ReadingsPerSecond = recent.StatementsPerSecond, recent.ReadingsPerSecond
	step.ErrorsPerSecond, step.P99Millis = max(step.ErrorsPerSecond, recent.ErrorsPerSecond), max(step.P99Millis, 1000*recent.P99.Seconds())

	switch refusing := !h.refusedAt.IsZero(); {
	case int(self)%(1+nodes/(outageWitnesses+1)) != 0:
	case recent.Outage != "":
		if h.refusedAt = wall; !refusing {
			return []backend.Event{{Kind: "refusing", Node: self, Reason: recent.Outage}}
		}
	case refusing && wall.Sub(h.refusedAt) > outageCalm:
		ended := backend.Event{At: h.refusedAt.UTC(), Kind: "serving", Node: self, Reason: "statements are no longer refused for want of a majority"}
		h.refusedAt = time.Time{}
		return []backend.Event{ended}
	}
	return nil
}

// since leaves out the step that is under way, and has the one in which the time falls.
func (h *trafficHistory) since(at time.Time) []backend.Traffic {
	ended := h.steps[:max(len(h.steps)-1, 0)]
	first, _ := slices.BinarySearchFunc(ended, at, func(t backend.Traffic, at time.Time) int { return t.At.Compare(at) })
	return slices.Clone(ended[max(first-1, 0):])
}

// sumTraffic adds up the nodes' steps.
func sumTraffic(all []backend.Traffic) []backend.Traffic {
	sums := map[int64]backend.Traffic{}
	for _, t := range all {
		sum := sums[t.At.Unix()]
		sums[t.At.Unix()] = backend.Traffic{
			At: t.At, QueriesPerSecond: sum.QueriesPerSecond + t.QueriesPerSecond, ErrorsPerSecond: sum.ErrorsPerSecond + t.ErrorsPerSecond,
			ReadingsPerSecond: sum.ReadingsPerSecond + t.ReadingsPerSecond, P99Millis: max(sum.P99Millis, t.P99Millis),
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b backend.Traffic) int { return a.At.Compare(b.At) })
}
