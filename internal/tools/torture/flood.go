package torture

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/torture/runner"
)

const (
	// floodConnections is how many more clients each node gets. Each asks for all old
	// readings to be read, over and over, which is more than a node takes on at once.
	floodConnections = 200
	floodLength      = 10 * time.Second
	// calmTime is how long a cluster may stay slow after a flood.
	calmTime = 10 * time.Second
)

// flood overloads the cluster. It may refuse and be slow, but every answer must
// be right, no node may end, and it must serve as before soon afterwards.
func (l *lap) flood(ctx context.Context) error {
	if err := l.awaitService(ctx); err != nil {
		return err
	}
	l.logf("flood each node with %d more clients", floodConnections)
	l.flooded.Toggle()
	limited, cancel := context.WithTimeout(ctx, floodLength)
	defer cancel()
	var flooding sync.WaitGroup
	for _, n := range l.nodes {
		for range floodConnections {
			flooding.Go(func() { l.floodThrough(limited, n) })
		}
	}
	flooding.Wait()
	l.logf("  end of the flood, with %d refusals for overload", l.Counted("SQLSTATE "+pgerrcode.InsufficientResources))
	runner.Sleep(ctx, calmTime)
	l.flooded.Toggle()
	for _, n := range l.nodes {
		for _, plant := range []device{firstPlant, secondPlant, thirdPlant} {
			l.expectService(ctx, n, plant)
		}
	}
	return l.awaitService(ctx)
}

func (l *lap) floodThrough(ctx context.Context, n *node) {
	for ctx.Err() == nil {
		conn, err := l.clients.Connect(ctx, n.index)
		if err != nil {
			runner.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		for !conn.IsClosed() && runner.Sleep(ctx, 20*time.Millisecond) {
			// No stored summary has the sum of this term. An error has been judged.
			_ = l.wholeArchive().checkSums(ctx, session{n, conn}, unsummarized)
		}
		conn.Close(ctx)
	}
}
