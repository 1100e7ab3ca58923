package bench

import (
	"context"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/fleet"
)

const (
	pingInterval = 250 * fleet.Millisecond
	// untilItAnswers is how long a pool avoids a silent node.
	untilItAnswers = 24 * time.Hour
)

// mend brings a node's connections back into the pool, each once check has passed it. So no measured query has to
// find out whether a node is back. It takes one at a time, as applications' pools do, so a node that returns meets no crowd of logins.
func (p *pool) mend(ctx context.Context, node int, check func(*connection, context.Context) error) {
	for ctx.Err() == nil {
		c := p.takeAside(node)
		if c == nil {
			select {
			case <-ctx.Done():
			case <-p.aside[node].added:
			}
			continue
		}
		began, suspect := p.clock.now(), c.conn == nil || p.nodes.isAvoided(node)
		err := check(c, ctx)
		if err != nil && ctx.Err() == nil {
			p.recorder.failedAttempt("ping", err)
		}
		if p.release(c); err != nil && suspect {
			_ = p.clock.sleepUntil(ctx, began+pingInterval) // The loop looks at ctx.
		}
	}
}

// check opens the connection if need be, and hangs up unless it works. An avoided node must also show that it can read the clock.
func (c *connection) check(ctx context.Context) error {
	if err := c.open(ctx); err != nil {
		return err
	}
	avoided, sql := c.nodes.isAvoided(c.node), "-- ping"
	if avoided {
		sql = "SELECT now()"
	}
	if _, err := client.Run(ctx, c.conn, sql); err != nil {
		c.hangUp()
		return err
	}
	if avoided {
		c.noteReply(c.node, c.clock.now())
	}
	return nil
}
