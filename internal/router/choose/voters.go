package choose

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/deadline"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// missingAfter is how long a node must leave probes unanswered to count as missing.
const missingAfter = clock.MissingAfter

// PickLeader returns the likeliest one. A member that is not the leader answers with the one that it knows.
func (d *direct) PickLeader(r *Request, key keys.Key, entry directory.Entry) Choice {
	if entry.Range == nil {
		d.Stuck(r, keys.Point(key))
		return Choice{}
	}
	// A command that is sent to a dead node leaves its outcome unknown, so this is wary.
	usable := func(node topology.NodeID) bool {
		return node != 0 && d.mayAsk(r, node, key, !r.Offers)
	}
	if leader := entry.Leader(); usable(leader) {
		return Choice{Node: leader, Forward: leader == r.detour}
	}
	for _, member := range entry.Range.Replicas {
		if usable(member.Node) {
			return Choice{Node: member.Node, Forward: member.Node == r.detour}
		}
	}
	return Choice{}
}

// Detours goes through a member whose leader is silent to this node, but not twice in a row. A member
// takes no detour with another node's command, so none makes a loop.
func (d *direct) Detours(r *Request, node topology.NodeID, hints []protocol.Hint) bool {
	if node == r.detour {
		r.detour = 0
	} else if node != d.Node && slices.ContainsFunc(hints, func(h protocol.Hint) bool {
		_, member := h.Described.ReplicaOn(node)
		_, alsoMember := h.Described.ReplicaOn(d.Node)
		return member && (!r.Forwarded || !alsoMember) && h.Leader != 0 && d.Peers.Of(h.Leader).SilentFor(r.Now, deadline.ForwardLimit)
	}) {
		r.detour = node
	}
	return node == r.detour
}

// Watch probes the quiet members. Only a second of silence shows that a majority is missing, and a request that began to
// listen after its wait would end before it knew. After a long wait it also asks the voters whether they
// hear each other, since their leader may have been paused, and not know yet.
func (d *direct) Watch(r *Request, key keys.Key, waited, quiet time.Duration) bool {
	entry, found := d.Directory.Lookup(key)
	if !found {
		return false
	}
	for _, member := range entry.Range.Replicas {
		if seen := d.Peers.Of(member.Node); member.Node != d.Node && seen.Heard <= r.Now-quiet && seen.ProbeDue(r.Now) {
			d.probe(r, member.Node, keys.Span{})
		}
	}
	if askedAt := &d.Range(entry.Range).votersAskedAt; waited >= missingAfter && r.Now-time.Duration(askedAt.Load()) >= deadline.ElectionTime {
		askedAt.Store(int64(r.Now))
		for _, member := range entry.Range.Replicas {
			if member.Role.Votes() {
				d.probe(r, member.Node, keys.Point(key))
			}
		}
	}
	return d.MostVotersSilent(key, r.Now, deadline.ElectionTime)
}

// MostVotersSilent reports whether those of a key's range that have left probes unanswered for so long leave it no majority.
func (v *View) MostVotersSilent(key keys.Key, now, length time.Duration) bool {
	entry, found := v.Directory.Lookup(key)
	return found && !entry.Range.HasMajority(func(node topology.NodeID) bool { return !v.Peers.Of(node).SilentFor(now, length) })
}

func (d *direct) Refused(r *Request, node topology.NodeID, key keys.Key, _ *sqlstate.Error, absent protocol.Absence) {
	d.NoteAbsence(node, key, absent, r.Now)
}

// NoteAbsence takes a node's word of whether it is absent from a key's range.
func (v *View) NoteAbsence(node topology.NodeID, key keys.Key, absent protocol.Absence, now time.Duration) {
	if entry, found := v.Directory.Lookup(key); found {
		v.Range(entry.Range).absentees.note(node, absent, entry.Range, now)
	}
}

// LacksMajority holds if most voters have long been silent, or say that they are absent. Of a range
// that is not described, nothing is known unless the meta range is out of reach too.
func (d *direct) LacksMajority(r *Request, key keys.Key) (*topology.Range, bool) {
	entry, found := d.Directory.Lookup(key)
	if !found {
		since := time.Duration(d.MetaFailingSince.Load())
		return nil, since != 0 && r.Now-since >= missingAfter
	}
	return entry.Range, !entry.Range.HasMajority(func(node topology.NodeID) bool {
		return !d.Peers.Of(node).SilentFor(r.Now, missingAfter) && !d.Range(entry.Range).absentees.has(node, entry.Range, r.Now)
	})
}

// MissingVoters returns, in order, those of a range that are suspected or absent, or nil if the others are a majority.
func (v *View) MissingVoters(described *topology.Range, now time.Duration) (missing []topology.NodeID) {
	present := func(node topology.NodeID) bool {
		return !v.Peers.Of(node).Suspected && !v.Range(described).absentees.has(node, described, now)
	}
	if described.HasMajority(present) {
		return nil
	}
	for _, member := range described.Replicas {
		if member.Role.Votes() && !present(member.Node) {
			missing = append(missing, member.Node)
		}
	}
	slices.Sort(missing)
	return missing
}

func votes(node topology.NodeID, described *topology.Range) bool {
	if described == nil {
		return false
	}
	member, found := described.ReplicaOn(node)
	return found && member.Role == topology.Voter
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
	// of is the description by which the node was asked, or nil for a server. It is no evidence about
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
