package gossip

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// report is what a message says of one node. Its load may be zero.
type report struct {
	beat     uint64
	liveness liveness
	load     backend.NodeLoad
	beatAt   time.Duration
}

// An entry ends with nothing, a load, or a load and the nodes that are awaited. No node has those before cluster version 7,
// nor before version 8 a stalled job, which follows them.
const (
	noLoad byte = iota
	plainLoad
	waitingLoad
	stalledLoad
)

// message holds the nodes that the sender has just heard and whether it wants their answers, its own entry, the news, and some other entries in turn.
func (t *table) message(now time.Duration, revision uint64) []byte {
	dst := wire.AppendUint(nil, revision)
	for _, id := range t.speakers {
		dst = wire.AppendBool(wire.AppendUint(dst, id), slices.Contains(t.asked, id))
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
	dst = append(wire.AppendUint(wire.AppendUint(dst, id), e.beat), byte(e.liveness()))
	if !withLoad {
		return append(dst, noLoad)
	}
	e.told = gistOf(&e.load)
	form := plainLoad
	if e.load.Stalled != "" {
		form = stalledLoad
	} else if e.load.Awaits != (backend.Awaited{}) {
		form = waitingLoad
	}
	dst = appendLoad(wire.AppendInt(append(dst, form), (now-e.beatAt).Milliseconds()), e.load)
	if form >= waitingLoad {
		for _, node := range e.load.Awaits {
			dst = wire.AppendUint(dst, node)
		}
	}
	if form == stalledLoad {
		dst = wire.AppendBytes(dst, e.load.Stalled)
	}
	return dst
}

// receive merges a message, and returns the revision of its sender's View.
func (t *table) receive(now time.Duration, from topology.NodeID, message []byte) uint64 {
	in := wire.NewReader(message)
	revision, onlyAnswers := in.Uint(), false
	for id := in.Uint(); id != 0; id = in.Uint() {
		if asks := in.Bool(); topology.NodeID(id) == t.self {
			t.entry(from).unacknowledged, onlyAnswers = 0, !asks
		}
	}
	t.noteSpeaker(from, onlyAnswers)
	returning := t.entry(from).isReturning(now)
	for in.Len() > 0 {
		id, heard := topology.NodeID(in.Uint()), report{beat: in.Uint(), liveness: liveness(in.Byte())}
		if form := in.Byte(); form != noLoad {
			heard.beatAt = now - time.Duration(in.Int())*time.Millisecond
			heard.load = readLoad(&in)
			for i := 0; form >= waitingLoad && i < len(heard.load.Awaits); i++ {
				heard.load.Awaits[i] = topology.NodeID(in.Uint())
			}
			if form == stalledLoad {
				heard.load.Stalled = in.Text()
			}
		}
		if returning {
			heard.liveness = min(heard.liveness, isRumoured)
		}
		if in.Err() == nil && id != 0 && id < maxNodeID {
			t.merge(now, id, &heard)
		}
	}
	return revision
}
