package clock

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "askKeeper"),
		wiretest.Encoded((*message).append),
		wiretest.Bytes("record", wiretest.Sample[record]().encode()),
	)
}
