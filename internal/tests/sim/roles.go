package sim

import (
	"context"
	"errors"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/choose"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func (t taskClock) Foresee() topology.Stamp { return t.clock.Foresee() }

func (t taskClock) Walls() (wall, safe int64) { return t.clock.Walls() }

// chooseHubs gives most nodes a table of their own, so that no two agree on the shares or on who serves them. The servers
// are its feeders too, cycles and all, and it takes them to have standing copies, whatever they think.
func (c *simulation) chooseHubs() {
	for _, s := range c.servers() {
		var others []topology.NodeID
		for _, i := range c.random.Perm(len(c.nodes)) {
			if id := c.nodes[i].id; id != s.node.id {
				others = append(others, id)
			}
		}
		p, count := new(place), min(pick(c.world, 0, 2, 3, 3), len(others))
		if count > 0 {
			p.feeders = others[:count]
			p.routes.Shares = topology.Shares{{Start: deviceKey(int(others[0]) % deviceCount), Nth: 1}}
			p.routes.Servers = [][]topology.NodeID{p.feeders, others[len(others)-count:]}
			p.routes.AllServers = int(others[0]%2) * 60
			p.routes.Holders, p.routes.Loading = p.routes.Servers, []bool{others[0]%2 == 0, others[0]%3 == 0}
		}
		if usual := min(count, 2); c.setup.timetables {
			s.Post(func() { s.useTimetables(p.feeders) })
		} else if c.setup.patientPosts > 0 {
			s.Post(func() { s.clock.UseRelays(p.feeders[:usual], p.feeders[usual:]...) })
		}
		p.every = pick[topology.RangeID](c.world, 0, 1, 2)
		s.usePlace(p)
	}
}

// useTimetables makes half the nodes relays of a cluster so large that they keep timetables, and the others ask those.
func (s *server) useTimetables(relays []topology.NodeID) {
	if s.node.id%2 == 1 {
		relays = nil
	}
	s.clock.UseSeat(clock.Seat{Nth: int(s.node.id), Of: 60})
	s.clock.UseRelays(relays)
}

// dropHubs leaves every node to itself, as one that reaches none of its servers would decide.
func (c *simulation) dropHubs() {
	for _, s := range c.servers() {
		if c.setup.patientPosts > 0 {
			s.Post(func() { s.clock.UseRelays(nil) })
		}
		s.usePlace(&place{})
	}
}

// place is a node's routes and standing copies. Those are of the ranges whose ids are multiples of every, unless that is 0.
// It implements readreplica.Place.
type place struct {
	server  *server
	routes  choose.Routes
	feeders []topology.NodeID
	every   topology.RangeID
	rests   bool
}

func (p *place) Keeps(r *topology.Range) bool              { return p.every > 0 && r.ID%p.every == 0 }
func (p *place) HasRoom() bool                             { return !p.rests }
func (p *place) Feeders(*topology.Range) []topology.NodeID { return p.feeders }

func (p *place) Ranges() (ranges []*topology.Range) {
	for entry := range p.server.directory.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		ranges = append(ranges, entry.Range)
	}
	return ranges
}

// usePlace gives the server a place, until it is given another.
func (s *server) usePlace(p *place) {
	s.place, p.server = p, s
	p.routes.Keeps, p.routes.Crowd = func(int) bool { return p.every > 0 }, 3
	s.Post(func() { s.router.UseRoutes(p.routes) })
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
