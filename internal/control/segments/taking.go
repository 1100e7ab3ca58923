package segments

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/network/transport"
	"shoal/internal/storage/command"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// report answers a census.
func (s *Service) report(ctx context.Context, stamp topology.Stamp) (Report, error) {
	if !s.fence.report(stamp) {
		return Report{}, errOutdated
	}
	report, ranges := Report{Node: s.config.Node, Copies: s.copies()}, s.ledRanges(ctx)
	var fencing sync.WaitGroup
	var mu sync.Mutex
	for _, r := range ranges {
		fencing.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
			defer cancel()
			// The command was applied to this data, unless another has taken its place.
			if s.propose(ctx, r.ID, stamp, &command.Sealing{Kind: command.Replace, Span: r.Span, Stamp: s.unusedThrough()}) != nil {
				return
			}
			state := r.data.Sealed()
			if local := s.replicas.Host.LookupID(r.ID); local == nil || local.Data != r.data || r.data.Retired() {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			report.Spans = append(report.Spans, r.Span)
			for _, e := range state.Copy().Entries {
				report.Named = append(report.Named, e.File)
			}
		})
	}
	fencing.Wait()
	return report, nil
}

// takeCensuses is for the meta range's leader. It takes one at once if the nodes have changed, and sooner while files lack copies.
func (s *Service) takeCensuses(ctx context.Context) {
	const hurry = 30
	var last time.Time
	var known []Member
	for wait.Tick(ctx, s.config.Tuning.Step) {
		if !s.leadsMeta() {
			s.findings.Store(nil)
			continue
		}
		members, found, due := *s.members.Load(), s.findings.Load(), s.config.Tuning.CensusEvery
		leaving := slices.ContainsFunc(members, func(m Member) bool { return m.Up && m.Going })
		if found == nil || found.Short > 0 || leaving || !reflect.DeepEqual(members, known) {
			due /= hurry
		}
		if time.Since(last) < due && len(s.bins()) > 0 {
			continue
		}
		last, known = time.Now(), members
		if err := s.takeCensus(ctx); err != nil && ctx.Err() == nil {
			s.config.Log.Info("the census of segments is put off", "error", err)
		}
	}
}

// takeCensus returns once one has ended that began after the call.
func (s *Service) takeCensus(ctx context.Context) error {
	asked := time.Now()
	s.counting.Lock()
	defer s.counting.Unlock()
	if s.countedAt.After(asked) && s.findings.Load() != nil {
		return nil
	}
	s.noteMembers()
	began, members, least := time.Now(), *s.members.Load(), 0
	if found := s.findings.Load(); found != nil {
		least = found.Bins
	}
	if !reflect.DeepEqual(s.bins().Tend(members, least), s.bins()) {
		err := s.config.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			c.Bins = Bins(c.Bins).Tend(members, least)
			return nil
		})
		if err != nil {
			return err
		}
	}
	bins := s.bins()
	stamp, err := s.replicas.Stamp(ctx)
	if err != nil {
		return err
	}
	var reports []Report
	var mu sync.Mutex
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		if report, err := transport.CallValue[Report](ctx, s.config.Transport, node, kindReport|transport.Bulk, stamp); err == nil {
			mu.Lock()
			defer mu.Unlock()
			reports = append(reports, report)
		}
	})
	findings := Judge(stamp, bins, reports)
	if len(findings.Lost) > 0 {
		s.config.Log.Error("no node that answers has some segments; reads that need them fail", "count", len(findings.Lost), "first", findings.Lost[0].ID)
	}
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		if orders := findings.Orders[node]; orders != nil {
			// The next census gives them again.
			_, _ = transport.CallValue[struct{}](ctx, s.config.Transport, node, kindOrders|transport.Bulk, ordersRequest{stamp, *orders})
		}
	})
	s.findings.Store(&findings)
	s.countedAt = began
	return nil
}

// lacking counts the files that a node has yet to fetch, and those that all nodes have.
type lacking struct{ Own, All int }

func (s *Service) serveCensus(ctx context.Context, node topology.NodeID) (count lacking, _ error) {
	if !s.leadsMeta() {
		return count, errors.New("no leader of the meta range has answered")
	}
	if err := s.takeCensus(ctx); err != nil {
		return count, err
	}
	found := s.findings.Load()
	if found == nil || found.Orders[node] == nil {
		return count, errors.New("the census of segments has missed this node")
	}
	for _, orders := range found.Orders {
		count.All += len(orders.Fetch)
	}
	count.Own = len(found.Orders[node].Fetch)
	return count, nil
}

// Ready fails until the node has had all the files of its bins since its start. One that is new may have taken the place of a
// lost one, and the next may then be replaced too, so it waits for all repairs.
func (s *Service) Ready(ctx context.Context, isNew bool) error {
	if s.ready.Load() {
		return nil
	}
	s.noteMembers()
	var count lacking
	err := errors.New("no voter of the meta range is up")
	for _, voter := range s.config.Meta.View().Meta.Replicas {
		if err != nil && voter.Role.Votes() {
			if m, _ := find(*s.members.Load(), voter.Node); m.Up {
				count, err = transport.CallValue[lacking](ctx, s.config.Transport, voter.Node, kindCensus, s.config.Node)
			}
		}
	}
	if isNew {
		count.Own = count.All
	}
	if err == nil && count.Own > 0 {
		err = fmt.Errorf("%d copies of segments are still being made", count.Own)
	}
	s.ready.Store(err == nil)
	return err
}

// Findings returns those of the last census, or nil if this node does not take them.
func (s *Service) Findings() *Findings { return s.findings.Load() }

func eachUp(ctx context.Context, members []Member, call func(context.Context, topology.NodeID)) {
	const atOnce = 32
	var calling errgroup.Group
	calling.SetLimit(atOnce)
	for _, m := range members {
		if m.Up {
			calling.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				call(ctx, m.ID)
				return nil
			})
		}
	}
	_ = calling.Wait() // None fails.
}

func (s *Service) leadsMeta() bool {
	local := s.replicas.Host.LookupID(topology.MetaRange)
	return local != nil && local.Leader() == s.config.Node
}
