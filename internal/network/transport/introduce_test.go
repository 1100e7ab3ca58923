package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestASeedPassesOnTheAddressesThatItHasLearned(t *testing.T) {
	n := newNetwork(t)
	nodes := []*Transport{n.start(1), n.start(2), n.start(3)}
	seed := nodes[2].config.Address
	// Every address on record is that of another node now.
	for id := range topology.NodeID(2) {
		n.addresses.Store(id+1, seed)
	}
	for _, node := range nodes[:2] {
		if _, err := node.Introduce(t.Context(), seed); err != nil {
			t.Fatal(err)
		}
		// The seed answers a greeting before it notes the address.
		for deadline := time.Now().Add(time.Minute); nodes[2].introduction().Addresses[node.Self()] == ""; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the seed has not learned where node %d is", node.Self())
			}
		}
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(minRedialPause) {
		_, err := nodes[1].Call(t.Context(), 1, kindEcho, nil)
		if err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	mustEcho(t, nodes[0], 2, kindEcho, nil)
}

func TestOfTwoProcessesWithOneIDTheYoungerYields(t *testing.T) {
	for _, olderDials := range []bool{false, true} {
		n := newNetwork(t)
		older := n.start(1, func(t *Transport) { t.started = t.started.Add(-time.Hour) })
		younger := n.start(1)
		if _, err := older.Introduce(t.Context(), older.config.Address); err != nil {
			t.Fatalf("a node that greets itself got %v", err)
		}
		from, to := younger, older
		if olderDials {
			from, to = to, from
		}
		if _, err := from.Introduce(t.Context(), to.config.Address); !errors.Is(err, ErrRefused) {
			t.Errorf("the greeting gave %v", err)
		}
		select {
		case <-younger.Superseded().Done():
		case <-time.After(time.Minute):
		}
		if !errors.Is(context.Cause(younger.Superseded()), ErrTwin) || older.Superseded().Err() != nil {
			t.Errorf("the younger ended with %v, and the older with %v", younger.Superseded().Err(), older.Superseded().Err())
		}
	}
}
