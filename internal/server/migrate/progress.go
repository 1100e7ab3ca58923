package migrate

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

// callTimeout bounds a call that is answered from memory.
const callTimeout = 2 * time.Second

// progress is a node's word on its part.
type progress struct {
	// Sealed says that its own replicas have no old history, and Leads that it leads the meta range.
	Sealed, Leads bool
	// Awaited is what its last round has left to do.
	Awaited string
}

func (m *Migration) leadsMeta() bool {
	local := m.config.Host.LookupID(topology.MetaRange)
	return local != nil && local.Leader() == m.config.Transport.Self()
}

func (m *Migration) serveProgress(context.Context, struct{}) (progress, error) {
	return progress{m.sealed.Load(), m.leadsMeta(), (*m.awaited.Load()).Error()}, nil
}

func (m *Migration) askProgress(ctx context.Context, node topology.NodeID) (progress, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return transport.CallValue[progress](ctx, m.config.Transport, node, kindProgress, struct{}{})
}

// askAll returns what some node that answers waits for, unless all have sealed their history.
func (m *Migration) askAll(ctx context.Context) error {
	var asking errgroup.Group
	for _, node := range m.config.Meta.View().Nodes {
		if node.State == meta.Removed {
			continue
		}
		asking.Go(func() error {
			if said, err := m.askProgress(ctx, node.ID); err == nil && !said.Sealed {
				return errors.New(said.Awaited)
			}
			return nil
		})
	}
	return asking.Wait()
}

// askLeader returns what the meta range's leader waits for, so that every node can tell its clients.
func (m *Migration) askLeader(ctx context.Context) error {
	for _, voter := range m.config.Meta.View().Meta.Replicas {
		if said, err := m.askProgress(ctx, voter.Node); err == nil && said.Leads {
			return errors.New(said.Awaited)
		}
	}
	return errNoMajority
}
