package policy

import (
	"maps"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// maxArrivals bounds the voters that a node builds at once, and maxRepairs those of them that
	// repair brings, which comes when the remaining nodes are busiest.
	maxArrivals, maxRepairs = 4, 1
	// The repair of a tiny range is all round trips, so tinyRepairs of them count as one.
	tinyRepairs, tinyBytes, tinySensors = 16, 1 << 20, 500
	// RenewEvery is how often a leader renews the claim of a step that is under way. claimLife frees one whose leader has gone.
	RenewEvery, claimLife = time.Second, 5 * time.Second
	// reliefEcho is how long a move takes to show in a machine's CPU or a node's memory.
	reliefEcho = 5 * time.Second
	// A node that has needed relief takes no range that could stay where it is for relievedFor. It is light because it is slow.
	relievedFor = 10 * time.Minute
	// Moves for load and for packing can undo each other, and those for size. So a node has a budget for them:
	// it takes moveBurst replicas at once, and then one in every moveEvery.
	moveBurst, moveEvery = 3, time.Minute
	// A zone that returns has all its voters to take back, and no range is short of one meanwhile.
	// So a node takes one in every refillEvery, for each of its cores. One that weighs less than refillWeight counts in proportion.
	refillEvery, refillWeight = 6 * time.Second, 10_000
	// After the loss of a zone, all the others' voters give and take at once, when they have half as many reads again.
	// So a node whose machine is over pacedBusy then takes a repair in every repairEvery, likewise.
	repairEvery, pacedBusy = time.Second, 0.3
)

// claimEcho is how long a finished move takes to show in a node's own figures. A replica's
// load is gone at the next tick, but a new one's must be measured, and a companion's made.
var claimEcho = [...]time.Duration{Source: 250 * time.Millisecond, Target: 750 * time.Millisecond, Companion: 2750 * time.Millisecond}

// Purpose is what a move is meant to even out.
type Purpose uint8

// The purposes.
const (
	ForRepair Purpose = iota
	ForLoad
	ForWeight
	ForLeaders
	ForRelief
	// ForPeers ends a range's way to a cell, and ForPacking is for a range that could also stay where it is.
	ForPeers
	ForPacking
	ForZones
)

// Claim is the load that a step would take from one node to another.
type Claim struct {
	Range   topology.RangeID
	Purpose Purpose
	Work    float64
	Weight  int64
	// Piece says that the range has just been cut from another, which would be in vain if it could not move.
	Piece bool
	// MostWork, unless it is 0, is the most that the target may have with this Work.
	MostWork float64
	// Bytes and Sensors are what the target needs room for.
	Bytes, Sensors int64
	// MeanWeight is the weight up to which the target helps, and at least the leader's mean. In a large cluster, others may not have heard of new data yet.
	MeanWeight float64
	// TargetWeight is filled in by the heaviest node that would gain the load, for the
	// source to compare with its own.
	TargetWeight int64
}

func (c *Claim) budgeted() bool { return c.Purpose == ForLoad && !c.Piece || c.Purpose == ForPacking }

// effort is how much of an arrival the claim counts for.
func (c *Claim) effort() float64 {
	if c.Purpose == ForRepair && c.Bytes < tinyBytes && c.Sensors < tinySensors {
		return 1.0 / tinyRepairs
	}
	return 1
}

// Side is a node's part in a step.
type Side uint8

// The sides.
const (
	Target Side = iota
	Companion
	Source
)

// Party is a node that must admit a step.
type Party struct {
	Node topology.NodeID
	Side Side
}

// Parties lists the nodes that are asked for a step's claim, in order. The node that
// loses the replica is asked only if the step is for its sake.
func (s Step) Parties() []Party {
	if s.Claim == nil {
		return nil
	}
	parties := []Party{{s.To, Target}}
	for _, id := range s.Companions {
		parties = append(parties, Party{id, Companion})
	}
	if purpose := s.Claim.Purpose; purpose != ForRepair && purpose != ForPeers && purpose != ForPacking && purpose != ForZones {
		parties = append(parties, Party{s.From, Source})
	}
	return parties
}

// Ledger holds the claims that a node has admitted. The zero value is empty.
type Ledger struct {
	entries map[topology.RangeID]ledgerEntry
	// spentUntil is when the node's budget for moves will be whole again.
	spentUntil    time.Duration
	relievedUntil time.Duration
	// nextRefill is when it may take another voter for the zones' sake, and nextRepair for a repair.
	nextRefill, nextRepair time.Duration
}

type ledgerEntry struct {
	Claim
	side     Side
	released bool
	expires  time.Duration
}

