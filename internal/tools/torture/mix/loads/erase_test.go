package loads

import (
	"testing"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

// There were the readings 0 to 5, and the odd ones below 5 were deleted.
func TestADeletionMustRemoveExactlyItsReadings(t *testing.T) {
	o := &eraser{alive: make([]bool, 6)}
	o.set(0, 6, 1, 0, true)
	before := o.total
	o.set(0, 5, 2, 1, false)
	totals := func(count, sum int64, floor int) mixtest.Step {
		return func(h *history.History) { checkErased(h, "", [2]int64{count, sum}, [][2]int64{before, o.total}, floor) }
	}
	listed := func(rows string) mixtest.Step {
		return func(h *history.History) { checkRemains(h, "", mixtest.Table("", rows), o.alive, 0, 6) }
	}
	counted := func(n int64, sure bool) mixtest.Step {
		return func(h *history.History) { checkDeleted(h, "", n, 2, sure) }
	}
	for _, c := range []struct {
		name, want string
		judge      mixtest.Step
	}{
		{"gone", "", totals(4, 11, 1)},
		{"under way", "", totals(6, 15, 0)},
		{"back again", "erased", totals(6, 15, 1)},
		{"in part", "erased", totals(5, 14, 0)},
		{"the others stay", "", listed("0, 2, 4, 5")},
		{"a neighbour went too", "erased", listed("0, 2, 4")},
		{"one stayed", "erased", listed("0, 2, 3, 4, 5")},
		{"counted", "", counted(2, true)},
		{"too few", "erased", counted(1, true)},
		{"an earlier attempt took them", "", counted(0, false)},
		{"too many", "erased", counted(3, false)},
	} {
		var h history.History
		c.judge(&h)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
