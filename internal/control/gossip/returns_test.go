package gossip

import (
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

func TestNeitherSideOfAPartitionTakesTheOtherForDeadOnceSomeOfThatHasReturned(t *testing.T) {
	c := newCrowd(150)
	c.rounds(20)
	isCut := func(id topology.NodeID) bool { return id%3 == 0 }
	c.blocked = func(from, to topology.NodeID) bool { return isCut(from) != isCut(to) }
	c.rounds(45)
	healedAt := c.now
	c.blocked = func(_, _ topology.NodeID) bool { return false }
	for range 15 {
		c.rounds(1)
		for _, observer := range c.tables[1:] {
			returned, dead := 0, 0
			for id := range topology.NodeID(len(c.tables)) {
				if e := observer.entry(id); e.down && e.downFor(c.now) > DefaultDeadAfter {
					dead++
				} else if e.returnedAt > healedAt {
					returned++
				}
			}
			if returned > 0 && dead > 0 {
				t.Fatalf("node %d has heard of %d nodes' return, and takes %d others for dead", observer.self, returned, dead)
			}
		}
	}
	c.expectTruth(t, "after the partition")
}

func TestOnlyTheFirstReturnOfManyExcusesTheRest(t *testing.T) {
	const size, early = 60, 1
	for lost, wanted := range map[topology.NodeID]time.Duration{4: 60 * time.Second, 20: 30 * time.Second} {
		observer := newTable(size)
		observer.live = size - int(lost)
		observer.setDown(time.Second, early, true)
		for id := topology.NodeID(2); id <= lost; id++ {
			observer.setDown(time.Minute, id, true)
		}
		observer.setDown(90*time.Second, 2, false)
		observer.setDown(100*time.Second, 3, false)
		if got := observer.entry(lost).downFor(2 * time.Minute); got != wanted || observer.entry(early).downFor(2*time.Minute) != 119*time.Second {
			t.Errorf("of %d nodes that were lost, the last has been silent for %v, or an earlier one was excused", lost, got)
		}
	}
}

func TestAZoneThatHearsOnlyItselfKnowsThatItWasAway(t *testing.T) {
	for _, size := range []int{9, 90} {
		c := newCrowd(size)
		c.view.Keepers = c.view.Keepers.Next(clock.Handoff{}, []topology.NodeID{1, 2, 3, 4, 5})
		isInside := func(id topology.NodeID) bool { return id%3 == 0 }
		c.rounds(5)
		c.blocked = func(from, to topology.NodeID) bool { return isInside(from) != isInside(to) }
		c.rounds(30)
		for _, each := range c.tables[1:] {
			if isAway := each.awayAt == c.now; isAway != isInside(each.self) {
				t.Errorf("of %d nodes, %d is away: %t", size, each.self, isAway)
			}
		}
	}
}
