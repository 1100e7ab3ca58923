package gossip

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// crowd runs tables in step. A nil table is a node that is down.
type crowd struct {
	view     meta.View
	tables   []*table
	now      time.Duration
	replicas map[topology.NodeID]int
	// blocked says whether messages from one node to another are lost.
	blocked func(from, to topology.NodeID) bool
	// mostMessages and mostBytes are the most that any node sent in the last round.
	mostMessages, mostBytes int
}

func newCrowd(size int) *crowd {
	c := &crowd{tables: make([]*table, size+1), blocked: func(_, _ topology.NodeID) bool { return false }}
	for i := range size {
		id := topology.NodeID(i + 1)
		c.view.Nodes = append(c.view.Nodes, meta.Node{Node: topology.Node{ID: id}})
		c.start(id)
	}
	return c
}

func (c *crowd) start(id topology.NodeID) {
	started := newTable(id)
	c.tables[id] = &started
}

func (c *crowd) rounds(n int) {
	interval := meshInterval
	if len(c.view.Nodes) > meshLimit {
		interval = ringInterval
	}
	for range n {
		c.now += interval
		c.mostMessages, c.mostBytes = 0, 0
		for _, sender := range c.tables {
			if sender == nil {
				continue
			}
			targets, message := sender.round(c.now, &c.view, backend.NodeLoad{Cores: 1, CPUSeconds: c.now.Seconds(), Replicas: c.replicas[sender.self]})
			c.mostMessages, c.mostBytes = max(c.mostMessages, len(targets)), max(c.mostBytes, len(targets)*len(message))
			for _, target := range targets {
				if c.tables[target] != nil && !c.blocked(sender.self, target) {
					c.tables[target].receive(c.now, sender.self, message)
				}
			}
		}
	}
}

// expectTruth checks that every node that is up knows exactly which are down.
func (c *crowd) expectTruth(t *testing.T, when string) {
	t.Helper()
	for _, observer := range c.tables {
		for id := 1; observer != nil && id < len(c.tables); id++ {
			if down := observer.entry(topology.NodeID(id)).down; down != (c.tables[id] == nil) {
				t.Fatalf("%s, node %d has node %d as down: %v", when, observer.self, id, down)
			}
		}
	}
}

func TestSmallClusterIsFreshAfterOneRound(t *testing.T) {
	c := newCrowd(6)
	c.rounds(20)
	if got := c.tables[1].entry(6).load.CPUSeconds; got != c.now.Seconds() {
		t.Errorf("the load is from %v s at %v", got, c.now)
	}
	c.tables[3] = nil
	c.rounds(missedBeats + 1)
	c.expectTruth(t, "after a crash")
	c.start(3)
	c.rounds(3)
	c.expectTruth(t, "after a restart")
}

func TestOneBrokenLinkCondemnsNobodyForLong(t *testing.T) {
	c := newCrowd(5)
	c.blocked = func(from, to topology.NodeID) bool { return from == 2 && to == 1 }
	c.rounds(20)
	c.expectTruth(t, "with one link broken")
}

func TestLargeClusterLearnsOfAZoneAtConstantCost(t *testing.T) {
	tier.Long(t)
	var cost [2][2]int
	for i, size := range []int{100, 1000} {
		c := newCrowd(size)
		c.rounds(25)
		cost[i] = [2]int{c.mostMessages, c.mostBytes}
		for id := 3; id <= size; id += 3 {
			c.tables[id] = nil
		}
		c.rounds(20)
		c.expectTruth(t, "after a third has crashed")
		for id := 3; id <= size; id += 3 {
			c.start(topology.NodeID(id))
		}
		c.rounds(20)
		c.expectTruth(t, "after they have restarted")
	}
	t.Logf("most messages and bytes a round: %v", cost)
	if cost[1][0] > 2*rings || 2*cost[1][1] > 3*cost[0][1] {
		t.Errorf("the cost grew from %v to %v", cost[0], cost[1])
	}
}

func TestChangedLoadCrossesALargeClusterInSeconds(t *testing.T) {
	c := newCrowd(1000)
	c.rounds(5)
	c.replicas = map[topology.NodeID]int{}
	for id := range topology.NodeID(100) {
		c.replicas[10*id+1] = 3
	}
	c.rounds(8)
	for _, observer := range c.tables[1:] {
		for id, replicas := range c.replicas {
			if got := observer.entry(id).load.Replicas; got != replicas {
				t.Fatalf("node %d thinks that node %d has %d replicas", observer.self, id, got)
			}
		}
	}
}

