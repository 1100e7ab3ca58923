package meta

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

func TestAllNodesTogetherRetryAtABoundedRate(t *testing.T) {
	for _, nodes := range []int{3, 200, 2000, 10_000} {
		for failures, most := range map[int]float64{0: 4000, eventDoublings: 700, 100: 200} {
			if rate := float64(nodes) / pauseAfter(failures, nodes).Seconds(); rate > most {
				t.Errorf("after %d failures, %d nodes try %.0f times a second", failures, nodes, rate)
			}
		}
	}
	if pause := pauseAfter(100, fewNodes); pause > 20*time.Millisecond {
		t.Errorf("a small cluster waits %v for its new leader", pause)
	}
}

func TestANodeOfACrowdThatHearsNoReplicaDialsOneAtATime(t *testing.T) {
	keys, err := pki.Init(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	silent := listen()
	var dials atomic.Int64
	c := &Client{transport: transport.New(transport.Config{
		Identity: transport.Identity{Cluster: "test", Node: 9}, TLS: keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler),
		Resolve: func(topology.NodeID) string {
			dials.Add(1)
			return silent.Addr().String()
		},
	})}
	c.transport.Listen(listen())
	defer c.transport.Close()
	view := emptyView()
	view.Nodes, view.Meta = make([]Node, fewNodes+1), &topology.Range{Replicas: []topology.Replica{{Node: 1}, {Node: 2}, {Node: 3}}}
	c.view.Store(view)
	c.unheard.Store(true)
	if _, err := c.askWithin(t.Context(), 5*readHedgeAfter, request{}); err == nil || dials.Load() > 1 && c.transport.FailedDials() == 0 {
		t.Errorf("it dialled %d replicas, and ended with %v", dials.Load(), err)
	}
}
