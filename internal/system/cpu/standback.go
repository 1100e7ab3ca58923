package cpu

import "time"

// Costly queries must not fill a machine that others need, such as the node's own threads for Raft and cheap queries.
// The kernel would make those wait for milliseconds. So such a query offers its core, and rests if that was taken.

const (
	// A core that was offered and is back only after takenFor was wanted. The query then rests for restRatio times as long,
	// up to maxRest. In all it gives way for at most politeRatio times its work.
	takenFor, maxRest      = 50 * time.Microsecond, 8 * time.Millisecond
	restRatio, politeRatio = 4, 4
	// Each cheap scan pays for creditPerScan of that, so a node with few of them does not slow its costly ones.
	creditPerScan, maxCredit = 2 * time.Millisecond, 200 * time.Millisecond
	// None stands back until together they have worked for freeBurst more than freeCores would.
	freeCores, freeBurst = 0.6, 100 * time.Millisecond
)

// shouldStandBackLocked is for a task that has got its next turn, after one of so much work.
func (s *Scheduler) shouldStandBackLocked(t *Task, worked time.Duration) bool {
	if t.tier == cheap || t.indivisible || !t.Reads && t.key == 0 {
		return false
	}
	drained := time.Duration(freeCores * float64(max(t.since-s.excessAt, 0)))
	s.excess, s.excessAt = min(max(s.excess-drained, 0)+min(worked, 2*turnLength), 2*freeBurst), max(s.excessAt, t.since)
	return s.excess > freeBurst && t.worked >= t.politeAt && s.credit > 0
}

func (s *Scheduler) standBack(t *Task) {
	if lost := s.runtime.OfferCore(); lost >= takenFor {
		// A moderate query may be an ordinary one that a stall has lengthened, or have such ones behind it.
		var rest time.Duration
		if t.tier >= dear {
			rest = min(restRatio*lost, maxRest)
			s.runtime.Sleep(rest)
		}
		t.politeAt = t.worked + (lost+rest)/politeRatio
		s.mu.Lock()
		defer s.mu.Unlock()
		s.credit -= lost + rest
	}
}