func TestFewOfALargeClusterCallASuspect(t *testing.T) {
	c, callers := newCrowd(600), 0
	c.tables[7] = nil
	c.rounds(20)
	c.start(7)
	c.blocked = func(from, to topology.NodeID) bool {
		if to == 7 {
			callers++
		}
		return from == 7 || to == 7
	}
	c.rounds(2 * probeEvery)
	if callers == 0 || callers > 4*probers {
		t.Errorf("a suspect was called %d times in %d rounds", callers, 2*probeEvery)
	}
}

func TestSidesOfAPartitionMeetAgain(t *testing.T) {
	c := newCrowd(60)
	c.rounds(5)
	c.blocked = func(from, to topology.NodeID) bool { return from%2 != to%2 }
	c.rounds(30)
	if !c.tables[1].entry(2).down {
		t.Fatal("the other side is not down")
	}
	c.blocked = func(_, _ topology.NodeID) bool { return false }
	c.rounds(15)
	c.expectTruth(t, "after healing")
}

func TestEveryFieldOfALoadTravels(t *testing.T) {
	var sent backend.NodeLoad
	var fill func(fields reflect.Value)
	fill = func(fields reflect.Value) {
		for i := range fields.NumField() {
			switch field := fields.Field(i); field.Kind() {
			case reflect.Bool:
				field.SetBool(true)
			case reflect.Struct:
				fill(field)
			case reflect.Array:
				for n := range field.Len() {
					field.Index(n).SetUint(uint64(n + 1))
				}
			default:
				field.Set(reflect.ValueOf(i + 1).Convert(field.Type()))
			}
		}
	}
	fill(reflect.ValueOf(&sent).Elem())
	sender, receiver := newTable(7), newTable(9)
	sender.setLoad(7, sent, 0)
	receiver.receive(0, 7, sender.message(0, 9))
	if got := receiver.entry(7).load; got != sent {
		t.Errorf("sent %+v, got %+v", sent, got)
	}
}

func TestANodeThatHearsFewOthersCountsAsDownUntilItHearsThem(t *testing.T) {
	for name, blocked := range map[string]func(from, to topology.NodeID) bool{
		"it hears nobody":     func(_, to topology.NodeID) bool { return to == 1 },
		"it reaches one node": func(from, to topology.NodeID) bool { return min(from, to) == 1 && max(from, to) > 2 },
	} {
		for _, size := range []int{5, 12, 60} {
			c := newCrowd(size)
			c.rounds(20)
			c.blocked = blocked
			c.rounds(60)
			for range 60 {
				c.rounds(1)
				for _, observer := range c.tables[2:] {
					if !observer.entry(1).down && size <= meshLimit {
						t.Fatalf("%s of %d, and node %d has it as up", name, size, observer.self)
					}
				}
			}
			c.blocked = func(_, _ topology.NodeID) bool { return false }
			c.rounds(30)
			c.expectTruth(t, "after "+name)
		}
	}
}

func TestNodesThatAllHeardNobodyMeetAgain(t *testing.T) {
	for _, size := range []int{2, 5, 60} {
		c := newCrowd(size)
		c.rounds(20)
		c.blocked = func(_, _ topology.NodeID) bool { return true }
		c.rounds(60)
		c.blocked = func(_, _ topology.NodeID) bool { return false }
		c.rounds(30)
		c.expectTruth(t, "after all links were down")
	}
}

func TestTheLastTwoNodesKeepEachOtherUp(t *testing.T) {
	c := newCrowd(7)
	c.rounds(20)
	clear(c.tables[3:])
	c.rounds(missedBeats + 1)
	for range 60 {
		c.rounds(1)
		c.expectTruth(t, "with two nodes left")
	}
}

func TestANodeThatOnlyOneOtherHearsCountsAsDown(t *testing.T) {
	c := newCrowd(5)
	c.rounds(20)
	c.blocked = func(from, to topology.NodeID) bool { return from == 1 && to > 2 }
	c.rounds(60)
	for range 60 {
		if c.rounds(1); !c.tables[3].entry(1).down {
			t.Fatal("the node is up")
		}
	}
	c.blocked = func(_, _ topology.NodeID) bool { return false }
	if c.rounds(20); c.tables[3].entry(1).down {
		t.Error("the node is still down once its links are back")
	}
}

