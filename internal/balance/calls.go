package balance

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/topology"
	"shoal/internal/transport"
)

const (
	// quickCall bounds a call that the peer answers from memory.
	quickCall = 500 * time.Millisecond
	// surveyWidth bounds the nodes that are asked at once.
	surveyWidth = 64
)

func callQuickly[Reply any](ctx context.Context, b *Balancer, to topology.NodeID, kind transport.Kind, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, quickCall)
	defer cancel()
	return transport.CallValue[Reply](ctx, b.Transport, to, kind, request)
}

// callAll asks every node that may be up, and returns the replies that came in time.
func callAll[Reply any](ctx context.Context, b *Balancer, kind transport.Kind, request any) []Reply {
	var (
		calls   errgroup.Group
		mu      sync.Mutex
		replies []Reply
	)
	calls.SetLimit(surveyWidth)
	for _, member := range b.Members() {
		if member.State == cluster.NodeDead || member.State == cluster.NodeRemoved {
			continue
		}
		calls.Go(func() error {
			if reply, err := callQuickly[Reply](ctx, b, member.ID, kind, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies = append(replies, reply)
			}
			return nil
		})
	}
	_ = calls.Wait()
	return replies
}
