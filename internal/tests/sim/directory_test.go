package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/deadline"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Every node runs and answers its probes throughout. The range's disks are only slow, so the answer may be 53000 but not 58000.
func TestASlowRangeIsNotSaidToLackItsMajority(t *testing.T) {
	for name, before := range map[string]func(*scene, topology.NodeID){
		"the gateway knows the range": func(*scene, topology.NodeID) {},
		"the gateway has just started, and the meta range takes 50 ms": func(s *scene, gateway topology.NodeID) {
			s.metaOutages++
			s.crash(s.node(gateway), false)
			s.restart(s.node(gateway))
			s.clients.sleep(2 * time.Second)
			s.after(50*time.Millisecond, func() { s.metaOutages-- })
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, 5, func(s *scene) {
				others := s.others(s.keepers.Keepers[0])
				gateway, voters := others[0], others[1:]
				s.place(0, voters...)
				s.place(1, voters...)
				s.expect("a first read", s.querying(gateway, 1, 1))
				s.clients.sleep(3 * time.Second)
				before(s, gateway)
				s.delayReaders(1, 2500*time.Millisecond)
				_, err := s.query(gateway, 1, 1)
				for _, id := range voters {
					s.node(id).diskDelay = 0
				}
				if err != nil && !sqlstate.Is(err, sqlstate.Overloaded) {
					t.Errorf("a read of a range whose voters all answer ended with: %v", err)
				}
				s.clients.sleep(5 * time.Second)
			}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
		})
	}
}

func TestANodeThatCanLearnOfNoRangeSaysSoInTime(t *testing.T) {
	stage(t, 5, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		gateway, voters := others[0], others[1:]
		s.place(0, voters...)
		s.place(1, voters...)
		s.clients.sleep(3 * time.Second)
		s.metaOutages++
		s.crash(s.node(gateway), false)
		s.restart(s.node(gateway))
		s.clients.sleep(2 * time.Second)
		s.expect("a read", s.querying(gateway, 1, 1), sqlstate.Unavailable)
		s.metaOutages--
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

func TestANodeWhoseRangesHaveAllMovedCatchesUpWithinOneRead(t *testing.T) {
	for name, ordered := range map[string]bool{"in any order": false, "in key order": true} {
		t.Run(name, func(t *testing.T) {
			stage(t, 8, func(s *scene) {
				others := s.others(s.keepers.Keepers[0])
				idle, before, after := others[0], others[1:4], others[4:]
				devices := devicesIn(everything())
				s.place(0, before...)
				s.place(1, before...)
				s.splitAt(devices[2:]...)
				s.clients.sleep(3 * time.Second)
				s.expect("a first read", s.querying(idle, 0, slices.Max(devices)))
				for _, device := range devices {
					s.place(device, after...)
				}
				s.clients.sleep(3 * time.Second)
				for _, id := range before {
					s.crash(s.node(id), true)
					defer s.restart(s.node(id))
				}
				s.expect("a read of every range", func() error {
					op, snapshot, err := s.takeSnapshot(s.node(idle).server)
					if err == nil {
						read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{everything()}, Ordered: ordered}
						_, err = s.read(s.node(idle).server, op, read, question{page: deviceCount})
					}
					return err
				})
			}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
		})
	}
}

// The request is near its deadline, and hears from the range's old voters before it can learn of the new ones.
func TestARangeThatHasMovedIsNotSaidToLackItsMajority(t *testing.T) {
	stage(t, 8, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		gateway, before, after := s.node(others[0]), others[1:4], others[4:]
		s.place(1, before...)
		s.clients.sleep(3 * time.Second)
		s.expect("a first read", s.querying(gateway.id, 1, 1))
		s.place(1, after...)
		s.clients.sleep(3 * time.Second)
		s.metaOutages++
		for _, id := range before {
			// They forget where the range went.
			s.crash(s.node(id), false)
			s.restart(s.node(id))
		}
		s.clients.sleep(2 * time.Second)
		_, snapshot, _ := s.takeSnapshot(gateway.server)
		s.after(600*time.Millisecond, func() { s.metaOutages-- })
		err := s.call(gateway.server, func(ctx context.Context, r *router.Router) error {
			ctx = deadline.WithAge(ctx, gateway.server.scheduler(), 1400*time.Millisecond, false)
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{page: 1}.encode()}
			_, err := r.Read(ctx, read, func([]byte) error { return nil })
			return err
		})
		if !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("a late read of a range whose voters are all sound ended with: %v", err)
		}
		s.clients.sleep(2 * time.Second)
		s.expect("a later read", s.querying(gateway.id, 1, 1))
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}
