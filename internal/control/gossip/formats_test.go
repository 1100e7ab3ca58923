package gossip

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	known := newTable(7)
	wiretest.Pin(t,
		wiretest.Bytes("load", appendLoad(nil, *wiretest.Sample[backend.NodeLoad]())),
		wiretest.Bytes("message", known.message(time.Second, 9)),
	)
}
