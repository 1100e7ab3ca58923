package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/choose"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// The scenes here have data on nodes 1 to 3, two hubs, and quiet nodes from firstQuiet on.
const firstHub, secondHub, firstQuiet = 4, 5, 6

// servedBy returns the routes of a node that hands all its requests to the same servers.
func servedBy(servers ...topology.NodeID) choose.Routes {
	return choose.Routes{Servers: [][]topology.NodeID{servers}}
}

func (s *scene) useHubs() {
	s.place(1, 1, 2, 3)
	for _, n := range s.nodes[firstHub-1:] {
		s.expect("a first read", s.querying(n.id, 1, 1))
		if n.id >= firstQuiet {
			n.server.router.UseRoutes(servedBy(firstHub, secondHub))
			n.server.clock.UseRelays([]topology.NodeID{firstHub, secondHub})
		}
	}
	s.clients.sleep(10 * time.Millisecond)
}

func (s *scene) guessing(through topology.NodeID) func() error {
	return func() error {
		guessed, err := s.readOnAGuess(s.node(through).server, &backend.Read{Spans: []keys.Span{keys.Point(deviceKey(1))}})
		if !guessed {
			return errors.New("the node has no hubs")
		}
		return err
	}
}

func TestAQuietNodesQueryIsOneMessageAndNoRoundOfTheClock(t *testing.T) {
	const queries = 50
	stage(t, firstQuiet, func(s *scene) {
		s.useHubs()
		server := s.node(firstQuiet).server
		messages, rounds := server.routerMessages, server.clock.Stats().Rounds
		for range queries {
			s.expect("a query", s.guessing(firstQuiet))
		}
		if messages, rounds := server.routerMessages-messages, server.clock.Stats().Rounds-rounds; messages > queries+1 || rounds > 1 {
			t.Errorf("%d queries took %d messages and %d rounds", queries, messages, rounds)
		}
	})
}

func TestClientsBarelyNoticeTheLossOfAHub(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*simulation, *node) func(){
		"killed": func(c *simulation, victim *node) func() {
			c.crash(victim, true)
			return func() { c.restart(victim) }
		},
		"paused":  (*simulation).pauseNode,
		"cut off": (*simulation).isolate,
		"cut off from all but its nodes": func(c *simulation, victim *node) func() {
			return c.cut(func(from, to topology.NodeID) bool { return max(from, to) == victim.id })
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, firstQuiet, func(s *scene) {
				s.useHubs()
				reads := s.startLoad(10*time.Millisecond, s.guessing(firstQuiet))
				var slowestWrite time.Duration
				s.keepDoing(time.Millisecond, func() {
					began := s.now
					s.expect("a write", func() error { return s.write(firstQuiet, 1) })
					slowestWrite = max(slowestWrite, s.now-began)
				})
				s.clients.sleep(time.Second)
				restore := lose(s.simulation, s.node(firstHub))
				s.clients.sleep(3 * time.Second)
				restore()
				s.clients.sleep(time.Second)
				slowestRead := s.stop(reads, 1)
				t.Logf("the slowest read took %v, and the slowest write %v", slowestRead, slowestWrite)
				if slowestRead > 100*time.Millisecond || slowestWrite > time.Second {
					t.Error("reads must take under 100 ms, and writes under 1 s")
				}
			}, func(s *setup) { s.keepers = 1 })
		})
	}
}

func TestAHubWithAnOldCatalogStillEndsAWrongGuess(t *testing.T) {
	stage(t, firstQuiet, func(s *scene) {
		s.useHubs()
		s.changeCatalog()
		if err := s.guessing(firstQuiet)(); !errors.Is(err, backend.ErrWrongGuess) {
			t.Errorf("a query under the old catalog ended with %v", err)
		}
		s.expect("a query under the new catalog", s.guessing(firstQuiet))
	})
}

func TestASlowScanHidesNoStepOfTheWallClocksFromAGuess(t *testing.T) {
	for _, step := range []time.Duration{0, 50 * time.Millisecond, -time.Second} {
		stage(t, firstQuiet, func(s *scene) {
			s.useHubs()
			for _, n := range s.nodes {
				n.wallOffset, n.scanDelay = step, 300*time.Millisecond
			}
			if err := s.guessing(firstQuiet)(); (step == 0 && err != nil) || (step != 0 && !errors.Is(err, backend.ErrWrongGuess)) {
				t.Errorf("after a step of %v, a query ended with %v", step, err)
			}
		})
	}
}

func TestALostMajorityMultipliesNoMessages(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const quietNodes, interval, outage = 10, time.Millisecond, 4 * time.Second
	for _, lost := range [][]topology.NodeID{{2, 3}, {1, 2}, {1, 2, 3}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			stage(t, firstQuiet+quietNodes-1, func(s *scene) {
				s.useHubs()
				codes := map[sqlstate.Code]int{}
				query := func() error {
					if err := s.guessing(topology.NodeID(firstQuiet + s.random.IntN(quietNodes)))(); err != nil {
						codes[sqlstate.From(err).Code]++
					}
					return nil
				}
				sent := func() (sum int) {
					for _, server := range s.servers() {
						sum += server.routerMessages
					}
					return sum
				}
				before, load := sent(), s.startLoad(interval, query)
				heal := s.cut(func(from, to topology.NodeID) bool { return slices.Contains(lost, from) || slices.Contains(lost, to) })
				s.clients.sleep(outage)
				each := float64(sent()-before) / float64(outage/interval)
				heal()
				s.clients.sleep(2 * time.Second)
				s.stop(load, 1)
				t.Logf("%.1f messages a query; errors %v", each, codes)
				if each > 12 || len(codes) != 1 || codes[sqlstate.Unavailable] == 0 {
					t.Error("a query must take at most 12 messages, and fail only with 58000")
				}
				after := s.startLoad(interval, s.guessing(firstQuiet))
				s.clients.sleep(time.Second)
				if slowest := s.stop(after, 1); slowest > 30*time.Millisecond {
					t.Errorf("2 s after the majority was back, a query took %v", slowest)
				}
			}, withoutReadReplicas, func(s *setup) { s.keepers = 5 })
		})
	}
}
