package nemesis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// Faults in which a machine returns while a peer that could confirm it is missing.

const (
	// startTime lets a restarted node open its ports, so that its replies can be judged.
	startTime = 4 * time.Second
	// waitTime outlasts any timeout after which a rebooted majority has ever gone on, and is short of --dead-after.
	waitTime = 14 * time.Second
)

// rollBack lets A and B commit while C is down. Then A falls silent, and B's whole machine goes back to an image.
// Nothing tells B and C from machines that have only rebooted, and they must refuse until A is back.
func (m *nemesis) rollBack(ctx context.Context, f *history.Fault) error {
	d, _, v, err := m.aim(ctx)
	if err != nil {
		return err
	}
	m.Focus.Store(&d)
	defer m.Focus.Store(nil)
	a, b, c, silence := v[0], v[1], v[2], []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[m.rng.IntN(2)]
	o, argv := &history.Outage{Device: d}, b.Argv
	b.Argv = append(slices.Clone(argv), "--trust-files") // A real image keeps its files' inodes, and a copy does not.
	defer func() { b.Argv = argv }()
	if err := signal(syscall.SIGKILL, c); err != nil {
		return errors.Join(err, m.Restart(c))
	}
	err = m.down(f, syscall.SIGSTOP, b.TakeImage, b)
	if err == nil {
		runner.Sleep(ctx, 3*time.Second)
		err = m.down(f, silence, func() error {
			if err := errors.Join(m.rebootWith(f, b.RestoreImage, b), m.Restart(c)); err != nil {
				return err
			}
			runner.Sleep(ctx, startTime)
			o.From = m.Now()
			runner.Sleep(ctx, waitTime-startTime)
			o.To = m.Now()
			return nil
		}, a)
	}
	if f.Victims = ids(v[:1]); c.Process().Gone() && o.To == 0 {
		err = errors.Join(err, m.Restart(c))
	}
	if err != nil {
		return err
	}
	// The history is judged in any case, but the refusals only if neither A nor B had left the range.
	var holders []runner.Range
	err = traffic.Retry(ctx, func() (err error) { holders, err = m.locate(ctx, d); return })
	if err == nil && !slices.ContainsFunc(holders, func(s runner.Range) bool {
		return !slices.Contains(s.Voters, a.Member()) || !slices.Contains(s.Voters, b.Member())
	}) {
		f.Outage = o
	}
	return err
}

// blackout reboots all machines, of which one stays away. The others must serve once the operator has vouched for them,
// or by themselves if they trust their anchors.
func (m *nemesis) blackout(ctx context.Context, f *history.Fault, missing *traffic.Node) error {
	others, trusting := except(m.Cluster, missing), f.Kind == "trustanchor"
	if trusting {
		for _, n := range m.Nodes {
			argv := n.Argv
			n.Argv = append(slices.Clone(argv), "--trust-anchor")
			defer func() { n.Argv = argv }()
		}
		if err := m.rolling(ctx, &history.Fault{}); err != nil {
			return err
		}
	}
	defer func() { f.Victims = ids(m.Nodes) }()
	return m.rebootWith(f, func() error {
		if err := m.reboot(ctx, f, 0, others...); err != nil {
			return err
		}
		if !trusting {
			runner.Sleep(ctx, outageTime)
			vouch := []string{"vouch", "--cluster", m.Dir}
			for _, n := range others {
				vouch = append(vouch, fmt.Sprint(n.Member()))
			}
			if err := traffic.Retry(ctx, func() error { return m.Shoal(ctx, vouch...) }); err != nil {
				m.Violate("recovery", "no vouching in %v: %v", traffic.Patience, err)
				return err
			}
		}
		return m.serveWithout(ctx, f, missing)
	}, missing)
}

// longCut cuts a machine off for longer than --dead-after. When it returns, it must at once stand in for a node that is killed.
func (m *nemesis) longCut(ctx context.Context, f *history.Fault, away *traffic.Node) error {
	others := except(m.Cluster, away)
	defer func() { f.Victims = ids(m.Nodes) }()
	if err := m.Firewall.Cut(bothWays([]*traffic.Node{away}, others, faults.Everything), func() error { return waitFor(ctx, longTime) }); err != nil {
		return err
	}
	killed := others[m.rng.IntN(len(others))]
	return m.down(f, syscall.SIGKILL, func() error { return m.serveWithout(ctx, f, killed) }, killed)
}

// serveWithout wants every other node to answer for all devices, and leaves them a while to take writes.
func (m *nemesis) serveWithout(ctx context.Context, f *history.Fault, missing *traffic.Node) error {
	err := traffic.Retry(ctx, func() error {
		for _, n := range except(m.Cluster, missing) {
			if _, err := m.Scoped(ctx, n.Writers, history.TotalSQL, 0, fleet.Devices); err != nil {
				return fmt.Errorf("node %d: %w", n.ID, err)
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		m.Violate("recovery", "%v of %s without node %d: %v", traffic.Patience, f.Kind, missing.ID, err)
		m.KeepEvidence(ctx)
	}
	f.Note = fmt.Sprintf("without node %d", missing.ID)
	return errors.Join(err, waitFor(ctx, rest))
}
