package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/runner"
)

// rebootMargin widens a reboot by how far ahead a range closes stamps, and how long a write can be in flight.
const rebootMargin = 2 * time.Second

// leadersStand is how long a listing of the ranges' leaders is believed.
const leadersStand = 250 * time.Millisecond

// rebootLog knows when each machine has rebooted, and whether it was leading. Any goroutine may use it.
type rebootLog struct {
	mutex sync.Mutex
	spans []rebootSpan
	// leaders has one for each range, or 0 where none was known, as asked at listedAt.
	leaders  []int
	listedAt time.Time
}

// rebootSpan lasts from a power cut until its node serves again. until is zero meanwhile.
type rebootSpan struct {
	node        int
	from, until time.Time
	// mayHaveLed is false if every range had just been seen with another leader.
	mayHaveLed bool
}

func (r *rebootLog) noteLeaders(leaders []int, asked time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leaders, r.listedAt = leaders, asked
}

func (r *rebootLog) begin(node int, at time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mayHaveLed := at.Sub(r.listedAt) > leadersStand || slices.Contains(r.leaders, node) || slices.Contains(r.leaders, 0)
	r.spans = append(r.spans, rebootSpan{node: node, from: at, mayHaveLed: mayHaveLed})
}

// end ends all that are under way.
func (r *rebootLog) end(at time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range r.spans {
		if r.spans[i].until.IsZero() {
			r.spans[i].until = at
		}
	}
}

// leaderAndAnotherAround reports whether two machines were rebooting at about one moment, of which one had led a range.
// The second promise lets a snapshot of that moment end.
func (r *rebootLog) leaderAndAnotherAround(moment time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodes, leaderLost := map[int]bool{}, false
	for _, s := range r.spans {
		if moment.After(s.from.Add(-rebootMargin)) && (s.until.IsZero() || moment.Before(s.until.Add(rebootMargin))) {
			nodes[s.node], leaderLost = true, leaderLost || s.mayHaveLed
		}
	}
	return len(nodes) >= 2 && leaderLost
}

// watchLeaders keeps listing the ranges' leaders, so that a power cut need not wait for that.
func (a *arena) watchLeaders(stop context.Context) {
	for runner.Sleep(stop, leadersStand/5) {
		asked := time.Now()
		limited, cancel := context.WithTimeout(stop, leadersStand)
		result, err := a.clients.Query(limited, a.anyNode().index, "SELECT coalesce(leader, 0) FROM shoal.ranges")
		cancel()
		if err != nil {
			continue
		}
		var leaders []int
		for _, row := range result.Rows {
			leaders = append(leaders, int(integer(row[0])))
		}
		a.reboots.noteLeaders(leaders, asked)
	}
}

// powerOff is kill for machines that also lose their shared memory.
func powerOff(nodes ...*node) {
	for _, n := range nodes {
		n.FindMemory()
		n.arena.reboots.begin(n.Member(), time.Now())
	}
	kill(nodes...)
	for _, n := range nodes {
		if n.LoseMemory() == 0 {
			n.must(errors.New("it had no shared memory to lose"))
		}
	}
}

// reboot expects service with no operator while the machines reboot in turn, and once all have returned from a power cut.
// After one from which a machine does not return, it expects refusals until the operator has done what they say.
func (l *lap) reboot(ctx context.Context) error {
	var watcher sync.WaitGroup
	watching, stop := context.WithCancel(ctx)
	watcher.Go(func() { l.watchLeaders(watching) })
	defer watcher.Wait()
	defer stop()
	for _, n := range l.nodes {
		if err := l.step(ctx, fmt.Sprint("power off ", n), func() { powerOff(n) }); err != nil {
			return err
		}
		// The next goes as soon as this one is ready.
		n.start()
		if err := n.awaitReady(ctx, recoveryTime); err != nil {
			return fmt.Errorf("%v was not ready after its reboot: %w", n, err)
		}
		l.reboots.end(time.Now())
	}
	order := l.random.Perm(len(l.nodes))
	first, second, third := l.nodes[order[0]], l.nodes[order[1]], l.nodes[order[2]]
	err := l.step(ctx, "power off all, and start all", func() {
		powerOff(l.nodes...)
		all(first.start, second.start, third.start)()
	})
	if err != nil {
		return err
	}
	l.reboots.end(time.Now())
	l.logf("power off all, and start %v and %v", first, second)
	powerOff(l.nodes...)
	all(first.start, second.start)()
	err = l.vouchAsTold(ctx, first, second, third)
	l.reboots.end(time.Now())
	return err
}

func (l *lap) vouchAsTold(ctx context.Context, first, second, missing *node) error {
	vouch := fmt.Sprint("vouch ", min(first.Member(), second.Member()), " ", max(first.Member(), second.Member()))
	advice := fmt.Sprintf("bring back node %d, or if you know that none was, run: shoal %s", missing.Member(), vouch)
	err := eventually(ctx, "be told how to end the wait", func() error {
		if err := l.read(ctx, first, lookAt(firstPlant)); err == nil {
			l.violated("%v answered, though it cannot know that it was not rolled back", first)
		} else if !strings.Contains(err.Error(), advice) {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	// No timeout ends the wait.
	runner.Sleep(ctx, 12*time.Second)
	l.expectRefusals(ctx, first, firstPlant)
	l.expectRefusals(ctx, second, thirdPlant)
	return l.step(ctx, vouch, func() {
		first.must(l.command(ctx, append(strings.Fields(vouch), "--cluster", l.dir)...))
	})
}
