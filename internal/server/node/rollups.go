package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"shoal/internal/sql/rollup"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// freezeInterval is how often the meta range's leader looks whether a roll-up has a step to take.
const freezeInterval = time.Second

var errAwaitingRoom = errors.New("the disks have little room, so further buckets wait until the readings of the last ones are freed")

// freezing is the work of freezing roll-ups.
type freezing struct {
	node    *Node
	freezer rollup.Freezer
	unfreed unfreed
	// since is when the node began to have steps to take, in Unix nanoseconds, or 0.
	since atomic.Int64
}

func (n *Node) newFreezing() *freezing {
	f := &freezing{node: n, freezer: rollup.Freezer{Reader: n.router, Writer: n.router, Schema: n.meta, IsUrgent: isFreedByCommand}}
	n.monitor.Gauge("shoal_rollup_delay_seconds", "For how long this node has been trying to freeze roll-ups, whose tables' expired readings stay on disk meanwhile.", func() float64 {
		if since := f.since.Load(); since != 0 {
			return time.Since(time.Unix(0, since)).Truncate(time.Second).Seconds()
		}
		return 0
	})
	return f
}

func (f *freezing) run(ctx context.Context) {
	for pause := freezeInterval; wait.Tick(ctx, pause); {
		f.since.CompareAndSwap(0, time.Now().UnixNano())
		if err := f.catchUp(ctx); err == nil {
			pause = freezeInterval
			f.since.Store(0)
		} else if ctx.Err() == nil {
			pause = sweepInterval
			f.node.log.Warn("expired readings stay on disk until a roll-up can be frozen", "error", err)
		}
	}
}

// catchUp gives each roll-up a step in turn, until none can take one, or the disks can bear no more.
func (f *freezing) catchUp(ctx context.Context) (err error) {
	n := f.node
	task := n.config.scheduler.Background(ctx)
	defer task.Pause()
	for more := true; more && len(n.meta.Catalog().Freezes) > 0 && n.leads(topology.MetaRange); {
		const leastSteps = 4
		bearable, before := bearableStates(n.gossip.Members()), f.freezer.Stored
		if f.unfreed.count(wait.Uptime()) >= bearable {
			return errors.Join(err, errAwaitingRoom)
		}
		more, err, f.freezer.MostStates = false, nil, bearable/leastSteps
		for _, frozen := range n.meta.Catalog().FrozenTables(0) {
			taken, failed := f.freezer.Step(task, frozen)
			more, err = more || taken, errors.Join(err, failed)
		}
		f.unfreed.add(wait.Uptime(), f.freezer.Stored-before)
	}
	return err
}
