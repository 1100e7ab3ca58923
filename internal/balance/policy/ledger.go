package policy

import (
	"maps"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/topology"
)

const (
	// maxArrivals bounds the voters that a node builds at once, which paces repair.
	maxArrivals = 4
	// claimLife frees a claim whose leader never released it.
	claimLife = time.Minute
	// claimEcho is how long a finished move takes to show in a node's measured load.
	claimEcho = 750 * time.Millisecond
	// followedEcho is how much longer it takes for the range's other voters to show.
	followedEcho = 2 * time.Second
)

// Purpose is what a move is meant to even out.
type Purpose uint8

// The purposes.
const (
	ForRepair Purpose = iota
	ForLoad
	ForWeight
	ForLeaders
)

// Claim is the load that a step would take from one node to another.
type Claim struct {
	Range   topology.RangeID
	Purpose Purpose
	Work    float64
	Weight  int64
	// Followed says that the range's other voters will come to the same cell.
	Followed bool
	// TargetWeight is filled in by the node that would gain the load, for the other to
	// compare with its own.
	TargetWeight int64
}

// Ledger holds the claims that a node has admitted. The zero value is empty.
type Ledger struct {
	entries map[topology.RangeID]ledgerEntry
}

type ledgerEntry struct {
	Claim
	// sign is 1 for load that is arriving, and -1 for load that is leaving.
	sign     int64
	released bool
	expires  time.Duration
}

// Admit reports whether the step still helps, given the node's own newest load and
// the claims before it, and records the claim if so.
func (l *Ledger) Admit(now time.Duration, claim *Claim, arriving bool, own cluster.NodeLoad, c *Cluster) bool {
	maps.DeleteFunc(l.entries, func(id topology.RangeID, e ledgerEntry) bool { return e.expires <= now || id == claim.Range })
	work, weight, arrivals, leaderMoves := own.WorkMillisPerSecond, own.Weight, 0, 0
	for _, e := range l.entries {
		work += float64(e.sign) * e.Work
		weight += e.sign * e.Weight
		if e.Followed {
			weight += e.sign * e.Weight * (cluster.WantedVoters - 1)
		}
		if e.Purpose == ForLeaders {
			leaderMoves++
		} else if e.sign > 0 && !e.released {
			arrivals++
		}
	}

	var helps bool
	switch {
	case claim.Purpose == ForLeaders:
		helps = leaderMoves == 0
	case arriving && arrivals >= maxArrivals:
	case claim.Purpose == ForRepair:
		helps = true
	case claim.Purpose == ForLoad && arriving:
		helps = work+claim.Work/2 <= c.work
	case claim.Purpose == ForLoad:
		helps = work-claim.Work/2 > c.work && work > c.work+c.workTolerance()/2
	case arriving:
		helps, claim.TargetWeight = float64(weight) < c.weight, weight
	default:
		helps = c.worthMoving(claim.Weight, weight, claim.TargetWeight)
	}
	if !helps {
		return false
	}
	entry := ledgerEntry{Claim: *claim, sign: -1, expires: now + claimLife}
	if arriving {
		entry.sign = 1
	}
	if l.entries == nil {
		l.entries = map[topology.RangeID]ledgerEntry{}
	}
	l.entries[claim.Range] = entry
	return true
}

// Release ends a range's claim. If the step was taken, the claim counts for a little
// longer, until the node's own figures show it.
func (l *Ledger) Release(now time.Duration, id topology.RangeID, taken bool) {
	entry, ok := l.entries[id]
	if !ok || !taken {
		delete(l.entries, id)
		return
	}
	entry.released, entry.expires = true, now+claimEcho
	if entry.Followed {
		entry.expires += followedEcho
	}
	l.entries[id] = entry
}
