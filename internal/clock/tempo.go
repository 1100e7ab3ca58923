package clock

import "time"

// Tempo is how often a node makes rounds and beats. Each costs packets, syncs and wake-ups however little it
// carries, so a slower tempo trades a few milliseconds for CPU. Nodes need not agree, and no answer depends on it.
type Tempo int32

// The tempos, from the quickest.
const (
	// Idle is for a node with few requests and cores to spare.
	Idle Tempo = iota - 1
	Usual
	// Brisk is for one whose clients keep it in rounds all the time. From here on, patient writes wait to share packets and syncs.
	Brisk
	// Busy is for such a node on a machine that is filling up.
	Busy
	// Full is for one that is short of cores.
	Full
)

// Round returns the least time between two rounds for clients that have their own rhythm. Others keep the quickest.
func (t Tempo) Round() time.Duration { return pace << max(t-Brisk, 0) }

// Beat returns the least time between two beats.
func (t Tempo) Beat() time.Duration {
	if t == Idle || t == Busy {
		return 2 * t.Round()
	}
	return 4 * t.Round()
}

// Tempo returns what SetTempo was last given, or Usual.
func (c *Clock) Tempo() Tempo { return Tempo(c.tempo.Load()) }

// SetTempo changes the node's tempo.
func (c *Clock) SetTempo(t Tempo) { c.tempo.Store(int32(t)) }

// Load is what a node's Tempo follows.
type Load struct {
	// Requests is how many statements or posts need the clock in a second, and Cores how many the node keeps busy.
	Requests, Cores float64
	// Fullness is the share of its machine's cores that anyone uses, or of its own if that is more.
	Fullness float64
}

const (
	// From busyRequests, most of the quickest rounds would be made.
	busyRequests = 400
	// A node under lightCores has few writes to batch, and spends little on rounds.
	lightCores = 0.2
	// A machine is idle up to idleMachine. From busyMachine an eighth of a node's CPU is worth more than 1.6 ms of each
	// query, and from fullMachine waits for a core outlast those for a round.
	idleMachine, busyMachine, fullMachine = 0.5, 0.6, 0.85
	// A slower tempo is kept until the load is this share of what began it, since it lowers the load itself.
	keptDownTo = 0.8
)

// Under returns the tempo that follows t under a load.
func (t Tempo) Under(load Load) Tempo {
	reaches := func(slower Tempo, measure, limit float64) bool {
		return measure >= limit || t >= slower && measure >= keptDownTo*limit
	}
	busy := reaches(Brisk, load.Requests, busyRequests)
	switch {
	case busy && reaches(Full, load.Fullness, fullMachine):
		return Full
	case busy && reaches(Busy, load.Fullness, busyMachine):
		return Busy
	case busy:
		return Brisk
	case reaches(Usual, load.Cores, lightCores) || reaches(Usual, load.Fullness, idleMachine):
		return Usual
	}
	return Idle
}
