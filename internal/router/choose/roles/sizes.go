package roles

import (
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// usualShare is the part of its core that a server should spend on requests. The rest is for
	// bursts and for the nodes of a server that fails. With several cores, requests queue less.
	usualShare, multicoreShare = 0.28, 0.5
	// Servers of one core take at most mostServerCores of the spare ones for the sake of load.
	mostServerCores = 0.8
	// hotCores carry a sudden hot spot. Each share gets so many in each zone, if the range's own voters have fewer, and more for the loss of another zone.
	hotCores = 24
	// Fewer than leastCopies in a zone would carry a hot spot no better than the voters.
	leastCopies = 2
	// Under leastSensors, a copy that is made on demand comes soon enough.
	leastSensors = 5000
	// standingSensorsPerCore take up to a tenth of that core to keep up to date, at a reading every five seconds.
	standingSensorsPerCore = 750_000
	// Shares are dealt anew, and most copies loaded again, only once they are overfullShare times too large.
	overfullShare = 1.12
	// That must last up to overfullFor, since a zone that returns counts sensors again that were rebuilt without it.
	overfullFor = time.Minute
	// No shares are dealt until the sensors have grown by less than steadyGrowth for steadyFor.
	steadyGrowth, steadyFor = 1.05, 4 * time.Second
	// The numbers shrink only after these times, since a new server must first make its links and copies.
	shrinkAfter, copiesShrinkAfter = time.Minute, 10 * time.Minute
	// A zone has a relay of the clock for every easyAskers servers and busy nodes, up to its part of easyRelays, and then for every
	// mostAskers. More relays cost the keepers nothing, since each then makes fewer rounds.
	easyAskers, mostAskers, easyRelays = 6, 12, 12
	// A node uses up to mostRelays of its zone, so that a departure is always near, and makes them up to enoughRelays
	// from other zones, so that it can leave out slow ones. On a shared machine, usualRelays are enough.
	usualRelays, enoughRelays, mostRelays = 2, 4, 8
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

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// serversForLoad is the number that the zone's requests need, and at least that with which it meets a sudden load. Nodes
// that crowd a large machine gain nothing from more, and each server has rounds of the clock and caches of its own.
// But together they must be able to use it, since clients that were passed to a server stay there.
func (z *zone) serversForLoad() int {
	const mostThreads, fewest = 16, 3
	needed := int(math.Round(z.routing / multicoreShare / z.cores))
	if z.cores < 2 {
		// Servers that crowd the machines of the data, or each other, gain nothing.
		needed = min(int(z.routing/usualShare/z.cores), int(mostServerCores*z.machineCores*float64(z.spareMachines())))
	}
	least := math.Ceil(3 * math.Sqrt(float64(len(z.machines))*z.fraction) / min(z.machineCores, mostThreads))
	return max(needed, int(least), min(int(z.machineCores/z.cores), len(z.users)/8), fewest)
}

// serversOfShare is the number with which each of some shares of so many sensors meets a hot spot, as far as spare machines go.
// Where those are few, a machine's nodes serve different shares, so that any hot spot has more cores.
func (z *zone) serversOfShare(shares int, sensors int64) int {
	wanted, spare := z.hotServers(), z.spareMachines()
	affordable := overfullShare * standingSensorsPerCore * z.machineCores * float64(shares) / float64(max(sensors, 1))
	perMachine := max(min(len(z.members)/len(z.machines), shares, int(affordable)), 1)
	machines := spare - z.relaysFor(z.askers(min(spare*perMachine, wanted*shares)))
	return min(wanted, machines*perMachine/shares)
}

// hotServers is the number of a share with which the zone still has hotCores for its own part of a hot spot, beside its part of a lost zone's.
// No cluster outlives a zone that has half of its nodes.
func (z *zone) hotServers() int {
	cores := float64(hotCores)
	if zones := math.Round(1 / z.fraction); zones > 2 {
		cores *= zones / (zones - 1)
	}
	return int(math.Ceil(cores / z.cores))
}

// askers counts some servers with copies by what they ask of the relays. A machine's further ones have less to do, and so have those of all shares but the hot one.
func (z *zone) askers(servers int) int {
	busiest := min(servers, max(z.spareMachines(), 1), int(math.Ceil(hotCores/z.cores)))
	return (servers + busiest) / 2
}

// suitsCopies reports whether its machines are small, and its nodes' own.
func (z *zone) suitsCopies() bool {
	return backend.WantedVoters*z.machineCores < hotCores && z.machineCores < 1.5*z.cores
}

// relaysFor returns how many relays so many nodes need. On a machine that they share, more would only add rounds.
func (z *zone) relaysFor(askers int) int {
	least := ceilDiv(askers, mostAskers)
	if isShared(z.cores, z.machineCores) {
		return least
	}
	return max(least, min(ceilDiv(askers, easyAskers), max(int(easyRelays*z.fraction+0.25), usualRelays)))
}

// isShared reports whether a node with some cores is one of several on a machine.
func isShared(cores, machineCores float64) bool { return machineCores > 2*cores }

// shareCount follows the number of shares that the data needs.
type shareCount struct {
	level
	// sensors is their number at grewAt, when it last grew much.
	sensors int64
	// The number last changed at changedAt, and was last not too low at fittedAt.
	grewAt, changedAt, fittedAt time.Duration
}

// decide returns the number of shares, which is 0 if servers are to keep no copies.
func (c *shareCount) decide(now time.Duration, zones []*zone, options Options, room int64) int {
	var sensors int64
	var reported []int
	for _, z := range zones {
		for _, node := range z.users {
			if node.State == backend.NodeLive {
				if sensors += node.Sensors / backend.WantedVoters; node.Standing.Of > 0 || node.HubSizes.Shares > 0 {
					reported = append(reported, node.HubSizes.Shares)
				}
			}
		}
	}
	if float64(sensors) > steadyGrowth*float64(c.sensors) {
		c.sensors, c.grewAt = sensors, now
	}
	c.sensors = min(c.sensors, sensors)
	shareSensors := max(min(float64(room), standingSensorsPerCore*zones[0].cores), 1)
	needed := max(int(math.Ceil(float64(sensors)/shareSensors)), 1)
	if c.value > 0 && float64(sensors) < overfullShare*shareSensors*float64(c.value) {
		needed = min(needed, c.value)
	}
	// Servers know better, once they have seen how large this fleet's sensors are.
	if slices.Sort(reported); len(reported) > 0 {
		needed = max(needed, reported[len(reported)/2])
	}
	if needed <= c.value {
		c.fittedAt = now
	}
	unsuited := func(z *zone) bool { return !z.suitsCopies() || z.serversOfShare(needed, sensors) < leastCopies }
	switch {
	case options.LeastShares > 0:
		needed = options.LeastShares
	case options.Copies && slices.ContainsFunc(zones, (*zone).isLost):
		// The sensors are being counted anew, and the others have enough to do.
		needed = c.value
	case !options.Copies || sensors < leastSensors || slices.ContainsFunc(zones, unsuited):
		needed = 0
	case now-c.grewAt < steadyFor || c.value > 0 && now-c.fittedAt < min(overfullFor, c.fittedAt-c.changedAt):
		needed = min(needed, c.value)
	}
	switch before := c.value; {
	case needed > before:
		c.level, c.changedAt = level{needed, now}, now
	case c.follow(now, needed, copiesShrinkAfter) != before:
		c.changedAt = now
	}
	return c.value
}
