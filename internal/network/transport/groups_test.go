package transport

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/topology"
)

func TestASilentNodeHidesNoOtherOfItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused, began := []topology.NodeID{1, 3}, time.Now()
		replies, silent := AskGroups(t.Context(), [][]topology.NodeID{{1, 2, 3, 4}, {5, 6}, {7, 8}}, time.Second,
			func(ctx context.Context, first topology.NodeID, others []topology.NodeID) (heard, missed []topology.NodeID, _ error) {
				if slices.Contains(paused, first) {
					<-ctx.Done()
				}
				if first == 7 {
					// It reaches only the asker.
					return []topology.NodeID{first}, others, nil
				}
				return append([]topology.NodeID{first}, others...), nil, ctx.Err()
			})
		if want := [][]topology.NodeID{{2}, {4}, {5, 6}, {7}, {8}}; !slices.EqualFunc(replies, want, slices.Equal) || !slices.Equal(silent, paused) {
			t.Errorf("the replies are %v, and %v are silent", replies, silent)
		}
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
