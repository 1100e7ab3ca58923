package nemesis

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// Faults of several steps. None loses more than one disk, so every promise must hold.

const (
	stormTime = 12 * time.Second
	longTime  = 30 * time.Second // longer than --dead-after
)

// rolling restarts every node as deploy.md says. No range may be without a majority meanwhile.
func (m *nemesis) rolling(ctx context.Context, f *history.Fault) error {
	for _, n := range m.Nodes {
		if err := m.down(f, syscall.SIGTERM, func() error { return nil }, n); err != nil {
			return err
		} else if err := traffic.Retry(ctx, func() error { return m.Serves(ctx, n) }); err != nil {
			m.Violate("recovery", "%v after a restart: %v", traffic.Patience, err)
			return err
		}
	}
	f.Victims, f.Gentle = ids(m.Nodes), true
	return nil
}

// drain removes a node, which must then stop by itself, and lets it join again as a new one.
func (m *nemesis) drain(ctx context.Context, f *history.Fault, n *traffic.Node, byID map[int]*traffic.Node) error {
	id := 0
	for known, holder := range byID {
		if holder == n {
			id = known
		}
	}
	f.Victims = []int{n.ID}
	if err := traffic.Retry(ctx, func() error { // Running it again finishes one that was interrupted.
		if n.Process().Gone() {
			return nil
		}
		return m.Shoal(ctx, "drain", "--url", except(m.Cluster, n)[rand.IntN(len(m.Nodes)-1)].SQLURL, fmt.Sprint(id))
	}); err != nil {
		m.Violate("drain", "node %d could not be drained in %v: %v", n.ID, traffic.Patience, err)
		return err
	}
	if traffic.Retry(ctx, func() error {
		if !n.Process().Gone() {
			return errors.New("still running")
		}
		return nil
	}) != nil {
		m.Violate("drain", "node %d still runs %v after it was drained", n.ID, traffic.Patience)
		_ = signal(syscall.SIGKILL, n) // Fails only if it has gone after all.
	}
	return errors.Join(n.EmptyDisk(), m.Restart(n))
}

// damage flips a bit in one of a node's files, and lets it serve. It is wiped afterwards, since
// damage that nothing has found yet would make the next lost disk the second.
func (m *nemesis) damage(ctx context.Context, f *history.Fault, n *traffic.Node) error {
	err := m.down(f, syscall.SIGKILL, func() (err error) {
		paths, _ := filepath.Glob(filepath.Join(n.Dir, []string{"*", "log/*", "data/recent/*", "data/pebble/*", "data/pebble/*.sst"}[m.rng.IntN(5)]))
		f.Note, err = n.Damage(paths, m.rng, func() byte { return 1 << m.rng.IntN(8) })
		return err
	}, n)
	if err != nil {
		return err
	}
	runner.Sleep(ctx, outageTime)
	return m.down(f, syscall.SIGKILL, n.EmptyDisk, n)
}

// longDown keeps a voter down while much history is archived. The other two restart meanwhile, so
// that neither has the missed entries in memory. Soon after it is back, one of them loses its disk.
func (m *nemesis) longDown(ctx context.Context, f *history.Fault) error {
	_, _, v, err := m.aim(ctx)
	if err != nil {
		return err
	}
	away, later := longTime/time.Duration(1+m.rng.IntN(2)), time.Duration(m.rng.IntN(1000))*time.Millisecond
	f.Note = fmt.Sprintf("node %d was away for %v", v[0].ID, away)
	if err := m.down(f, syscall.SIGKILL, func() error {
		runner.Sleep(ctx, away)
		return m.down(f, syscall.SIGTERM, func() error { return nil }, v[1], v[2])
	}, v[0]); err != nil {
		return err
	}
	// Until it has caught up it counts as absent, and a second loss would be beyond the promise.
	before, err := m.locate(ctx, 0)
	if err = errors.Join(err, traffic.Retry(ctx, func() error { return m.Healthy(ctx, before) })); err != nil {
		m.Violate("recovery", "%v after a long absence: %v", traffic.Patience, err)
		m.KeepEvidence(ctx)
		return err
	}
	runner.Sleep(ctx, later)
	return m.down(f, syscall.SIGKILL, v[1].EmptyDisk, v[1])
}

