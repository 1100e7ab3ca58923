package node

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestNodesExpireAtDifferentMoments(t *testing.T) {
	var delays []time.Duration
	for node := range topology.NodeID(6) {
		delay := stagger(25*time.Minute, node+1)
		for _, other := range delays {
			if (delay - other).Abs() < 8*time.Second {
				t.Errorf("node %d expires within 8 s of another", node+1)
			}
		}
		delays = append(delays, delay)
	}
}
