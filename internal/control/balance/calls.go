package balance

import (
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// quickCall bounds a call that the peer answers from memory.
	quickCall = 500 * time.Millisecond
	// groupSize bounds the nodes that one node asks in a poll, in a cluster of up to its square.
	groupSize = 32
)

func callQuickly[Reply any](ctx context.Context, b *Balancer, to topology.NodeID, kind transport.Kind, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, quickCall)
	defer cancel()
	return transport.CallValue[Reply](ctx, b.Transport, to, kind, request)
}

// pollCall asks a node for its own reply, and for those of the others in its group.
type pollCall[Request any] struct {
	Request Request
	Others  []topology.NodeID
}

// pollReply has the replies of a group, and names the nodes that gave none.
type pollReply[Reply any] struct {
	Replies []Reply
	Silent  []topology.NodeID
}

// servePoll makes the node answer one kind of poll.
func servePoll[Request, Reply any](b *Balancer, kind transport.Kind, answer func(context.Context, Request) (Reply, error)) {
	transport.ServeValues(b.Transport, kind, func(ctx context.Context, call pollCall[Request]) (pollReply[Reply], error) {
		own, err := answer(ctx, call.Request)
		if err != nil {
			return pollReply[Reply]{}, err
		}
		all := askGroups[Reply](ctx, b, kind, call.Request, transport.Apart(call.Others))
		all.Replies = append(all.Replies, own)
		return all, nil
	})
}

// poll asks the nodes that may be up, and returns the replies that came in time. A large
// cluster is asked through one node of each group, and only where there are replicas, so
// that no node opens many connections.
func poll[Reply, Request any](ctx context.Context, b *Balancer, kind transport.Kind, request Request) []Reply {
	members := b.Members()
	large := len(members) > groupSize
	var holders map[topology.NodeID]bool
	if large {
		holders = b.holders(ctx)
	}
	var alone [][]topology.NodeID
	groups := map[topology.NodeID][]topology.NodeID{}
	for _, member := range members {
		switch holds := member.Replicas > 0 || holders[member.ID]; {
		case member.State == backend.NodeDead || member.State == backend.NodeRemoved:
		case !large || member.State == backend.NodeSuspect && holds:
			alone = append(alone, []topology.NodeID{member.ID})
		case holds:
			// Groups go by id, so that each keeps using the same connections.
			groups[member.ID/groupSize] = append(groups[member.ID/groupSize], member.ID)
		}
	}
	return askGroups[Reply](ctx, b, kind, request, slices.AppendSeq(alone, maps.Values(groups))).Replies
}

// holders returns the nodes that have replicas according to the meta range, which hears
// of a new one before gossip does.
func (b *Balancer) holders(ctx context.Context) map[topology.NodeID]bool {
	ctx, cancel := context.WithTimeout(ctx, quickCall)
	defer cancel()
	everything := keys.Span{Start: keys.Min, End: keys.Max}
	_ = b.Directory.Refresh(ctx, everything) // Gossip and the cache know of most.
	members := slices.Clone(b.Meta.View().Meta.Replicas)
	for entry := range b.Directory.Overlapping(everything) {
		members = append(members, entry.Range.Replicas...)
	}
	holders := map[topology.NodeID]bool{}
	for _, member := range members {
		holders[member.Node] = true
	}
	return holders
}

func askGroups[Reply, Request any](ctx context.Context, b *Balancer, kind transport.Kind, request Request, groups [][]topology.NodeID) pollReply[Reply] {
	replies, silent := transport.AskGroups(ctx, groups, quickCall, func(ctx context.Context, first topology.NodeID, others []topology.NodeID) ([]Reply, []topology.NodeID, error) {
		part, err := transport.CallValue[pollReply[Reply]](ctx, b.Transport, first, kind, pollCall[Request]{request, others})
		return part.Replies, part.Silent, err
	})
	return pollReply[Reply]{slices.Concat(replies...), silent}
}
