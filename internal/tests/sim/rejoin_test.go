package sim

import (
	"testing"
	"time"
)

func TestAHealIsExcusedOnlyTheWaitOfABareMajority(t *testing.T) {
	for name, test := range map[string]struct {
		loses, restarts bool
		least, most     time.Duration
	}{
		"a lost disk":  {loses: true},
		"a restart":    {restarts: true},
		"both at once": {true, true, rejoinWait - time.Second/2, rejoinWait},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, 4, func(s *scene) {
				s.place(1, 1, 2, 3)
				s.clients.sleep(rejoinWait)
				if test.loses {
					s.retire(s.node(1))
				}
				if test.restarts {
					s.killNode(s.node(2))()
				}
				if s.healBetweenLosses(); s.excused < test.least || s.excused > test.most {
					s.failf("%v are excused, want %v to %v", s.excused, test.least, test.most)
				}
			})
		})
	}
}