func TestADeafNodeOfALargeClusterCountsAsDown(t *testing.T) {
	c := newCrowd(60)
	c.rounds(20)
	c.blocked = func(_, to topology.NodeID) bool { return to == 1 }
	c.rounds(60)
	for range 60 {
		if c.rounds(1); !c.tables[3].entry(1).down {
			t.Fatal("the node is up")
		}
	}
	c.blocked = func(_, _ topology.NodeID) bool { return false }
	if c.rounds(20); c.tables[3].entry(1).down {
		t.Error("the node is still down once its links are back")
	}
}

func TestAConnectedMajorityKeepsBeating(t *testing.T) {
	for _, size := range []int{3, 4, 5, 9, meshLimit, meshLimit + 1, 30} {
		inRack := func(id topology.NodeID) bool { return int(id) <= (size-1)/2 }
		bridge := topology.NodeID(size)
		for name, blocked := range map[string]func(from, to topology.NodeID) bool{
			"is deaf":          func(from, to topology.NodeID) bool { return !inRack(from) && inRack(to) },
			"is heard by one":  func(from, to topology.NodeID) bool { return inRack(from) && !inRack(to) && to != bridge },
			"reaches only one": func(from, to topology.NodeID) bool { return inRack(from) != inRack(to) && max(from, to) != bridge },
		} {
			c := newCrowd(size)
			c.rounds(20)
			c.blocked = blocked
			c.rounds(60)
			for _, node := range c.tables[1:] {
				if beat := node.entry(node.self).beat; !inRack(node.self) && beat != 80 {
					t.Errorf("while a minority of %d %s, node %d beat in %d of 80 rounds", size, name, node.self, beat)
				}
			}
		}
	}
}

func TestANodeOfALargeClusterThatFewHearCountsAsDown(t *testing.T) {
	for _, size := range []int{meshLimit + 1, 24, 60} {
		for name, both := range map[string]bool{"is heard by one": false, "reaches only one": true} {
			c := newCrowd(size)
			c.rounds(20)
			hearer := c.tables[1].neighbours[0]
			c.blocked = func(from, to topology.NodeID) bool {
				return from == 1 && to != hearer || both && to == 1 && from != hearer
			}
			c.rounds(120)
			for round := range 60 {
				c.rounds(1)
				for _, observer := range c.tables[2:] {
					if !slices.Equal(observer.down, []topology.NodeID{1}) {
						t.Fatalf("node 1 %s of %d, and in round %d node %d has %v as down", name, size, round, observer.self, observer.down)
					}
				}
			}
			c.blocked = func(_, _ topology.NodeID) bool { return false }
			c.rounds(30)
			c.expectTruth(t, "once its links are back")
		}
	}
}

func TestANodeThatWasAwayLearnsWhoHasDied(t *testing.T) {
	c := newCrowd(60)
	c.rounds(20)
	away := c.tables[1]
	clear(c.tables[1:10])
	c.rounds(30)
	c.tables[1] = away
	c.rounds(10)
	c.expectTruth(t, "after a pause")
}

func TestARumourThatNobodyRefutesIsBelieved(t *testing.T) {
	hearer := newTable(1)
	hearer.merge(time.Second, 2, &report{beat: 5, liveness: isRumoured})
	for _, now := range []time.Duration{believeAfter, believeAfter + time.Second} {
		hearer.merge(now, 2, &report{beat: 5})
		if hearer.believeRumours(now); hearer.entry(2).down != (now > believeAfter) {
			t.Errorf("at %v, the node is down: %v", now, hearer.entry(2).down)
		}
	}
}

func TestNodesThatReturnBringNoOtherUnderSuspicion(t *testing.T) {
	for name, isCut := range map[string]func(topology.NodeID) bool{
		"a zone": func(id topology.NodeID) bool { return id%3 == 0 },
		"a node": func(id topology.NodeID) bool { return id == 3 },
	} {
		c := newCrowd(300)
		c.rounds(20)
		c.blocked = func(from, to topology.NodeID) bool { return isCut(from) != isCut(to) }
		c.rounds(15)
		c.blocked = func(_, _ topology.NodeID) bool { return false }
		most := 0
		for range 25 {
			c.rounds(1)
			for _, observer := range c.tables[1:] {
				if !isCut(observer.self) {
					most = max(most, len(slices.DeleteFunc(slices.Clone(observer.down), isCut)))
				}
			}
		}
		if c.expectTruth(t, "after "+name+" returned"); most > 0 {
			t.Errorf("as %s returned, one that had stayed took %d others for down", name, most)
		}
		if c.mostMessages > 2*rings {
			t.Errorf("long after %s returned, a node sends %d messages a round", name, c.mostMessages)
		}
	}
}