// amnesia lets A and B commit while C is cut off. Then A goes down, and B comes back with an old
// or empty folder. B and C are a majority that knows none of those writes, and must not serve.
func (m *nemesis) amnesia(ctx context.Context, f *history.Fault) error {
	d, _, v, err := m.aim(ctx)
	if err != nil {
		return err
	}
	m.Focus.Store(&d)
	defer m.Focus.Store(nil)
	a, b, c, wipe := v[0], v[1], v[2:3], m.rng.IntN(2) == 0
	f.Note = fmt.Sprintf("A=%d B=%d C=%d, B is empty: %v", a.ID, b.ID, c[0].ID, wipe)
	defer func() { f.Victims = ids(v) }()
	return m.withCopy(f, b, func(forget func() error) error {
		if wipe {
			forget = b.EmptyDisk
		}
		if err := m.Firewall.Cut(bothWays(c, except(m.Cluster, c...), faults.Everything), func() error {
			runner.Sleep(ctx, 3*time.Second)
			return errors.Join(signal(syscall.SIGKILL, a), m.down(f, syscall.SIGKILL, forget, b))
		}); err != nil {
			return errors.Join(err, m.Restart(a))
		}
		runner.Sleep(ctx, outageTime)
		return m.Restart(a)
	})
}

// chain takes the clock's majority for a moment, and a range's for longer. A request that meets
// one after the other still has only 2 s in all.
func (m *nemesis) chain(ctx context.Context, f *history.Fault) error {
	d, _, v, err := m.aim(ctx)
	if err != nil {
		return err
	}
	m.Focus.Store(&d)
	defer m.Focus.Store(nil)
	keepers, err := m.those(ctx, "keeper")
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(keepers), func(n *traffic.Node) bool { return slices.Contains(v[:2], n) })
	others = others[:max(0, len(others)-(len(keepers)-1)/2)] // Too few remain.
	defer func() { f.Victims = append(f.Victims, ids(others)...) }()
	return m.down(f, syscall.SIGSTOP, func() error {
		return errors.Join(m.down(&history.Fault{}, syscall.SIGSTOP, func() error { return waitFor(ctx, 1300*time.Millisecond) }, others...), waitFor(ctx, outageTime/2))
	}, v[:2]...)
}

// storm overlaps short faults of two nodes at a time with partitions, and with splits, moves and
// merges that never stop. Most storms also lose one disk, or drain a node.
func (m *nemesis) storm(ctx context.Context, f *history.Fault) error {
	var actors sync.WaitGroup
	var busy sync.Map
	known := maps.Clone(m.ids) // reshape changes m.ids.
	stop, cancel := context.WithTimeout(ctx, stormTime)
	defer cancel()
	act := func(step func(part *history.Fault, rng *rand.Rand, wait func() error) error) {
		rng := rand.New(rand.NewPCG(m.rng.Uint64(), 0))
		wait := func() error { return waitFor(ctx, 20*time.Millisecond<<rng.IntN(8)) }
		actors.Go(func() {
			for runner.Sleep(stop, time.Duration(rng.IntN(2500))*time.Millisecond) {
				part := &history.Fault{Start: m.Now()}
				if step(part, rng, wait) == nil {
					m.Count("fault storm " + part.Kind)
					m.Mutex.Lock()
					f.Note += fmt.Sprintf("\n    %.2fs to %.2fs %s %v %s", part.Start.Seconds(), m.Now().Seconds(), part.Kind, part.Victims, part.Note)
					m.Mutex.Unlock()
				}
			}
		})
	}
	for _, loss := range []int{-1, m.rng.IntN(4)} {
		act(func(part *history.Fault, rng *rand.Rand, wait func() error) error {
			n := m.Nodes[rng.IntN(len(m.Nodes))]
			if _, taken := busy.LoadOrStore(n, true); taken {
				return errors.New("taken")
			}
			defer busy.Delete(n)
			turn := loss
			switch loss = -1; turn {
			case 0:
				part.Kind = "wipe"
				return m.down(part, syscall.SIGKILL, n.EmptyDisk, n)
			case 2:
				if len(m.Nodes) > 3 {
					part.Kind = "drain"
					return m.drain(ctx, part, n, known)
				}
			case 1:
				part.Kind = "olddisk"
				return m.withCopy(part, n, func(restore func() error) error {
					return errors.Join(wait(), m.down(part, syscall.SIGKILL, restore, n))
				})
			}
			i := rng.IntN(5) / 2
			part.Kind = []string{"kill", "pause", "term"}[i]
			return m.down(part, []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM}[i], wait, n)
		})
	}
	act(func(part *history.Fault, rng *rand.Rand, wait func() error) error {
		part.Kind = []string{"partition", "oneway", "lossy"}[rng.IntN(3)]
		return m.partition(part, rng, wait)
	})
	for stop.Err() == nil {
		_ = m.reshape(stop, &history.Fault{}, 100*time.Millisecond) // Each call that succeeds is counted.
	}
	actors.Wait()
	f.Victims = ids(m.Nodes)
	return nil
}

func waitFor(ctx context.Context, d time.Duration) error { runner.Sleep(ctx, d); return nil }
