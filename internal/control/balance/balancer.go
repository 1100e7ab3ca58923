// Package balance keeps ranges replicated and their load even, and carries out
// operators' orders. What to do is decided in package policy.
//
// Every node runs a Balancer. It measures its own replicas and reports them to their
// leaders, and plans for the ranges that it leads. Nothing here is needed for a right
// answer: a lost report or a failed step is simply tried again. Any goroutine may
// call a Balancer.
package balance

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/router/rangeload"
	"shoal/internal/storage"
	"shoal/internal/system/monitor"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

const (
	// tick is how often a working node measures and plans, and idleTick an idle one.
	tick     = 250 * time.Millisecond
	idleTick = time.Second
	// retryAfter is the pause after a step has failed.
	retryAfter = time.Second
	// A node asks again for about declinedPerSecond steps that were declined, however many ranges it leads.
	declinedPerSecond = 16
	// Up to mergingRanges that it leads each look at a merge in every mergeInterval, and more do so less often.
	mergingRanges = 64
	// assumeFor is how long a new load takes to be measured in full.
	assumeFor = 6 * tick
	// maxQueuedReports bounds the reports that wait for the next tick.
	maxQueuedReports = 1024
)

const (
	kindReport = transport.BalanceKinds + iota
	kindClaim
	kindOrder
	kindOffer
	kindSurvey
	kindActivity
	kindWork
	kindSurge
	kindProgress
	kindHold
)

// Config is what a Balancer needs.
type Config struct {
	Host      *replica.Host
	Transport *transport.Transport
	Meta      *meta.Client
	Directory *directory.Directory
	// Members returns the nodes as gossip has them.
	Members func() []gossip.Member
	Meter   *rangeload.Meter
	Monitor *monitor.Monitor
	// Copies returns the ranges that this node follows.
	Copies func() []*replica.Local
	// Stands reports whether the copy of a range is kept whatever its reads.
	Stands func(*topology.Range) bool
	// DiskBytes returns the size of the node's data, without waiting.
	DiskBytes func() int64
	// Relieved, if set, reports whether a draining node holds no segment that is still needed of it. It fails while waiting cannot help.
	Relieved func(context.Context, topology.NodeID) (bool, error)
	// Drained, if set, follows the removal of a node, and each drain of it after that.
	Drained func(context.Context, topology.NodeID) error
	// CopiedBytes, if set, counts what the node has fetched of segments.
	CopiedBytes func() int64
	// Fill returns backend.NodeLoad's Fill and Room, without waiting.
	Fill func() (float64, backend.Room)
	Log  *slog.Logger
}

// Balancer is one node's part in balancing. It implements backend.Admin.
type Balancer struct {
	Config
	self    topology.NodeID
	started time.Time
	jobs    sync.WaitGroup
	inbox   chan receivedReports
	surges  chan rangeload.Surge
	// replan wakes the planners between ticks.
	replan chan struct{}

	mu     sync.Mutex
	random *rand.Rand
	// view is the cluster until viewUntil, or nil until it is needed, and own this node's load.
	view          *policy.Cluster
	viewUntil     time.Duration
	traffic       trafficHistory
	own           backend.NodeLoad
	process       processMeter
	machine       machineMeter
	ledger        policy.Ledger
	held          map[topology.RangeID]*replicaUsage
	led           map[topology.RangeID]*ledRange
	history       heatHistory
	witnessed     witnessedWork
	nextSurgeSent time.Duration
	// declined counts the led ranges that wait because a step was declined.
	declined int
	splits   splitPace
	// The node's work does not fall before remeasured, since a range has split or merged.
	remeasured time.Duration
	// shunned says until when this node's ranges avoid others. It takes no replica itself before stalledUntil.
	shunned      map[topology.NodeID]time.Duration
	stalledUntil time.Duration
}

