package sim

import (
	"testing"
	"time"
)

func TestOnlyARebootBesideALostDiskNeedsAnOperator(t *testing.T) {
	for name, test := range map[string]struct{ loses, reboots bool }{"a lost disk": {loses: true}, "a reboot": {reboots: true}, "both at once": {true, true}} {
		t.Run(name, func(t *testing.T) {
			stage(t, 4, func(s *scene) {
				s.place(1, 1, 2, 3)
				s.clients.sleep(10 * time.Second)
				if test.loses {
					s.retire(s.node(1))
				}
				if test.reboots {
					s.killNode(s.node(2))()
				}
				if s.healBetweenLosses(); (s.report.Vouches > 0) != (test.loses && test.reboots) {
					s.failf("the operator has vouched %d times", s.report.Vouches)
				}
			})
		})
	}
}
