package nemesis

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/history"
)

// lone pauses, kills or slows one leader, keeper or hub, while all other nodes are well.
func (m *nemesis) lone(ctx context.Context, f *history.Fault) error {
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
	f.Victims, f.Note = []int{n.ID}, fmt.Sprintf("%s, %s", role, []string{"paused", "killed", "slow network", "slow disk"}[how])
	wait := func() error {
		f.Alone = [2]history.Instant{m.Now(), m.Now() + history.LoneTime}
		return waitFor(ctx, history.LoneTime)
	}
	if how < 2 {
		return m.down(f, []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL}[how], wait, n)
	}
	return n.While([]faults.Effect{{NetDelayMillis: 700}, {SyncDelayMillis: 1000}}[how-2], wait)
}
