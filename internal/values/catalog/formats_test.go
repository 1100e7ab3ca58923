package catalog

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "EveryPlant", "OwnArchive", "RowTable", "PlantColumn", "ReasonColumn"),
		wiretest.Shapes(Catalog{}),
	)
}
