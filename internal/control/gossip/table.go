package gossip

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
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
	// A node has lost its link to a neighbour of which lostAfter beats in a row came only through others,
	// and to all if nothing came for lostAfter rounds.
	lostAfter = 10
	// newsRounds is how many rounds repeat a change of liveness.
	newsRounds = 2
	// These bound what one message says of other nodes.
	maxNews         = 1024
	maxDown         = 64
	maxChangedLoads = 128
	maxSpareLoads   = 32
	maxLoads        = 16
	// maxStrangers bounds the nodes, other than neighbours, that a round answers.
	maxStrangers = 8

	// maxNodeID bounds the table against a damaged message.
	maxNodeID = 1 << 20
)

// entry is what is known of one node. Of two entries, the one with the higher beat is
// newer, and at the same beat the one that is down. So any later beat clears a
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
	// accused says that this node raised the suspicion.
	accused bool
	// relayed counts the beats that came since the node's own last message, or since it became a neighbour.
	relayed int
	// misses says that the node, by its last message, hears this one only through others.
	misses bool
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
	down, news, changed, changedSpare []topology.NodeID
	// upIDs lists the nodes that are active and not down in the View upIn, which is nil once that is out of date. The
	// neighbours were chosen in chosenIn, likewise.
	upIDs          []topology.NodeID
	upIn, chosenIn *meta.View
	// slow lists the nodes whose loads say so, in order. It is replaced, never changed.
	slow []topology.NodeID
	// live counts the nodes that were up at the last round.
	live int
	// strangers have spoken to this node since the last round.
	strangers []topology.NodeID
	interval  time.Duration
	roundAt   time.Duration
	leniency  time.Duration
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
	e.down, t.upIn, t.chosenIn = down, nil, nil
	if i, _ := slices.BinarySearch(t.down, id); down {
		e.downAt, t.down = now, slices.Insert(t.down, i, id)
	} else {
		t.down = slices.Delete(t.down, i, i+1)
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

// cutOff reports whether this node is surely no part of a majority whose nodes all reach each other: it hears nobody, though
// it keeps finding new neighbours, or has lost its links, either way, to half of all members. The second holds only if every node
// beats to every other. In a ring, most of a sound node's neighbours may be among the faulty.
func (t *table) cutOff(view *meta.View) bool {
	members, lost := 0, 0
	for i := 0; i < len(view.Nodes) && members <= meshLimit; i++ {
		if node := &view.Nodes[i]; node.State != meta.Removed && !node.Displaced {
			members++
			if e := t.entry(node.ID); !e.down && (e.relayed >= lostAfter || e.misses) {
				lost++
			}
		}
	}
	if members > meshLimit {
		return t.unanswered >= 2*lostAfter
	}
	return members > 1 && (t.unanswered >= lostAfter || 2*lost >= members)
}

// round beats once, and returns the message and the nodes to send it to.
func (t *table) round(now time.Duration, view *meta.View, load backend.NodeLoad) ([]topology.NodeID, []byte) {
	// A node that is cut off is of no use as a replica. It goes on sending, so that it is
	// answered once its links are back, but with no new beat, so that it counts as down.
	if !t.cutOff(view) {
		t.entry(t.self).beat++
	}
	t.rounds, t.unanswered = t.rounds+1, t.unanswered+1
	t.setLoad(t.self, load, now)
	t.watch(now)
	t.chooseNeighbours(now, view)

	targets := append(slices.Clone(t.neighbours), t.strangers...)
	if probed := t.nextProbe(view); probed != 0 {
		targets = append(targets, probed)
	}
	t.strangers = t.strangers[:0]
	slices.Sort(targets)
	return slices.Compact(targets), t.message(now, view.Revision)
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
			e := t.entry(id)
			e.heardAt, e.relayed = now+introduction, 0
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

// message holds the nodes that the sender misses, its own entry, the news, and some other entries in turn.
func (t *table) message(now time.Duration, revision uint64) []byte {
	dst := wire.AppendUint(nil, revision)
	for _, id := range slices.Concat(t.neighbours, t.down) {
		if t.live <= meshLimit && t.entry(id).relayed >= lostAfter {
			dst = wire.AppendUint(dst, id)
		}
	}
	dst = t.appendEntry(wire.AppendUint(dst, 0), now, t.self, true)
	for _, id := range t.news[:min(len(t.news), maxNews)] {
		t.entry(id).news--
		dst = t.appendEntry(dst, now, id, false)
	}
	t.news = slices.DeleteFunc(t.news, func(id topology.NodeID) bool { return t.entry(id).news == 0 })
	// Repeating suspicions corrects whichever side has missed some news.
	for range min(len(t.down), maxDown) {
		t.downCursor = (t.downCursor + 1) % len(t.down)
		dst = t.appendEntry(dst, now, t.down[t.downCursor], false)
	}
	// Their turn would bring loads across a large cluster only in minutes.
	dst = t.appendQueued(t.appendQueued(dst, now, &t.changed, maxChangedLoads), now, &t.changedSpare, maxSpareLoads)
	for range min(maxLoads, len(t.entries)) {
		t.loadCursor = (t.loadCursor + 1) % len(t.entries)
		if e := &t.entries[t.loadCursor]; e.load.Cores > 0 {
			dst = t.appendEntry(dst, now, topology.NodeID(t.loadCursor), true)
		}
	}
	return dst
}

func (t *table) appendQueued(dst []byte, now time.Duration, queue *[]topology.NodeID, most int) []byte {
	for ; most > 0 && len(*queue) > 0; *queue = (*queue)[1:] {
		if id := (*queue)[0]; t.entry(id).queuedIn == queue {
			t.entry(id).queuedIn, most = nil, most-1
			dst = t.appendEntry(dst, now, id, true)
		}
	}
	return dst
}

func (t *table) appendEntry(dst []byte, now time.Duration, id topology.NodeID, withLoad bool) []byte {
	e := t.entry(id)
	dst = wire.AppendBool(wire.AppendUint(wire.AppendUint(dst, id), e.beat), e.down)
	dst = wire.AppendBool(dst, withLoad)
	if withLoad {
		e.told = gistOf(&e.load)
		dst = appendLoad(wire.AppendInt(dst, (now-e.beatAt).Milliseconds()), e.load)
	}
	return dst
}

// receive merges a message, and returns the revision of its sender's View.
func (t *table) receive(now time.Duration, from topology.NodeID, message []byte) uint64 {
	if !slices.Contains(t.neighbours, from) && !slices.Contains(t.strangers, from) && len(t.strangers) < maxStrangers {
		t.strangers = append(t.strangers, from)
	}
	in := wire.NewReader(message)
	revision, misses := in.Uint(), false
	for id := in.Uint(); id != 0; id = in.Uint() {
		misses = misses || topology.NodeID(id) == t.self
	}
	t.entry(from).misses = misses
	for in.Len() > 0 {
		id, heard := topology.NodeID(in.Uint()), entry{beat: in.Uint(), down: in.Bool()}
		if in.Bool() {
			heard.beatAt = now - time.Duration(in.Int())*time.Millisecond
			heard.load = readLoad(&in)
		}
		if in.Err() == nil && id != 0 && id < maxNodeID {
			t.merge(now, id, heard)
		}
	}
	t.unanswered, t.entry(from).relayed = 0, 0
	return revision
}

func (t *table) merge(now time.Duration, id topology.NodeID, heard entry) {
	e := t.entry(id)
	if id == t.self {
		// This is how a node that restarted overtakes its earlier beats.
		e.beat = max(e.beat, heard.beat)
		return
	}
	if heard.down != e.down {
		// One side has yet to hear, and it may be the sender.
		t.announce(id)
	}
	if heard.beat < e.beat || heard.beat == e.beat && e.down {
		return
	}
	if heard.beat > e.beat {
		e.heardAt = now
		e.relayed++
	}
	if e.accused && !heard.down && t.justDown(now, id) {
		t.leniency = min(2*t.leniency+time.Second, maxLeniency)
	}
	e.accused = e.accused && heard.down
	if heard.load.Cores > 0 && (heard.beat > e.beat || e.load.Cores == 0) {
		t.setLoad(id, heard.load, heard.beatAt)
		t.queueIfChanged(id)
	}
	e.beat = heard.beat
	t.setDown(now, id, heard.down)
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
