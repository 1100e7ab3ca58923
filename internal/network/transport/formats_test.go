package transport

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "handshakeFrame", "Bulk"),
		wiretest.Shapes(greeting{}, verdict{}),
		wiretest.Bytes("header", appendHeader(nil, *wiretest.Sample[frame]())),
	)
}
