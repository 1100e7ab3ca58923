package sim

import (
	"context"
	"errors"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func (t taskClock) Walls() (wall, safe int64) { return t.clock.Walls() }

// chooseHubs gives most nodes some hubs at random, so that no two agree on who is one. They are its feeders too, cycles and all,
// and it takes them to have standing copies, whatever they think.
func (c *simulation) chooseHubs() {
	for _, s := range c.servers() {
		var hubs []topology.NodeID
		for _, i := range c.random.Perm(len(c.nodes))[:pick(c.world, 0, 2, 3, 3)] {
			if id := c.nodes[i].id; id != s.node.id {
				hubs = append(hubs, id)
			}
		}
		s.Post(func() { s.router.UseHubs(hubs) })
		if c.setup.patientPosts > 0 {
			s.Post(func() { s.clock.UseRelays(hubs) })
		}
		s.usePlace(&place{feeders: hubs, every: pick[topology.RangeID](c.world, 0, 1, 2)})
	}
}

// dropHubs leaves every node to itself, as one that reaches none of its hubs would decide.
func (c *simulation) dropHubs() {
	for _, s := range c.servers() {
		s.Post(func() { s.router.UseHubs(nil) })
		if c.setup.patientPosts > 0 {
			s.Post(func() { s.clock.UseRelays(nil) })
		}
		s.usePlace(&place{})
	}
}

// place keeps standing copies of the ranges whose ids are multiples of every, unless that is 0, and reads
// the others at its first feeder. It implements readreplica.Place and choose.Standing.
type place struct {
	server  *server
	feeders []topology.NodeID
	every   topology.RangeID
}

func (p *place) Keeps(r *topology.Range) bool              { return p.every > 0 && r.ID%p.every == 0 }
func (p *place) HotGap() time.Duration                     { return 100 * time.Millisecond }
func (p *place) HasRoom() bool                             { return true }
func (p *place) Feeders(*topology.Range) []topology.NodeID { return p.feeders }

func (p *place) Holders(r *topology.Range) (holders backend.Holders) {
	if !p.Keeps(r) {
		copy(holders[:], p.feeders)
	}
	return holders
}

func (p *place) Ranges() (ranges []*topology.Range) {
	for entry := range p.server.directory.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		ranges = append(ranges, entry.Range)
	}
	return ranges
}

// usePlace gives the server a place, until it is given another.
func (s *server) usePlace(p *place) {
	s.place, p.server = p, s
	s.router.UseStanding(p)
	s.readReplicas.UsePlace(p)
	s.After(time.Second, func() {
		if s.place == p && p.every > 0 {
			s.usePlace(p)
		}
	})
}

// readOnAGuess runs a statement of one or two queries as a node with hubs does. It reports
// whether the node has any.
func (c *simulation) readOnAGuess(s *server, reads ...*backend.Read) (guessed bool, err error) {
	op := c.record.begin(c.now)
	var snapshot backend.Snapshot
	err = c.call(s, func(ctx context.Context, r *router.Router) error {
		snapshot, guessed = r.Guess(ctx)
		return nil
	})
	for i := 0; guessed && err == nil && i < len(reads); i++ {
		reads[i].Snapshot = snapshot
		_, err = c.read(s, op, reads[i], question{history: c.chance(0.5), rows: c.chance(0.7), page: pick[byte](c.world, 1, 3, deviceCount)})
		if op.stamp == 0 && !snapshot.Unconfirmed() {
			op.stamp, op.catalog, op.ended = snapshot.Guess.Stamp, snapshot.Catalog, c.record.moment()
			c.report.HubReads++
		}
	}
	if errors.Is(err, backend.ErrWrongGuess) {
		c.report.WrongGuesses++
		_, _, _ = c.takeSnapshot(s) // It brings the node up to date, if it can.
	}
	return guessed, err
}
