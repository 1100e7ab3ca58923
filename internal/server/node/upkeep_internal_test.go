package node

import (
	"testing"

	"shoal/internal/control/meta"
	"shoal/internal/router/hub"
)

func TestNodesThatHaveGoneDoNotMakeAClusterLarge(t *testing.T) {
	for _, last := range []meta.Node{{}, {State: meta.Removed}, {Displaced: true}} {
		view := &meta.View{Nodes: append(make([]meta.Node, hub.DirectLimit), last)}
		if want := last.State != meta.Removed && !last.Displaced; isLarge(view) != want {
			t.Errorf("with one more node %+v, large is not %t", last, want)
		}
	}
}
