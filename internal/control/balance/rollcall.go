package balance

import (
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// rollCall holds, for each node that a search for a leader has asked, whether it ever answered as
// part of the range's majority.
type rollCall map[topology.NodeID]bool

func (c rollCall) note(node topology.NodeID, reply offerReply, err error) {
	c[node] = c[node] || (err == nil && reply.Offer.Range != nil && !reply.Stranded)
}

// noLeader returns the error for a search that failed. Only missing voters make it a lost majority,
// since an election may be slow.
func (c rollCall) noLeader(r *topology.Range) error {
	margin := 0
	for _, member := range r.Replicas {
		switch present, asked := c[member.Node]; {
		case !member.Role.Votes():
		case present || !asked:
			margin++
		default:
			margin--
		}
	}
	if margin > 0 {
		return sqlstate.Errorf(sqlstate.Overloaded, "range %d, which holds %s, is electing a leader; try again", r.ID, r.Span)
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "range %d, which holds %s, has no majority that this node can reach", r.ID, r.Span)
}
