package torture

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/runner"
)

// rebootMargin widens a reboot by how far ahead a range closes stamps, and how long a write can be in flight.
const rebootMargin = 2 * time.Second

// rebootLog knows when each machine has rebooted. Any goroutine may use it.
type rebootLog struct {
	mutex sync.Mutex
	spans []rebootSpan
}

// rebootSpan lasts from a power cut until its node serves again. until is zero meanwhile.
type rebootSpan struct {
	node        int
	from, until time.Time
}

func (r *rebootLog) begin(node int, at time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spans = append(r.spans, rebootSpan{node: node, from: at})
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

// twoAround reports whether two machines were rebooting at about one moment. The second promise lets a snapshot of that moment end.
func (r *rebootLog) twoAround(moment time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodes := map[int]bool{}
	for _, s := range r.spans {
		if moment.After(s.from.Add(-rebootMargin)) && (s.until.IsZero() || moment.Before(s.until.Add(rebootMargin))) {
			nodes[s.node] = true
		}
	}
	return len(nodes) >= 2
}

// powerOff is kill for machines that also lose their shared memory.
func powerOff(nodes ...*node) {
	for _, n := range nodes {
		n.FindMemory()
		n.arena.reboots.begin(n.index, time.Now())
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
