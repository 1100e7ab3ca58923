package sim

import (
	"context"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/follow"
	"shoal/internal/router"
	"shoal/internal/values/topology"
)

func (t taskClock) Walls() (wall, safe int64) { return t.clock.Walls() }

// chooseHubs gives most nodes some hubs at random, so that no two agree on who is one. They are its feeders too, cycles and all.
func (c *simulation) chooseHubs() {
	for _, s := range c.servers() {
		var hubs []topology.NodeID
		for _, i := range c.random.Perm(len(c.nodes))[:pick(c.world, 0, 2, 3, 3)] {
			if id := c.nodes[i].id; id != s.node.id {
				hubs = append(hubs, id)
			}
		}
		s.Post(func() { s.router.UseHubs(hubs) })
		s.followers.UsePlace(follow.Place{Feeders: hubs, Roots: hubs})
	}
}

// dropHubs leaves every node to itself, as one that reaches none of its hubs would decide.
func (c *simulation) dropHubs() {
	for _, s := range c.servers() {
		s.Post(func() { s.router.UseHubs(nil) })
		s.followers.UsePlace(follow.Place{})
	}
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
