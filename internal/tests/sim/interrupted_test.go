package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// TestSeedsOfInterruptedCommits aims all its faults at the last steps of commits across two ranges, which those of TestSeeds seldom meet.
// Each run also abandons one until its records have expired and are swept, which takes longer than a run of TestSeeds.
func TestSeedsOfInterruptedCommits(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+tier.Seeds(max(*seeds/5, min(*seeds, 200))); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stageDoubtFrom(t, seed, func(d doubt) {
				for range 6 {
					d.interruptBesideOthers()
					d.expectEqualRows()
				}
				d.interruptAndAbandon()
				d.expectEqualRows()
			})
		})
	}
}

// interruption is one commit, and the faults that it meets.
type interruption struct {
	doubt
	// Faults begin within window of its first ready record.
	window time.Duration
	heals  []func()
	// running counts its client and those beside it.
	running int
}

// interrupt starts a commit for a request of some age, and returns once it is ready in a range. Each range may then lose one direction of its link to the coordinator.
func (d doubt) interrupt(age time.Duration) *interruption {
	// After one delay the coordinator hears of the records, after two they are confirmed, and after four the intents are resolved.
	delay := pick(d.world, 5*time.Millisecond, 20*time.Millisecond)
	i := &interruption{doubt: d, window: pick(d.world, 3*delay, 5*delay)}
	d.coordinator.networkDelay = delay
	i.start(func() {
		server := d.coordinator.server
		_ = d.transactBy(server, []int{1, 5}, func(ctx context.Context, r *router.Router, mutations []backend.Mutation) error {
			if age > 0 {
				// It is then too old to be refused in time.
				server.disturbances++
				server.scheduler().sleep(age)
			}
			return r.Commit(ctx, mutations)
		})
	})
	isReady := func(device int) bool {
		return d.node(d.rangeOf(device).Leader()).server.hasRecord(device, command.Ready)
	}
	for d.clients.sleep(age); i.running > 0 && !isReady(1) && !isReady(5); {
		d.clients.sleep(time.Millisecond)
	}
	for _, device := range []int{1, 5} {
		switch voters := d.voters[device]; d.random.IntN(10) {
		case 0, 1, 2:
			i.cutSoon(func(from, to topology.NodeID) bool { return from == d.coordinator.id && slices.Contains(voters, to) })
		case 3, 4, 5:
			i.cutSoon(func(from, to topology.NodeID) bool { return to == d.coordinator.id && slices.Contains(voters, from) })
		case 6:
			i.strikeSoon(func() func() { return d.lose(device) })
		}
	}
	return i
}

func (i *interruption) start(client func()) {
	i.running++
	i.clients.Go(func() {
		client()
		i.running--
	})
}

func (i *interruption) strikeSoon(fault func() (heal func())) {
	i.after(i.between(0, i.window), func() { i.heals = append(i.heals, fault()) })
}

func (i *interruption) cutSoon(choose func(from, to topology.NodeID) bool) {
	i.strikeSoon(func() func() { return i.cut(choose) })
}

// end heals the faults in any order, and waits for the clients.
func (i *interruption) end() {
	for _, at := range i.random.Perm(len(i.heals)) {
		i.heals[at]()
		i.clients.sleep(i.between(0, 50*time.Millisecond))
	}
	for i.running > 0 {
		i.clients.sleep(10 * time.Millisecond)
	}
}

// interruptBesideOthers has a few readers and rivals meet the commit while its coordinator may still be at work.
func (d doubt) interruptBesideOthers() {
	i := d.interrupt(0)
	if d.chance(0.25) {
		i.strikeSoon(func() func() { return d.stopMeta(nil) })
	}
	if d.chance(0.25) {
		i.strikeSoon(func() func() { return pick(d.world, d.pauseNode, d.killNode)(d.coordinator) })
	}
	for range pick(d.world, 1, 1, 2, 4) {
		i.start(func() {
			d.clients.sleep(d.between(0, 1500*time.Millisecond))
			if device := pick(d.world, 1, 5); d.chance(0.8) {
				_, _ = d.query(d.bystander.id, device, device)
			} else {
				_ = d.transact(d.bystander.server, 1, 5)
			}
		})
	}
	d.clients.sleep(i.window + pick(d.world, d.between(0, 2*time.Second), 2*time.Second, 2*time.Second))
	i.end()
}

// interruptAndAbandon kills the coordinator, and has nobody touch the rows until their ranges' leaders have swept.
func (d doubt) interruptAndAbandon() {
	const lifetime = time.Duration(command.RequestLifetime) * time.Millisecond
	// A request's age brings its deadline forward, which a sweep cannot know.
	i := d.interrupt(d.between(0, lifetime*3/4))
	d.clients.sleep(i.window + d.between(0, time.Second))
	i.heals = append(i.heals, d.killNode(d.coordinator))
	i.end()
	// An idle range's stamp stays that of its last write, which falls on either side of the deadline.
	for _, device := range []int{1, 5} {
		i.start(func() {
			d.clients.sleep(d.between(lifetime/2, lifetime*11/10))
			_ = d.write(d.bystander.id, device)
		})
	}
	d.clients.sleep(2*lifetime + 3*time.Second)
	if d.chance(0.3) {
		d.forgetVerdicts(d.bystander.server)
	}
	if d.chance(0.7) {
		defer d.stopMeta(nil)()
	}
	for _, device := range pick(d.world, []int{1, 5}, []int{5, 1}) {
		d.sweep(device)
	}
}

// sweep finishes the abandoned requests of a device's range, as its leader does now and then, and returns them.
func (d doubt) sweep(device int) (swept []command.Request) {
	_ = d.call(d.bystander.server, func(ctx context.Context, r *router.Router) error {
		now, err := r.ReadClock(ctx)
		return errors.Join(err, r.FinishAbandoned(ctx, now.Stamp, func(before topology.Stamp) ([]command.Request, error) {
			swept = d.unreleased(d.node(d.rangeOf(device).Leader()).server, device, before)
			return swept, nil
		}))
	})
	return swept
}

// expectEqualRows holds since every commit changes both. The audit compares them with what the clients were told.
func (d doubt) expectEqualRows() {
	for _, through := range []*node{d.bystander, d.coordinator} {
		for d.querying(through.id, 1, 5)() != nil {
			d.clients.sleep(10 * time.Millisecond)
		}
	}
	if !slices.Equal(d.believed[1], d.believed[5]) {
		d.failf("a commit is half done: its rows are %v and %v", d.believed[1], d.believed[5])
	}
	// A rival settles a commit that readers have only put off, and learns of it. It cannot lose for ever, unless a row has gone back.
	for range 4 {
		if _, hasLost := errors.AsType[*backend.ConflictError](d.transact(d.bystander.server, 1, 5)); !hasLost {
			return
		}
	}
	d.failf("a commit is half done: a row no longer has all of %v", d.believed[1])
}
