package roles

import (
	"slices"
	"time"
)

const (
	// A machine is slow if its host withholds over slowStolen of the time that it wants, and slowFactor times
	// what is usual in its zone, or in a small cluster. Where all are alike, no change of roles would help.
	slowStolen, slowFactor = 0.3, 2
	// It stays so for slowFor, since a machine with less work seems quicker, and each new server loads copies.
	slowFor = 5 * time.Minute
	// No further one does while one in mostSlow is, or spells that wander could leave too few for the work.
	mostSlow = 3
)

// isSlow reports whether the node should leave to others its clients, and the work of a server, a relay or a keeper.
func (p *Planner) isSlow(now time.Duration, known Cluster) bool {
	if own := known.Load(p.Self); own.MachineStolen > slowStolen && own.MachineCores <= own.Cores && p.slowUntil-now < slowFor/2 {
		var others []float64
		slow := 0
		for _, id := range known.Live {
			if load := known.Load(id); load.MachineBusy > 0 && (known.Size <= DirectLimit || known.Node(id).Zone == known.Node(p.Self).Zone) {
				if others = append(others, load.MachineStolen); load.Slow && id != p.Self {
					slow++
				}
			}
		}
		if slices.Sort(others); mostSlow*slow < len(others) && own.MachineStolen > slowFactor*others[len(others)/2] {
			p.slowUntil = now + slowFor
		}
	}
	return now < p.slowUntil
}
