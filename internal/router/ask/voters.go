package ask

import (
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// watchVoters probes the quiet members of a range in which a command waits. Only a second of silence shows
// that a majority is missing, and a request that began to listen after its wait would end before it knew.
// It reports whether most voters have stopped answering.
func (a *Asker) watchVoters(key keys.Key, now time.Duration) (silent bool) {
	entry, found := a.config.Directory.Lookup(key)
	if !found {
		return false
	}
	for _, member := range entry.Range.Replicas {
		if node := member.Node; node != a.config.Node && !a.peers.heardAfter(node, now-deadline.ElectionTime) && a.peers.probeDue(node, now) {
			a.probe(node, 0, now)
		}
	}
	return !hasMajority(entry.Range, func(node topology.NodeID) bool { return !a.peers.silentFor(node, now, deadline.ElectionTime) })
}

// askVoters asks those of a range whether they hear each other. Its leader may have been paused, and not know yet.
func (a *Asker) askVoters(key keys.Key, now time.Duration) {
	entry, found := a.config.Directory.Lookup(key)
	askedAt := &a.ranges.of(entry.Range).votersAskedAt
	if !found || now-time.Duration(askedAt.Load()) < deadline.ElectionTime {
		return
	}
	askedAt.Store(int64(now))
	for _, member := range entry.Range.Replicas {
		if member.Role.Votes() {
			a.probeAbout(member.Node, 0, key, now)
		}
	}
}

func hasMajority(described *topology.Range, counts func(topology.NodeID) bool) bool {
	margin := 0
	for _, member := range described.Replicas {
		switch {
		case !member.Role.Votes():
		case counts(member.Node):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}
