package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/replication/readreplica"
	"shoal/internal/router/choose"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// stageHolders is stageStanding where every node but the voters routes its own reads, and knows all the other holders.
func stageHolders(t *testing.T, script func(*crowd)) {
	t.Helper()
	stageStanding(t, func(c *crowd) {
		for id := topology.NodeID(4); id <= lastReader; id++ {
			holders := slices.DeleteFunc([]topology.NodeID{4 + id%3, 4 + (id+1)%3, 4 + (id+2)%3}, func(holder topology.NodeID) bool { return holder == id })
			p := &place{routes: choose.Routes{Holders: [][]topology.NodeID{holders}}}
			if id < firstReader {
				p.feeders, p.every = []topology.NodeID{2}, 1
			}
			c.node(id).server.usePlace(p)
		}
		c.clients.sleep(100 * time.Millisecond)
		script(c)
	})
}

func (c *crowd) votersReplies() (sum int) {
	for id := topology.NodeID(1); id <= 3; id++ {
		sum += c.node(id).server.routerMessages
	}
	return sum
}

func TestALateRangesVotersAreSparedTheReadsThatItsCopiesHold(t *testing.T) {
	t.Parallel()
	const stall = 3 * time.Second
	stageHolders(t, func(c *crowd) {
		var loads []*traffic
		for id := topology.NodeID(4); id <= lastReader; id++ {
			loads = append(loads, c.startLoad(10*time.Millisecond, func() error {
				if _, err := c.query(id, 1, 1); !sqlstate.Is(err, sqlstate.Overloaded) {
					return err
				}
				return nil
			}))
		}
		c.clients.sleep(500 * time.Millisecond)
		replies := c.votersReplies()
		c.delayReaders(1, stall)
		c.clients.sleep(stall)
		replies = c.votersReplies() - replies
		for id := topology.NodeID(1); id <= 3; id++ {
			c.node(id).diskDelay = 0
		}
		each := float64(replies) / 3 / float64(len(loads)) / stall.Seconds()
		t.Logf("a voter sent each node %.1f replies a second", each)
		// A read and a probe in three seconds, and the probes of the write that is stuck.
		if each > 1.5 {
			t.Fail()
		}
		c.clients.sleep(stall + time.Second)
		c.expectLocalAnswers("after the stall")
		for _, load := range loads {
			c.stop(load, 1)
		}
	})
}

func TestVotersThatAnswerTakeOverFromLostHolders(t *testing.T) {
	stageHolders(t, func(c *crowd) {
		c.jump()
		c.clients.sleep(500 * time.Millisecond)
		longest := c.slowest(func() {
			heal := c.cut(func(from, to topology.NodeID) bool {
				return min(from, to) >= 4 && min(from, to) < firstReader && max(from, to) >= firstReader
			})
			c.clients.sleep(2 * time.Second)
			heal()
		})
		t.Logf("the longest read took %v", longest)
		if longest > 300*time.Millisecond {
			t.Fail()
		}
	})
}

func TestReadersOfCopiesLearnThatARangeHasNoMajority(t *testing.T) {
	for _, lost := range [][]topology.NodeID{{1, 2}, {1, 3}, {2, 3}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			stageHolders(t, func(c *crowd) {
				resume := []func(){c.pauseNode(c.node(lost[0])), c.pauseNode(c.node(lost[1]))}
				c.clients.sleep(100 * time.Millisecond)
				for range 4 {
					c.expect("a read", c.querying(lastReader, 1, 1), sqlstate.Unavailable)
				}
				load := c.refused(c.now)
				c.clients.sleep(3 * time.Second)
				c.stop(load, 1)
				for _, each := range resume {
					each()
				}
			})
		})
	}
}

func TestReadersOfCopiesLearnThatVotersDoNotHearEachOther(t *testing.T) {
	stageHolders(t, func(c *crowd) {
		heal := c.cutReplicas(func(from, to topology.NodeID) bool { return from <= 3 && to <= 3 })
		load := c.refused(c.now + 1500*time.Millisecond)
		c.clients.sleep(5 * time.Second)
		c.stop(load, 1)
		heal()
	})
}

