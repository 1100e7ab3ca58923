package segments

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/network/transport"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// census compares what the ranges name with what the nodes hold, and gives each node its orders. The meta range's leader takes it.
type census struct {
	*env
	// fence is that of the node's own holder, which answers only a stamp that is new to it.
	fence   *fence
	freeing *freeing
	files   segment.Source
	// counting is held for a census, and guards when the last one began.
	counting  sync.Mutex
	countedAt time.Time
	// findings is that of the last census that this node took, or nil once it no longer leads. A stored one never changes.
	findings atomic.Pointer[Findings]
	// censused holds what the last whole census found, until searchAbandoned takes it.
	censused atomic.Pointer[censused]
	// confirmed is the archiver's answer to the findings: the objects that the bucket has given since copies of them
	// were found on nodes. A stored map never changes.
	confirmed atomic.Pointer[map[segment.Ref]bool]
}

// takeCensuses is for the meta range's leader. It takes them sooner while anything is changing.
func (cs *census) takeCensuses(ctx context.Context) {
	// Censuses take at most a part in restShare of the time.
	const hurry, restShare = 30, 10
	var last time.Time
	var took time.Duration
	var known []Member
	for wait.Tick(ctx, cs.config.Tuning.Step) {
		freeing := cs.freeing.isFreeing()
		if !cs.leadsMeta() {
			cs.findings.Store(nil)
			continue
		}
		members, found, due := cs.knownMembers(), cs.findings.Load(), cs.config.Tuning.CensusEvery
		pressed := slices.ContainsFunc(members, func(m Member) bool { return m.Up && (m.Going || m.Full) })
		if found == nil || !found.Settled || isMuch(found.Passing, found.Bytes) || freeing || pressed || !reflect.DeepEqual(members, known) {
			due = min(due, max(due/hurry, restShare*took))
		}
		if time.Since(last) < due {
			continue
		}
		last, known = time.Now(), members
		if err := cs.takeCensus(ctx, cs.config.Node); err != nil && ctx.Err() == nil {
			cs.config.Log.Info("the census of segments is put off", "error", err)
		}
		took = time.Since(last)
	}
}

// takeCensus returns once one has ended that began after the call. It asks one node even if that counts as down.
func (cs *census) takeCensus(ctx context.Context, asker topology.NodeID) error {
	asked := time.Now()
	cs.counting.Lock()
	defer cs.counting.Unlock()
	if found := cs.findings.Load(); cs.countedAt.After(asked) && found != nil && found.Orders[asker] != nil {
		return nil
	}
	cs.noteMembers()
	began, members := time.Now(), slices.Clone(cs.knownMembers())
	for i := range members {
		members[i].Up = members[i].Up || members[i].ID == asker
	}
	// Nodes answer only a stamp that is new to them, and the clock moves in steps.
	stamp, err := cs.replicas.Stamp(ctx)
	for err == nil && !cs.fence.isNew(stamp) && wait.Sleep(ctx, 4*clock.Tick) {
		stamp, err = cs.replicas.Stamp(ctx)
	}
	if err != nil {
		return err
	}
	wasRestoring := len(cs.config.Meta.Catalog().Restoring) > 0
	reports := cs.gatherReports(ctx, members, stamp)
	names, unknown := cs.askNames(ctx)
	for _, n := range names {
		if n.Current {
			reports.place(n.placement())
		}
	}
	backups, err := cs.findBackups(ctx)
	if err != nil {
		return err
	}
	reports.restoring = wasRestoring || len(cs.config.Meta.Catalog().Restoring) > 0
	findings := reports.judge(stamp, members, backups)
	findings.mayMissHistory = slices.ContainsFunc(members, func(m Member) bool { return findings.Orders[m.ID] == nil }) &&
		(len(unknown) > 0 || slices.ContainsFunc(names, func(n naming) bool { return n.Leapt }))
	findings.noteMoves(cs.findings.Load())
	cs.spareUnconfirmed(&findings)
	cs.spareUnverified(ctx, members, &findings)
	if len(findings.Lost) > 0 {
		cs.config.Log.Error("no node that answers has some segments; reads that need them fail", "count", len(findings.Lost), "first", findings.Lost[0].ID)
	}
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		if orders := findings.Orders[node]; orders != nil {
			// The next census gives them again.
			_, _ = transport.CallValue[struct{}](ctx, cs.config.Transport, node, kindOrders|transport.Bulk, ordersRequest{stamp, *orders})
		}
	})
	cs.findings.Store(&findings)
	if cs.countedAt = began; len(unknown) == 0 {
		cs.censused.Store(&censused{stamp, names, reports})
	}
	return nil
}

// handshakeGap keeps a census to about half a core, as most of its calls need a new link. One follows each loss or return of a
// zone, when the node is also needed as the meta range's leader, and often as a keeper.
const handshakeGap = 5 * time.Millisecond

func (cs *census) gatherReports(ctx context.Context, members []Member, stamp topology.Stamp) *tally {
	var mu sync.Mutex
	var report Report
	expected := 0
	if last := cs.findings.Load(); last != nil {
		expected = len(last.files)
	}
	all := newTally(expected)
	isLinked := func(node topology.NodeID) bool { return cs.config.Transport.IsLinked(node, kindReport|transport.Bulk) }
	eachUpApart(ctx, members, handshakeGap/time.Duration(cpu.Cores()), isLinked, func(ctx context.Context, node topology.NodeID) {
		encoded, err := transport.CallValue[[]byte](ctx, cs.config.Transport, node, kindReport|transport.Bulk, stamp)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && report.decode(encoded) == nil {
			all.add(&report)
		}
	})
	return all
}

func (cs *census) serveCensus(ctx context.Context, request censusRequest) (summary, error) {
	if !cs.leadsMeta() {
		return summary{}, errors.New("no leader of the meta range has answered")
	}
	if request.Fresh {
		if err := cs.takeCensus(ctx, request.Node); err != nil {
			return summary{}, err
		}
	}
	found := cs.findings.Load()
	if found == nil || found.Orders[request.Node] == nil {
		return summary{}, errors.New("the census of segments has missed this node")
	}
	count := summary{Own: len(found.Orders[request.Node].Fetch), Lost: len(found.Lost), Unplaced: found.Unplaced}
	for _, orders := range found.Orders {
		count.All += len(orders.Fetch)
	}
	return count, nil
}
