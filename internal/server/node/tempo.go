package node

import (
	"context"
	"time"

	"shoal/internal/clock"
	"shoal/internal/control/upkeep"
)

const (
	tempoInterval = time.Second
	// An operator who sets shoal.lead under quickLead wants quick writes at any load. One who sets it to thriftyLead or more
	// has other uses for idle cores. That saves an eighth of a busy node's CPU, and is not the default because
	// a typical query takes 1.6 ms longer (journal/tempo.md).
	quickLead, thriftyLead = 30 * time.Millisecond, 100 * time.Millisecond
)

// tempoJob has the node's rounds and beats follow its load.
func (n *Node) tempoJob() upkeep.Job {
	reads, countedAt := n.clock.Stats().Reads, time.Now()
	return upkeep.Job{Every: tempoInterval, Round: func(context.Context) error {
		own, before, elapsed := n.balancer.Load(), reads, time.Since(countedAt)
		reads, countedAt = n.clock.Stats().Reads, time.Now()
		tempo := n.clock.Tempo().Under(clock.Load{
			// A batch of statements reads the clock once, and so does each post.
			Requests: max(own.QueriesPerSecond, float64(reads-before)/max(elapsed, tempoInterval).Seconds()),
			Cores:    own.CPUMillisPerSecond / 1000, Fullness: n.balancer.Fullness(),
		})
		switch lead := n.router.NewestCatalog().Settings.Lead; {
		case n.router.IsLarge():
			// Its relays and hubs batch already, and each of their levels would add the wait.
			tempo = clock.Usual
		case lead < quickLead:
			tempo = min(tempo, clock.Usual)
		case lead >= thriftyLead && tempo == clock.Brisk:
			tempo = clock.Busy
		}
		n.clock.SetTempo(tempo)
		return nil
	}}
}