func TestTheFirstReaderOfCopiesLearnsThatVotersDoNotHearEachOther(t *testing.T) {
	t.Parallel()
	var blamed int
	stageHolders(t, func(c *crowd) {
		for id := topology.NodeID(firstReader); id <= lastReader; id++ {
			c.node(id).server.usePlace(&place{routes: choose.Routes{Holders: [][]topology.NodeID{{4, 5, 6}}, AllServers: 300}})
		}
		c.clients.sleep(2 * time.Second)
		heal := c.cutReplicas(func(from, to topology.NodeID) bool { return from <= 3 && to <= 3 })
		c.clients.sleep(100 * time.Millisecond)
		for range 3 {
			if _, err := c.query(lastReader, 1, 1); sqlstate.Is(err, sqlstate.Overloaded) {
				blamed++
			} else if !sqlstate.Is(err, sqlstate.Unavailable) {
				t.Errorf("a read ended with %v", err)
			}
		}
		heal()
		c.clients.sleep(8 * time.Second)
	})
	if blamed > 0 {
		t.Skipf("expected to fail: %d of 3 reads blamed an overload", blamed)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// refused starts reads that must end for want of a majority. Those that begin before knownAt may blame an overload.
func (c *crowd) refused(knownAt time.Duration) *traffic {
	return c.startLoad(10*time.Millisecond, func() error {
		codes := []sqlstate.Code{sqlstate.Unavailable}
		if c.now < knownAt {
			codes = append(codes, sqlstate.Overloaded)
		}
		c.expect("one of many reads", c.querying(firstReader, 1, 1), codes...)
		return nil
	})
}

// What a few hundred such nodes send together must leave a small voter the time to recover, whether or not any has a copy.
func TestACrowdOfServersLeavesVotersThatAreLongLateAlmostAlone(t *testing.T) {
	for _, holders := range [][]topology.NodeID{nil, {4, 5, 6}} {
		t.Run(fmt.Sprint(holders), func(t *testing.T) {
			t.Parallel()
			stage(t, lastReader, func(s *scene) {
				c := &crowd{scene: s}
				c.place(1, 1, 2, 3)
				for _, id := range holders {
					c.expect("a first read", c.querying(id, 1, 1))
					c.node(id).server.usePlace(&place{feeders: []topology.NodeID{2}, every: 1})
				}
				for id := topology.NodeID(firstReader); id <= lastReader; id++ {
					c.expect("a first read", c.querying(id, 1, 1))
					c.node(id).server.router.SetLarge(true)
					c.node(id).server.usePlace(&place{routes: choose.Routes{Holders: [][]topology.NodeID{holders}, AllServers: 300}})
				}
				c.clients.sleep(2 * time.Second)
				heal := c.cutReplicas(func(from, to topology.NodeID) bool { return from <= 3 && to <= 3 })
				var loads []*traffic
				for id := topology.NodeID(firstReader); id <= lastReader; id++ {
					loads = append(loads, c.startLoad(100*time.Millisecond, func() error {
						if _, err := c.query(id, 1, 1); !sqlstate.Is(err, sqlstate.Overloaded) && !sqlstate.Is(err, sqlstate.Unavailable) {
							return err
						}
						return nil
					}))
				}
				const span = 12 * time.Second
				c.clients.sleep(9 * time.Second)
				replies := c.votersReplies()
				c.clients.sleep(span)
				each := float64(c.votersReplies()-replies) / 3 / float64(len(loads)) / span.Seconds()
				if t.Logf("a voter sent each node %.2f replies a second", each); each > 0.6 {
					t.Fail()
				}
				heal()
				c.clients.sleep(8 * time.Second)
				for _, load := range loads {
					c.stop(load, 1)
				}
				c.expect("a read afterwards", c.querying(firstReader, 1, 1))
			}, func(s *setup) { s.following = readreplica.DefaultTuning() })
		})
	}
}

func TestCopiesOfARangeThatIsStuckSendItsVotersFewFrames(t *testing.T) {
	t.Parallel()
	const stall, span = 12 * time.Second, 8 * time.Second
	stageStanding(t, func(c *crowd) {
		var loads []*traffic
		for id := topology.NodeID(4); id < firstReader; id++ {
			loads = append(loads, c.startLoad(10*time.Millisecond, func() error {
				if _, err := c.query(id, 1, 1); !sqlstate.Is(err, sqlstate.Overloaded) && !sqlstate.Is(err, sqlstate.Unavailable) {
					return err
				}
				return nil
			}))
		}
		frames := func() (sum int) {
			for id := topology.NodeID(1); id <= 3; id++ {
				sum += c.node(id).server.readReplicaFrames
			}
			return sum
		}
		c.clients.sleep(time.Second)
		heal := c.cutReplicas(func(from, to topology.NodeID) bool { return from <= 3 && to <= 3 })
		c.clients.sleep(stall - span)
		before := frames()
		c.clients.sleep(span)
		each := float64(frames()-before) / float64(len(loads)) / span.Seconds()
		// The usual reports, and the reminders of two voters.
		if t.Logf("each server sent the voters %.1f frames a second", each); each > 8 {
			t.Fail()
		}
		heal()
		c.clients.sleep(2 * time.Second)
		for _, load := range loads {
			c.stop(load, 1)
		}
		c.expect("a read afterwards", c.querying(4, 1, 1))
	})
}

func TestACopyBelowServersSeldomAsksTheVotersOfALateRangeToFeedIt(t *testing.T) {
	const below, stall = 6, 900 * time.Millisecond
	stageStanding(t, func(c *crowd) {
		c.node(below).server.usePlace(&place{feeders: []topology.NodeID{4, 5}, every: 1})
		c.clients.sleep(time.Second)
		// Its readers wait for its copy for a second, and ask no voter meanwhile.
		load := c.startLoad(10*time.Millisecond, c.querying(below, 1, 1))
		c.clients.sleep(time.Second)
		c.messagesByLink = map[link]int{}
		c.delayReaders(1, stall)
		c.clients.sleep(stall)
		asked := 0
		for id := topology.NodeID(1); id <= 3; id++ {
			asked += c.messagesByLink[link{below, id}]
			c.node(id).diskDelay = 0
		}
		if asked > 1 {
			t.Errorf("it sent the voters %d messages", asked)
		}
		c.clients.sleep(2 * time.Second)
		c.stop(load, 1)
	})
}
