package gossip

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/values/topology"
)

const (
	// A cluster of up to meshLimit live nodes beats from each to all, and more often.
	meshLimit    = 16
	meshInterval = 500 * time.Millisecond
	ringInterval = time.Second
	// missedBeats in a row make a neighbour suspect. False alarms add up to maxLeniency.
	missedBeats = 3
	maxLeniency = 12 * time.Second
	// introduction is the extra time that a new neighbour gets, to learn that it is one.
	introduction = 2 * time.Second
	// A suspect stays a neighbour for keepSuspect, so that a blip opens no connections.
	keepSuspect = 8 * time.Second
	// probeEvery is the number of rounds between tries of nodes that are down.
	// About probers nodes then try each, since one that is only slow would be buried by all.
	probeEvery, probers = 4, 16
	// newsRounds is how many rounds repeat a change of liveness.
	newsRounds = 2
	// These bound what one message says of other nodes.
	maxNews         = 1024
	maxDown         = 64
	maxChangedLoads = 128
	maxSpareLoads   = 32
	maxLoads        = 16
	// A round answers no further stranger once it has maxSpeakers to answer.
	maxSpeakers = sampleSize + 2*rings

	// maxNodeID bounds the table against a damaged message.
	maxNodeID = 1 << 20
)

// entry is what is known of one node. Of two entries, the one with the higher beat is
// newer, and at the same beat the one that is down, or else rumoured to be. So any later beat clears a
// suspicion, and only the node itself can make one.
type entry struct {
	beat uint64
	down bool
	load backend.NodeLoad
	// told is the load that this node last passed on.
	told gist
	// queuedIn is where a load that differs from it waits for its turn, or nil.
	queuedIn *[]topology.NodeID
	// beatAt is about when the node sent load.
	beatAt time.Duration
	// heardAt is when beat last rose, or when this node began to watch.
	heardAt, downAt time.Duration
	// excusedAt, unless it is 0, is when its silence began to count anew.
	excusedAt time.Duration
	// accused says that this node raised the suspicion.
	accused bool
	// returnedAt is when the node last came back up, or 0.
	returnedAt time.Duration
	// rumouredUntil is when a rumour that the node is down will be believed, or 0 if there is none.
	rumouredUntil time.Duration
	// unacknowledged counts the rounds for which the node has been up and has not said that it hears this one.
	unacknowledged int
	// news is how many more rounds will mention the entry.
	news int
}

// table is the gossip protocol, with time passed in and messages passed out.
type table struct {
	self topology.NodeID
	// entries is indexed by node id.
	entries    []entry
	neighbours []topology.NodeID
	// These lists spare a round from looking at every entry. The loads of spare nodes wait apart, as they
	// all change together and matter least.
	down, rumoured, news, changed, changedSpare []topology.NodeID
	// upIDs lists the nodes that are active and not down in the View upIn, which is nil once that is out of date. The
	// neighbours were chosen in chosenIn, likewise.
	upIDs          []topology.NodeID
	upIn, chosenIn *meta.View
	// slow lists the nodes whose loads say so, in order. It is replaced, never changed.
	slow []topology.NodeID
	// live counts the nodes that were up at the last round.
	live int
	// asked are the nodes from which the last round wanted an answer, and speakers those that the next one answers.
	asked, speakers []topology.NodeID
	// sample holds the nodes that this one polls while it doubts its own links.
	sample   []topology.NodeID
	interval time.Duration
	roundAt  time.Duration
	leniency time.Duration
	// awayAt is the last round that found this node cut off.
	awayAt time.Duration
	// rounds counts all rounds, and unanswered those since any message came.
	rounds, unanswered int
	// The cursors rotate through the loads and suspicions to pass on, and the nodes to try.
	loadCursor, downCursor, probeCursor int
}

func newTable(self topology.NodeID) table { return table{self: self, interval: meshInterval} }

