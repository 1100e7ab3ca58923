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
			s.barredAt = append(s.barredAt, [deviceCount]topology.Stamp{})
			step := &command.Barring{Table: restoredTable, Sensors: []command.BarredSensor{{Device: deviceKey(1), Name: "a", Stretches: []scan.Window{{}}}}}
			var refusal error // It is kept from call, which would time it from its arrival.
			err := s.call(s.node(gateway).server, func(ctx context.Context, r *router.Router) error {
				refusal = r.Bar(ctx, 0, step)
				return nil
			})
			lasted := s.now - outage
			explained := sqlstate.Is(refusal, sqlstate.Unavailable) || sqlstate.Is(refusal, sqlstate.Overloaded) && lasted < clock.MissingAfter
			if err != nil || !explained || lasted < 0 || lasted > 2*time.Second {
				t.Errorf("a step that had waited %v ended %v into an outage, with %v and %v", waited, lasted, refusal, err)
			}
			for _, id := range voters {
				s.node(id).diskDelay = 0
				s.restart(s.node(id))
			}
		}, func(s *setup) { s.keepers = 1 })
	}
}