// ledRange is a range that this node leads.
type ledRange struct {
	planner *policy.Planner
	state   policy.Range
	usage   rangeUsage
	// Spreading a hot range waits for no other job, and nor does dropping a removed voter.
	spreading, tending, dismissing jobSlot
	arrival                        arrivalWatch
	// It asks for no step for declinedFor before declinedUntil.
	declinedFor   policy.Purpose
	declinedUntil time.Duration
	// The range looks at no merge before nextMerge.
	nextMerge time.Duration
	// endMerge ends the last job that looked at one, if that still runs. It may be nil.
	endMerge context.CancelFunc
	// Until its load is measured, a new piece is taken to have its part of the parent's, and
	// the replicas of a range in a surge to have as many reads as this one.
	assumed      rangeLoad
	assumedUntil time.Duration
	// recordedReadReplicas are those that the events tell of.
	recordedReadReplicas []topology.NodeID
	nextReadReplicaEvent time.Duration
}

// rangeLoad is a range's reads on all its replicas, and its writes on each.
type rangeLoad struct{ read, write float64 }

// jobSlot runs one job at a time, and none before next.
type jobSlot struct {
	running bool
	next    time.Duration
}

func (s jobSlot) free(now time.Duration) bool { return !s.running && now >= s.next }

// working reports whether a job of this node is changing the range.
func (r *ledRange) working() bool {
	return r.spreading.running || r.tending.running || r.dismissing.running
}

// New returns a Balancer that answers its peers. Run makes it act.
func New(config Config) *Balancer {
	b := &Balancer{
		Config: config, self: config.Transport.Self(), started: time.Now(),
		inbox:   make(chan receivedReports, maxQueuedReports),
		surges:  make(chan rangeload.Surge, rangeload.MaxQueuedSurges),
		replan:  make(chan struct{}, 1),
		random:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		held:    map[topology.RangeID]*replicaUsage{},
		shunned: map[topology.NodeID]time.Duration{},
		led:     map[topology.RangeID]*ledRange{},
	}
	b.setSurge(policy.NewCluster(nil, true))
	b.Transport.Handle(kindReport, b.receiveReports)
	b.Transport.Handle(kindSurge, b.receiveSurge)
	transport.ServeValues(b.Transport, kindClaim, b.serveClaim)
	transport.ServeValues(b.Transport, kindOrder, b.serveOrder)
	transport.ServeValues(b.Transport, kindOffer, b.serveOffer)
	transport.ServeValues(b.Transport, kindHold, b.serveHold)
	transport.ServeValues(b.Transport, kindWork, b.serveWork)
	transport.ServeValues(b.Transport, kindProgress, b.serveProgress)
	servePoll(b, kindSurvey, b.serveSurvey)
	servePoll(b, kindActivity, b.serveActivity)
	return b
}

func (b *Balancer) now() time.Duration { return time.Since(b.started) }

// Load returns this node's load at the last tick.
func (b *Balancer) Load() backend.NodeLoad {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.own
}

// Fullness is the newest reading behind Load's MachineBusy, or 0 before the first.
func (b *Balancer) Fullness() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.machine.last
}

// Run measures and plans until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	defer b.jobs.Wait()
	timer := time.NewTimer(tick)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(b.runTick(ctx))
		case surge := <-b.Meter.Surges():
			b.noteSurge(surge, true)
		case surge := <-b.surges:
			b.noteSurge(surge, false)
		case <-b.replan:
			if status, err := b.Host.Status(ctx); err == nil {
				b.mu.Lock()
				b.planLocked(ctx, status.Ranges)
				b.mu.Unlock()
			}
			if b.now() >= b.process.measuredAt+tick {
				timer.Reset(0)
			}
		}
	}
}

// planSoon is called when a step has ended. Spreading a range takes several, and none
// should wait for a tick.
func (b *Balancer) planSoon() {
	select {
	case b.replan <- struct{}{}:
	default:
	}
}

