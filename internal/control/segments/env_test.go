package segments

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/topology"
)

func TestOnlyALargeClusterIsCalledAtAPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for size, wanted := range map[int]time.Duration{16: 0, 216: time.Second} {
			members, began := make([]Member, size), time.Now()
			for i := range members {
				members[i].Up = true
			}
			var called atomic.Int64
			eachUpApart(t.Context(), members, handshakeGap, func(topology.NodeID) bool { return false }, func(context.Context, topology.NodeID) { called.Add(1) })
			if took := time.Since(began); took != wanted || int(called.Load()) != size {
				t.Errorf("%d of %d nodes were called in %v", called.Load(), size, took)
			}
		}
	})
}

func TestNodesThatNeedNoNewLinkAreCalledAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members, began := make([]Member, 216), time.Now()
		for i := range members {
			members[i].ID, members[i].Up = topology.NodeID(i+1), true
		}
		eachUpApart(t.Context(), members, handshakeGap, func(id topology.NodeID) bool { return id < 216 }, func(context.Context, topology.NodeID) {})
		if took := time.Since(began); took != 0 {
			t.Errorf("the census for one newcomer took %v", took)
		}
	})
}
