package replica

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// Elections and repeated messages are work, which makes a node that is behind seem slower still. So a node repeats
// nothing before an answer can have come, holds only so many elections at once, and replaces few leaders that are merely slow.

const (
	// maxAnswerTime bounds the effect of round trips that a stall has lengthened.
	maxAnswerTime = 500 * time.Millisecond
	// electionTrips are the pre-vote, the vote, the memories and the opening.
	electionTrips = 4
	// A node holds maxElections at once, and half as many more for ranges that readers depend on.
	maxElections = 64
	// It tries to replace a live leader every replaceInterval, and replaceBurst at once. The last half of those are for such ranges too.
	replaceBurst, replaceInterval = 128, 2 * tickInterval
)

// answerTime returns how long the live voters that make a majority now take to answer, with the queues on both sides. It is 0 if there are none.
func (r *replica) answerTime() time.Duration {
	l := &r.host.liveness
	if !r.state.members.majority(func(m *member) bool { return l.live(m.Node) }) {
		return 0
	}
	return r.quickestMajority(maxAnswerTime, func(p *peer) time.Duration {
		if p.down {
			return maxAnswerTime
		}
		return p.roundTrip()
	})
}

// isOverdue reports whether the answer to what was sent at some time should have come.
func (r *replica) isOverdue(sentAt time.Duration) bool { return r.host.now >= sentAt+2*r.answerTime() }

// electionPacer is a Host's share of the elections.
type electionPacer struct {
	// open lists the replicas whose campaigns are under way, as of the last tick.
	open []*replica
	// restoredAt is when a whole replaceBurst may be tried again.
	restoredAt time.Duration
}

func (p *electionPacer) tick(now time.Duration) {
	p.open = slices.DeleteFunc(p.open, func(r *replica) bool {
		decided := r.leader != 0 && (r.leading == nil || r.isOpen())
		return !r.usable() || decided || now >= r.election.campaignedAt+turnInterval+electionTrips*r.answerTime()
	})
}

// admitCampaign reports whether a replica with no leader may campaign now. One that cannot win takes nobody's place, and all others may need the meta range.
func (p *electionPacer) admitCampaign(r *replica) bool {
	if r.id == topology.MetaRange || !r.role().Votes() || !r.hasMajority() {
		return true
	}
	limit := maxElections
	if r.readers.keen() {
		limit += maxElections / 2
	}
	if !slices.Contains(p.open, r) {
		if len(p.open) >= limit {
			return false
		}
		p.open = append(p.open, r)
	}
	return true
}

// admitReplacement reports whether an attempt to replace a range's live leader may start now, and counts it if so.
func (p *electionPacer) admitReplacement(r *replica) bool {
	now, burst := r.host.now, replaceBurst*replaceInterval
	if !r.readers.keen() && r.id != topology.MetaRange {
		burst /= 2
	}
	if p.restoredAt >= now+burst {
		return false
	}
	p.restoredAt = max(p.restoredAt, now) + replaceInterval
	return true
}
