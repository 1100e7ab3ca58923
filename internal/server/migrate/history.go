package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/legacy"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// oldReplicas returns the node's replicas that still have history in Pebble, and notes if there are none. Those that are Lost serve no read.
func (m *Migration) oldReplicas(ctx context.Context) ([]replica.RangeStatus, error) {
	if m.sealed.Load() {
		return nil, nil
	}
	status, err := m.config.Host.Status(ctx)
	old := slices.DeleteFunc(status.Ranges, func(r replica.RangeStatus) bool { return r.Lost || storage.IsMigrated(r.Data) })
	m.sealed.Store(err == nil && len(old)+len(status.Arriving) == 0)
	return old, err
}

// tendHistory mends the node's replicas, and returns what keeps them from being sealed. now is a new stamp.
func (m *Migration) tendHistory(ctx context.Context, now topology.Stamp) error {
	old, err := m.oldReplicas(ctx)
	if err != nil || m.sealed.Load() {
		return err
	}
	var held, leaderless error
	usual, earlier := fmt.Errorf("node %d to install a snapshot", m.config.Transport.Self()), m.asked
	m.asked = map[*storage.Range][]topology.NodeID{}
	for _, r := range old {
		usual = fmt.Errorf("node %d to seal the history of range %d; that node's log tells of any failure", r.Leader, r.Range.ID)
		if r.Leader == 0 {
			leaderless = fmt.Errorf("a majority of the voters of range %d; start those that are down, or name them in shoal recover --lost", r.Range.ID)
		}
		if data := r.Data.(*storage.Range); storage.IsHoled(data) {
			if m.asked[data] = earlier[data]; r.Leader != 0 {
				held = cmp.Or(held, m.mend(ctx, r, now))
			}
		}
	}
	return cmp.Or(leaderless, held, usual)
}

// mend returns what keeps a replica from being sure of its blocks. No silent voter is passed over, since it may have the only copy of some.
func (m *Migration) mend(ctx context.Context, r replica.RangeStatus, now topology.Stamp) (held error) {
	// Blocks that a deletion has freed look like a hole to a replica that has yet to replay the deletion.
	if !m.catchUp(ctx, r.Range.ID, now) {
		return fmt.Errorf("range %d to apply its log", r.Range.ID)
	}
	data := r.Data.(*storage.Range)
	for _, voter := range r.Range.Replicas {
		node, _ := m.config.Meta.View().Node(voter.Node)
		if !voter.Role.Votes() || voter.Node == m.config.Transport.Self() || node.State == meta.Removed || slices.Contains(m.asked[data], voter.Node) {
			continue
		}
		ask := func(want []byte) ([]byte, error) {
			return m.askBlocks(ctx, voter.Node, blocksRequest{r.Range.Span, want})
		}
		switch err := data.OldHistory().Mend(ask); {
		case err == nil:
			return nil
		case errors.Is(err, legacy.ErrHole):
			m.asked[data] = append(m.asked[data], voter.Node)
		default:
			held = fmt.Errorf("node %d, which may have the only copy of some readings of range %d; start it, or give those up with shoal recover --lost %[1]d (%[3]w)",
				voter.Node, r.Range.ID, err)
		}
	}
	if held != nil {
		return held
	}
	if err := data.OldHistory().Settle(); errors.Is(err, legacy.ErrHole) {
		return fmt.Errorf("shoal recover to give up some archived readings of range %d, which no voter has", r.Range.ID)
	} else if err != nil {
		return fmt.Errorf("a check of the history of range %d: %w", r.Range.ID, err)
	}
	return nil
}

// catchUp reports whether the node's replica of a range has applied all writes up to a stamp, after a short wait.
func (m *Migration) catchUp(ctx context.Context, id topology.RangeID, stamp topology.Stamp) bool {
	done := make(chan struct{})
	m.config.Host.AwaitClosed(id, stamp, func() { close(done) })
	select {
	case <-done:
	case <-ctx.Done():
	}
	local := m.config.Host.LookupID(id)
	return local != nil && local.Closed() >= stamp
}

// blocksRequest goes by span, because two nodes may be on different sides of a split or merge.
type blocksRequest struct {
	Span keys.Span
	Want []byte
}

type blocksReply struct {
	Piece []byte
	// Forgotten says that the node's replica is Lost, and so will never be able to give the piece.
	Forgotten bool
}

func (m *Migration) askBlocks(ctx context.Context, node topology.NodeID, request blocksRequest) ([]byte, error) {
	answers := func(ctx context.Context) bool {
		_, err := m.askProgress(ctx, node)
		return err == nil
	}
	reply, err := transport.WhileAnswering(ctx, answers, func(ctx context.Context) (blocksReply, error) {
		return transport.CallValue[blocksReply](ctx, m.config.Transport, node, kindBlocks|transport.Bulk, request)
	})
	if reply.Forgotten {
		return nil, legacy.ErrHole
	}
	return reply.Piece, err
}

func (m *Migration) serveBlocks(ctx context.Context, request blocksRequest) (blocksReply, error) {
	status, err := m.config.Host.Status(ctx)
	forgotten := false
	for _, r := range status.Ranges {
		if !r.Range.Span.Covers(request.Span) {
			continue
		}
		if data, ok := r.Data.(*storage.Range); ok && !r.Broken {
			var piece []byte
			if piece, err = data.OldHistory().Serve(request.Want); err == nil {
				return blocksReply{Piece: piece}, nil
			}
		}
		forgotten = r.Lost
	}
	if forgotten {
		return blocksReply{Forgotten: true}, nil
	}
	return blocksReply{}, cmp.Or(err, errors.New("its replica has yet to catch up"))
}
