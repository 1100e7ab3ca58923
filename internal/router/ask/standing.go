package ask

import (
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// lackingFor is how long a hub that lacked its standing copy of a range is not asked for it.
	lackingFor = time.Second
	// seldomGap is the time since a range's last read from which it counts as seldom read.
	seldomGap = 250 * time.Millisecond
)

// Standing says where the standing copies of the node's zone are. Any goroutine may call it.
type Standing interface {
	// Holder returns the other node whose copy of a range this one should read, or 0.
	Holder(*topology.Range) topology.NodeID
	// Keeps reports whether this node should have one itself.
	Keeps(*topology.Range) bool
}

// UseStanding makes the node's light reads go to standing copies, unless it is given nil.
func (a *Asker) UseStanding(standing Standing) { a.standing.Store(&standing) }

func (a *Asker) currentStanding() Standing {
	if standing := a.standing.Load(); standing != nil {
		return *standing
	}
	return nil
}

// standingHolder returns the node with the standing copy that a read should ask, or 0 if it should ask the replicas.
// So a range that becomes hot brings its voters next to no reads, and a read stays in its zone. One that is seldom read
// is still asked for at its leader, since the copy would have to ask that.
func (j *readJob) standingHolder(key keys.Key, entry directory.Entry, now time.Duration) topology.NodeID {
	a, standing := j.asker, j.asker.currentStanding()
	if standing == nil || entry.Range == nil || j.query.Heavy {
		return 0
	}
	note, holder := a.ranges.of(entry.Range), standing.Holder(entry.Range)
	seldom := now-time.Duration(note.askedAt.Swap(int64(now))) >= seldomGap
	if holder == 0 || seldom && note.onDemand.Load() || now < time.Duration(note.lackingUntil.Load()) ||
		!j.mayAsk(holder, key, now) || a.peers.full(holder, now, false) {
		return 0
	}
	return holder
}

// noteLacking takes a node's word that it cannot serve key.
func (j *readJob) noteLacking(node topology.NodeID, key keys.Key) {
	a, now := j.asker, j.asker.now()
	if entry, found := a.config.Directory.Lookup(key); found && a.currentStanding() != nil && !votes(node, entry.Range) {
		a.ranges.of(entry.Range).lackingUntil.Store(int64(now + lackingFor))
	}
	a.peers.avoid(node, now)
}

// sparesCopy reports whether a heavy read should leave a standing copy alone. A hub may have most of the fleet, which
// all its holders together scan far sooner.
func (j *readJob) sparesCopy(local *replica.Local) bool {
	standing := j.asker.currentStanding()
	return standing != nil && j.plan.ranges > 1 && standing.Keeps(local.Range)
}
