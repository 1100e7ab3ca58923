package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

const (
	lapLength = 20 * time.Second
	// hands is how many faults can be in force at once.
	hands               = 3
	benchDevicesPerLine = 300
)

// runEndlessly repeats a script for the configured time. A small benchmark runs
// beside it: its dashboards are checked too, its hot spot keeps the balancer busy,
// and its history is long enough to have blocks on disk.
func (a *arena) runEndlessly(ctx context.Context, script func(*lap, context.Context) error) error {
	benchCtx, abandon := context.WithCancel(ctx)
	defer abandon()
	bench, err := a.cluster.StartBench(benchCtx, a.benchFlags()...)
	if err != nil {
		return err
	}
	group, laps := errgroup.WithContext(ctx)
	group.Go(func() error { return a.judgeBench(benchCtx, bench) })
	group.Go(func() error {
		for end := time.Now().Add(a.Duration); time.Now().Before(end); {
			if err := a.runLap(laps, script); err != nil {
				abandon()
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (a *arena) benchFlags() []string {
	flags := []string{
		"--seed", fmt.Sprint(a.Seed), "--warm-up", "0s", "--duration", a.Duration.String(), "--clock-slack", clockTolerance.String(),
		"--workload", "veltra", "--scale", "0.01", "--query-rate", fmt.Sprint(50 * min(runtime.GOMAXPROCS(0), 30)),
	}
	for _, setting := range []string{
		fmt.Sprint("fleet.devices_per_line = ", benchDevicesPerLine),
		"writes.devices_per_gateway = 100", "writes.preload = '25m'", "work_orders.changes_per_second = 2000",
		"hot_spot.devices = 200", "hot_spot.ramp = '1s'", "hot_spot.jump_every = '15s'",
	} {
		flags = append(flags, "--set", setting)
	}
	return flags
}

// judgeBench makes violations of wrong answers. A benchmark that fails otherwise ends the run.
func (a *arena) judgeBench(ctx context.Context, bench *runner.Bench) error {
	report, err := bench.Wait()
	if ctx.Err() != nil {
		return nil
	}
	a.logf("dashboards: %d queries, %d failed, %d wrong; %d readings audited", report.Queries.Count, report.Queries.Failed, report.WrongAnswers, report.AuditedReadings)
	for _, event := range report.Events {
		a.Count("event " + event.Kind)
	}
	for _, example := range report.WrongExamples {
		a.violated("a dashboard got a wrong answer: %s", example)
	}
	if len(report.WrongExamples) > 0 { // That is why it failed, and the lap under way goes on to its end.
		return nil
	}
	return err
}

// storm is one lap's random faults.
type storm struct {
	*lap
	// A lap loses at most one disk, and at most one clock is wrong at a time:
	// the promises hold for a minority.
	diskLost  atomic.Bool
	clockLock sync.Mutex
}

// hand causes one fault after another.
type hand struct {
	*storm
	random *rand.Rand
}

// fault causes one kind of trouble, and returns when it has ended.
type fault func(hand, context.Context, *node)

// faults lists each fault as often as it should be drawn.
func deckOfFaults() []fault {
	return slices.Concat(
		slices.Repeat([]fault{hand.kill, hand.pause}, 4),
		slices.Repeat([]fault{hand.isolate, hand.cutOneWay}, 3),
		slices.Repeat([]fault{hand.partition, hand.slowNetwork, hand.slowDisk, hand.wrongClock, hand.oldDisk}, 2),
		[]fault{hand.terminate, hand.fullDisk, hand.damageDisk, hand.emptyDisk, hand.loseMajority, hand.killAll})
}

// storm overlaps random faults with each other and with splits, moves and merges.
func (l *lap) storm(ctx context.Context) error {
	// A long lead widens the time in which a replica that missed a change still answers.
	lead := []string{"75ms", "500ms", "75ms", "0"}[(l.number-1)%4]
	if _, err := l.insist(ctx, "ALTER SYSTEM SET shoal.lead = '"+lead+"'"); err != nil {
		return err
	}
	l.logf("the lead is %s", lead)
	limited, cancel := context.WithTimeout(ctx, min(lapLength, l.Duration))
	defer cancel()
	deck, s := deckOfFaults(), &storm{lap: l}
	var working sync.WaitGroup
	if l.number%4 == 3 {
		working.Go(func() { l.varyLead(limited) })
	}
	// Some laps are gentle, so that slow changes such as moves get through.
	for range 1 + (l.number+1)%hands {
		h := hand{s, rand.New(rand.NewPCG(l.random.Uint64(), 0))}
		working.Go(func() {
			for h.wait(limited, 0, 2*time.Second) {
				deck[h.random.IntN(len(deck))](h, limited, l.nodes[h.random.IntN(len(l.nodes))])
			}
		})
	}
	l.shuffle(limited)
	working.Wait()
	return ctx.Err()
}

// varyLead keeps changing the limit of the lead, until ctx ends.
func (l *lap) varyLead(ctx context.Context) {
	for runner.Sleep(ctx, rand.N(3*time.Second)) {
		// It may fail; session.run has judged how.
		_, _ = l.anyNode().query(ctx, fmt.Sprintf("ALTER SYSTEM SET shoal.lead = '%dms'", 50*rand.IntN(6)))
	}
}

// troubleOneAtATime leaves every range its majority, while ranges split, move and merge.
// The other nodes may then take their time, but must not refuse.
func (l *lap) troubleOneAtATime(ctx context.Context) error {
	return l.troubleEach(ctx, func() ([]*node, error) { return l.nodes, nil })
}

// troubleHubs is troubleOneAtATime for the nodes that the others hand their requests to.
func (l *lap) troubleHubs(ctx context.Context) error {
	return l.troubleEach(ctx, func() (hubs []*node, err error) {
		err = eventually(ctx, "find a hub", func() error {
			rows, err := l.insist(ctx, "SELECT node_id FROM shoal.nodes WHERE hub AND state = 'live'")
			hubs = slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool {
				return !slices.ContainsFunc(rows, func(row []string) bool { return integer(row[0]) == int64(n.Member()) })
			})
			if err == nil && len(hubs) == 0 {
				return errors.New("shoal.nodes shows none")
			}
			return err
		})
		return hubs, err
	})
}

// troubleEach draws each fault's node from candidates.
func (l *lap) troubleEach(ctx context.Context, candidates func() ([]*node, error)) error {
	limited, cancel := context.WithTimeout(ctx, min(lapLength, l.Duration))
	var shuffling sync.WaitGroup
	defer shuffling.Wait()
	defer cancel()
	shuffling.Go(func() { l.shuffle(limited) })
	// On a machine that is too busy for the promised time limit, any node may be stalled.
	l.majorityKept.Store(l.ErrorLimit <= PromisedErrorLimit)
	h := hand{&storm{lap: l}, l.random}
	deck := []fault{hand.kill, hand.terminate, hand.pause, hand.isolate, hand.slowNetwork, hand.slowDisk, hand.drain}
	for h.wait(limited, 0, time.Second) {
		nodes, err := candidates()
		if err != nil {
			return err
		}
		n := nodes[h.random.IntN(len(nodes))]
		n.troubled.Toggle()
		deck[h.random.IntN(len(deck))](h, ctx, n)
		if err := n.awaitReady(ctx, recoveryTime); err != nil {
			return fmt.Errorf("%v did not serve again: %w", n, err)
		}
		runner.Sleep(ctx, time.Second)
		n.troubled.Toggle()
	}
	return ctx.Err()
}

func (h hand) wait(ctx context.Context, shortest, longest time.Duration) bool {
	return runner.Sleep(ctx, shortest+time.Duration(h.random.Int64N(int64(longest-shortest))))
}

// hold logs a fault, and undoes it after a time that may be shorter than an
// election or longer than the promised time limit.
func (h hand) hold(ctx context.Context, kind string, whom any, undo func()) {
	h.Count("fault " + kind)
	h.logf("%s: %v", kind, whom)
	h.wait(ctx, 20*time.Millisecond, []time.Duration{200 * time.Millisecond, time.Second, 4 * time.Second}[h.random.IntN(3)])
	undo()
	h.logf("  end of %s: %v", kind, whom)
}

// claim takes the claims of nodes, which are in the order of index.
func claim(nodes ...*node) (release func()) {
	var releases []func()
	for _, n := range nodes {
		n.claim.Lock()
		releases = append(releases, n.claim.Unlock)
	}
	return all(releases...)
}

func (h hand) stop(ctx context.Context, kind string, nodes ...*node) {
	defer claim(nodes...)()
	kill(nodes...)
	h.hold(ctx, kind, nodes, func() {
		for _, i := range h.random.Perm(len(nodes)) {
			nodes[i].start()
			h.wait(ctx, 0, 200*time.Millisecond)
		}
	})
}

func (h hand) kill(ctx context.Context, n *node) {
	h.stop(ctx, "kill", n)
}

func (h hand) terminate(ctx context.Context, n *node) {
	defer claim(n)()
	n.terminate()
	h.hold(ctx, "terminate", n, n.start)
}

// drain removes a node for good, and starts a new one in its place.
func (h hand) drain(ctx context.Context, n *node) {
	if len(h.nodes) <= 3 {
		return
	}
	defer claim(n)()
	h.logf("draining %v", n)
	n.mayEnd.Store(true)
	if err := h.command(ctx, "drain", "--cluster", h.dir, fmt.Sprint(n.Member())); err != nil {
		h.violated("%v was not drained: %v", n, err)
	}
	kill(n)
	n.mayEnd.Store(false)
	n.must(n.EmptyDisk())
	h.hold(ctx, "drained", n, n.start)
}

func (h hand) killAll(ctx context.Context, _ *node) {
	h.stop(ctx, "kill all", h.nodes...)
}

func (h hand) loseMajority(ctx context.Context, _ *node) {
	if ranges, err := h.ranges(ctx); err == nil {
		if voters := h.voters(ranges[h.random.IntN(len(ranges))]); len(voters) > 2 {
			spared := h.random.IntN(len(voters))
			h.stop(ctx, "lost majority", slices.Delete(voters, spared, spared+1)...)
		}
	}
}

func (h hand) pause(ctx context.Context, n *node) {
	defer claim(n)()
	n.pause()
	h.hold(ctx, "pause", n, n.resume)
}

func (h hand) isolate(ctx context.Context, n *node) {
	h.hold(ctx, "isolate", n, separate([]*node{n}, h.others(n)))
}

// someOthers draws at least one node, and not n.
func (h hand) someOthers(n *node) []*node {
	others := h.others(n)
	h.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:1+h.random.IntN(len(others))]
}

func (h hand) cutOneWay(ctx context.Context, n *node) {
	senders, receivers := []*node{n}, h.someOthers(n)
	if h.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	h.hold(ctx, "one-way partition", fmt.Sprint(senders, " to ", receivers), cut(senders, receivers))
}

func (h hand) partition(ctx context.Context, n *node) {
	side := h.someOthers(n)
	h.hold(ctx, "partition", fmt.Sprint(side, " from the rest"), separate(side, h.others(side...)))
}

func (h hand) slowNetwork(ctx context.Context, n *node) {
	millis := 10 + h.random.Int64N(200)
	h.hold(ctx, "slow network", fmt.Sprintf("%v, %d ms", n, millis), n.suffer(faults.Effect{NetDelayMillis: millis}))
}

func (h hand) slowDisk(ctx context.Context, n *node) {
	millis := 20 + h.random.Int64N(600)
	h.hold(ctx, "slow disk", fmt.Sprintf("%v, %d ms", n, millis), n.suffer(faults.Effect{SyncDelayMillis: millis}))
}

func (h hand) wrongClock(ctx context.Context, n *node) {
	if !h.clockLock.TryLock() {
		return
	}
	defer h.clockLock.Unlock()
	offset := time.Duration(h.random.IntN(48)*2-47) * 30 * time.Minute
	h.hold(ctx, "wrong clock", fmt.Sprintf("%v, %v", n, offset), n.suffer(faults.Effect{WallOffsetMillis: offset.Milliseconds()}))
	// The next wrong clock waits until this one's readings have aged out.
	runner.Sleep(ctx, 3*time.Second)
}

// fullDisk lets the node end by itself, as long as it has acknowledged nothing unsaved.
func (h hand) fullDisk(ctx context.Context, n *node) {
	defer claim(n)()
	n.mayEnd.Store(true)
	h.hold(ctx, "full disk", n, n.suffer(faults.Effect{DiskFull: true}))
	kill(n)
	n.mayEnd.Store(false)
	n.start()
}

// damageDisk changes one byte of a stopped node's files.
func (h hand) damageDisk(ctx context.Context, n *node) {
	if h.diskLost.Swap(true) {
		return
	}
	defer claim(n)()
	kill(n)
	h.hold(ctx, "damaged disk", fmt.Sprintf("%v, %s", n, n.damageDisk(h.random)), n.start)
}

func (h hand) emptyDisk(ctx context.Context, n *node) {
	if h.diskLost.Swap(true) {
		return
	}
	defer claim(n)()
	kill(n)
	n.must(n.EmptyDisk())
	h.hold(ctx, "empty disk", n, n.start)
}

// oldDisk copies a node's folder while it is paused or stopped, lets it run on,
// and then brings it back from the copy.
func (h hand) oldDisk(ctx context.Context, n *node) {
	if h.diskLost.Swap(true) {
		return
	}
	defer claim(n)()
	if h.random.IntN(2) == 0 {
		n.pause()
	} else {
		kill(n)
	}
	h.logf("copying the disk of %v", n)
	n.must(n.CopyDisk())
	n.resume()
	n.start()
	h.wait(ctx, time.Second, 4*time.Second)
	kill(n)
	n.must(n.RestoreDisk())
	h.hold(ctx, "old disk", n, n.start)
}
