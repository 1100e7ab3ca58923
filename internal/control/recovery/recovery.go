// Package recovery brings a cluster back after a majority of some range, or of the
// clock's keepers, is gone for good. It gives up the promise that acknowledged writes
// survive, so it runs only on an operator's order.
//
// The order comes over the peer port, because logging in may need what was lost. The
// node that takes it asks every other node what it holds, and refuses unless exactly the
// named nodes are silent. Every step may be repeated.
package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	kindOrder = transport.RecoveryKinds + iota
	kindSurvey
	kindRevive
)

const (
	surveyTimeout = 5 * time.Second
	maxSurveys    = 64
	orderTimeout  = 2 * time.Minute
)

// Order names the nodes that will never return.
type Order struct {
	Lost []topology.NodeID
	// Apply carries the plan out. Without it, nothing changes.
	Apply bool
}

// Send gives an order to the node at a peer address.
func Send(ctx context.Context, t *transport.Transport, address string, order Order) (Plan, error) {
	return transport.CallValueAt[Plan](ctx, t, address, kindOrder, order)
}

type service struct {
	transport *transport.Transport
	host      *replica.Host
	meta      *meta.Client
}

// holdings is a node's answer to a survey.
type holdings struct {
	Node     topology.NodeID
	Revision uint64
	Copies   []Copy
}

type revival struct {
	Range topology.RangeID
	Known []*topology.Range
}

// Serve makes a node take orders, and its part in those that other nodes take.
func Serve(t *transport.Transport, host *replica.Host, client *meta.Client) {
	s := service{t, host, client}
	transport.ServeValues(t, kindOrder, s.obey)
	transport.ServeValues(t, kindSurvey, s.list)
	transport.ServeValues(t, kindRevive, func(ctx context.Context, r revival) (bool, error) {
		return true, host.Change(ctx, r.Range, replica.Recover{Known: r.Known})
	})
}

func (s service) list(ctx context.Context, _ bool) (holdings, error) {
	status, err := s.host.Status(ctx)
	held := holdings{Node: s.transport.Self(), Revision: s.meta.View().Revision}
	for _, r := range status.Ranges {
		held.Copies = append(held.Copies, Copy{Range: r.Range, Node: held.Node, LastIndex: r.LastIndex, Complete: r.Complete, OutOfDate: r.Lost})
	}
	return held, err
}

func (s service) obey(ctx context.Context, order Order) (Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	view, copies, err := s.survey(ctx, order.Lost)
	if err != nil {
		return Plan{}, err
	}
	plan := makePlan(view, order.Lost, copies)
	if order.Apply {
		err = s.apply(ctx, view, plan)
	}
	return plan, err
}

// survey returns the newest View and all the replicas that survive.
func (s service) survey(ctx context.Context, lost []topology.NodeID) (*meta.View, []Copy, error) {
	view := s.meta.View()
	for _, id := range lost {
		if _, known := view.Node(id); !known {
			return nil, nil, sqlstate.Errorf(pgerrcode.UndefinedObject, "node %d does not exist", id)
		}
	}
	var (
		mu     sync.Mutex
		copies []Copy
		newest = holdings{Revision: view.Revision}
		asking errgroup.Group
	)
	asking.SetLimit(maxSurveys)
	for _, node := range view.Nodes {
		asking.Go(func() error {
			held, err := s.ask(ctx, node, slices.Contains(lost, node.ID))
			mu.Lock()
			defer mu.Unlock()
			copies = append(copies, held.Copies...)
			if held.Revision > newest.Revision {
				newest = held
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil || newest.Node == 0 {
		return view, copies, err
	}
	if err := s.meta.Sync(ctx, newest.Node); err != nil {
		return nil, nil, err
	}
	return s.survey(ctx, lost)
}

func (s service) ask(ctx context.Context, node meta.Node, lost bool) (holdings, error) {
	if node.State == meta.Removed {
		return holdings{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	held, err := transport.CallValue[holdings](ctx, s.transport, node.ID, kindSurvey, true)
	switch {
	case lost && err == nil:
		return held, sqlstate.Errorf(pgerrcode.ObjectInUse, "node %d is running, so it is not lost", node.ID)
	case !lost && err != nil:
		return held, sqlstate.Errorf(sqlstate.Unavailable, "node %d at %s does not answer; start it, or name it as lost", node.ID, node.PeerAddress)
	}
	return held, nil
}

// apply shuts the lost nodes out before it revives any range that holds data.
func (s service) apply(ctx context.Context, view *meta.View, plan Plan) error {
	if plan.MetaGone {
		return sqlstate.Errorf(sqlstate.Unavailable, "no replica of the meta range survives; restore a backup into a new cluster")
	}
	revive := plan.Revive
	if len(revive) > 0 && revive[0].Range.ID == topology.MetaRange {
		if err := s.revive(ctx, revive[0], nil); err != nil {
			return err
		}
		if err := s.meta.RestoreView(ctx, view); err != nil {
			return err
		}
		revive = revive[1:]
	}
	for _, id := range plan.Lost {
		if err := s.meta.SetNodeState(ctx, id, meta.Removed); err != nil {
			return err
		}
	}
	if plan.RestartClock {
		if err := s.meta.RestartClock(ctx); err != nil {
			return err
		}
	}
	for _, survivor := range revive {
		if err := s.revive(ctx, survivor, plan.known); err != nil {
			return err
		}
	}
	if err := s.meta.OvertakeCatalog(ctx); err != nil {
		return err
	}
	return s.meta.Flush(ctx)
}

func (s service) revive(ctx context.Context, survivor Copy, known []*topology.Range) error {
	known = slices.DeleteFunc(slices.Clone(known), func(r *topology.Range) bool { return !r.Span.Overlaps(survivor.Range.Span) })
	if _, err := transport.CallValue[bool](ctx, s.transport, survivor.Node, kindRevive, revival{survivor.Range.ID, known}); err != nil {
		return fmt.Errorf("range %d on node %d: %w", survivor.Range.ID, survivor.Node, err)
	}
	s.meta.Record(backend.Event{
		Kind: "recover", Range: survivor.Range.ID, Span: survivor.Range.Span, Node: survivor.Node,
		Reason: fmt.Sprintf("its majority was lost for good; writes after log entry %d are gone", survivor.LastIndex),
	})
	return nil
}