// Admit reports whether the step still helps, given the node's own newest load and
// the claims before it, and records the claim if so.
func (l *Ledger) Admit(now time.Duration, claim *Claim, side Side, own backend.NodeLoad, c *Cluster) bool {
	maps.DeleteFunc(l.entries, func(id topology.RangeID, e ledgerEntry) bool { return e.expires <= now || id == claim.Range })
	work, weight, arrivals, repairs, leaderMoves, reliefs := own.WorkMillisPerSecond, own.Weight, 0.0, 0.0, 0, 0
	bytes, sensors := claim.Bytes, claim.Sensors
	for _, e := range l.entries {
		if e.side == Source {
			work, weight = work-e.Work, weight-e.Weight
		} else {
			work, weight = work+e.Work, weight+e.Weight
		}
		if e.Purpose == ForRelief {
			reliefs++
		}
		if e.Purpose == ForLeaders {
			leaderMoves++
		} else if e.side == Target && !e.released {
			bytes, sensors = bytes+e.Bytes, sensors+e.Sensors
			// A repair that takes seconds does not wait for a history that may take hours.
			if claim.Purpose == ForRepair && claim.Bytes <= maxQuickMoveBytes && e.Bytes > maxQuickMoveBytes {
				continue
			}
			if arrivals += e.effort(); e.Purpose == ForRepair || e.Purpose == ForZones {
				repairs += e.effort()
			}
		}
	}

	var helps bool
	arriving := side != Source
	switch {
	case claim.Purpose == ForLeaders:
		helps = leaderMoves == 0
	case arriving && (arrivals >= maxArrivals || !own.Fits(claim.Range, bytes, sensors)):
	case side == Target && claim.MostWork > 0 && work+claim.Work > claim.MostWork:
	case side == Target && claim.budgeted() && l.spentUntil-now > (moveBurst-1)*moveEvery:
	case arriving && now < l.relievedUntil && (claim.Purpose == ForWeight || claim.Purpose == ForPacking || claim.Purpose == ForRelief):
	case claim.Purpose == ForPacking:
		// Packing leaves the rest of the burst to a hot range.
		helps = l.spentUntil <= now
	case claim.Purpose == ForPeers:
		helps = true
	case claim.Purpose == ForRepair:
		helps = repairs < maxRepairs && (l.nextRepair <= now || claim.effort() < 1)
	case claim.Purpose == ForZones:
		helps = repairs < maxRepairs && l.nextRefill <= now
	case claim.Purpose == ForRelief:
		self := &backend.NodeStatus{NodeLoad: own}
		helps = reliefs == 0 && (arriving && c.isRoomy(self) || !arriving && c.isStrained(self))
	case claim.Purpose == ForLoad && arriving:
		// Where most nodes are idle, any range takes one of them past the mean.
		helps = work+claim.Work/2 <= c.work || work == 0
	case claim.Purpose == ForLoad:
		helps = work-claim.Work/2 > c.work && work > c.work+c.workTolerance()/2
	case arriving:
		helps, claim.TargetWeight = float64(weight) < max(c.weight, claim.MeanWeight), max(claim.TargetWeight, weight)
	default:
		helps = c.worthMoving(claim.Weight, weight, claim.TargetWeight)
	}
	if !helps {
		return false
	}
	if side == Target && claim.budgeted() {
		l.spentUntil = max(l.spentUntil, now) + moveEvery
	}
	l.pace(now, claim, own, c)
	if l.entries == nil {
		l.entries = map[topology.RangeID]ledgerEntry{}
	}
	l.entries[claim.Range] = ledgerEntry{Claim: *claim, side: side, expires: now + claimLife}
	return true
}

// pace sets when the node may take the next voter like one that it has just admitted.
func (l *Ledger) pace(now time.Duration, claim *Claim, own backend.NodeLoad, c *Cluster) {
	after := func(every time.Duration) time.Duration {
		return now + every*time.Duration(min(claim.Weight, refillWeight))/refillWeight/time.Duration(max(own.Cores, 1))
	}
	switch {
	case claim.Purpose == ForZones:
		l.nextRefill = after(refillEvery)
	case claim.Purpose == ForRepair && claim.effort() == 1 && c.outage && own.MachineBusy > pacedBusy:
		l.nextRepair = after(repairEvery)
	}
}

// Renew keeps the claim of a step that is under way from lapsing.
func (l *Ledger) Renew(now time.Duration, id topology.RangeID, side Side) {
	if entry, ok := l.entries[id]; ok && entry.side == side && !entry.released {
		entry.expires = now + claimLife
		l.entries[id] = entry
	}
}

// Release ends a range's claim. If the step was taken, the claim counts for a little
// longer, until the node's own figures show it.
func (l *Ledger) Release(now time.Duration, id topology.RangeID, side Side, taken bool) {
	entry, ok := l.entries[id]
	if entry.side != side {
		// The voter has followed already, under a claim of its own.
		return
	}
	if !ok || !taken {
		if side == Target && entry.budgeted() && !entry.released {
			l.spentUntil -= moveEvery
		}
		delete(l.entries, id)
		return
	}
	entry.released, entry.expires = true, now+claimEcho[side]
	if entry.Purpose == ForRelief {
		entry.expires = now + reliefEcho
		if side == Source {
			l.relievedUntil = now + relievedFor
		}
	}
	l.entries[id] = entry
}
