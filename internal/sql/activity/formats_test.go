package activity

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "kindSignal"),
		wiretest.Shapes(new(Registry).deliver, question{}, listing{}),
	)
}
