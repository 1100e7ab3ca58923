package meta

import (
	"context"
	"math/rand/v2"
	"time"

	"shoal/internal/contract/backend"
)

// Every node has something for the meta range after a restart of all, if only its clients' logins. Their
// tries together must leave its replicas the time to elect a leader, however many nodes there are.
const (
	// retryPause follows a turn in which every replica declined. It is all that a cluster of up to fewNodes waits.
	retryPause = 20 * time.Millisecond
	fewNodes   = 32
	// Each further node adds pausePerNode, which doubles with each failure.
	pausePerNode  = 500 * time.Microsecond
	mostDoublings = 5
	// eventDoublings gives the time over which the nodes spread their events when nothing fails.
	eventDoublings = 3
)

// pauseAfter returns how long a node waits after one more failure than it has had before.
func pauseAfter(failures, nodes int) time.Duration { return retryPause + crowdPause(failures, nodes) }

func crowdPause(doublings, nodes int) time.Duration {
	mean := time.Duration(max(nodes-fewNodes, 0)) * pausePerNode << min(doublings, mostDoublings)
	return mean/2 + rand.N(mean+1)
}

// asksOneAtATime reports whether a call that no client waits for should go unhedged. The nodes of a zone that is cut off
// would otherwise each be dialling all the replicas, which would have all those handshakes to make as it returns.
func (c *Client) asksOneAtATime(ctx context.Context) bool {
	return c.unheard.Load() && len(c.View().Nodes) > fewNodes && backend.TimesheetOf(ctx) == nil
}
