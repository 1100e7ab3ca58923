package freezing

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
)

// Frozen parts take room at once, and their readings give it back only later. So freezing keeps no further ahead than the disks can bear.

const (
	// freeingTime is about how long frozen readings stay on disk.
	freeingTime = 3 * time.Minute
	// stateBytes is about what a state takes meanwhile: in the log, in a range's save and in a segment.
	stateBytes = 24
)

// bearableStates returns how many may be frozen within freeingTime.
func bearableStates(members []gossip.Member) int {
	var states []int
	for _, m := range members {
		if m.IsUp() && m.Replicas > 0 && m.Room.Measured {
			states = append(states, int(m.LendableBytes()/stateBytes))
		}
	}
	slices.Sort(states)
	switch {
	case len(states) == 0:
		return backend.LeastLentBytes / stateBytes
	case len(states) < backend.WantedVoters:
		return states[0]
	}
	// One node is no range's majority, and each takes only its share of the parts.
	return states[1] * (len(states) / backend.WantedVoters)
}

// unfreed counts the states that were frozen within freeingTime. Its times are wait.Uptime's.
type unfreed []frozenStates

type frozenStates struct {
	at    time.Duration
	count int
}

func (u *unfreed) add(now time.Duration, count int) {
	if count > 0 {
		*u = append(*u, frozenStates{now, count})
	}
}

func (u *unfreed) count(now time.Duration) (sum int) {
	*u = slices.DeleteFunc(*u, func(f frozenStates) bool { return now-f.at >= freeingTime })
	for _, f := range *u {
		sum += f.count
	}
	return sum
}
