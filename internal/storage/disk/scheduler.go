package disk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// serialScheduler runs one of Pebble's compactions at a time. Pebble's own scheduler polls for a limit
// that may change, which would wake an idle node ten times a second.
type serialScheduler struct {
	db pebble.DBForCompaction
	// offering is held across calls of db. Pebble's locks are ordered after it, and before mu.
	offering sync.Mutex
	mu       sync.Mutex
	// granted says that a compaction runs or is being offered, and refused that Pebble has asked meanwhile.
	granted, refused, closed bool
}

func (s *serialScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *serialScheduler) Unregister() {
	s.offering.Lock()
	defer s.offering.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

func (s *serialScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.granted || s.closed {
		s.refused = true
		return false, nil
	}
	s.granted = true
	return true, s
}

// Done passes the grant on to a compaction that waits, since Pebble does not ask twice.
func (s *serialScheduler) Done() {
	s.offering.Lock()
	defer s.offering.Unlock()
	for first := true; s.keepGrant(first); first = false {
		if waits, _ := s.db.GetWaitingCompaction(); waits && s.db.Schedule(s) {
			return
		}
	}
}

// keepGrant gives the grant up, unless there may be a use for it that has not been offered it.
func (s *serialScheduler) keepGrant(first bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.granted, s.refused = (first || s.refused) && !s.closed, false
	return s.granted
}

func (*serialScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*serialScheduler) Started()                                          {}
func (*serialScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*serialScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
