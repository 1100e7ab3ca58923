package transport

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

// startChain starts nodes 1 to 4. Only node 1 knows a route, which leads through the others.
func startChain(t *testing.T, handler func(*Transport, Message)) []*Transport {
	n := newNetwork(t)
	chain := []*Transport{n.start(1, func(first *Transport) {
		first.config.Route = func(topology.NodeID) []topology.NodeID { return []topology.NodeID{1, 2, 3, 4} }
		first.Handle(RouterKinds, func(m Message) { handler(first, m) })
	})}
	for id := range topology.NodeID(3) {
		chain = append(chain, n.start(id+2, func(other *Transport) {
			other.config.Route = func(topology.NodeID) []topology.NodeID { return nil }
			other.Handle(RouterKinds, func(m Message) { handler(other, m) })
		}))
	}
	return chain
}

func TestRareRequestsTakeADetourAndFrequentOnesConnect(t *testing.T) {
	chain := startChain(t, func(at *Transport, m Message) {
		if m.From != 1 || at.Self() != 4 {
			t.Errorf("node %d got a request from node %d", at.Self(), m.From)
		}
		m.Reply(m.Payload)
	})
	for range nodeBurst - 1 {
		mustEcho(t, chain[0], 4, RouterKinds, []byte("rare"))
	}
	if got := chain[3].Connections(); got != 1 {
		t.Errorf("the last node has %d connections", got)
	}
	for deadline := time.Now().Add(10 * time.Second); ; {
		before := chain[1].Sent(DetourKinds)
		if mustEcho(t, chain[0], 4, RouterKinds, []byte("frequent")); chain[1].Sent(DetourKinds) == before {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the pair never connected")
		}
	}
}

func TestClockConnectsAtOnceAndDetoursMeanwhile(t *testing.T) {
	chain := startChain(t, nil)
	mustEcho(t, chain[0], 4, ClockKinds, nil)
	if chain[1].Sent(DetourKinds) != 1 || chain[0].Connections() != 2 {
		t.Errorf("%d detours, and %d connections", chain[1].Sent(DetourKinds), chain[0].Connections())
	}
}

func TestNoRouteIsAskedForBeforeListen(t *testing.T) {
	newNetwork(t).start(1, func(starting *Transport) {
		starting.config.Route = func(topology.NodeID) []topology.NodeID {
			t.Error("a node that is still being put together was asked for a route")
			return nil
		}
		if err := starting.Send(2, ClockKinds, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestAnswerToADetourComesTheSameWay(t *testing.T) {
	answers := make(chan topology.NodeID, 1)
	chain := startChain(t, func(at *Transport, m Message) {
		if at.Self() == 1 {
			answers <- m.From
		} else if err := at.Send(m.From, RouterKinds, nil); err != nil {
			t.Error(err)
		}
	})
	for range nodeBurst - 1 {
		if err := chain[0].Send(4, RouterKinds, nil); err != nil {
			t.Fatal(err)
		}
		if from := <-answers; from != 4 || chain[0].Connections() != 1 {
			t.Fatalf("the answer is from node %d, and the first node has %d connections", from, chain[0].Connections())
		}
	}
}

// A caller tells "nothing was done" from "the outcome is unknown" by these two errors.
func TestDetourSaysWhetherItsRequestMayHaveArrived(t *testing.T) {
	arrived, failed := make(chan struct{}), make(chan error)
	chain := startChain(t, func(*Transport, Message) { close(arrived) })
	go func() {
		_, err := chain[0].Call(t.Context(), 4, RouterKinds, nil)
		failed <- err
	}()
	<-arrived
	chain[3].Close()
	if err := <-failed; !errors.Is(err, ErrLost) || errors.Is(err, ErrNotSent) {
		t.Errorf("a request whose receiver went away got %v", err)
	}
	if _, err := chain[0].Call(t.Context(), 4, RouterKinds, nil); !errors.Is(err, ErrNotSent) || errors.Is(err, ErrLost) {
		t.Errorf("a request for a node that is down got %v", err)
	}
}

func TestBrokenDetourFailsItsRequest(t *testing.T) {
	chain := startChain(t, func(_ *Transport, m Message) { m.Fail(sqlstate.Errorf(sqlstate.Overloaded, "busy")) })
	if _, err := chain[0].Call(t.Context(), 4, RouterKinds, nil); !sqlstate.Is(err, sqlstate.Overloaded) {
		t.Errorf("the last node's failure arrived as %v", err)
	}
	chain[2].Close()
	if _, err := chain[0].Call(t.Context(), 4, RouterKinds, nil); err == nil {
		t.Error("a request passed a node that is down")
	}
	for _, path := range [][]topology.NodeID{nil, {1, 3}, {2, 1}, {1, 2, 2}} {
		if _, err := chain[0].Call(t.Context(), 2, DetourKinds, envelope{kind: RouterKinds, path: path}.encode()); err == nil {
			t.Errorf("the path %v was followed", path)
		}
	}
}
