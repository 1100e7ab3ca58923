package meta

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "kindAsk", "Active"),
		wiretest.Shapes(command{}, outcome{}, delta{}, request{}, reply{}, savedRange{}, image{}, new(Client).admit),
	)
}
