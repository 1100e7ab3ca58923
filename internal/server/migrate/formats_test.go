package migrate

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	var m Migration
	wiretest.Pin(t, wiretest.Constants(t, "kindBlocks"), wiretest.Shapes(m.serveBlocks, m.serveProgress))
}
