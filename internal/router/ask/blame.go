package ask

import (
	"slices"
	"time"

	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/directory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// evidenceLife is how long an answer says something about a range's majority.
const evidenceLife = 3 * maxPause

// unserved returns the error for trouble that no node has given a reason for. It says that a
// majority is missing only if nothing shows the nodes to be merely busy or slow.
func (e *fetch) unserved() *sqlstate.Error {
	a, now := e.asker, e.asker.now()
	entry, found := a.config.Directory.Lookup(e.trouble.Start)
	nodes, span := e.hubs, e.trouble
	if found {
		span = entry.Span
	}
	if found && nodes == nil {
		nodes = votersOf(entry.Range)
	}
	congested := slices.IndexFunc(nodes, func(node topology.NodeID) bool { return a.peers.congestedAfter(node, now) })
	switch {
	case a.admission.RefusedAfter(now - deadline.GiveUpAfter):
		return admission.Overloaded(a.config.Node)
	case congested >= 0:
		return admission.Overloaded(nodes[congested])
	case e.cutOff(now):
		// This tells the node that it works for to ask another relay.
	case e.hubs != nil && e.callFor(e.trouble.Start) != nil, e.hubs == nil && found && e.isOnlySlow(entry, now):
		return deadline.OutOfTime()
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "the range %s has no majority that this node can reach", span)
}

// isOnlySlow reports whether a range in trouble is known to be working.
func (e *fetch) isOnlySlow(entry directory.Entry, now time.Duration) bool {
	if c := e.callFor(e.trouble.Start); c != nil && c.isRead && c.heard-c.sent > c.park+maxSleep {
		// A replica has closed the stamp, and is scanning.
		return true
	}
	lately, servedAt := max(now-evidenceLife, e.troubleSince), time.Duration(e.asker.ranges.of(entry.Range).servedAt.Load())
	return (servedAt > lately && e.unledAt < now-maxPause-deadline.Grace) || (e.ledAt > lately && e.unledAt <= lately)
}

// watchVoters notes if most voters of the range in trouble are silent. Its leader may not have noticed.
func (e *fetch) watchVoters(now time.Duration) {
	entry, found := e.asker.config.Directory.Lookup(e.trouble.Start)
	if !found {
		return
	}
	voters := votersOf(entry.Range)
	if all := len(voters); 2*len(slices.DeleteFunc(voters, e.asker.peers.isSuspect)) <= all {
		e.unledAt = now
	}
}

func votersOf(described *topology.Range) (voters []topology.NodeID) {
	for _, member := range described.Replicas {
		if member.Role.Votes() {
			voters = append(voters, member.Node)
		}
	}
	return voters
}
