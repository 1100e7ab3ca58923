package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// Faults of large and starved clusters, and those that a node causes in itself.

// UsesFile names the faults that need the nodes' hidden flag --faults-file.
func UsesFile(kind string) bool {
	return slices.Contains([]string{"slownet", "slowdisk", "fulldisk", "wallclock", "stall", "stallboot", "lone", "ownreplicas"}, kind)
}

// hubs strikes one hub after another, for 20 ms to 5 s each. A cluster without hubs has any node struck.
// Naps are all pauses of 1.5 s: long enough for what the hub holds to be sent again, and then undone.
func (m *nemesis) hubs(ctx context.Context, f *history.Fault) (err error) {
	var victims []int
	for end := m.Now() + stormTime; m.Now() < end && err == nil; runner.Sleep(ctx, 300*time.Millisecond) {
		hubs, _ := m.those(ctx, "hub")
		if len(hubs) == 0 {
			hubs = m.Nodes
		}
		n, how := hubs[m.rng.IntN(len(hubs))], m.rng.IntN(5)
		part, length := &history.Fault{Start: m.Now()}, 20*time.Millisecond<<m.rng.IntN(9)
		if f.Kind == "naps" {
			how, length = 1, 1500*time.Millisecond
		}
		wait := func() error { return waitFor(ctx, length) }
		switch how {
		case 0:
			err = m.down(part, syscall.SIGKILL, wait, n)
		case 1, 2:
			err = m.down(part, syscall.SIGSTOP, wait, n)
		case 3:
			_ = m.Firewall.Cut(bothWays([]*traffic.Node{n}, except(m.Cluster, n), faults.Everything), wait) // A short cut may drop nothing.
		case 4:
			_ = m.Firewall.Cut(links([]*traffic.Node{n}, except(m.Cluster, n), faults.AllData), wait)
		}
		victims = append(victims, n.ID)
		f.Note += fmt.Sprintf("\n    %.2fs to %.2fs %s [%d]", part.Start.Seconds(), m.Now().Seconds(), []string{"kill", "pause", "pause", "cut off", "unheard"}[how], n.ID)
	}
	f.Victims = victims
	return err
}

// stutter stops and continues some or all nodes in short bursts, as a machine with too few cores does.
func (m *nemesis) stutter(ctx context.Context, f *history.Fault) error {
	var actors sync.WaitGroup
	stop, cancel := context.WithTimeout(ctx, stormTime)
	defer cancel()
	count, longest := max(1, len(m.Nodes)>>m.rng.IntN(5)), 6+m.rng.IntN(3)
	defer m.Shaky.Store(nil)
	for _, i := range m.rng.Perm(len(m.Nodes))[:count] {
		n, rng := m.Nodes[i], rand.New(rand.NewPCG(m.rng.Uint64(), 0))
		f.Victims = append(f.Victims, n.ID)
		m.Shaky.Store(n)
		actors.Go(func() {
			n.Paused.Toggle()
			defer n.Paused.Toggle()
			for runner.Sleep(stop, 2*time.Millisecond<<rng.IntN(8)) && n.Process().Signal(syscall.SIGSTOP) == nil {
				time.Sleep(2 * time.Millisecond << max(rng.IntN(longest+1), rng.IntN(longest+1)))
				_ = n.Process().Signal(syscall.SIGCONT) // A node that has died fails the recovery.
			}
		})
	}
	actors.Wait()
	f.Note = fmt.Sprintf("stops of up to %v", 2*time.Millisecond<<longest)
	return nil
}

// zombie stops a busy node, a hub if there is one, for longer than snapshots, requests' records and deleted
// data are kept. What it had in its hands then arrives minutes late. Half the time it is cut off just before.
func (m *nemesis) zombie(ctx context.Context, f *history.Fault) error {
	hubs, _ := m.those(ctx, "hub")
	n := append(hubs, m.Nodes[m.rng.IntN(len(m.Nodes))])[0]
	length, deaf := []time.Duration{40, 75, 130}[m.rng.IntN(3)]*time.Second, m.rng.IntN(3)
	f.Note = fmt.Sprintf("for %v, %s", length, []string{"paused", "deaf and then paused", "unheard and then paused"}[deaf])
	m.Shaky.Store(n)
	runner.Sleep(ctx, time.Second)
	defer n.Away.Store(false)
	return m.Firewall.Cut([][]faults.Link{nil, links(except(m.Cluster, n), []*traffic.Node{n}, faults.AllData), links([]*traffic.Node{n}, except(m.Cluster, n), faults.AllData)}[deaf], func() error {
		runner.Sleep(ctx, time.Duration(min(deaf, 1))*300*time.Millisecond)
		m.Shaky.Store(nil)
		n.Away.Store(true)
		return m.down(f, syscall.SIGSTOP, func() error { return waitFor(ctx, length) }, n)
	})
}

// inside has one node cause a fault in itself. Half the time, the node also restarts meanwhile.
func (m *nemesis) inside(ctx context.Context, f *history.Fault, n *traffic.Node) error {
	restarts := m.rng.IntN(2) == 0 && f.Kind != "fulldisk"
	during := func() error {
		if restarts {
			if err := m.down(f, syscall.SIGKILL, func() error { return nil }, n); err != nil {
				return err
			}
		}
		return waitFor(ctx, outageTime)
	}
	plan := map[string]faults.Effect{
		"slownet": {NetDelayMillis: 5 << m.rng.IntN(9)}, "slowdisk": {SyncDelayMillis: 10 << m.rng.IntN(8)},
		"fulldisk": {DiskFull: true}, "wallclock": {WallOffsetMillis: int64(2*m.rng.IntN(2)-1) * (200 << m.rng.IntN(20))}}[f.Kind]
	f.Victims, f.Note = []int{n.ID}, fmt.Sprintf("%s, restarted: %v", plan, restarts)
	return n.While(plan, during)
}
