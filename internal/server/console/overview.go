package console

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/auth"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// eventsWait keeps the page live while the meta range has no replica that answers.
	eventsWait = time.Second
	// nodeUnheard is the state of a node that has not reported since this one started.
	nodeUnheard backend.NodeState = "unknown"
)

// Overview is everything on the page but the SQL box. Times are Unix seconds, and
// spans are positions in Spans.
type Overview struct {
	Now      float64 `json:"now"`
	HeatStep float64 `json:"heatStep"`
	// CompleteFrom is the time before which heat and traffic may lack the part of a node that has since gone or restarted.
	CompleteFrom float64      `json:"completeFrom"`
	Spans        []span       `json:"spans"`
	Heat         [][3]float64 `json:"heat"` // Time, span and load.
	Events       []event      `json:"events"`
	Nodes        []node       `json:"nodes"`
	Ranges       []int        `json:"ranges"`
	Weak         []weakRange  `json:"weak"`
	Devices      []hotDevice  `json:"devices"`
	// Traffic has the time, queries, errors and readings a second, and p99 in ms.
	Traffic [][5]float64 `json:"traffic"`
	// These tell an empty list from one that could not be had.
	RangesKnown bool `json:"rangesKnown"`
	EventsKnown bool `json:"eventsKnown"`
	// Limited says that the caller is limited to plants, and so is shown no ranges, heat or events.
	Limited bool `json:"limited"`
	// Admin says that the caller is shown other users' statements.
	Admin bool `json:"admin"`
	// Wait says which nodes wait for a missing one, and how to end that.
	Wait string `json:"wait"`
	// Problem says why a part is missing, if one is.
	Problem string `json:"problem"`

	positions map[keys.Span]int
}

// span has its keys in hexadecimal, which sorts as they do, and as users read them.
type span struct {
	Start      string `json:"start"`
	End        string `json:"end"`
	StartLabel string `json:"startLabel"`
	EndLabel   string `json:"endLabel"`
	// Path names the plant, line or device at which it starts.
	Path []string `json:"path"`
}

type event struct {
	At     float64          `json:"at"`
	Kind   string           `json:"kind"`
	Range  topology.RangeID `json:"range"`
	Node   topology.NodeID  `json:"node"`
	Span   int              `json:"span"`
	Reason string           `json:"reason"`
}

type node struct {
	ID      topology.NodeID   `json:"id"`
	Machine string            `json:"machine"`
	Zone    string            `json:"zone"`
	State   backend.NodeState `json:"state"`
	Load    backend.NodeLoad  `json:"load"`
	Problem string            `json:"problem"`
}

type weakRange struct {
	Range   topology.RangeID `json:"range"`
	Span    int              `json:"span"`
	Problem string           `json:"problem"`
	// Refusing says that the range answers nothing.
	Refusing bool `json:"refusing"`
}

type hotDevice struct {
	Path            []string `json:"path"`
	Name            string   `json:"name"`
	MillisPerSecond float64  `json:"millisPerSecond"`
}

func seconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

