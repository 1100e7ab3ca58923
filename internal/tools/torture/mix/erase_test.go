package mix

import "testing"

// There were the readings 0 to 5, and the odd ones below 5 were deleted.
func TestADeletionMustRemoveExactlyItsReadings(t *testing.T) {
	o := &eraser{alive: make([]bool, 6)}
	o.set(0, 6, 1, 0, true)
	before := o.total
	o.set(0, 5, 2, 1, false)
	totals := func(count, sum int64, floor int) step {
		return func(h *history) { h.checkErased("", [2]int64{count, sum}, [][2]int64{before, o.total}, floor) }
	}
	listed := func(rows string) step { return func(h *history) { h.checkRemains("", table("", rows), o.alive, 0, 6) } }
	counted := func(n int64, sure bool) step { return func(h *history) { h.checkDeleted("", n, 2, sure) } }
	logged := func(line string) step { return func(h *history) { h.checkDigests("", []byte(line)) } }
	for _, c := range []struct {
		name, want string
		judge      step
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
		{"voters agree", "", logged(`msg="slow statement"`)},
		{"voters differ", "diverged", logged(`msg="the voters of a range have different readings, so it is not sealed"`)},
	} {
		var h history
		c.judge(&h)
		h.expect(t, c.name, c.want)
	}
}
