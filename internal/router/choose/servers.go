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
	// usualServers is how many of a share's servers get a node's requests, and have their links kept open.
	// The rest stand in for those that are down.
	usualServers = 3
	// A later server is asked while an earlier is slower than laterHandicap percent of it. So a slow machine gets less work.
	laterHandicap = 175
)

// Routes says which other nodes one node asks for which keys. It never changes.
type Routes struct {
	Shares topology.Shares
	// Servers has, for each share, those that take the node's own requests, best first. No list is empty. It is nil if the node routes them itself.
	Servers [][]topology.NodeID
	// Holders has, for each share, those whose copies the node reads when it routes a request. It is nil if there are no standing copies.
	Holders [][]topology.NodeID
	// Loading says of each share that its Holders may still lack their copies, and so are asked to pass a read on.
	Loading []bool
	// Keeps says which shares the node keeps copies of, and Crowd is how many nodes of the cluster do so for each.
	Keeps func(share int) bool
	Crowd int
	// Rests says that the node is a server that was lately cut off.
	Rests bool
	// AllServers counts those of all shares and zones, if they keep copies.
	AllServers int
}

// of returns a key's list, of Servers or Holders.
func (r *Routes) of(lists [][]topology.NodeID, key keys.Key) []topology.NodeID {
	if share := r.Shares.Of(key); share < len(lists) {
		return lists[share]
	}
	return nil
}

// servers is the Chooser of a quiet node in a large cluster. It hands each request whole to a server of its first key.
type servers struct {
	*View
	routes Routes
}

// Most of a server's usual delay is the clock's rounds, which hardly vary, so it is hedged early. While servers
// are slow, hurried wake-ups of all their nodes would keep them so.
var serverTerms = Terms{Stamps: true, Effort: deadline.GiveUpAfter, Final: true, MostHedges: usualServers - 1, HedgePercent: 50, Unhurried: true}

func (*servers) Terms() *Terms { return &serverTerms }

func (*servers) Cut(r *Read, spans []keys.Span) {
	next := r.Plan.cutWhole()
	for _, span := range spans {
		next.Pieces = append(next.Pieces, protocol.Piece{Span: span})
	}
}

func (s *servers) Pick(r *Read) Choice {
	choice := s.pick(r.Request, r.key(), r)
	// The hedge allows for half the usual delay again, or for a wait for the stamp, but not for both.
	choice.Timed, choice.Closing = !r.Query.Heavy, max(usualClosing-s.Peers.UsualDelay()/4, 0)
	return choice
}

func (s *servers) PickLeader(r *Request, key keys.Key, _ directory.Entry) Choice {
	return s.pick(r, key, nil)
}

func (s *servers) order(key keys.Key) []topology.NodeID { return s.routes.of(s.routes.Servers, key) }

// pick passes over a server whose link is not open yet, that another has lately outrun, or that has lately been unable to reach a range.
// read is nil for a write.
func (s *servers) pick(r *Request, key keys.Key, read *Read) Choice {
	light := read != nil && !read.Query.Heavy
	var quick, far, doubtful, shunned, full topology.NodeID
	var quickCost time.Duration
	considered := 0
	for _, server := range s.order(key) {
		if considered == usualServers {
			break
		}
		seen := s.Peers.Of(server)
		if seen.Suspected && s.isDown(r, server, &seen, false) {
			continue
		}
		switch considered++; {
		case r.Tried.has(server, key):
		case light && s.hasNoRoom(read, server, &seen):
			full = server
		case seen.Shunned(r.Now):
			shunned = cmp.Or(shunned, server)
		case seen.Avoided(r.Now) || seen.Heard == 0:
			doubtful = cmp.Or(doubtful, server)
		case !light && s.farCost(r, server) > 0:
			far = cmp.Or(far, server)
		default:
			// One that is seldom asked is taken to be as quick as usual, or it would seem the quickest.
			if cost := s.Peers.UsualCost(seen, r.Now); quick == 0 || cost*laterHandicap/100 < quickCost {
				quick, quickCost = server, cost
			}
		}
	}
	if r.MostHedges = min(r.MostHedges, max(considered-1, 1)); quick != 0 {
		full = 0
	}
	return Choice{Node: cmp.Or(quick, far, doubtful, shunned), Full: full, Forward: true}
}

func (s *servers) Refused(r *Request, node topology.NodeID, _ keys.Key, reason *sqlstate.Error, _ protocol.Absence) {
	if reason != nil && reason.Code == sqlstate.Unavailable {
		s.Range(nil).absentees.note(node, protocol.Stranded, nil, r.Now)
		s.Peers.Shun(node, r.Now)
	}
}

// LacksMajority goes by the servers' word, unless they are all silent.
func (s *servers) LacksMajority(r *Request, key keys.Key) (*topology.Range, bool) {
	answers := func(server topology.NodeID) bool { return !s.Peers.Of(server).SilentFor(r.Now, missingAfter) }
	foundOutage := func(server topology.NodeID) bool { return r.CutOff && s.Range(nil).absentees.has(server, nil, r.Now) }
	return nil, !slices.ContainsFunc(s.order(key), answers) || slices.ContainsFunc(s.order(key), foundOutage)
}

// The servers see to all else.

func (*servers) Stuck(*Request, keys.Span)                               {}
func (*servers) HoldsBack(*Read) bool                                    { return false }
func (*servers) Crowded(*Read, keys.Key)                                 {}
func (*servers) Regroup(*Read)                                           {}
func (*servers) Detours(*Request, topology.NodeID, []protocol.Hint) bool { return false }
func (*servers) Watch(_ *Request, _ keys.Key, _, _ time.Duration) bool   { return false }
