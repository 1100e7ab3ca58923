package loads

import (
	"testing"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

// A query has seen two messages, and four have been sent.
func TestPublishedMessagesMustBeAWholePrefix(t *testing.T) {
	for _, c := range []struct {
		name, want string
		got        [2]int64
	}{
		{"three", "", [2]int64{6, 12}},
		{"the third is lost", "published", [2]int64{6, 14}},
		{"the second is doubled", "published", [2]int64{6, 10}},
		{"half of the third", "published", [2]int64{5, 9}},
		{"fewer than before", "published", [2]int64{2, 2}},
		{"more than were sent", "published", [2]int64{10, 30}},
	} {
		var h history.History
		checkPublished(&h, "", c.got, 2, 4)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
