package gossip

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	known := newTable(7)
	known.noteSpeaker(3, false)
	known.merge(0, 4, &report{beat: 1, liveness: isRumoured})
	known.merge(0, 5, &report{beat: 1, liveness: isDown})
	waiting := newTable(7)
	waiting.setLoad(7, backend.NodeLoad{Cores: 1, Awaits: backend.Awaited{3, 4}}, 0)
	stalled := newTable(7)
	stalled.setLoad(7, backend.NodeLoad{Cores: 1, Stalled: "it is put off"}, 0)
	wiretest.Pin(t,
		wiretest.Bytes("message of a node with a stalled job", stalled.message(time.Second, 9)),
		wiretest.Bytes("message of a node that waits", waiting.message(time.Second, 9)),
		wiretest.Bytes("load", appendLoad(nil, *wiretest.Sample[backend.NodeLoad]())),
		wiretest.Bytes("message", known.message(time.Second, 9)),
	)
}

func TestAStalledJobReachesOtherNodes(t *testing.T) {
	sender, receiver, load := newTable(7), newTable(8), backend.NodeLoad{Cores: 1, Awaits: backend.Awaited{3}, Stalled: "it is put off"}
	sender.setLoad(7, load, 0)
	sender.entry(7).beat++
	if receiver.receive(time.Second, 7, sender.message(time.Second, 9)); receiver.entry(7).load != load {
		t.Errorf("the load arrived as %+v", receiver.entry(7).load)
	}
}
