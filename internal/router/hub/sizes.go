package hub

import (
	"math"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// usualShare is the part of its core that a hub should spend on requests. The rest is for
	// bursts and for the nodes of a hub that fails. With several cores, requests queue less.
	usualShare, multicoreShare = 0.35, 0.5
	// There are standing copies if all reads, turned to one range, would take over crowdedShare of its voters' cores.
	crowdedShare = 0.35
	// standingSensorsPerCore take about a seventh of that core to keep up to date, at a reading every five seconds.
	standingSensorsPerCore = 1_500_000
	// Hubs of one core take at most mostHubCores of the spare ones.
	mostHubCores = 0.9
	// The numbers grow at once, and shrink only after these times, since a new hub must first make its links and copies.
	hubsShrinkAfter, copiesShrinkAfter = time.Minute, 10 * time.Minute
)

// level is a number that changes seldom.
type level struct {
	value    int
	neededAt time.Duration
}

// follow raises the level once it is a fifth too low, and lowers it once it has been a third too high for hold.
func (l *level) follow(now time.Duration, needed int, hold time.Duration) int {
	switch {
	case needed > l.value+l.value/5 || 4*needed <= 3*l.value && now-l.neededAt >= hold:
		*l = level{needed, now}
	case 4*needed > 3*l.value:
		l.neededAt = now
	}
	return l.value
}

// sizes holds a zone's backend.HubSizes.
type sizes struct{ hubs, shares level }

func (s *sizes) adopt(now time.Duration, decided backend.HubSizes) {
	*s = sizes{level{decided.Hubs, now}, level{decided.Shares, now}}
}

// leastHubs is the number with which a zone of machines with so many cores meets a sudden load. Nodes
// that crowd a large machine gain nothing from more, and each hub has rounds of the clock and caches of its own.
func (p *Planner) leastHubs(cores float64) int {
	const mostHubThreads = 16
	share := float64(len(p.users)) / float64(len(p.live))
	return max(int(math.Ceil(3*math.Sqrt(float64(len(p.live)))*share/min(cores, mostHubThreads))), usualHubs+1)
}

// decide sizes the zone from its nodes' loads. room is Traffic.Room. Other hubs are taken to be like this one.
func (p *Planner) decide(now time.Duration, known Cluster, room int64) {
	var routing, cores, machineCores, heard float64
	for _, node := range p.users {
		if load := known.Load(node.ID); load.Cores > 0 {
			routing, cores, heard = routing+load.RoutingMillisPerSecond/1000, cores+float64(load.Cores), heard+1
			machineCores += float64(max(load.Cores, load.MachineCores))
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
	hubs = p.sizes.hubs.follow(now, max(hubs, p.leastHubs(machineCores)), hubsShrinkAfter)

	var sensors int64
	for _, id := range p.live {
		sensors += known.Load(id).Sensors / backend.WantedVoters
	}
	shares := min(max(int(math.Ceil(float64(sensors)/max(min(float64(room), standingSensorsPerCore*cores), 1))), 1), hubs)
	if reading := routing * p.readShare * float64(len(p.live)) / float64(len(p.users)); !p.StandingCopies || reading <= crowdedShare*backend.WantedVoters*cores {
		shares = 0
	}
	p.sizes.shares.follow(now, max(shares, p.LeastShares), copiesShrinkAfter)
}

// spareCores counts the cores of the zone's machines that hold no data, and one for a machine that has not reported.
func (p *Planner) spareCores(known Cluster) (total int) {
	cores, holds := map[string]int{}, map[string]bool{}
	for _, node := range p.ranked {
		machine, load := node.Machine, known.Load(node.ID)
		cores[machine], holds[machine] = max(cores[machine], load.MachineCores, 1), holds[machine] || load.Replicas > 0
	}
	for machine, count := range cores {
		if !holds[machine] {
			total += count
		}
	}
	return total
}
