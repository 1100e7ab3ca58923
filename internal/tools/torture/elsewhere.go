package torture

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/runner"
)

const (
	// observedLapLength is long, since nothing is recorded between two laps.
	observedLapLength = time.Minute
	// A node that leaves a ping unanswered for longestPing counts as paused.
	pingInterval = 50 * time.Millisecond
	longestPing  = 250 * time.Millisecond
)

// observe runs laps against a cluster whose faults somebody else causes. It changes
// no setting, and only the ranges of its own devices.
func observe(ctx context.Context, config Config, dir string, target client.Target) error {
	a, err := newArena(config, dir, len(target.Nodes))
	if err != nil {
		return err
	}
	defer a.close()
	if a.clients, err = client.Open(target); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var pinging sync.WaitGroup
	defer pinging.Wait()
	defer cancel()
	for _, n := range a.nodes {
		a.logf("%v is %s", n, target.Nodes[n.index].HTTPURL)
		pinging.Go(func() { n.keepPinging(ctx) })
	}
	if err := a.createTables(ctx); err != nil {
		return err
	}
	end := time.Now().Add(a.Duration)
	a.logf("recording: faults may begin now, and must be over by %s", end.UTC().Format(time.TimeOnly))
	for last := false; !last && err == nil; {
		err = a.runLap(ctx, func(l *lap, ctx context.Context) error {
			last = time.Until(end) <= observedLapLength
			limited, cancel := context.WithTimeout(ctx, min(observedLapLength, time.Until(end)))
			defer cancel()
			l.shuffle(limited)
			l.troubleGoesOn = !last
			if last {
				return l.awaitReplicas(ctx)
			}
			return ctx.Err()
		})
	}
	a.logf("in all: %s", a.tally())
	err = errors.Join(a.verdict(), err)
	if err == nil {
		_, err = a.insist(ctx, dropTables)
	}
	return err
}

// keepPinging finds out when a node is paused, down or out of reach. Its
// silence and its delays are then no fault of its own.
func (n *node) keepPinging(ctx context.Context) {
	var conn *pgconn.PgConn
	for runner.Sleep(ctx, pingInterval) {
		late := time.AfterFunc(longestPing, func() { n.setSilent(ctx, true) })
		limited, cancel := context.WithTimeout(ctx, PromisedErrorLimit)
		var err error
		if conn == nil || conn.IsClosed() {
			conn, err = n.arena.clients.Connect(limited, n.index)
		} else {
			err = conn.Ping(limited)
		}
		cancel()
		late.Stop()
		n.setSilent(ctx, err != nil)
	}
	if conn != nil {
		conn.Close(ctx)
	}
}

func (n *node) setSilent(ctx context.Context, silent bool) {
	n.pinging.Lock()
	defer n.pinging.Unlock()
	if silent == n.Paused.On() || ctx.Err() != nil {
		return
	}
	n.Paused.Toggle()
	n.stopped.Store(silent)
	if silent {
		n.arena.Count("silences")
		n.arena.logf("%v is silent", n)
	} else {
		n.arena.logf("  %v answers again", n)
	}
}
