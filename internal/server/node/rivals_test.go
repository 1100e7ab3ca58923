package node

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
)

func TestALeaderLooksForRivalsAtEachSweepAfterANodeHasComeUp(t *testing.T) {
	var w rivalWatch
	now, members := time.Unix(1, 0), make([]gossip.Member, 1)
	for i, step := range []struct {
		after   time.Duration
		up, due bool
	}{
		{0, false, true}, {sweepInterval, false, false}, {sweepInterval, true, true}, {sweepInterval, true, true},
		{rivalInterval, true, false}, {sweepInterval, true, true}, {sweepInterval, false, false}, {sweepInterval, true, true},
	} {
		if members[0].State = backend.NodeDead; step.up {
			members[0].State = backend.NodeLive
		}
		now = now.Add(step.after)
		w.advance(members, now)
		if due := w.checkedAt[3].IsZero(); due != step.due {
			t.Fatalf("in step %d, the check is due: %t", i, due)
		} else if due {
			w.checkedAt[3] = now
		}
	}
}
