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
	wiretest.Pin(t,
		wiretest.Bytes("message of a node that waits", waiting.message(time.Second, 9)),
		wiretest.Bytes("load", appendLoad(nil, *wiretest.Sample[backend.NodeLoad]())),
		wiretest.Bytes("message", known.message(time.Second, 9)),
	)
}
