package ask

import (
	"maps"
	"slices"
	"sync"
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
		foundOutage := func(hub topology.NodeID) bool { return e.relayCutOff && a.ranges.of(nil).absentees.has(hub, now) }
		return !slices.ContainsFunc(e.hubs, answers) || slices.ContainsFunc(e.hubs, foundOutage)
	}
	if described == nil {
		return a.refresher.failingFor(now) >= missingAfter
	}
	margin, note := 0, a.ranges.of(described)
	for _, member := range described.Replicas {
		switch {
		case !member.Role.Votes():
		case answers(member.Node) && !note.absentees.has(member.Node, now):
			margin++
		default:
			margin--
		}
	}
	return margin <= 0
}

// noteRefusal learns from a node that refused key for a reason, or none. absent is as in protocol.Refusal.
// It returns the reason, unless that is only a relay's suspicion.
func (e *fetch) noteRefusal(node topology.NodeID, key keys.Key, reason *sqlstate.Error, absent bool) *sqlstate.Error {
	a := e.asker
	switch {
	case reason != nil && reason.Code == protocol.ErrCutOff.Code:
		e.relayCutOff = true
		return nil
	case e.hubs == nil:
		if entry, found := a.config.Directory.Lookup(key); found {
			a.ranges.of(entry.Range).absentees.note(node, absent, a.now())
		}
	case reason != nil && reason.Code == sqlstate.Unavailable:
		a.ranges.of(nil).absentees.note(node, true, a.now())
	}
	return reason
}

// absentees holds when each replica of a range last said that it was absent, unless it has since
// said otherwise. A request that has no budget for retries thus learns from the others.
type absentees struct {
	mutex sync.Mutex
	said  map[topology.NodeID]time.Duration
}

func (s *absentees) note(node topology.NodeID, absent bool, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.said, func(other topology.NodeID, at time.Duration) bool {
		return other == node || now-at > deadline.GiveUpAfter
	})
	if !absent {
		return
	}
	if s.said == nil {
		s.said = map[topology.NodeID]time.Duration{}
	}
	s.said[node] = now
}

func (s *absentees) has(node topology.NodeID, now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	at, found := s.said[node]
	return found && now-at <= deadline.GiveUpAfter
}
