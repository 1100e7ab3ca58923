package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// meanWrite returns how long one client's writes take. before comes ahead of each.
func (c *cluster) meanWrite(before func(i int)) (mean time.Duration) {
	const writes = 200
	for i := range writes {
		c.run(40*time.Millisecond + c.upTo(tickInterval))
		before(i)
		began := c.now
		c.mustWrite(devices, testKey(1))
		mean += (c.now - began) / writes
	}
	return mean
}

func TestASlowVoterCostsAWriteNoMoreThanTheSecondRoundAndAsLongAgain(t *testing.T) {
	const ms = time.Millisecond
	steady := newCluster(t, 1, 3, 3).meanWrite(func(int) {})
	for name, slow := range map[string]func(c *cluster, i int){
		"a disk of 6 ms":             func(c *cluster, _ int) { c.node(3).diskDelay = 6 * ms },
		"a disk of 20 ms":            func(c *cluster, _ int) { c.node(3).diskDelay = 20 * ms },
		"a hold at each other write": func(c *cluster, i int) { c.node(3).pausedUntil = c.now + time.Duration(i%2)*25*ms },
		"down":                       func(c *cluster, _ int) { c.isolate(3) },
	} {
		c := newCluster(t, 1, 3, 3)
		mean := c.meanWrite(func(i int) { slow(c, i) })
		if t.Logf("%s: %v, and otherwise %v", name, mean, steady); mean > 2*steady {
			t.Errorf("%s: a write took %v", name, mean)
		}
	}
}

func TestSteadyVotersSeldomTakeASecondRound(t *testing.T) {
	c, asked := newCluster(t, 1, 3, 3), 0
	c.lose = func(_, to topology.NodeID, m message) bool {
		if to == 2 && m.kind == kindLogCommit {
			asked++
		}
		return false
	}
	if c.meanWrite(func(int) {}); asked > 4 {
		t.Errorf("%d of 200 writes took a second round", asked)
	}
}
