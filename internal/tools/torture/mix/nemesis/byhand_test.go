package nemesis

import (
	"testing"

	"shoal/internal/tools/torture/runner"
)

func TestAReshapingMustBeComplete(t *testing.T) {
	shards := []runner.Range{{ID: 3, Start: "/", Voters: []int{1, 2, 3}}, {ID: 4, Start: "/p", Voters: []int{1, 2, 3, 4}}}
	for c, want := range map[reshaping]bool{
		{call: "split", id: 4, cut: "/p"}:     true,
		{call: "split", id: 5, cut: "/q"}:     false,
		{call: "merge", cut: "/q"}:            true,
		{call: "merge", cut: "/p"}:            false,
		{call: "move", id: 3, from: 4, to: 1}: true,
		{call: "move", id: 4, from: 4, to: 1}: false,
		{call: "move", id: 3, from: 5, to: 4}: false,
	} {
		if c.shownBy(shards) != want {
			t.Errorf("%+v: want %v", c, want)
		}
	}
}
