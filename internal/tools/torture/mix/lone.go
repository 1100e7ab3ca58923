package mix

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
)

const (
	loneTime = 4 * time.Second
	// stalledAfter is ten times a documented failover, and less than one message or sync of a slow node takes.
	stalledAfter = 500 * time.Millisecond
)

// lone pauses, kills or slows one leader, keeper or hub, while all other nodes are well.
func (m *nemesis) lone(ctx context.Context, f *fault) error {
	role := []string{"leaders > 0", "keeper", "hub"}[m.rng.IntN(3)]
	nodes, err := m.those(ctx, role)
	if len(nodes) == 0 { // A small cluster has no hubs.
		role = "replicas > 0"
		nodes, err = m.those(ctx, role)
	}
	if len(nodes) == 0 {
		return errors.Join(errors.New("no node has a replica"), err)
	}
	n, how := nodes[0], m.rng.IntN(4)
	f.victims, f.note = []int{n.ID}, fmt.Sprintf("%s, %s", role, []string{"paused", "killed", "slow network", "slow disk"}[how])
	wait := func() error {
		f.alone = [2]instant{m.now(), m.now() + loneTime}
		return waitFor(ctx, loneTime)
	}
	if how < 2 {
		return m.down(f, []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL}[how], wait, n)
	}
	return n.While([]faults.Effect{{NetDelayMillis: 700}, {SyncDelayMillis: 1000}}[how-2], wait)
}

// checkLone wants the other nodes to answer every query promptly.
func (h *history) checkLone(f *fault) {
	for _, r := range h.reads {
		if r.due == never || r.sent >= f.alone[1] || r.replied <= f.alone[0] || slices.Contains(f.victims, r.node) {
			continue
		}
		if h.Count("query beside one troubled node"); r.err != "" || r.replied-r.sent > stalledAfter {
			h.violate("stalled", "%v took %v beside node %d (%s): %v", r, r.replied-r.sent, f.victims[0], f.note, r.why)
		}
	}
}
