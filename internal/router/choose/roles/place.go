package roles

import (
	"cmp"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// Standing copies are planned to bring a node's data to plannedPercent of its memory, and are loaded up to
	// standingPercent. Both are short of where it counts as crowded.
	plannedPercent, standingPercent = 33, 37
	// A voter feeds up to directServers of a share itself.
	directServers = 6
	// A server that rests asks so many others, so many times, before it asks a voter.
	lenders, lenderTries = 2, 3
	// None is loaded on a machine that is over loadingBusy.
	loadingBusy = 0.65
	// A server is ready once it has readyPercent of its share's ranges, and stays so down to unreadyPercent.
	readyPercent, unreadyPercent = 90, 50
	// A node with standing copies lists all ranges every listInterval, and waits longer for each range and node, so that
	// the meta range has little to do at any size. Its copies tell it of splits sooner.
	listInterval, listPausePerRange, listPausePerNode = 3 * time.Second, 20 * time.Millisecond, 5 * time.Millisecond
)

// Place is a server's share, applied to ranges. It never changes, and may be called by any goroutine.
type Place struct {
	Self   topology.NodeID
	Shares topology.Shares
	Own    backend.Share
	// Team is that of the Plan.
	Team []topology.NodeID
	// Lenders are the servers of other zones that feed it while it rests.
	Lenders []topology.NodeID
	// Live is that of the Cluster.
	Live []topology.NodeID
	// Distance says how badly a node is placed to feed another, from 0 to 2.
	Distance func(self, feeder topology.NodeID) int
}

// Keeps reports whether this node should have a standing copy of a range.
func (p *Place) Keeps(r *topology.Range) bool {
	at := p.Shares.At(r.Span.Start)
	return at.Nth == p.Own.Nth || at.Next == p.Own.Nth
}

// Feeders makes a tree of the zone's servers of a share, since a frame for each would fill a voter's core. About the square root of
// their number follow a voter, and each of the others one of those. All the ranges of a cell have the same tree, and other cells other roots.
func (p *Place) Feeders(r *topology.Range) (feeders []topology.NodeID) {
	if len(p.Lenders) > 0 {
		// A whole team's snapshots of the hot range would keep its voters from closing stamps. Each is asked again, since a link takes a second to come back.
		return slices.Repeat(p.Lenders[:min(len(p.Lenders), lenders)], lenderTries)
	}
	count, seat := len(p.Team), slices.Index(p.Team, p.Self)
	if count > directServers && seat >= 0 && len(r.Replicas) > 0 {
		lowest := slices.MinFunc(r.Replicas, func(a, b topology.Replica) int { return cmp.Compare(a.Node, b.Node) }).Node
		roots, first := int(math.Ceil(math.Sqrt(float64(count)))), int(lowest.Hash(treeOrder)%uint64(count))
		place := (seat - first + count) % count
		for i := 0; place >= roots && i < roots && len(feeders) < 2; i++ {
			// Those that share a first go on to different ones.
			root := p.Team[(first+(place+min(i, 1)*(1+(place/roots+i)%(roots-1)))%roots)%count]
			if p.isLive(root) && p.Distance(p.Self, root) == 0 {
				feeders = append(feeders, root)
			}
		}
	}
	if len(feeders) > 0 {
		return feeders
	}
	// The voter is one that is not slow, and of the node's own zone, if there is such.
	most := uint64(0)
	for _, member := range r.Replicas {
		score := member.Node.Hash(uint32(p.Self))>>2 | uint64(3-p.Distance(p.Self, member.Node))<<62
		if p.isLive(member.Node) && member.Role.Votes() && score >= most {
			feeders, most = []topology.NodeID{member.Node}, score
		}
	}
	return feeders
}

func (p *Place) isLive(id topology.NodeID) bool {
	_, live := slices.BinarySearch(p.Live, id)
	return live
}

// ListPause returns the time between two listings of so many ranges.
func (p *Place) ListPause(ranges int) time.Duration {
	return listInterval + (time.Duration(ranges)*listPausePerRange + time.Duration(len(p.Live))*listPausePerNode).Truncate(time.Second)
}

// Progress counts the ranges of a server's share, and those of them that it can read.
type Progress struct{ Kept, Loaded int }

// Ready returns own if other nodes should read the server's copies, given what it returned last.
func (p Progress) Ready(own, last backend.Share) backend.Share {
	if p.Kept > 0 && (100*p.Loaded >= readyPercent*p.Kept || own == last && 100*p.Loaded >= unreadyPercent*p.Kept) {
		return own
	}
	return backend.Share{}
}

// Memory is what a node has, and uses for data.
type Memory struct {
	// Share returns a percentage of the budget, up to a limit.
	Share func(percent, most int64) int64
	// Data is the bytes that the last collection found, and Copied those of its read replicas.
	Data, Copied int64
}

// Room returns Facts.Room, for servers that are like this node.
func (m Memory) Room() int64 { return m.Share(plannedPercent, math.MaxInt64) / backend.BytesPerSensor }

// MayLoad reports whether a node whose machine is so busy can take another standing copy. Data lags behind those just loaded.
func (m Memory) MayLoad(machineBusy float64) bool {
	return machineBusy <= loadingBusy && max(m.Data, m.Copied) <= m.Share(standingPercent, math.MaxInt64)
}

// Shares returns how many there should be, going by the copies of a server that has one of so many. It is 0 while they are too few to tell.
func (m Memory) Shares(of int, progress Progress) int {
	room := m.Share(plannedPercent, math.MaxInt64)
	if m.Copied <= room/2 || progress.Loaded == 0 {
		return 0
	}
	fullness := float64(m.Copied) / float64(room) * float64(progress.Kept) / float64(progress.Loaded)
	if fullness < overfullShare {
		return min(int(math.Ceil(fullness*float64(of))), of)
	}
	return int(math.Ceil(fullness * float64(of)))
}
