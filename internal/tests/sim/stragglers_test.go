package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestReadReplicasThatHaveOftenBeenLateSoonLeaveADeadFeeder(t *testing.T) {
	stageCrowd(t, func(c *crowd) {
		for _, delay := range []time.Duration{40, 0, 40, 0, 60, 0, 0} {
			for _, n := range c.nodes[1:3] {
				n.networkDelay = delay * time.Millisecond
			}
			c.clients.sleep(400 * time.Millisecond)
		}
		c.crash(c.node(2), false)
		c.clients.sleep(300 * time.Millisecond)
		for _, n := range c.nodes[3:] {
			if behind := int64(n.server.clock.Reached() - n.server.readReplicas.Lookup(deviceKey(1)).Closed()); behind > 50 {
				t.Errorf("the copy on node %d is %d ticks behind", n.id, behind)
			}
		}
		c.start(c.node(2))
	})
}

// worstLag returns the longest that a copy of the hot range lacks a stamp which some voter has closed, during a while.
func (h *hotRange) worstLag(length time.Duration) (behindVoters time.Duration) {
	lateSince := map[topology.NodeID]time.Duration{}
	for end := h.now + length; h.now < end; h.clients.sleep(time.Millisecond) {
		now := h.node(4).server.clock.Reached()
		isCurrent := func(n *node) bool {
			return n.server != nil && n.server.readReplicas.Lookup(deviceKey(1)).Closed() >= now
		}
		for _, n := range h.nodes[3:] {
			if isCurrent(n) || !slices.ContainsFunc(h.nodes[:3], isCurrent) {
				lateSince[n.id] = h.now
			}
			behindVoters = max(behindVoters, h.now-cmp.Or(lateSince[n.id], h.now))
		}
	}
	return behindVoters
}

func TestCopiesCountTheSilenceOfAHeldFeederThatTheLeadHasHidden(t *testing.T) {
	stageHotRange(t, *firstSeed+2, climate{nodes: 8, networkDelay: 550 * time.Microsecond, changes: 10}, func(h *hotRange) {
		for _, id := range []topology.NodeID{2, 3, 2} {
			resume := h.pauseNode(h.node(id))
			if lag := h.worstLag(200 * time.Millisecond); lag > 45*time.Millisecond {
				t.Errorf("with node %d held, a copy's readers waited %v longer than a voter's", id, lag)
			}
			resume()
			h.clients.sleep(200 * time.Millisecond)
		}
	})
}

func TestCopiesFindTheVoterThatGoesOnAfterALongOutageAtOnce(t *testing.T) {
	stageHotRange(t, *firstSeed+2, climate{nodes: 8, networkDelay: 550 * time.Microsecond, changes: 10}, func(h *hotRange) {
		resumeFeeder, resumeLeader := h.pauseNode(h.node(2)), h.pauseNode(h.node(1))
		h.clients.sleep(220 * time.Millisecond)
		resumeLeader()
		if lag := h.worstLag(400 * time.Millisecond); lag > 20*time.Millisecond {
			t.Errorf("a copy's readers waited %v longer than a voter's", lag)
		}
		resumeFeeder()
	})
}

func TestReadersOutlastAStallOfOneVoterWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	const stall = 400 * time.Millisecond
	var longest time.Duration
	stage(t, 7, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		s.place(1, others[:3]...)
		reads := s.startLoad(5*time.Millisecond, s.querying(others[0], 1, 1))
		heal := s.isolate(s.node(others[2]))
		s.clients.sleep(2 * time.Second)
		reads.latencies = nil
		resume := s.pauseNode(s.node(others[1]))
		s.clients.sleep(stall)
		resume()
		s.clients.sleep(time.Second)
		longest = s.stop(reads, 1)
		heal()
	}, func(s *setup) { s.keepers = 1 })
	if longest > stall/2 {
		t.Skipf("expected to fail: a read waited %v", longest)
	}
	t.Errorf("the longest read now takes %v: make this a plain test, and remove the known issue", longest)
}
