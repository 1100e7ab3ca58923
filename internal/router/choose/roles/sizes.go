package roles

import (
	"math"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// usualShare is the part of its core that a hub should spend on requests. The rest is for
	// bursts and for the nodes of a hub that fails. With several cores, requests queue less.
	usualShare, multicoreShare = 0.28, 0.5
	// There are standing copies if all reads, turned to one range, would take over crowdedShare of its voters' machines.
	crowdedShare = 0.6
	// They begin once that has been so for wantedFor.
	wantedFor = 8 * time.Second
	// standingSensorsPerCore take up to a tenth of that core to keep up to date, at a reading every five seconds.
	standingSensorsPerCore = 750_000
	// Shares are dealt anew, and all their copies loaded again, only once they are overfullShare times too large.
	overfullShare = 1.12
	// That must last overfullFor, since a zone that returns counts sensors again that were rebuilt without it.
	overfullFor = time.Minute
	// Fewer than leastCopies in a zone would carry a hot spot no better than the voters.
	leastCopies = 2
	// Hubs of one core take at most mostHubCores of the spare ones.
	mostHubCores = 0.8
	// The numbers grow at once, and shrink only after these times, since a new hub must first make its links and copies.
	hubsShrinkAfter, copiesShrinkAfter = time.Minute, 10 * time.Minute
)

// level is a number that changes seldom.
type level struct {
	value    int
	neededAt time.Duration
}

// follow raises the level once it is a fifth too low, and lowers it once it has been a third too high for hold.
func (l *level) follow(now time.Duration, needed int, hold time.Duration) {
	switch {
	case needed > l.value+l.value/5 || 4*needed <= 3*l.value && now-l.neededAt >= hold:
		*l = level{needed, now}
	case 4*needed > 3*l.value:
		l.neededAt = now
	}
}

// sizes holds a zone's backend.HubSizes.
type sizes struct {
	relays, hubs, shares level
	// fittedAt is when the shares were last not overfull.
	fittedAt time.Duration
}

func (s *sizes) adopt(now time.Duration, decided backend.HubSizes) {
	*s = sizes{level{decided.Relays, now}, level{decided.Hubs, now}, level{decided.Shares, now}, now}
}

// leastHubs is the number with which a zone of machines with so many cores meets a sudden load. Nodes
// that crowd a large machine gain nothing from more, and each hub has rounds of the clock and caches of its own.
// But together they must be able to use it, since clients that were passed to a hub stay there.
func (p *Planner) leastHubs(nodeCores, machineCores float64) int {
	const mostHubThreads = 16
	share := float64(len(p.users)) / float64(p.size)
	return max(int(math.Ceil(3*math.Sqrt(float64(p.machines)/share)*share/min(machineCores, mostHubThreads))), min(int(machineCores/nodeCores), len(p.users)/8), usualHubs+1)
}

// decide sizes the zone from its nodes' loads. room is Traffic.Room. Other hubs are taken to be like this one.
func (p *Planner) decide(now time.Duration, known Cluster, room int64) {
	var routing, cores, machineCores, heard float64
	routers := 0
	for _, node := range p.users {
		if load := known.Load(node.ID); load.Cores > 0 {
			routing, cores, heard = routing+load.RoutingMillisPerSecond/1000, cores+float64(load.Cores), heard+1
			machineCores += float64(max(load.Cores, load.MachineCores))
			if load.RoutingMillisPerSecond >= (busyRate/2*leastCost).Seconds()*1000 {
				routers++
			}
		}
	}
	if heard == 0 {
		return
	}
	cores, machineCores = cores/heard, machineCores/heard
	hubs := int(math.Round(routing / multicoreShare / cores))
	if cores < 2 {
		// Hubs that crowd the machines of the data, or each other, only add copies to keep.
		hubs = min(int(routing/usualShare/cores), int(mostHubCores*float64(p.spareCores(known))))
	}
	p.sizes.hubs.follow(now, max(hubs, p.leastHubs(cores, machineCores)), hubsShrinkAfter)
	p.sizes.relays.follow(now, p.relaysFor(max(p.sizes.hubs.value, routers), machineCores > 2*cores), hubsShrinkAfter)
	p.decideShares(now, known, min(float64(room), standingSensorsPerCore*cores), routing, machineCores)
}

// relaysFor returns how many relays so many nodes need. On a machine that they share, more would only add rounds.
func (p *Planner) relaysFor(askers int, shared bool) int {
	least := (askers + mostAskers - 1) / mostAskers
	if shared {
		return least
	}
	return max(least, min((askers+easyAskers-1)/easyAskers, p.mostRoots()))
}

func (p *Planner) mostRoots() int {
	return max((maxRoots*len(p.users)+p.size/4)/p.size, usualHubs)
}

// decideShares gives the zone standing copies if it needs them and has room for them. A share has up to so many sensors.
func (p *Planner) decideShares(now time.Duration, known Cluster, shareSensors, routing, machineCores float64) {
	var sensors int64
	for _, id := range p.live {
		sensors += known.Load(id).Sensors / backend.WantedVoters
	}
	shares := max(int(math.Ceil(float64(sensors)/max(shareSensors, 1))), 1)
	kept := p.sizes.shares.value
	if kept == 0 || float64(sensors) < overfullShare*shareSensors*float64(kept) {
		p.sizes.fittedAt = now
	}
	if kept > 0 && now-p.sizes.fittedAt < overfullFor {
		shares = min(shares, kept)
	}
	reading := routing * p.readShare * float64(len(p.live)) / float64(len(p.users))
	needed := p.StandingCopies && reading > crowdedShare*backend.WantedVoters*machineCores && p.sizes.hubs.value >= leastCopies*shares
	switch {
	case p.LeastShares > 0:
		shares = max(shares, p.LeastShares)
	case !needed:
		p.unwantedAt, shares = now, 0
	case p.sizes.shares.value == 0 && now-p.unwantedAt < wantedFor:
		shares = 0
	}
	p.sizes.shares.follow(now, shares, copiesShrinkAfter)
}

// spareCores counts the cores of the zone's machines that hold no data and are not slow, and one for a machine that has not reported.
func (p *Planner) spareCores(known Cluster) (total int) {
	cores, holds := map[string]int{}, map[string]bool{}
	for _, node := range p.ranked {
		machine, load := node.Machine, known.Load(node.ID)
		cores[machine], holds[machine] = max(cores[machine], load.MachineCores, 1), holds[machine] || load.Replicas > 0 || load.Slow
	}
	for machine, count := range cores {
		if !holds[machine] {
			total += count
		}
	}
	return total
}
