package segments

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/clock"
	"shoal/internal/network/transport"
	"shoal/internal/storage/command"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// report answers a census.
func (s *Service) report(ctx context.Context, stamp topology.Stamp) ([]byte, error) {
	if err := s.checkDisk(); err != nil {
		return nil, err
	}
	if !s.fence.report(stamp) {
		return nil, errOutdated
	}
	report, ranges := Report{Node: s.config.Node, Room: s.config.Room()}, s.ledRanges(ctx)
	s.reportedBytes.Store(s.Bytes())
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
				if e.Retired == 0 {
					report.Named = append(report.Named, e.File)
				} else {
					report.Retired = append(report.Retired, e.File)
				}
			}
		})
	}
	fencing.Wait()
	// The node sees to their files on disk itself.
	for _, e := range s.entriesOfOtherHistories(ctx) {
		if e.Bin.IsArchive() {
			report.Retired = append(report.Retired, e.File)
		}
	}
	// Copies come last, as a file has them by the time that it is named.
	report.Copies = s.copies(callTimeout / 20)
	return report.encode(), nil
}

// takeCensuses is for the meta range's leader. It takes them sooner while anything is changing.
func (s *Service) takeCensuses(ctx context.Context) {
	// Censuses take at most a part in restShare of the time.
	const hurry, restShare = 30, 10
	var last time.Time
	var took time.Duration
	var known []Member
	for wait.Tick(ctx, s.config.Tuning.Step) {
		freeing := s.isFreeing()
		if !s.leadsMeta() {
			s.findings.Store(nil)
			continue
		}
		members, found, due := s.knownMembers(), s.findings.Load(), s.config.Tuning.CensusEvery
		pressed := slices.ContainsFunc(members, func(m Member) bool { return m.Up && (m.Going || m.Full) })
		if found == nil || !found.Settled || isMuch(found.Passing, found.Bytes) || freeing || pressed || !reflect.DeepEqual(members, known) {
			due = min(due, max(due/hurry, restShare*took))
		}
		if time.Since(last) < due {
			continue
		}
		last, known = time.Now(), members
		if err := s.takeCensus(ctx, s.config.Node); err != nil && ctx.Err() == nil {
			s.config.Log.Info("the census of segments is put off", "error", err)
		}
		took = time.Since(last)
	}
}

// callCensuses asks for one when the node's files have grown much since the last, as merges then soon leave many unnamed.
func (s *Service) callCensuses(ctx context.Context) {
	s.reportedBytes.Store(s.Bytes())
	for wait.Tick(ctx, max(s.config.Tuning.Step, s.config.Tuning.CensusEvery/20)) {
		if bytes := s.Bytes(); isMuch(bytes-s.reportedBytes.Load(), bytes) {
			_, _ = s.askCensus(ctx, true) // The next tick asks again.
		}
	}
}

// takeCensus returns once one has ended that began after the call. It asks one node even if that counts as down.
func (s *Service) takeCensus(ctx context.Context, asker topology.NodeID) error {
	asked := time.Now()
	s.counting.Lock()
	defer s.counting.Unlock()
	if found := s.findings.Load(); s.countedAt.After(asked) && found != nil && found.Orders[asker] != nil {
		return nil
	}
	s.noteMembers()
	began, members := time.Now(), slices.Clone(s.knownMembers())
	for i := range members {
		members[i].Up = members[i].Up || members[i].ID == asker
	}
	// Nodes answer only a stamp that is new to them, and the clock moves in steps.
	stamp, err := s.replicas.Stamp(ctx)
	for err == nil && !s.fence.isNew(stamp) && wait.Sleep(ctx, 4*clock.Tick) {
		stamp, err = s.replicas.Stamp(ctx)
	}
	if err != nil {
		return err
	}
	wasRestoring := len(s.config.Meta.Catalog().Restoring) > 0
	reports := s.gatherReports(ctx, members, stamp)
	names, unknown := s.askNames(ctx)
	for _, n := range names {
		if n.Current {
			reports.place(n.placement())
		}
	}
	backups, err := s.findBackups(ctx)
	if err != nil {
		return err
	}
	reports.restoring = wasRestoring || len(s.config.Meta.Catalog().Restoring) > 0
	findings := reports.judge(stamp, members, backups)
	findings.mayMissHistory = slices.ContainsFunc(members, func(m Member) bool { return findings.Orders[m.ID] == nil }) &&
		(len(unknown) > 0 || slices.ContainsFunc(names, func(n naming) bool { return n.Leapt }))
	findings.noteMoves(s.findings.Load())
	s.spareUnconfirmed(&findings)
	s.spareUnverified(ctx, members, &findings)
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
	if s.countedAt = began; len(unknown) == 0 {
		s.censused.Store(&censused{stamp, names, reports})
	}
	return nil
}

func (s *Service) gatherReports(ctx context.Context, members []Member, stamp topology.Stamp) *tally {
	var mu sync.Mutex
	var report Report
	expected := 0
	if last := s.findings.Load(); last != nil {
		expected = len(last.files)
	}
	all := newTally(expected)
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		encoded, err := transport.CallValue[[]byte](ctx, s.config.Transport, node, kindReport|transport.Bulk, stamp)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && report.decode(encoded) == nil {
			all.add(&report)
		}
	})
	return all
}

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
	if s.replicas.Host == nil {
		return false
	}
	local := s.replicas.Host.LookupID(topology.MetaRange)
	return local != nil && local.Leader() == s.config.Node
}