// runTick measures, reports and plans, and returns the pause until the next tick.
func (b *Balancer) runTick(ctx context.Context) time.Duration {
	status, err := b.Host.Status(ctx)
	if err != nil {
		return idleTick
	}
	usage := b.Meter.Collect()
	b.mu.Lock()
	reports := b.measureLocked(status.Ranges, usage)
	if b.now()+tick/2 >= b.viewUntil {
		b.view = nil
	}
	busy := b.planLocked(ctx, status.Ranges)
	if b.own.Replicas > 0 && b.own.Leaders+len(usage) > 0 {
		b.setSurge(b.viewLocked())
	}
	b.mu.Unlock()
	for leader, report := range reports {
		_ = b.Transport.Send(leader, kindReport, report) // The next tick sends another.
	}
	if busy || len(usage)+len(reports)+len(b.inbox)+len(b.Copies()) > 0 {
		return tick
	}
	return max(tick, wait.UntilTick(idleTick))
}

// planLocked starts a job for each led range that needs one, and reports whether any
// has a job.
func (b *Balancer) planLocked(ctx context.Context, ranges []replica.RangeStatus) (busy bool) {
	now := b.now()
	b.readReportsLocked(now)
	leading, declined := map[topology.RangeID]bool{}, 0
	for _, status := range ranges {
		if status.Leader != b.self {
			continue
		}
		leading[status.Range.ID] = true
		r := b.ledLocked(status.Range.ID)
		r.refresh(now, status, b.held[status.Range.ID])
		b.recordReadReplicas(now, r)
		r.planner.Observe(now, &r.state, b.viewLocked())
		b.watchArrivalLocked(ctx, now, r, status)
		if b.outdated(status.Range) {
			b.planSoon()
		} else {
			b.startJobLocked(ctx, now, r, status.Busy)
		}
		busy = busy || r.working()
		if now < r.declinedUntil {
			declined++
		}
	}
	b.declined = declined
	maps.DeleteFunc(b.led, func(id topology.RangeID, r *ledRange) bool {
		return !leading[id] && !r.working() && now >= max(r.tending.next, r.assumedUntil)
	})
	b.history.record(time.UnixMicro(b.Meta.Now()), b.led)
	return busy
}

func (b *Balancer) ledLocked(id topology.RangeID) *ledRange {
	if b.led[id] == nil {
		b.led[id] = &ledRange{planner: policy.NewPlanner(b.now(), b.random)}
	}
	return b.led[id]
}

func (b *Balancer) viewLocked() *policy.Cluster {
	if b.view == nil {
		b.viewUntil = b.process.measuredAt + gossip.ListPause(len(b.Meta.View().Nodes), tick)
		b.view = policy.NewCluster(b.nodesLocked(), b.Meta.Catalog().Settings.Balancing).Shunning(b.shunnedLocked())
		if b.now() < b.witnessed.at+assumeFor {
			b.view = b.view.WithWork(b.witnessed.work)
		}
	}
	return b.view
}

// nodesLocked returns every node, with this one's load fresher than gossip has it.
func (b *Balancer) nodesLocked() []backend.NodeStatus {
	members := b.Members()
	nodes := make([]backend.NodeStatus, len(members))
	for i, member := range members {
		nodes[i] = member.NodeStatus
		if member.ID == b.self {
			nodes[i].NodeLoad = b.own
		}
	}
	return nodes
}

// startJobLocked starts the job that a range needs most, if it can have one now.
func (b *Balancer) startJobLocked(ctx context.Context, now time.Duration, r *ledRange, changing bool) {
	if r.spreading.free(now) {
		if _, ok := r.planner.Spread(now, &r.state, b.viewLocked()); ok {
			b.runLocked(ctx, r, &r.spreading, tick, func() error { return b.spread(ctx, r) })
		}
	}
	if step, ok := b.viewLocked().Dismissal(r.state.Range); ok && r.dismissing.free(now) {
		b.runLocked(ctx, r, &r.dismissing, retryAfter, func() error { return b.execute(ctx, step, false) })
	}
	if r.tending.running && r.endMerge != nil && (b.viewLocked().LacksVoter(r.state.Range) || b.viewLocked().CrowdsZone(&r.state)) {
		// A merge waits for its neighbour's moves, however long they take. A repair must not, nor a zone that has returned.
		r.endMerge()
	}
	if changing || r.spreading.running || !r.tending.free(now) {
		return
	}
	if step, ok := r.planner.Next(now, &r.state, b.viewLocked()); ok {
		if b.mayTakeLocked(now, r, step) {
			b.runLocked(ctx, r, &r.tending, retryAfter, func() error { return b.takeStep(ctx, r, step) })
		}
	} else if offer, ok := r.planner.Offer(now, &r.state, b.viewLocked()); ok && !r.planner.Held(now) && now >= r.nextMerge {
		interval := mergeInterval * time.Duration(1+len(b.led)/mergingRanges)
		r.nextMerge = now + interval/2 + time.Duration(b.random.Int64N(int64(interval)))
		b.runMergeLocked(ctx, r, func(ctx context.Context) error { return b.mergeIfCool(ctx, offer) })
	}
}