// entry returns a pointer that is valid until the next call.
func (t *table) entry(id topology.NodeID) *entry {
	if missing := int(id) + 1 - len(t.entries); missing > 0 {
		t.entries = append(t.entries, make([]entry, missing)...)
	}
	return &t.entries[id]
}

func (t *table) up(node *meta.Node) bool {
	return node.State != meta.Removed && !node.Displaced && !t.entry(node.ID).down
}

// active returns the nodes that are up and staying, in order of id. It never changes a list that it has returned.
func (t *table) active(view *meta.View) []topology.NodeID {
	if t.upIn != view {
		t.upIn, t.upIDs = view, make([]topology.NodeID, 0, len(view.Nodes))
		for i := range view.Nodes {
			if node := &view.Nodes[i]; node.State == meta.Active && t.up(node) {
				t.upIDs = append(t.upIDs, node.ID)
			}
		}
	}
	return t.upIDs
}

func (t *table) setDown(now time.Duration, id topology.NodeID, down bool) {
	e := t.entry(id)
	if e.down == down {
		return
	}
	e.down, e.rumouredUntil, t.upIn, t.chosenIn = down, 0, nil, nil
	if i, _ := slices.BinarySearch(t.down, id); down {
		e.downAt, e.excusedAt, t.down = now, 0, slices.Insert(t.down, i, id)
	} else {
		t.excuseFellows(now, e)
		e.returnedAt, t.down = now, slices.Delete(t.down, i, i+1)
	}
}

func (t *table) setLoad(id topology.NodeID, load backend.NodeLoad, at time.Duration) {
	e := t.entry(id)
	if load.Slow != e.load.Slow {
		if i, listed := slices.BinarySearch(t.slow, id); listed {
			t.slow = slices.Concat(t.slow[:i], t.slow[i+1:])
		} else {
			t.slow = slices.Insert(slices.Clone(t.slow), i, id)
		}
	}
	e.load, e.beatAt = load, at
}

// announce has the next rounds mention whether a node is down.
func (t *table) announce(id topology.NodeID) {
	if t.entry(id).news == 0 {
		t.news = append(t.news, id)
	}
	t.entry(id).news = newsRounds
}

func (t *table) justDown(now time.Duration, id topology.NodeID) bool {
	e := t.entry(id)
	return e.down && now-e.downAt < keepSuspect
}

// hasLostTheKeepers reports whether most of the clock's keepers are down for this node. So they are in a zone that is cut off, whose nodes still hear each other.
func (t *table) hasLostTheKeepers(view *meta.View) bool {
	keepers := view.Keepers.Nodes()
	return len(keepers) > 0 && !topology.GroupOf(keepers).HasMajority(func(id topology.NodeID) bool { return !t.entry(id).down })
}

// round beats once, and returns the message and the nodes to send it to.
func (t *table) round(now time.Duration, view *meta.View, load backend.NodeLoad) ([]topology.NodeID, []byte) {
	// A node that is cut off is of no use as a replica. It goes on sending, so that it is
	// answered once its links are back, but with no new beat, so that it counts as down.
	cutOff := t.cutOff(view)
	if !cutOff {
		t.entry(t.self).beat++
	}
	t.rounds, t.unanswered = t.rounds+1, t.unanswered+1
	t.setLoad(t.self, load, now)
	t.watch(now)
	isAlone := len(view.Nodes) > 1 && (t.unanswered > missedBeats || len(t.active(view)) <= 1)
	if cutOff || isAlone || t.hasLostTheKeepers(view) {
		t.awayAt = now
	}
	t.believeRumours(now)
	t.chooseNeighbours(now, view)

	t.asked = t.askForAcknowledgements()
	targets := slices.Concat(t.asked, t.speakers)
	if probed := t.nextProbe(view); probed != 0 {
		targets = append(targets, probed)
	}
	message := t.message(now, view.Revision)
	t.speakers = t.speakers[:0]
	slices.Sort(targets)
	return slices.Compact(targets), message
}

