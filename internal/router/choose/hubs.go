package choose

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// usualHubs is how many of a node's hubs get its requests, and have their links kept open.
	// The rest stand in for those that are down.
	usualHubs = 2
	// The second hub is asked while the first is slower than secondHubHandicap percent of it. So a slow machine gets less work.
	secondHubHandicap = 175
)

// hubs is the Chooser of a quiet node in a large cluster. It hands each request whole to another node, which finds the replicas.
type hubs struct {
	*View
	// order is best first, and not empty.
	order []topology.NodeID
}

// Most of a hub's usual delay is the clock's rounds, which hardly vary, so it is hedged early. While hubs
// are slow, hurried wake-ups of all their nodes would keep them so.
var hubTerms = Terms{Stamps: true, Effort: deadline.GiveUpAfter, Final: true, MostHedges: usualHubs - 1, HedgePercent: 50, Unhurried: true}

func (*hubs) Terms() *Terms { return &hubTerms }

func (*hubs) Cut(r *Read, spans []keys.Span) {
	next := r.Plan.cutWhole()
	for _, span := range spans {
		next.Pieces = append(next.Pieces, protocol.Piece{Span: span})
	}
}

func (h *hubs) Pick(r *Read) Choice {
	choice := h.pick(r.Request, r.key(), !r.Query.Heavy)
	choice.Timed, choice.Closing = !r.Query.Heavy, usualClosing
	return choice
}

func (h *hubs) PickLeader(r *Request, key keys.Key, _ directory.Entry) Choice {
	return h.pick(r, key, false)
}

// pick passes over a hub whose link is not open yet, or that the other has lately outrun.
func (h *hubs) pick(r *Request, key keys.Key, light bool) Choice {
	var quick, far, doubtful, full topology.NodeID
	considered := 0
	for _, hub := range h.order {
		if considered == usualHubs {
			break
		}
		seen := h.Peers.Of(hub)
		if seen.Suspected && h.isDown(r, hub, &seen, false) {
			continue
		}
		switch considered++; {
		case r.Tried.has(hub, key):
		case light && h.Peers.Full(hub, r.Now, false):
			full = hub
		case seen.Avoided(r.Now) || seen.Heard == 0:
			doubtful = cmp.Or(doubtful, hub)
		case !light && h.farCost(r, hub) > 0:
			far = cmp.Or(far, hub)
		case quick == 0 || seen.Cost(r.Now, 0)*secondHubHandicap/100 < h.Peers.Of(quick).Cost(r.Now, 0):
			quick = hub
		}
	}
	if quick != 0 {
		full = 0
	}
	return Choice{Node: cmp.Or(quick, far, doubtful), Full: full, Forward: true}
}

func (h *hubs) Refused(r *Request, node topology.NodeID, _ keys.Key, reason *sqlstate.Error, _ protocol.Absence) {
	if reason != nil && reason.Code == sqlstate.Unavailable {
		h.Range(nil).absentees.note(node, protocol.Stranded, nil, r.Now)
	}
}

// LacksMajority goes by the hubs' word, unless they are all silent.
func (h *hubs) LacksMajority(r *Request, _ keys.Key) (*topology.Range, bool) {
	answers := func(hub topology.NodeID) bool { return !h.Peers.Of(hub).SilentFor(r.Now, missingAfter) }
	foundOutage := func(hub topology.NodeID) bool { return r.CutOff && h.Range(nil).absentees.has(hub, nil, r.Now) }
	return nil, !slices.ContainsFunc(h.order, answers) || slices.ContainsFunc(h.order, foundOutage)
}

// The hubs see to all else.

func (*hubs) Stuck(*Request, keys.Span)                               {}
func (*hubs) HoldsBack(*Read) bool                                    { return false }
func (*hubs) Crowded(*Read, keys.Key)                                 {}
func (*hubs) Regroup(*Read)                                           {}
func (*hubs) Detours(*Request, topology.NodeID, []protocol.Hint) bool { return false }
func (*hubs) Watch(*Request, keys.Key, time.Duration) bool            { return false }
