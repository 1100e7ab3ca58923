package corrections

import (
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// Tombstones of the current joinPeriod are not joined with earlier ones. Steady deletions would otherwise keep
// raising the stamp of those, so that no merge could ever leave their readings out.
const joinPeriod topology.Stamp = 5 * 60_000

// joinableAt returns the highest stamp of a tombstone that any replica joins at a deletion.
func joinableAt(deletion topology.Stamp) topology.Stamp {
	return deletion - min(deletion, command.DeletionMemory)
}

// compact joins the neighbouring tombstones that every reader at or above oldest sees, under the newest of their
// stamps. Each replica has its own oldest, so they may differ in those stamps.
func compact(tombstones []Tombstone, oldest topology.Stamp) (kept []Tombstone) {
	for _, t := range tombstones {
		if t.Stamp > oldest {
			kept = append(kept, t)
		}
	}
	return append(kept, joinThrough(tombstones, oldest)...)
}

// MostJoined returns those of a layer's tombstones that some replica may have joined, under the highest stamps that it can have given them.
func (c *Row) MostJoined(layer int) []Tombstone {
	return joinThrough(c.Layers[layer], joinableAt(c.Deleted))
}

func joinThrough(tombstones []Tombstone, oldest topology.Stamp) []Tombstone {
	var earlier, current []Tombstone
	for _, t := range tombstones {
		if t.Stamp < oldest-oldest%joinPeriod {
			earlier = append(earlier, t)
		} else if t.Stamp <= oldest {
			current = append(current, t)
		}
	}
	return append(join(earlier), join(current)...)
}

func join(tombstones []Tombstone) []Tombstone {
	dead := make(DeadTimes, len(tombstones))
	for i, t := range tombstones {
		dead[i] = t.Window
	}
	dead = dead.Joined()
	joined := make([]Tombstone, len(dead))
	for _, t := range tombstones {
		i := dead.firstReaching(t.To)
		joined[i] = Tombstone{dead[i], max(joined[i].Stamp, t.Stamp)}
	}
	return joined
}
