package nemesis

import (
	"context"
	"errors"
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

// machineFaults are no part of "all", so that a seed keeps its choice of faults.
var machineFaults = []string{"reboot", "rebootall", "stall", "stallboot", "flicker", "zone", "byhand", "nocopy", "lone", "flood", "ownreplicas", "powercut", "nobucket", "coldbucket", "release",
	"rollback", "blackout", "trustanchor", "longcut"}

// reboot kills nodes, and deletes the shared memory that they had mapped.
func (m *nemesis) reboot(ctx context.Context, f *history.Fault, length time.Duration, victims ...*traffic.Node) error {
	return m.rebootWith(f, func() error { return waitFor(ctx, length) }, victims...)
}

func (m *nemesis) rebootWith(f *history.Fault, whileDown func() error, victims ...*traffic.Node) error {
	if len(victims) > 1 || f.Kind != "reboot" && f.Kind != "powercut" {
		m.ForgetfulUntil.Store(int64(history.Never))
	}
	for _, n := range victims {
		n.FindMemory()
	}
	return m.down(f, syscall.SIGKILL, func() error {
		for _, n := range victims {
			for range n.LoseMemory() {
				m.Count("fault shared memory lost")
			}
		}
		return whileDown()
	}, victims...)
}

// flicker has every disk keep stalling, while nodes are struck, ranges are reshaped, or one machine after another reboots.
func (m *nemesis) flicker(ctx context.Context, f *history.Fault) (err error) {
	var disks sync.WaitGroup
	stop, cancel := context.WithTimeout(ctx, stormTime)
	defer disks.Wait()
	defer cancel()
	for _, n := range m.Nodes {
		rng := rand.New(rand.NewPCG(m.rng.Uint64(), 0))
		disks.Go(func() {
			for runner.Sleep(stop, 50*time.Millisecond<<rng.IntN(5)) {
				if n.While(faults.Effect{SyncDelayMillis: 20 << rng.IntN(5)}, func() error { return waitFor(stop, 100*time.Millisecond<<rng.IntN(4)) }) == nil {
					m.Count("fault short stall")
				}
			}
		})
	}
	for how := m.rng.IntN(3); stop.Err() == nil && err == nil; {
		switch how {
		case 0:
			err = m.hubs(ctx, f)
		case 1:
			_ = m.reshape(ctx, f, 0) // Each call that succeeds is counted.
		case 2:
			err = m.reboot(ctx, f, 0, m.Nodes[m.rng.IntN(len(m.Nodes))])
			runner.Sleep(stop, 200*time.Millisecond<<m.rng.IntN(4))
		}
	}
	return err
}

func (m *nemesis) machine(ctx context.Context, f *history.Fault, drawn *traffic.Node, length time.Duration) error {
	switch f.Kind {
	case "flicker":
		return m.flicker(ctx, f)
	case "rebootall":
		return m.reboot(ctx, f, length, m.Nodes...)
	case "rollback":
		return m.rollBack(ctx, f)
	case "blackout", "trustanchor":
		return m.blackout(ctx, f, drawn)
	case "longcut":
		return m.longCut(ctx, f, drawn)
	case "zone":
		zone := func(n *traffic.Node) string { return n.Flag("--zone") }
		lost := zone(m.Nodes[m.rng.IntN(len(m.Nodes))])
		victims := slices.DeleteFunc(slices.Clone(m.Nodes), func(n *traffic.Node) bool { return zone(n) != lost })
		if len(victims) == len(m.Nodes) {
			return errors.New("the cluster has no zones")
		}
		if f.Victims, f.Note = ids(victims), "cut off"; m.rng.IntN(2) == 0 {
			return m.Firewall.Cut(bothWays(victims, except(m.Cluster, victims...), faults.Everything), func() error { return waitFor(ctx, 30*time.Second) })
		}
		f.Note = "rebooted"
		return m.reboot(ctx, f, 30*time.Second, victims...)
	}
	d, _, voters, err := m.aim(ctx)
	if err != nil {
		return err
	}
	m.Focus.Store(&d)
	defer m.Focus.Store(nil)
	some, rebooted := voters[:1+m.rng.IntN(3)], voters[m.rng.IntN(3):]
	if f.Kind == "reboot" {
		return m.reboot(ctx, f, length/20, some...)
	}
	delay := int64(300) << m.rng.IntN(4)
	f.Victims, f.Note = ids(some), fmt.Sprintf("syncs of %v take %d ms", ids(some), delay)
	during := func() error {
		if runner.Sleep(ctx, length); f.Kind == "stallboot" {
			return m.reboot(ctx, f, 0, rebooted...)
		}
		return waitFor(ctx, length)
	}
	for _, n := range some {
		inner := during
		during = func() error { return n.While(faults.Effect{SyncDelayMillis: delay}, inner) }
	}
	return during()
}

// powerCut reboots some voters of a range, or all nodes, and their disks lose what was not synced.
func (m *nemesis) powerCut(ctx context.Context, f *history.Fault, length time.Duration) error {
	_, _, victims, err := m.aim(ctx)
	if err != nil {
		return err
	}
	if victims = victims[m.rng.IntN(3):]; m.rng.IntN(2) == 0 {
		victims = m.Nodes
	}
	lost := 0
	restore := func() (err error) {
		for _, n := range victims {
			lostFile, failure := n.RestorePower()
			if err = errors.Join(err, failure); lostFile {
				lost++
			}
		}
		return errors.Join(err, waitFor(ctx, length))
	}
	err = faults.CutPower(func() error { return m.rebootWith(f, restore, victims...) }, traffic.Machines(victims)...)
	if f.Note = fmt.Sprintf("%d disks lost an unsynced file", lost); err == nil && lost == 0 {
		return errors.New("nothing unsynced was lost")
	}
	return err
}
