package plan

import (
	"fmt"
	"reflect"
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	wiretest.Pin(t,
		wiretest.Constants(t, "Count", "Equal", "ScalarSubquery", "InnerJoin", "Union", "PlantPart", "CountStat", "RowNumber", "RangeFrame", "Unbounded"),
		fmt.Sprintln("numbered", Map(wireTypes, func(t wireType) reflect.Type { return t.Type })),
		wiretest.Shapes(Fragment{}),
		wiretest.Shapes(Map(wireTypes, func(t wireType) any { return t.Type })...),
	)
}
