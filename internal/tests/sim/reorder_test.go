package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const testWindow = 500 * time.Millisecond

func (s *scene) setWindow(window time.Duration) {
	for s.editCatalog(s.anyServer(), func(c *catalog.Catalog) { c.Tables["readings"].ReorderWindow = window }) != nil {
		s.clients.sleep(100 * time.Millisecond)
	}
}

// overlap makes requests in order, sends each after a delay of its own through any of the first two nodes, and runs a fault meanwhile.
// It returns how many failed, and how many had late readings.
func (s *scene) overlap(requests int, fault func()) (failed, late int) {
	running := requests
	for i := range requests {
		ops, readings := s.newRequest([]int{1, 2, 3}[:1+i%3])
		s.clients.Go(func() {
			defer func() { running-- }()
			s.clients.sleep(s.between(0, testWindow/3))
			if rejections, err := s.writeReadings(s.node(topology.NodeID(1+i%2)).server, ops, readings); err != nil {
				failed++
			} else if len(rejections) > 0 {
				late++
			}
		})
	}
	s.clients.sleep(s.between(testWindow/10, testWindow*9/10))
	fault()
	for running > 0 {
		s.clients.sleep(10 * time.Millisecond)
		_, _ = s.query(1, 1, 3) // The audit checks what it sees.
	}
	return failed, late
}

func TestOverlappingWritesAreSavedInOrderThroughSplitsAndFailovers(t *testing.T) {
	for name, fault := range map[string]func(*scene){
		"no fault":   func(*scene) {},
		"a split":    func(s *scene) { s.splitAt(2) },
		"a transfer": func(s *scene) { s.place(1, 4, 3, 5) },
		"a crash":    func(s *scene) { s.after(2*time.Second, s.killNode(s.node(3))) },
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, 5, func(s *scene) {
				s.place(1, 3, 4, 5)
				s.setWindow(testWindow)
				if failed, late := s.overlap(300, func() { fault(s) }); failed+late > 0 {
					s.failf("%d requests failed, and %d were late", failed, late)
				}
			})
		})
	}
}

func TestAHeldWriteIsStillRefusedInTime(t *testing.T) {
	for _, lostAfter := range []time.Duration{-3 * time.Second, 0, 300 * time.Millisecond} {
		stage(t, 7, func(s *scene) {
			s.place(1, 5, 6, 7)
			s.setWindow(time.Second)
			s.after(max(lostAfter, 0), func() {
				s.after(8*time.Second, s.killNode(s.node(6)))
				s.after(8*time.Second, s.killNode(s.node(7)))
			})
			s.clients.sleep(max(-lostAfter, 0))
			began := s.now
			if err := s.write(1, 1); !sqlstate.Is(err, sqlstate.Unavailable) && !sqlstate.Is(err, sqlstate.OutcomeUnknown) || s.now-began > 2*time.Second {
				s.failf("with the majority lost at %v, the write gave %v after %v", lostAfter, err, s.now-began)
			}
		})
	}
}

// writeInTurn is the router's part in a message whose transactions each write a reading of one of some devices.
func (s *scene) writeInTurn(through topology.NodeID, devices ...int) error {
	return s.call(s.node(through).server, func(ctx context.Context, r *router.Router) (err error) {
		for i := 0; i < len(devices) && err == nil; i++ {
			ops, readings := s.newRequest(devices[i : i+1])
			_, err = r.WriteReadings(ctx, readings, backend.WriteOptions{})
			s.conclude(ops[0], s.judge(err))
		}
		return err
	})
}

func TestARequestOutlastsItsReorderWindowsAndIsStillRefusedInTime(t *testing.T) {
	for _, through := range []topology.NodeID{firstHub, firstQuiet} {
		for _, lostAfter := range []time.Duration{0, 500 * time.Millisecond, time.Second, 1200 * time.Millisecond} {
			for _, lost := range [][]topology.NodeID{{7, 8}, {8, 9}} {
				stage(t, 9, func(s *scene) {
					s.splitAt(4)
					s.place(5, 7, 8, 9)
					s.useHubs()
					s.setWindow(time.Second)
					if err := s.writeInTurn(through, 1, 5, 1); err != nil {
						t.Errorf("through node %d, three writes gave %v with no fault", through, err)
					}
					s.after(lostAfter, func() {
						for _, id := range lost {
							s.after(4*time.Second, s.isolate(s.node(id)))
						}
					})
					began := s.now
					if err := s.writeInTurn(through, 1, 5); err == nil || s.now-began > 2*time.Second {
						t.Errorf("through node %d, with %v lost at %v, two writes ended after %v with %v", through, lost, lostAfter, s.now-began, err)
					}
					s.clients.sleep(5 * time.Second)
				}, func(s *setup) { s.keepers = 1 })
			}
		}
	}
}

// TestSeedsWithAReorderWindow is TestSeeds with every write of readings held at its leader.
func TestSeedsWithAReorderWindow(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(tier.Seeds(*seeds)/10, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSimulation(seed, nil)
			c.setup = drawSetup(c.world)
			for _, name := range []string{"readings", "corrected"} {
				c.catalog.Tables[name].ReorderWindow = [...]time.Duration{5, 40, 200}[seed%3] * time.Millisecond
			}
			if err := c.play(c.torment); err != nil {
				t.Error(err)
			}
		})
	}
}
