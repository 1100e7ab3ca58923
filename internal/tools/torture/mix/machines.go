package mix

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
	"shoal/internal/tools/torture/runner"
)

// machineFaults are no part of "all", so that a seed keeps its choice of faults.
var machineFaults = []string{"reboot", "rebootall", "stall", "stallboot", "flicker", "zone", "byhand", "nocopy", "lone", "flood", "ownreplicas", "powercut", "nobucket", "coldbucket", "release"}

// reboot kills nodes, and deletes the shared memory that they had mapped.
func (m *nemesis) reboot(ctx context.Context, f *fault, length time.Duration, victims ...*node) error {
	return m.rebootWith(f, func() error { return waitFor(ctx, length) }, victims...)
}

func (m *nemesis) rebootWith(f *fault, whileDown func() error, victims ...*node) error {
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
func (m *nemesis) flicker(ctx context.Context, f *fault) (err error) {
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

func (m *nemesis) machine(ctx context.Context, f *fault, length time.Duration) error {
	if f.kind == "flicker" {
		return m.flicker(ctx, f)
	}
	if f.kind == "rebootall" {
		return m.reboot(ctx, f, length, m.Nodes...)
	}
	if f.kind == "zone" {
		zone := func(n *node) string { return n.Flag("--zone") }
		lost := zone(m.Nodes[m.rng.IntN(len(m.Nodes))])
		victims := slices.DeleteFunc(slices.Clone(m.Nodes), func(n *node) bool { return zone(n) != lost })
		if len(victims) == len(m.Nodes) {
			return errors.New("the cluster has no zones")
		}
		if f.victims, f.note = ids(victims), "cut off"; m.rng.IntN(2) == 0 {
			return m.net.Cut(bothWays(victims, m.except(victims...), faults.Everything), func() error { return waitFor(ctx, 30*time.Second) })
		}
		f.note = "rebooted"
		return m.reboot(ctx, f, 30*time.Second, victims...)
	}
	d, _, voters, err := m.aim(ctx)
	if err != nil {
		return err
	}
	m.focus.Store(&d)
	defer m.focus.Store(nil)
	some, rebooted := voters[:1+m.rng.IntN(3)], voters[m.rng.IntN(3):]
	if f.kind == "reboot" {
		return m.reboot(ctx, f, length/20, some...)
	}
	delay := int64(300) << m.rng.IntN(4)
	f.victims, f.note = ids(some), fmt.Sprintf("syncs of %v take %d ms", ids(some), delay)
	during := func() error {
		if runner.Sleep(ctx, length); f.kind == "stallboot" {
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
func (m *nemesis) powerCut(ctx context.Context, f *fault, length time.Duration) error {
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
	err = faults.CutPower(func() error { return m.rebootWith(f, restore, victims...) }, machines(victims)...)
	if f.note = fmt.Sprintf("%d disks lost an unsynced file", lost); err == nil && lost == 0 {
		return errors.New("nothing unsynced was lost")
	}
	return err
}
