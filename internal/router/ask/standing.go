package ask

import (
	"cmp"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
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
func (a *Asker) UseStanding(standing Standing) { a.standing.Store(&standing) }

func (a *Asker) currentStanding() Standing {
	if standing := a.standing.Load(); standing != nil {
		return *standing
	}
	return nil
}

// heat is a leaky bucket of a range's reads, as the time at which it will be empty. Races only blur it.
type heat struct{ until atomic.Int64 }

// isHot also holds while a read of the range is unanswered. So in a hot spot's first moment, its voters get one from each hub.
func (n *rangeNote) isHot(now, gap time.Duration) bool {
	return time.Duration(n.heat.until.Load())-now > hotBurst*gap+gap/2 || n.pacer.isOwed(now)
}

// noteRead counts a read of a range, once.
func (j *readJob) noteRead(described *topology.Range, now time.Duration) {
	if standing := j.asker.currentStanding(); standing != nil && described.ID != j.counted {
		heat, gap := &j.asker.ranges.of(described).heat, standing.HotGap()
		heat.until.Store(int64(min(max(time.Duration(heat.until.Load()), now)+gap, now+mostHeat*gap)))
		j.counted, j.mostHedges = described.ID, min(j.mostHedges, 1)
	}
}

// leavesIdle reports whether local is a standing copy of a range that is not hot. Reading it would have
// each mark sent down its tree, and every hub index the same lines.
func (j *readJob) leavesIdle(local *replica.Local, now time.Duration) bool {
	a, standing := j.asker, j.asker.currentStanding()
	if standing == nil || local == nil || j.inTrouble() || a.ranges.of(local.Range).isHot(now, standing.HotGap()) {
		return false
	}
	_, isMember := local.Range.ReplicaOn(a.config.Node)
	return !isMember && standing.Keeps(local.Range)
}

// standingHolder returns the node with the standing copy that a read should ask, or 0 if it should ask the replicas.
// So a range that becomes hot brings its voters only each hub's first read.
func (j *readJob) standingHolder(key keys.Key, entry directory.Entry, now time.Duration) topology.NodeID {
	a, standing := j.asker, j.asker.currentStanding()
	if standing == nil || entry.Range == nil || j.query.Heavy {
		return 0
	}
	note := a.ranges.of(entry.Range)
	if !note.isHot(now, standing.HotGap()) {
		return 0
	}
	var prompt, avoided topology.NodeID
	usable := 0
	for i, holder := range standing.Holders(entry.Range) {
		if holder == 0 || now < time.Duration(note.lackingUntil[i].Load()) || !j.mayAsk(holder, key, now) {
			continue
		}
		if usable++; a.peers.isAvoided(holder, now) || a.peers.full(holder, now, false) {
			avoided = cmp.Or(avoided, holder)
		} else {
			prompt = cmp.Or(prompt, holder)
		}
	}
	if usable == 1 {
		// A hedge could only go to a voter.
		j.mostHedges = 0
	}
	return cmp.Or(prompt, avoided)
}

// noteLacking takes a node's word that it cannot serve key.
func (j *readJob) noteLacking(node topology.NodeID, key keys.Key) {
	a, now := j.asker, j.asker.now()
	standing := a.currentStanding()
	if entry, found := a.config.Directory.Lookup(key); found && standing != nil {
		for i, holder := range standing.Holders(entry.Range) {
			if holder == node {
				a.ranges.of(entry.Range).lackingUntil[i].Store(int64(now + lackingFor))
			}
		}
	}
	a.peers.avoid(node, now)
}

// sparesCopy reports whether a heavy read should leave a standing copy alone. A hub may have most of the fleet, which
// all its holders together scan far sooner.
func (j *readJob) sparesCopy(local *replica.Local) bool {
	standing := j.asker.currentStanding()
	return standing != nil && j.plan.ranges > 1 && standing.Keeps(local.Range)
}
