package choose

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/router/peers"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// When a range's copies are late or busy, hundreds of nodes run out of holders at the same moment. Their reads would fill the
// voters, which would then close no stamps for any copy. So a node's reads fall back on the voters only as fast as those serve them.
// A voter's ranges are late together, so that holds for each voter as it does for each range.

const (
	// A voter that serves none gets one in fallbackGap.
	fallbackGap = missingAfter
	// One that has a majority, and is as late as the copies, gets one in lateFallbackGap until some node serves the range.
	lateFallbackGap = 3 * fallbackGap
	// maxFallbacks bounds how many more may go at once.
	maxFallbacks = 32
)

// fallbacks is what a node may send to one range's voters.
type fallbacks struct {
	mutex sync.Mutex
	// turns are the members', by their places in the range. Those that share one only blur it.
	turns [8]fallbackTurn
	// These are when sampleVoters may next ask.
	askOneAt, askAllAt time.Duration
	// listenedAt is when NoteLate last began to probe them, or 0.
	listenedAt time.Duration
	// credit lapses at lapsesAt, so that none is saved up for the next trouble.
	credit   int
	lapsesAt time.Duration
}

// fallbackTurn says when a member was last asked without credit, and last said that it was late. Each is 0 for never.
type fallbackTurn struct{ askedAt, lateAt time.Duration }

func (t *fallbackTurn) isDue(note *RangeNote, now time.Duration) bool {
	if t.lateAt > max(t.askedAt, time.Duration(note.ServedAt.Load())) {
		return now-t.askedAt >= lateFallbackGap
	}
	return t.askedAt == 0 || now-t.askedAt >= fallbackGap
}

func (f *fallbacks) turnOf(described *topology.Range, node topology.NodeID) *fallbackTurn {
	nth := slices.IndexFunc(described.Replicas, func(member topology.Replica) bool { return member.Node == node })
	return &f.turns[max(nth, 0)%len(f.turns)]
}

// fallsBack reports whether a read would ask the voters in place of servers that have a copy, for all that the node knows,
// or of a crowd's that are yet to load it while it is late.
// A copy's error may be its own, so a read that has met one always gets the voters' word.
func (d *direct) fallsBack(r *Read, described *topology.Range) bool {
	if _, isMember := described.ReplicaOn(d.Node); isMember || r.Query.Heavy || r.Failed || !d.oneOfMany(r) {
		return false
	}
	for nth := range d.holders(r.key()) {
		if !d.lacks(described, nth, r.Now) {
			return true
		}
	}
	if d.servers.Load().routes.AllServers <= peers.FullCrowd {
		return false
	}
	return r.Troubled || r.Hedges > 0 || d.Range(described).pacer.isLate(r.Now, d.lateAfter()+d.Work(r.Query.Fragment).Get())
}

// mayFallBack reports whether such a read may ask a member now. One that an overloaded node has refused gets no credit.
func (v *View) mayFallBack(r *Read, described *topology.Range, node topology.NodeID) bool {
	note, hasTurn := v.Range(described), v.Peers.Of(node).HasTurn(peers.ReadTurn, r.Now)
	f := &note.fallbacks
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return hasTurn && f.turnOf(described, node).isDue(note, r.Now) || f.credit > 0 && r.Now < f.lapsesAt && !r.Refused
}

// NoteFallback records that a read was sent by a Choice with Fallback.
func (v *View) NoteFallback(described *topology.Range, node topology.NodeID, now time.Duration) {
	note := v.Range(described)
	f := &note.fallbacks
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if turn := f.turnOf(described, node); turn.isDue(note, now) && v.Peers.TakeTurn(node, peers.ReadTurn, now) {
		turn.askedAt = now
		// Its reply tells what a sample would.
		v.Peers.TakeTurn(node, peers.SampleTurn, now)
	} else {
		f.credit = max(f.credit-1, 0)
	}
}

// NoteFallbackLate records that such a read waited in vain at a member that has a majority.
func (v *View) NoteFallbackLate(described *topology.Range, node topology.NodeID, now time.Duration) {
	f := &v.Range(described).fallbacks
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.turnOf(described, node).lateAt = now
}

// NoteFallbackServed lets another take the place of such a read, or two if it lost little to waiting.
func (v *View) NoteFallbackServed(described *topology.Range, node topology.NodeID, delay, now time.Duration) {
	v.Peers.ReturnTurn(node, peers.ReadTurn)
	f, earned := &v.Range(described).fallbacks, 1
	if delay <= v.lateAfter() {
		earned = 2
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now >= f.lapsesAt {
		f.credit = 0
	}
	f.credit, f.lapsesAt = min(f.credit+earned, maxFallbacks), now+fallbackGap
}

// NoteLate takes a node at which a read has waited in vain. At a holder's first such word since the range was served, it begins to probe the voters.
// Only a second of their silence shows a missing majority, and a read that tried the other holders first would end before it knew.
func (v *View) NoteLate(r *Request, node topology.NodeID, key keys.Key) {
	entry, found := v.Directory.Lookup(key)
	if !found || !slices.Contains(v.holders(key), node) || v.sparesVoters(key, r.Now) {
		return
	}
	note := v.Range(entry.Range)
	f := &note.fallbacks
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.listenedAt == 0 || f.listenedAt <= time.Duration(note.ServedAt.Load()) && r.Now-f.listenedAt >= lateFallbackGap {
		f.listenedAt = r.Now
	}
	// No more are asked than could still show a majority.
	var asked []topology.NodeID
	mayAnswer := func(id topology.NodeID) bool {
		return v.Peers.Of(id).Heard >= f.listenedAt || slices.Contains(asked, id)
	}
	members, first := entry.Range.Replicas, int(v.Node)
	for i := 0; i < len(members) && !entry.Range.HasMajority(mayAnswer); i++ {
		id := members[(first+i)%len(members)].Node
		if !mayAnswer(id) && !v.Peers.Of(id).OwesEcho() && v.Peers.TakeTurn(id, peers.SampleTurn, r.Now) {
			v.probe(r, id, keys.Span{})
			asked = append(asked, id)
		}
	}
}

// sampleVoters keeps up the evidence of a missing majority, which so few reads would not. Once in fallbackGap
// it asks one member whether that is absent, or all of them if any has said so.
func (v *View) sampleVoters(r *Request, key keys.Key) {
	entry, found := v.Directory.Lookup(key)
	if !found || len(v.holders(key)) == 0 && v.servers.Load().routes.AllServers == 0 {
		return
	}
	note, members := v.Range(entry.Range), entry.Range.Replicas
	doubtful := slices.ContainsFunc(members, func(member topology.Replica) bool { return note.absentees.has(member.Node, entry.Range, r.Now) })
	f := &note.fallbacks
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case doubtful && r.Now >= f.askAllAt:
		f.askAllAt = r.Now + fallbackGap
	case !doubtful && r.Now >= f.askOneAt && len(members) > 0:
		f.askOneAt, members = r.Now+fallbackGap, members[v.Random()%uint64(len(members)):][:1]
	default:
		return
	}
	for _, member := range members {
		if v.Peers.TakeTurn(member.Node, peers.SampleTurn, r.Now) {
			v.probe(r, member.Node, keys.Point(key))
		}
	}
}
