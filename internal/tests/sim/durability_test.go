package sim

import (
	"testing"
	"time"

	"shoal/internal/replication/replica"
)

// archiveSome writes until a node has archived more readings of device 1, or a write fails.
func (s *scene) archiveSome(gateway, holder *node) {
	for before := len(holder.disk.archive[1][0]); len(holder.disk.archive[1][0]) < before+20; {
		if s.write(gateway.id, 1, 2, 3) != nil {
			return
		}
		s.clients.sleep(100 * time.Millisecond)
	}
}

// Each follower in turn falls behind by more than the log, and history comes slowly.
func TestADiskThatIsLostDuringCatchUpTakesNoHistoryWithIt(t *testing.T) {
	stage(t, 5, func(s *scene) {
		a, b, c, gateway := s.node(1), s.node(2), s.node(3), s.node(4)
		s.place(1, a.id, b.id, c.id)
		heal := s.isolate(c)
		s.archiveSome(gateway, a)
		s.clients.sleep(2 * time.Second)
		heal()
		s.clients.sleep(500 * time.Millisecond)

		heal = s.isolate(b)
		s.archiveSome(gateway, a)
		s.clients.sleep(2 * time.Second)
		s.crash(c, true)
		heal()
		s.clients.sleep(time.Second)

		s.retire(a)
		s.restart(c)
	}, func(s *setup) {
		s.settings.KeepStamps, s.tuning = 100*time.Millisecond, replica.DefaultTuning()
		s.tuning.RetainBytes, s.tuning.HistoryBytesPerSecond = 1, 200
	})
}
