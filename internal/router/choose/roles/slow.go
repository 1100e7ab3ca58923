package roles

import (
	"slices"
	"time"
)

const (
	// A machine is slow if its host withholds over slowStolen of the time that it wants, and slowFactor times
	// what is usual in its zone. Where all are alike, no change of roles would help.
	slowStolen, slowFactor = 0.3, 2
	// It stays so for slowFor, since a machine with less work seems quicker, and each new server loads copies.
	slowFor = 5 * time.Minute
)

// isSlow reports whether the node should leave the work of a server or a relay to others.
func (p *Planner) isSlow(now time.Duration, known Cluster) bool {
	if own := known.Load(p.Self); own.MachineStolen > slowStolen && own.MachineCores <= own.Cores && p.slowUntil-now < slowFor/2 {
		var others []float64
		for _, id := range known.Live {
			if load := known.Load(id); load.MachineBusy > 0 && known.Node(id).Zone == known.Node(p.Self).Zone {
				others = append(others, load.MachineStolen)
			}
		}
		if slices.Sort(others); len(others) > 0 && own.MachineStolen > slowFactor*others[len(others)/2] {
			p.slowUntil = now + slowFor
		}
	}
	return now < p.slowUntil
}
