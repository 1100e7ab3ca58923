package node

import (
	"context"
	"maps"
	"time"

	"shoal/internal/control/gossip"
	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const rivalInterval = time.Minute

// rivalWatch says which led ranges need not be looked up in the directory yet.
type rivalWatch struct {
	// checkedAt says when the directory last listed this node for each of them.
	checkedAt map[topology.RangeID]time.Time
	up        map[topology.NodeID]bool
	// returnedAt is when a node last came up.
	returnedAt time.Time
}

// advance forgets the checks that no longer count. A node that comes up may bring another history's directory,
// which takes a while to prevail, so none counts for a rivalInterval after that.
func (w *rivalWatch) advance(members []gossip.Member, now time.Time) {
	up := map[topology.NodeID]bool{}
	for _, m := range members {
		if up[m.ID] = m.IsUp(); up[m.ID] && !w.up[m.ID] {
			w.returnedAt = now
		}
	}
	w.up = up
	if w.checkedAt == nil || now.Sub(w.returnedAt) <= rivalInterval {
		w.checkedAt = map[topology.RangeID]time.Time{}
	}
	maps.DeleteFunc(w.checkedAt, func(_ topology.RangeID, at time.Time) bool { return now.Sub(at) > rivalInterval })
}

// checkReplicas shows the host what the directory says of its replicas that have no leader. So it does now and then for those
// that it leads, which may be of a lost history with a majority of its own.
func (n *Node) checkReplicas(ctx context.Context, ranges []replica.RangeStatus, w *rivalWatch) error {
	w.advance(n.gossip.Members(), time.Now())
	for _, r := range ranges {
		switch id := r.Range.ID; {
		case id == topology.MetaRange:
			n.observe(r, n.meta.View().Meta)
		case r.Leader == 0 || r.Leader == n.ID() && w.checkedAt[id].IsZero():
			known, err := n.meta.Ranges(ctx, keys.Point(r.Range.Span.Start), 1)
			if err != nil && r.Leader != 0 {
				return nil // The rest of a leader's sweep needs no directory.
			} else if err != nil {
				return err
			}
			for _, described := range known {
				if !n.observe(r, described) {
					w.checkedAt[id] = time.Now()
				}
			}
		}
	}
	return nil
}

// observe reports whether the description concerns the replica.
func (n *Node) observe(r replica.RangeStatus, described *topology.Range) bool {
	concerns := r.MayLearnFrom(described, n.ID())
	if concerns {
		n.host.Observe(described)
	}
	return concerns
}
