package bench

import (
	"context"
	"sync"

	"shoal/internal/tools/bench/fleet"
)

// An application's pool keeps its size when servers go: it replaces their connections at those that are left.
// One that shrank with each node would fall behind a store that has room, and report that as the store's failure.

// standInInterval paces the logins of stand-ins.
const standInInterval = 10 * fleet.Millisecond

// lostLocked counts the connections of nodes that are avoided, and have kept them out of the pool for long.
func (p *pool) lostLocked() (lost int) {
	for _, node := range p.nodes.mine {
		side := &p.aside[node]
		isGone := len(side.broken) > 0 || len(side.paused) > 0 && side.paused[0].setAside <= p.clock.now()-trustedPause
		if isGone && p.nodes.isAvoided(node) {
			lost += p.connectionsPerNode()
		}
	}
	return lost
}

// addStandIn reports whether queries wait for want of a lost connection. If so, the caller must release a new one.
func (p *pool) addStandIn() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.firsts = withoutSettled(p.firsts)
	if p.lost = p.lostLocked(); len(p.firsts) == 0 || p.standIns >= p.lost {
		return false
	}
	p.standIns++
	return true
}

// retiresLocked ends a stand-in that is free, if it is of no use or the pool has its size without it.
func (p *pool) retiresLocked(c *connection) bool {
	if c.conn != nil && p.standIns <= p.lost && !p.nodes.isAvoided(c.node) {
		return false
	}
	p.standIns--
	close(c.queue)
	return true
}

// replaceLost opens stand-ins, one at a time, until ctx ends.
func (d *dashboards) replaceLost(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	for made := 0; d.clock.sleepUntil(ctx, d.clock.now()+standInInterval) == nil; {
		node := d.nodes.pick(d.clock.now(), noNode)
		if d.nodes.isAvoided(node) || !d.pool.addStandIn() {
			continue
		}
		c := &connection{dashboards: d, node: node, queue: make(chan attempt, 1), prepared: spread(made, d.Workload.Dashboards.PreparedShare), standsIn: true}
		if err := c.dial(ctx); err != nil && ctx.Err() == nil {
			d.recorder.failedAttempt("connect", err)
		}
		made++
		d.pool.release(c)
		serving.Go(func() {
			defer c.hangUp()
			c.serve(ctx)
		})
	}
}
