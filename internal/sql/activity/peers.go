package activity

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// These share the kinds of the operator's other calls.
const (
	kindList = transport.RecoveryKinds + 12 + iota
	kindSignal
)

const (
	// callTimeout bounds a call that a node answers by itself.
	callTimeout = time.Second
	// A cluster of more than groupSize nodes is asked through one node of each such group.
	groupSize = 32
)

// Peers is the way to the other nodes.
type Peers struct {
	Transport *transport.Transport
	// Nodes returns those that may be up.
	Nodes func() []topology.NodeID
}

func (p *Peers) serve(r *Registry) {
	transport.ServeValues(p.Transport, kindSignal, r.deliver)
	transport.ServeValues(p.Transport, kindList, func(ctx context.Context, q question) (listing, error) {
		all := p.ask(ctx, q, transport.Apart(q.Others))
		all.add(r.answer(q))
		return all, nil
	})
}

func (p *Peers) list(ctx context.Context, self topology.NodeID, q question) listing {
	others := slices.DeleteFunc(p.Nodes(), func(id topology.NodeID) bool { return id == self })
	if len(others) <= groupSize {
		return p.ask(ctx, q, transport.Apart(others))
	}
	// Groups go by id, so that each keeps using the same connections.
	groups := map[topology.NodeID][]topology.NodeID{}
	for _, id := range others {
		groups[id/groupSize] = append(groups[id/groupSize], id)
	}
	return p.ask(ctx, q, slices.Collect(maps.Values(groups)))
}

func (p *Peers) ask(ctx context.Context, q question, groups [][]topology.NodeID) listing {
	parts, silent := transport.AskGroups(ctx, groups, callTimeout, func(ctx context.Context, first topology.NodeID, others []topology.NodeID) (listing, []topology.NodeID, error) {
		part, err := transport.CallValue[listing](ctx, p.Transport, first, kindList, question{q.Topic, q.Limit, others})
		return part, part.Silent, err
	})
	all := listing{Silent: silent}
	for _, part := range parts {
		all.add(part)
	}
	return all
}

func (p *Peers) send(ctx context.Context, self topology.NodeID, signal Signal) (found bool, err error) {
	bounded, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, id := range p.Nodes() {
		if id == self || uint32(id)%pidNodes != signal.PID/pidsPerNode {
			continue
		}
		found, err = transport.CallValue[bool](bounded, p.Transport, id, kindSignal, signal)
		if _, coded := errors.AsType[*sqlstate.Error](err); err != nil && !coded && ctx.Err() == nil {
			err = sqlstate.Errorf(sqlstate.OutcomeUnknown, "node %d, which has process %d, did not answer", id, signal.PID)
		}
		if found || err != nil {
			break
		}
	}
	return found, err
}
