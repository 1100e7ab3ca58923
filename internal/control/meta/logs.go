package meta

import (
	"time"

	"shoal/internal/contract/backend"
)

const (
	// MaxEvents is how many of the newest events a log keeps, unless it has a retention.
	MaxEvents = 10_000
	// maxLogBytes bounds every log, since each is in the meta range's snapshots.
	maxLogBytes = 8 << 20
)

// eventLog is the newest events of one backend.Log, and about their size.
type eventLog struct {
	events []backend.Event
	bytes  int
}

func sizeOf(e *backend.Event) int {
	const fixedBytes = 40
	return fixedBytes + len(e.User) + len(e.Client) + len(e.Text) + len(e.Reason) + len(e.Span.Start) + len(e.Span.End)
}

// record adds events to their logs.
func (s *state) record(events []backend.Event) {
	for _, event := range events {
		log := s.logs[event.Log]
		log.events, log.bytes = append(log.events, event), log.bytes+sizeOf(&event)
		for log.bytes > maxLogBytes || !event.Log.IsAudit() && len(log.events) > MaxEvents {
			log.dropOldest()
		}
		s.logs[event.Log] = log
	}
}

// expire drops the audit log's entries that are past its retention at the time of an event, on which all replicas agree.
func (s *state) expire(now time.Time) {
	cutoff := now.Add(-s.view.Catalog.Settings.AuditPeriod())
	for kind, log := range s.logs {
		for kind.IsAudit() && len(log.events) > 0 && log.events[0].At.Before(cutoff) {
			log.dropOldest()
		}
		s.logs[kind] = log
	}
}

func (l *eventLog) dropOldest() { l.events, l.bytes = l.events[1:], l.bytes-sizeOf(&l.events[0]) }
