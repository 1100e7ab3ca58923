package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/scan"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// restoreStep bars a time for device 1. Its outcome is kept from call, which would time it from its arrival.
func (s *scene) restoreStep(gateway topology.NodeID) (outcome error) {
	s.barredAt = append(s.barredAt, new([deviceCount]topology.Stamp))
	step := &command.Barring{Table: restoredTable, Sensors: []command.BarredSensor{{Device: deviceKey(1), Name: "a", Stretches: []scan.Window{{}}}}}
	if err := s.call(s.node(gateway).server, func(ctx context.Context, r *router.Router) error {
		outcome = r.Bar(ctx, 0, step)
		return nil
	}); err != nil {
		s.t.Error(err)
	}
	return outcome
}

func TestARestoreThatWaitsForSlowDisksIsRefusedWithinTwoSecondsOfALaterOutage(t *testing.T) {
	for waited := time.Duration(0); waited <= 4*time.Second; waited += 250 * time.Millisecond {
		stage(t, 5, func(s *scene) {
			others := s.others(s.keepers.Keepers[0])
			gateway, voters := others[0], others[1:]
			s.place(1, voters...)
			s.expect("a first write", func() error { return s.write(gateway, 1) })
			for _, id := range voters {
				s.node(id).diskDelay = 5 * time.Second
			}
			s.after(waited, func() {
				s.crash(s.node(voters[1]), false)
				s.crash(s.node(voters[2]), false)
			})
			outage := s.now + waited
			refusal := s.restoreStep(gateway)
			lasted := s.now - outage
			explained := sqlstate.Is(refusal, sqlstate.Unavailable) || sqlstate.Is(refusal, sqlstate.Overloaded) && lasted < clock.MissingAfter
			if !explained || lasted < 0 || lasted > 2*time.Second {
				t.Errorf("a step that had waited %v ended %v into an outage, with %v", waited, lasted, refusal)
			}
			for _, id := range voters {
				s.node(id).diskDelay = 0
				s.restart(s.node(id))
			}
		}, func(s *setup) { s.keepers = 1 })
	}
}

// This is a known issue, so the test is expected to fail. A bulk step outwaits a leader that has been slow until most
// voters have been silent for a second, and voters that keep coming and going never are.
func TestARestoreIsRefusedWithinTwoSecondsWhileItsVotersRunOnlyInTurn(t *testing.T) {
	t.Parallel()
	const round, turn, rounds = 800 * time.Millisecond, 200 * time.Millisecond, 5
	var took time.Duration
	stage(t, 5, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		gateway, voters := others[0], others[1:]
		s.place(1, voters...)
		s.expect("a first write", func() error { return s.write(gateway, 1) })
		heal, began := s.isolate(s.node(voters[2])), s.now
		// The leader's turns end in the middle of each round, and the other's with it.
		s.after(round-turn, s.pauseNode(s.node(voters[1])))
		for i := range time.Duration(rounds) {
			s.after(i*round+round/2, func() { s.after(round-turn, s.pauseNode(s.node(voters[0]))) })
			s.after(i*round+round, func() { s.after(round-turn, s.pauseNode(s.node(voters[1]))) })
		}
		s.after(rounds*round, func() { s.crash(s.node(voters[1]), false) })
		refusal := s.restoreStep(gateway)
		if took = s.now - began; !sqlstate.Is(refusal, sqlstate.Unavailable) && !sqlstate.Is(refusal, sqlstate.Overloaded) {
			t.Errorf("with no majority, the step ended with %v", refusal)
		}
		s.clients.sleep(began + (rounds+2)*round - s.now)
		heal()
		s.restart(s.node(voters[1]))
	}, func(s *setup) { s.keepers = 1 })
	if took > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", took)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