// watch suspects silent neighbours. A node that was itself stalled blames nobody.
func (t *table) watch(now time.Duration) {
	stalled := now-t.roundAt > 2*t.interval
	t.roundAt, t.leniency = now, t.leniency-t.leniency/16
	for _, id := range t.neighbours {
		switch e := t.entry(id); {
		case stalled:
			e.heardAt = now
		case !e.down && now-e.heardAt > missedBeats*t.interval+t.leniency:
			e.accused = true
			t.setDown(now, id, true)
			t.announce(id)
		}
	}
}

func (t *table) chooseNeighbours(now time.Duration, view *meta.View) {
	down := 0
	for _, id := range t.neighbours {
		if t.entry(id).down {
			down++
		}
	}
	if down == 0 && t.chosenIn == view {
		return
	}
	t.chosenIn = view
	// A node that is close to being cut off looks for new neighbours at once.
	keepSuspects := 3*down < 2*len(t.neighbours)
	others := make([]topology.NodeID, 0, len(view.Nodes))
	for i := range view.Nodes {
		if node := &view.Nodes[i]; node.ID != t.self && (t.up(node) || keepSuspects && t.justDown(now, node.ID)) {
			others = append(others, node.ID)
		}
	}
	t.live, t.interval = len(others)+1, meshInterval
	if len(others) >= meshLimit {
		others, t.interval = ringNeighbours(t.self, others), ringInterval
	}
	for _, id := range others {
		if !slices.Contains(t.neighbours, id) {
			t.entry(id).heardAt = now + introduction
		}
	}
	t.neighbours = others
}

// nextProbe picks a down node to try, so that the sides of a partition meet again.
func (t *table) nextProbe(view *meta.View) topology.NodeID {
	if t.rounds%probeEvery != 0 {
		return 0
	}
	var down []topology.NodeID
	for _, id := range t.down {
		if node, known := view.Node(id); known && node.State != meta.Removed && !node.Displaced {
			down = append(down, id)
		}
	}
	lot := t.self.Hash(uint32(t.rounds))
	if len(down) == 0 || lot%uint64(t.live) >= uint64(probers*len(down)) {
		return 0
	}
	t.probeCursor++
	return down[(int(t.self)+t.probeCursor)%len(down)]
}

func (t *table) merge(now time.Duration, id topology.NodeID, heard *report) {
	e := t.entry(id)
	if id == t.self {
		// This is how a node that restarted overtakes its earlier beats.
		e.beat = max(e.beat, heard.beat)
		return
	}
	if heard.liveness == isRumoured && e.down {
		heard.liveness = isDown
	}
	if heard.liveness != e.liveness() {
		// One side has yet to hear, and it may be the sender.
		t.announce(id)
	}
	if heard.beat < e.beat || heard.beat == e.beat && (e.down || heard.liveness < e.liveness()) {
		return
	}
	if heard.beat > e.beat {
		e.heardAt, e.rumouredUntil = now, 0
	}
	if e.accused && heard.liveness == isUp && t.justDown(now, id) {
		t.leniency = min(2*t.leniency+time.Second, maxLeniency)
	}
	e.accused = e.accused && heard.liveness == isDown
	if heard.load.Cores > 0 && (heard.beat > e.beat || e.load.Cores == 0) {
		t.setLoad(id, heard.load, heard.beatAt)
		t.queueIfChanged(id)
	}
	e.beat = heard.beat
	t.setDown(now, id, heard.liveness == isDown)
	if heard.liveness == isRumoured {
		t.noteRumour(now, id)
	}
}

func (t *table) queueIfChanged(id topology.NodeID) {
	e, queue := t.entry(id), &t.changed
	latest := gistOf(&e.load)
	if latest.isSpare() && e.told.isSpare() && latest.slow == e.told.slow {
		queue = &t.changedSpare
	}
	if e.queuedIn != queue && e.told.differs(latest) {
		e.queuedIn, *queue = queue, append(*queue, id)
	}
}
