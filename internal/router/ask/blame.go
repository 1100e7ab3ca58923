package ask

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// missingAfter is how long a node must leave probes unanswered to count as missing.
	missingAfter = clock.MissingAfter
	// relayLimit is how long a relay goes without any answer before it leaves a request to another.
	relayLimit = 2 * deadline.ElectionTime
)

// unserved returns the error for trouble that no node has given a reason for. Only evidence makes
// that a missing majority. Elections, queues and late stamps are all signs of nodes that are busy.
func (e *fetch) unserved() *sqlstate.Error {
	a, now := e.asker, e.asker.now()
	switch {
	case a.admission.RefusedAfter(now - deadline.GiveUpAfter):
		return admission.Overloaded(a.config.Node)
	case !e.outage && e.cutOff(now):
		return protocol.ErrCutOff
	case !e.outage:
		return deadline.OutOfTime()
	}
	span := e.trouble
	if entry, found := a.config.Directory.Lookup(span.Start); found {
		span = entry.Span
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "the range %s has no majority that this node can reach", span)
}

// cutOff reports whether a relay should leave its trouble to another.
func (e *fetch) cutOff(now time.Duration) bool {
	return e.forOther && now-max(e.troubleSince, e.answeredAt) >= relayLimit && e.callFor(e.trouble.Start) == nil
}

// judgeTrouble keeps outage up to date. What was found stands only for the description that it was found for.
func (e *fetch) judgeTrouble(now time.Duration) {
	if !e.inTrouble() {
		e.outage = false
		return
	}
	entry, _ := e.asker.config.Directory.Lookup(e.trouble.Start)
	stands := e.outage && (e.hubs != nil || entry.Range == e.judged)
	e.outage, e.judged = stands || e.lacksMajority(entry.Range, now), entry.Range
	if e.outage {
		note := e.asker.ranges.of(entry.Range)
		if e.hubs != nil {
			note = e.asker.ranges.of(nil)
		}
		note.outageAt.Store(int64(now))
		e.asker.outageAt.Store(int64(now))
	}
}

// lacksMajority reports whether most voters of the range in trouble have long been silent, or
// say that they are absent. A node with hubs goes by their word, unless they are all silent.
// Of a range that is not described, nothing is known unless the meta range is out of reach too.
func (e *fetch) lacksMajority(described *topology.Range, now time.Duration) bool {
	a := e.asker
	answers := func(node topology.NodeID) bool { return !a.peers.silentFor(node, now, missingAfter) }
	if e.hubs != nil {
		foundOutage := func(hub topology.NodeID) bool { return e.relayCutOff && a.ranges.of(nil).absentees.has(hub, nil, now) }
		return !slices.ContainsFunc(e.hubs, answers) || slices.ContainsFunc(e.hubs, foundOutage)
	}
	if described == nil {
		return a.refresher.failingFor(now) >= missingAfter
	}
	note := a.ranges.of(described)
	return !hasMajority(described, func(node topology.NodeID) bool { return answers(node) && !note.absentees.has(node, described, now) })
}

// noteRefusal learns from a node that refused key for a reason, or none.
// It returns the reason, unless that is only a relay's suspicion.
func (e *fetch) noteRefusal(node topology.NodeID, key keys.Key, reason *sqlstate.Error, absent protocol.Absence) *sqlstate.Error {
	a := e.asker
	switch {
	case reason != nil && reason.Code == protocol.ErrCutOff.Code:
		e.relayCutOff = true
		return nil
	case e.hubs == nil:
		if entry, found := a.config.Directory.Lookup(key); found {
			a.ranges.of(entry.Range).absentees.note(node, absent, entry.Range, a.now())
		}
	case reason != nil && reason.Code == sqlstate.Unavailable:
		a.ranges.of(nil).absentees.note(node, protocol.Stranded, nil, a.now())
	}
	return reason
}

// absentees holds what each replica of a range last said of its absence, unless it has since
// said otherwise. A request that has no budget for retries thus learns from the others.
type absentees struct {
	mutex sync.Mutex
	said  map[topology.NodeID]absence
	// count is len(said), so that a healthy range's answers take no lock.
	count atomic.Int32
}

// absence is what a node has kept saying from since until last.
type absence struct {
	kind protocol.Absence
	// of is the description by which the node was asked, or nil for a hub. It is no evidence about
	// another: a node that had no replica yet may be a sound voter of the next.
	of          *topology.Range
	since, last time.Duration
}

func (a absence) lapsed(now time.Duration) bool { return now-a.last > deadline.GiveUpAfter }

func (s *absentees) note(node topology.NodeID, kind protocol.Absence, of *topology.Range, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.said, func(_ topology.NodeID, said absence) bool { return said.lapsed(now) })
	if s.said == nil {
		s.said = map[topology.NodeID]absence{}
	}
	switch earlier := s.said[node]; {
	case kind == protocol.Present:
		delete(s.said, node)
	case earlier.kind != protocol.Present && earlier.of == of:
		s.said[node] = absence{kind, of, earlier.since, now}
	default:
		s.said[node] = absence{kind, of, now, now}
	}
	s.count.Store(int32(len(s.said)))
}

// served records that a node has a replica after all. A stranded one still answers for old stamps.
func (s *absentees) served(node topology.NodeID, now time.Duration) {
	if s.count.Load() == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.said, func(other topology.NodeID, said absence) bool {
		return said.lapsed(now) || (other == node && said.kind == protocol.NoReplica)
	})
	s.count.Store(int32(len(s.said)))
}

// has reports whether a node is missing from the described range by its own word. One that has no
// replica is missing only once the description has stood for as long as silence must, since a
// newer one would have come by then if the range had moved.
func (s *absentees) has(node topology.NodeID, of *topology.Range, now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	said, found := s.said[node]
	return found && said.of == of && !said.lapsed(now) && (said.kind != protocol.NoReplica || now-said.since >= missingAfter)
}
