package protocol

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "KindRead", "CallTaken", "TaskQuery", "Present", "WriteApplied"),
		wiretest.Encoded((*ReadRequest).Append), wiretest.Encoded((*ReadReply).Append),
		wiretest.Encoded((*WriteRequest).Append), wiretest.Encoded((*WriteReply).Append), wiretest.Encoded((*Offer).Append),
	)
}
