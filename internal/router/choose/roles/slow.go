package roles

import (
	"slices"
	"time"
)

const (
	// A machine is slow if its host withholds over slowStolen of the time that it wants, and slowFactor times
	// what is usual in its zone. Where all are alike, no change of roles would help.
	slowStolen, slowFactor = 0.3, 2
	// It stays so for slowFor, since a machine with less work seems quicker, and each new hub loads copies.
	slowFor = 5 * time.Minute
)

// isSlow reports whether the node should leave the work of a hub or a relay to others.
func (p *Planner) isSlow(now time.Duration, known Cluster) bool {
	// Every node plans anew at each such word, so only those that have a role or are next in line give it.
	place, roles := slices.IndexFunc(p.ranked, is(p.Self)), len(p.relays)+usualHubs
	if now >= p.slowUntil && place > 5*len(p.holders)/4+roles && (place >= p.fittest || place < p.fittest-2*roles) {
		return false
	}
	if own := known.Load(p.Self); own.MachineStolen > slowStolen && own.MachineCores <= own.Cores && p.slowUntil-now < slowFor/2 {
		var others []float64
		for _, node := range p.ranked {
			if load := known.Load(node.ID); load.MachineBusy > 0 {
				others = append(others, load.MachineStolen)
			}
		}
		if slices.Sort(others); len(others) > 0 && own.MachineStolen > slowFactor*others[len(others)/2] {
			p.slowUntil = now + slowFor
		}
	}
	return now < p.slowUntil
}
