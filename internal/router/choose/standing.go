package choose

import (
	"cmp"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// lackingFor is how long a hub that lacked its standing copy of a range is not asked for it.
	lackingFor = time.Second
	// A range is hot from the read after hotBurst close ones. It cools once mostHeat reads are missing.
	hotBurst, mostHeat = 1, 12
)

// Standing says where the standing copies of the node's zone are. Any goroutine may call it.
type Standing interface {
	// Holders returns the other nodes whose copies of a range this one should read.
	Holders(*topology.Range) backend.Holders
	// Keeps reports whether this node should have one itself.
	Keeps(*topology.Range) bool
	// HotGap is the time between this node's reads of a range below which all nodes' together would crowd its voters.
	HotGap() time.Duration
}

// UseStanding makes the node's light reads of hot ranges go to standing copies, unless it is given nil.
func (v *View) UseStanding(standing Standing) { v.standing.Store(&standing) }

func (v *View) currentStanding() Standing {
	if standing := v.standing.Load(); standing != nil {
		return *standing
	}
	return nil
}

// heat is a leaky bucket of a range's reads, as the time at which it will be empty. Races only blur it.
type heat struct{ until atomic.Int64 }

// isHot also holds while a read of the range is unanswered. So in a hot spot's first moment, its voters get one from each hub.
func (n *RangeNote) isHot(now, gap time.Duration) bool {
	return time.Duration(n.heat.until.Load())-now > hotBurst*gap+gap/2 || n.pacer.isOwed(now)
}

// noteRead counts a read of a range, once. Few hedges keep those of a hundred hubs from burying the voters that standing copies wait for.
func (v *View) noteRead(r *Read, described *topology.Range) {
	if standing := v.currentStanding(); standing != nil && described.ID != r.counted {
		heat, gap := &v.Range(described).heat, standing.HotGap()
		heat.until.Store(int64(min(max(time.Duration(heat.until.Load()), r.Now)+gap, r.Now+mostHeat*gap)))
		r.counted, r.MostHedges = described.ID, min(r.MostHedges, 1)
	}
}

// leavesIdle reports whether local is a standing copy of a range that is not hot. Reading it would have
// each mark sent down its tree, and every hub index the same lines.
func (v *View) leavesIdle(r *Read, local *replica.Local) bool {
	standing := v.currentStanding()
	if standing == nil || local == nil || r.Troubled || v.Range(local.Range).isHot(r.Now, standing.HotGap()) {
		return false
	}
	_, isMember := local.Range.ReplicaOn(v.Node)
	return !isMember && standing.Keeps(local.Range)
}

// standingHolder returns the node with the standing copy that a read should ask, or 0 if it should ask the replicas.
// So a range that becomes hot brings its voters only each hub's first read.
func (v *View) standingHolder(r *Read) topology.NodeID {
	standing, described := v.currentStanding(), r.Plan.Next.Entry.Range
	note := v.Range(described)
	if standing == nil || described == nil || r.Query.Heavy || !note.isHot(r.Now, standing.HotGap()) {
		return 0
	}
	var prompt, avoided topology.NodeID
	usable := 0
	for i, holder := range standing.Holders(described) {
		if holder == 0 || r.Now < time.Duration(note.lackingUntil[i].Load()) || !v.mayRead(r, holder) {
			continue
		}
		if usable++; v.Peers.Of(holder).Avoided(r.Now) || v.Peers.Full(holder, r.Now, false) {
			avoided = cmp.Or(avoided, holder)
		} else {
			prompt = cmp.Or(prompt, holder)
		}
	}
	if usable == 1 {
		// A hedge could only go to a voter.
		r.MostHedges = 0
	}
	return cmp.Or(prompt, avoided)
}

// NoteLacking takes a node's word that it has nothing to serve a key from.
func (v *View) NoteLacking(node topology.NodeID, key keys.Key, now time.Duration) {
	standing := v.currentStanding()
	if entry, found := v.Directory.Lookup(key); found && standing != nil {
		for i, holder := range standing.Holders(entry.Range) {
			if holder == node {
				v.Range(entry.Range).lackingUntil[i].Store(int64(now + lackingFor))
			}
		}
	}
	v.Peers.Avoid(node, now)
}

// sparesCopy reports whether a heavy read should leave a standing copy alone. A hub may have most of the fleet, which
// all its holders together scan far sooner.
func (v *View) sparesCopy(r *Read, local *replica.Local) bool {
	standing := v.currentStanding()
	return standing != nil && r.Plan.Ranges > 1 && standing.Keeps(local.Range)
}