// Overview returns the cluster's state, and its heat and events from since on. A caller whom
// no current catalog has confirmed gets neither events nor the names of devices.
func (c *Console) Overview(ctx context.Context, caller auth.Identity, confirmed bool, since time.Time) *Overview {
	// A node that has not heard from the clock's keepers has only its own time.
	now := time.UnixMicro(cmp.Or(c.Schema.Now(), time.Now().UnixMicro()))
	o := &Overview{Now: seconds(now), HeatStep: backend.HeatStep.Seconds(), positions: map[keys.Span]int{}}
	o.Admin = caller.Role == catalog.AdminRole
	nodes, nodesErr := c.Admin.Nodes(ctx)
	o.Wait = backend.DescribeWait(nodes)
	for _, n := range nodes {
		// Gossip takes a node for live until it has had time to answer.
		if n.IsUp() && n.Cores == 0 && n.ID != c.Node {
			n.State = nodeUnheard
		}
		o.Nodes = append(o.Nodes, node{n.ID, n.Machine, n.Zone, n.State, n.NodeLoad, n.Problem()})
	}
	activity, answered := c.Observer.Activity(ctx, since)
	for _, device := range activity.Devices {
		if plant, _, _ := device.Device.Names(); confirmed && caller.Plants.Allows(plant) {
			o.Devices = append(o.Devices, hotDevice{pathOf(device.Device), device.Device.String(), device.CPUMillisPerSecond})
		}
	}
	for _, t := range activity.Traffic {
		o.Traffic = append(o.Traffic, [5]float64{seconds(t.At), t.QueriesPerSecond, t.ErrorsPerSecond, t.ReadingsPerSecond, t.P99Millis})
	}
	brief, cancel := context.WithTimeout(ctx, eventsWait)
	defer cancel()
	events, eventsErr := c.Admin.Events(brief, backend.ClusterEvents)
	o.CompleteFrom = min(o.Now, max(seconds(activity.RecordedFrom), lastLoss(nodes, answered, events)))
	if o.Limited = caller.Plants != nil; o.Limited {
		return o
	}
	ranges, rangesErr := c.Admin.Ranges(ctx)
	for _, r := range ranges {
		o.Ranges = append(o.Ranges, o.position(r.Range.Span))
	}
	for _, weak := range backend.WeakRanges(ranges, nodes) {
		o.Weak = append(o.Weak, weakRange{weak.Range.ID, o.position(weak.Range.Span), weak.Problem, weak.Refusing})
	}

	for _, cell := range activity.Heat {
		o.Heat = append(o.Heat, [3]float64{seconds(cell.At), float64(o.position(cell.Span)), math.Round(10*cell.CPUMillisPerSecond) / 10})
	}

	for _, e := range events {
		if confirmed && !e.At.Before(since) {
			o.Events = append(o.Events, event{seconds(e.At), e.Kind, e.Range, e.Node, o.position(e.Span), e.Reason})
		}
	}
	o.RangesKnown, o.EventsKnown = rangesErr == nil, confirmed && eventsErr == nil
	if err := errors.Join(nodesErr, rangesErr, eventsErr); err != nil {
		o.Problem = err.Error()
	}
	return o
}

// lastLoss returns when the last of the nodes that did not answer stopped serving, or infinity if one of them still may.
func lastLoss(nodes []backend.NodeStatus, answered int, events []backend.Event) (last float64) {
	died, lastNamed := map[topology.NodeID]float64{}, map[topology.NodeID]float64{}
	for _, e := range events {
		if lastNamed[e.Node] = seconds(e.At); e.Kind == backend.EventNodeDead {
			died[e.Node] = seconds(e.At)
		}
	}
	for _, n := range nodes {
		switch at, recorded := died[n.ID]; {
		case n.State == backend.NodeRemoved:
			last = max(last, lastNamed[n.ID])
		case n.State == backend.NodeDead && recorded:
			last = max(last, at)
		case n.State == backend.NodeDead || n.State == backend.NodeSuspect:
			return math.Inf(1)
		case n.Replicas > 0 || n.QueriesPerSecond+n.WritesPerSecond > 0:
			answered--
		}
	}
	// Gossip takes a while to miss a node.
	if answered < 0 {
		return math.Inf(1)
	}
	return last
}

func (o *Overview) position(s keys.Span) int {
	if _, listed := o.positions[s]; !listed {
		o.positions[s] = len(o.Spans)
		from, to := s.Start.String(), s.End.String()
		if s.End == keys.Min {
			from, to = "(meta)", "(meta)"
		}
		o.Spans = append(o.Spans, span{hex.EncodeToString([]byte(s.Start)), hex.EncodeToString([]byte(s.End)), from, to, pathOf(s.Start)})
	}
	return o.positions[s]
}

func pathOf(key keys.Key) []string {
	plant, line, device := key.Names()
	path := []string{plant, line, device}
	for len(path) > 0 && path[len(path)-1] == "" {
		path = path[:len(path)-1]
	}
	return path
}