// mayTakeLocked reports whether it is time for a step that is in no hurry, and counts it if so.
func (b *Balancer) mayTakeLocked(now time.Duration, r *ledRange, step policy.Step) bool {
	if step.Kind != policy.Split {
		return step.Claim == nil || step.Claim.Purpose != r.declinedFor || now >= r.declinedUntil
	}
	if b.splits.wait(now) > 0 {
		return false
	}
	b.splits.spend(now, b.own, b.machine.last)
	return true
}

// runMergeLocked starts a job that gives way to a repair.
func (b *Balancer) runMergeLocked(ctx context.Context, r *ledRange, job func(context.Context) error) {
	merging, end := context.WithCancel(ctx)
	r.endMerge = end
	b.runLocked(ctx, r, &r.tending, retryAfter, func() error {
		defer end()
		return job(merging)
	})
}

// runLocked starts a job in a slot, which stays empty for pause if the job fails.
func (b *Balancer) runLocked(ctx context.Context, r *ledRange, slot *jobSlot, pause time.Duration, job func() error) {
	slot.running = true
	before := r.state.Range
	b.jobs.Go(func() {
		err := job()
		b.mu.Lock()
		defer b.mu.Unlock()
		slot.running = false
		if err != nil && ctx.Err() == nil {
			b.Log.Info("a balancing step failed", "range", before.ID, "error", err)
			slot.next = b.now() + pause
		} else if b.outdated(before) {
			b.planSoon()
		}
	})
}

// outdated reports whether the local replica has changed since it had this description.
func (b *Balancer) outdated(r *topology.Range) bool {
	local := b.Host.LookupID(r.ID)
	return local != nil && local.Range.Generation > r.Generation
}

// refresh brings what the policy sees up to date.
func (r *ledRange) refresh(now time.Duration, status replica.RangeStatus, local *replicaUsage) {
	size := sizeOf(status)
	r.state = policy.Range{
		Range: status.Range, Leader: status.Leader, Settled: !status.Busy, CaughtUp: true,
		Sensors: max(size.Sensors, size.Devices), Bytes: size.Bytes, SealedBytes: size.sealedBytes,
		DeviceRuns: func() []policy.Run { return deviceRuns(status) },
	}
	for _, member := range status.Members {
		r.state.Settled = r.state.Settled && member.Live && !member.Leaving
		r.state.CaughtUp = r.state.CaughtUp && member.Ready
	}
	if local != nil && local.span == status.Range.Span {
		r.state.WriteLoad = local.write.value
	}
	r.usage.fill(now, &r.state, now < r.assumedUntil)
	if now < r.assumedUntil {
		r.state.ReadLoad, r.state.WriteLoad = max(r.state.ReadLoad, r.assumed.read), max(r.state.WriteLoad, r.assumed.write)
	}
}

func deviceRuns(status replica.RangeStatus) []policy.Run {
	var runs []policy.Run
	if data, ok := status.Data.(*storage.Range); ok {
		for _, run := range data.DeviceRuns() {
			runs = append(runs, policy.Run{Start: run.Start, Sensors: run.Sensors})
		}
	}
	return runs
}
