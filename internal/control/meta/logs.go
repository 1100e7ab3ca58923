package meta

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/version"
)

const (
	// MaxEvents is how many of the newest events a log keeps, unless it has a retention.
	MaxEvents = 10_000
	// maxLogBytes bounds a log, since each is in the meta range's snapshots. An audit
	// log has that much for each author, and maxAuditBytes in all.
	maxLogBytes, maxAuditBytes = 8 << 20, 32 << 20
	// trimBytes is how much of an author's events go at once, since that copies the log.
	trimBytes = 256 << 10
)

// eventLog is the newest events of one backend.Log, and about their size.
type eventLog struct {
	events []backend.Event
	// bytes is the sum of byAuthor, which has no zeros.
	bytes    int
	byAuthor map[string]int
}

func sizeOf(e *backend.Event) int {
	const fixedBytes = 40
	return fixedBytes + len(e.User) + len(e.Client) + len(e.Text) + len(e.Reason) + len(e.Span.Start) + len(e.Span.End) + len(e.Tables)
}

// authorOf returns whose room an event takes. Anyone can fail to log in under any name.
func authorOf(e *backend.Event) string {
	if e.Kind == backend.EventLoginFailed {
		return ""
	}
	return e.User
}

// record adds events to their logs.
func (s *state) record(events []backend.Event) {
	for _, event := range events {
		log := s.logs[event.Log]
		log.add(event)
		if event.Log.IsAudit() {
			log.boundAuthors(authorOf(&event), s.view.Catalog.ClusterVersion >= version.V8)
		} else {
			for log.bytes > maxLogBytes || len(log.events) > MaxEvents {
				log.dropOldest()
			}
		}
		s.logs[event.Log] = log
	}
}

// expire drops the audit log's entries that are past its retention at the time of an event, on which all replicas agree.
func (s *state) expire(now time.Time) {
	period := s.view.Catalog.Settings.AuditPeriod()
	cutoff := s.lastDated(now.Add(-min(maxExpiryDelay, period/4))).Add(-period)
	for kind, log := range s.logs {
		for kind.IsAudit() && len(log.events) > 0 && log.events[0].At.Before(cutoff) {
			log.dropOldest()
		}
		s.logs[kind] = log
	}
}

// maxExpiryDelay is for how long wrong clocks can go unnoticed, and cost the audit log nothing.
const maxExpiryDelay = 24 * time.Hour

// lastDated returns the latest time, up to a limit, that the audit log bears out. After a leap, that is one from before it.
func (s *state) lastDated(limit time.Time) (latest time.Time) {
	for kind, log := range s.logs {
		i := len(log.events) - 1
		for i >= 0 && log.events[i].At.After(limit) {
			i--
		}
		if kind.IsAudit() && i >= 0 && log.events[i].At.After(latest) {
			latest = log.events[i].At
		}
	}
	return latest
}

func (l *eventLog) add(e backend.Event) {
	if l.byAuthor == nil {
		l.byAuthor = map[string]int{}
	}
	l.events = append(l.events, e)
	l.count(authorOf(&e), sizeOf(&e))
}

func (l *eventLog) count(author string, bytes int) {
	l.bytes += bytes
	if l.byAuthor[author] += bytes; l.byAuthor[author] == 0 {
		delete(l.byAuthor, author)
	}
}

func (l *eventLog) dropOldest() {
	l.count(authorOf(&l.events[0]), -sizeOf(&l.events[0]))
	l.events = l.events[1:]
}

// boundAuthors follows an event of the given author. With tells, those go first that have the most like
// them, and an event of the kind backend.EventDropped stands for them.
func (l *eventLog) boundAuthors(newest string, tells bool) {
	if l.byAuthor[newest] > maxLogBytes {
		l.trim(newest, maxLogBytes-trimBytes, tells)
	}
	for l.bytes > maxAuditBytes {
		largest := slices.MaxFunc(slices.Collect(maps.Keys(l.byAuthor)), func(a, b string) int {
			return cmp.Or(cmp.Compare(l.byAuthor[a], l.byAuthor[b]), cmp.Compare(a, b))
		})
		held := l.byAuthor[largest]
		l.trim(largest, max(held-trimBytes, held/2), tells)
	}
}

// droppedFormat is the text of an event of the kind backend.EventDropped.
const droppedFormat = "%d entries up to this time were dropped for lack of room"

// trim drops some of an author's events, until the rest take at most that many bytes.
func (l *eventLog) trim(author string, bytes int, tells bool) {
	held, goes := l.byAuthor[author], make([]bool, len(l.events))
	for _, i := range l.inOrderOfGoing(author, tells) {
		if l.byAuthor[author] <= bytes {
			break
		}
		goes[i] = true
		l.count(author, -sizeOf(&l.events[i]))
	}
	kept := make([]backend.Event, 0, len(l.events))
	var last backend.Event
	var dropped, place int
	for i, e := range l.events {
		if goes[i] {
			dropped, last, place = dropped+standsFor(&e), e, len(kept)
		} else {
			kept = append(kept, e)
		}
	}
	note := backend.Event{Log: last.Log, At: last.At, Kind: backend.EventDropped, User: author, Text: fmt.Sprintf(droppedFormat, dropped)}
	// Each trimming must gain room.
	if tells && l.byAuthor[author]+sizeOf(&note) < held {
		kept = slices.Insert(kept, place, note)
		l.count(author, sizeOf(&note))
	}
	l.events = kept
}

// inOrderOfGoing returns the positions of an author's events, oldest first. With byLikes, those that have the most newer ones
// of their kind and table come first, so that no flood pushes out what was done to another table, or was of another kind.
func (l *eventLog) inOrderOfGoing(author string, byLikes bool) (positions []int) {
	for i := range l.events {
		if authorOf(&l.events[i]) == author {
			positions = append(positions, i)
		}
	}
	if !byLikes {
		return positions
	}
	seen, newerLikes := map[[2]string]int{}, make([]int, len(l.events))
	for _, i := range slices.Backward(positions) {
		// The next note takes the place of an earlier one.
		e, fewest := &l.events[i], math.MaxInt
		for _, table := range e.Tables.List() {
			if like := [2]string{e.Kind, table}; e.Kind != backend.EventDropped {
				fewest = min(fewest, seen[like])
				seen[like]++
			}
		}
		newerLikes[i] = fewest
	}
	slices.SortStableFunc(positions, func(a, b int) int { return cmp.Compare(newerLikes[b], newerLikes[a]) })
	return positions
}

// standsFor returns how many entries are lost with an event.
func standsFor(e *backend.Event) (entries int) {
	if e.Kind != backend.EventDropped {
		return 1
	}
	_, _ = fmt.Sscanf(e.Text, droppedFormat, &entries) // trim wrote it.
	return entries
}
