package gather

import (
	"testing"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/choose"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

var hubs = []topology.NodeID{2, 3}

func newGatherer() *Gatherer {
	return New(choose.New(choose.Config{Node: 1, Peers: peers.New(1)}), Config{Scheduler: sched.New()})
}

// readThroughHubs begins a read that counts its results.
func readThroughHubs(guess *backend.Snapshot, spans []keys.Span, consumed *int) *readJob {
	g, j := newGatherer(), new(readJob)
	g.view.UseRoutes(choose.Routes{Servers: [][]topology.NodeID{hubs}})
	j.begin(g, g.view.ForRead(false), &Read{Snapshot: guess, Spans: spans, Part: func(protocol.Part) error { *consumed++; return nil }})
	return j
}

// A wrong guess starts the statement again, which would send the first hub's rows twice.
func TestASecondHubCannotUndoAConfirmedGuess(t *testing.T) {
	const now, stamp = 1e15, 7
	for name, second := range map[string]clock.Reading{
		"a newer catalog": {Stamp: stamp, Wall: now, Version: 1},
		"another time":    {Stamp: stamp, Wall: now - 1e6},
	} {
		span, consumed := keys.Point(keys.Device("p", "l", "d")), 0
		j := readThroughHubs(&backend.Snapshot{Now: now, Catalog: new(catalog.Catalog), Guess: new(backend.Guess)}, []keys.Span{span}, &consumed)
		for i, reading := range []clock.Reading{{Stamp: stamp, Wall: now}, second} {
			reply := protocol.ReadReply{Reading: reading, Parts: []protocol.Part{{Spans: []keys.Span{span}}}}
			if err := j.answer(&call{node: hubs[i], forward: true}, reply.Append(nil)); err != nil || consumed != 1 {
				t.Errorf("%s: reply %d gave %v, with %d results consumed", name, i+1, err, consumed)
			}
		}
	}
}

func TestPartsOfAnotherStampAreDropped(t *testing.T) {
	consumed := 0
	spans := []keys.Span{keys.Point(keys.Device("p", "l", "d1")), keys.Point(keys.Device("p", "l", "d3"))}
	j := readThroughHubs(&backend.Snapshot{Catalog: new(catalog.Catalog), Guess: new(backend.Guess)}, spans, &consumed)
	for i, hub := range hubs {
		reply := protocol.ReadReply{Reading: clock.Reading{Stamp: topology.Stamp(i + 1)}, Parts: []protocol.Part{{Spans: spans[i : i+1]}}}
		if err := j.answer(&call{node: hub, forward: true}, reply.Append(nil)); err != nil || consumed != 1 {
			t.Errorf("reply %d gave %v, with %d results consumed", i+1, err, consumed)
		}
	}
}

func TestAReplyClearsASuspect(t *testing.T) {
	g := newGatherer()
	defer g.Close()
	g.Disconnected(2)
	if !g.view.Peers.Of(2).Suspected {
		t.Error("a node whose link broke is not suspected")
	}
	g.ReceiveReply(2, 7, nil)
	if g.view.Peers.Of(2).Suspected {
		t.Error("a reply did not clear the node")
	}
}

// A node that was paused has the call from before its pause, and the one from after.
func TestALongScanOfAnyCallLetsAReadTurnToAnotherRangesOutage(t *testing.T) {
	lost, scanned := keys.Point(keys.Device("p", "l", "d1")), keys.Point(keys.Device("p", "l", "d3"))
	g, j := newGatherer(), new(readJob)
	j.begin(g, g.view.ForRead(false), &Read{Spans: []keys.Span{lost, scanned}})
	j.trouble, j.setbacks = scanned, []setback{{span: lost}}
	j.calls = []*call{{node: 2, spans: []keys.Span{scanned}}, {node: 2, spans: []keys.Span{scanned}}}
	if j.turnToSetback(); j.trouble != scanned {
		t.Errorf("with no scan confirmed, the read turned to %s", j.trouble)
	}
	j.calls[1].long = true
	if j.turnToSetback(); j.trouble != lost {
		t.Errorf("the read still waits for %s, which is being scanned", j.trouble)
	}
}
