package readreplica

import (
	"testing"

	"shoal/internal/replication/replica"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "kindSubscribe", "kindOffer"),
		wiretest.Encoded((*message).append),
		wiretest.Bytes("entry", encodeEntry(wiretest.Sample[replica.Entry](), nil)),
	)
}
