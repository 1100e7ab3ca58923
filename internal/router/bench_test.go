package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/router/ask"
	"shoal/internal/router/choose"
	"shoal/internal/router/directory"
	"shoal/internal/router/sched"
	"shoal/internal/router/serve"
	"shoal/internal/storage"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// hollowNode is all that a Router needs for reads whose scans cost nothing, and whose messages arrive at once.
type hollowNode struct {
	ask.Clock
	router.Copies
	serve.Meter
	id      topology.NodeID
	locals  []*replica.Local
	routers map[topology.NodeID]*router.Router
}

func (n *hollowNode) Send(to topology.NodeID, message []byte) error {
	n.routers[to].Receive(n.id, message)
	return nil
}

func (n *hollowNode) SendWithin(to topology.NodeID, message []byte, _ time.Duration) error {
	return n.Send(to, message)
}

func (n *hollowNode) SendBulk(to topology.NodeID, message []byte) error { return n.Send(to, message) }

func (n *hollowNode) Lookup(key keys.Key) *replica.Local {
	for _, local := range n.locals {
		if local.Range.Span.Contains(key) {
			return local
		}
	}
	return nil
}

func (n *hollowNode) Overlapping(span keys.Span, dst []*replica.Local) []*replica.Local {
	for _, local := range n.locals {
		if !local.Range.Span.Intersect(span).Empty() {
			dst = append(dst, local)
		}
	}
	return dst
}

func (*hollowNode) Asked(*topology.Range) {}

func (*hollowNode) Late(*topology.Range) {}

func (*hollowNode) RecordReads(topology.RangeID, keys.Span, keys.Span, time.Duration, int) {}

func (*hollowNode) Execute(_ context.Context, _, _ []byte, _ []scan.View, out []byte) ([]byte, keys.Key, error) {
	return append(out, 1), keys.Max, nil
}

func (*hollowNode) Combine(_ context.Context, _, _ []byte, _ [][]byte, out []byte) ([]byte, error) {
	return append(out, 1), nil
}

type hollowView struct{ serve.View }

func (hollowView) Precede(scan.View) {}

func (hollowView) Close() {}

// BenchmarkRead measures routing alone. Nodes 1 to 3 hold every range, and node 4 is the hub of node 5.
func BenchmarkRead(b *testing.B) {
	const ranges, stamp = 8, 10
	start := func(line int) keys.Key { return keys.Device("p", fmt.Sprint("l", line), "d") }
	routers := map[topology.NodeID]*router.Router{}
	for id := topology.NodeID(1); id <= 5; id++ {
		n, known := &hollowNode{id: id, routers: routers}, directory.New(nil)
		for i := range ranges {
			described := &topology.Range{ID: topology.RangeID(10 + i), Span: keys.Span{Start: start(i), End: start(i + 1)}, Generation: 1}
			for voter := range topology.NodeID(3) {
				described.Replicas = append(described.Replicas, topology.Replica{Node: voter + 1, Role: topology.Voter})
			}
			if known.Learn(described, 1); id <= 3 {
				n.locals = append(n.locals, replica.NewLocal(replica.Entry{Range: described, Closed: stamp}, nil))
			}
		}
		routers[id] = router.New(router.Config{
			Node: id, Cores: 2, Copies: n, Directory: known, Clock: n, Executor: n, Meter: n, Network: n, Scheduler: sched.New(),
			Open: func(statemachine.Range, storage.Read) (serve.View, error) { return hollowView{}, nil },
		})
		b.Cleanup(routers[id].Close)
	}
	routers[5].UseRoutes(choose.Routes{Servers: [][]topology.NodeID{{4}}})
	for _, from := range []struct {
		name string
		node topology.NodeID
	}{{"local", 1}, {"remote", 4}, {"hub", 5}} {
		for _, width := range []int{1, ranges} {
			b.Run(fmt.Sprintf("%s/%d", from.name, width), func(b *testing.B) {
				read := backend.Read{Snapshot: backend.Snapshot{Stamp: stamp}, Spans: []keys.Span{{Start: start(0), End: start(width)}}, Fragment: make([]byte, 200)}
				for b.ReportAllocs(); b.Loop(); {
					if stats, err := routers[from.node].Read(b.Context(), &read, func([]byte) error { return nil }); err != nil || stats.Ranges != width {
						b.Fatalf("a read of %d ranges gave %+v and %v", width, stats, err)
					}
				}
			})
		}
	}
}
