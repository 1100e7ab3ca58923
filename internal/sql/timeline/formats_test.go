package timeline

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Bytes("area", []byte(wiretest.Sample[Area]().Encode())),
		wiretest.Bytes("counter", []byte(wiretest.Sample[Counter]().Encode())),
		wiretest.Bytes("states", []byte(wiretest.Sample[States]().Encode())),
	)
}
