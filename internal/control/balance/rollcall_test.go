package balance

import (
	"context"
	"testing"

	"shoal/internal/control/balance/policy"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestARangeWithNoLeaderLacksItsMajorityOnlyIfMostVotersAreMissing(t *testing.T) {
	r := &topology.Range{ID: 3}
	for node := range topology.NodeID(3) {
		r.Replicas = append(r.Replicas, topology.Replica{Node: node + 1, Role: topology.Voter})
	}
	present, calls := offerReply{Offer: policy.Offer{Range: r}}, rollCall{}
	expect := func(when string, want sqlstate.Code) {
		t.Helper()
		if err := calls.noLeader(r); !sqlstate.Is(err, want) {
			t.Errorf("%s: %v, want %s", when, err, want)
		}
	}
	calls.note(1, offerReply{}, context.DeadlineExceeded)
	expect("with one voter silent", sqlstate.Overloaded)
	calls.note(2, offerReply{Offer: present.Offer, Stranded: true}, nil)
	expect("with another stranded", sqlstate.Unavailable)
	calls.note(2, present, nil)
	calls.note(2, offerReply{}, context.DeadlineExceeded)
	expect("once that has answered", sqlstate.Overloaded)
}
