package nemesis

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// majority pauses most voters of one device's range, or cuts all of them off from each other.
// The outage counts only if every range that may hold the device lost its majority.
func (m *nemesis) majority(ctx context.Context, f *history.Fault) error {
	d, holders, voters, err := m.aim(ctx)
	if err != nil {
		return err
	}
	victims := voters
	if f.Kind == "majority" {
		victims = victims[:len(holders[0].Voters)/2+1]
	}
	keepsMajority := func(s runner.Range) bool {
		up := slices.DeleteFunc(slices.Clone(s.Voters), func(id int) bool { return slices.Contains(victims, m.ids[id]) })
		if f.Kind == "cutmajority" { // Any other voter can still join up with a victim.
			return len(up) > 0
		}
		return 2*len(up) > len(s.Voters)
	}
	if slices.ContainsFunc(holders, keepsMajority) {
		return errors.New("cannot tell which nodes hold the device")
	}
	o := &history.Outage{Device: d}
	var ready []int
	before, _ := m.layout(ctx) // Without it, no device counts as spared.
	m.Focus.Store(&d)
	defer m.Focus.Store(nil)
	wait := func() error {
		o.From = m.Now()
		runner.Sleep(ctx, outageTime)
		o.To = m.Now()
		ready = stillReady(ctx, m.Run, voters)
		return nil
	}
	if f.Kind == "majority" {
		err = m.down(f, syscall.SIGSTOP, wait, victims...)
	} else {
		err = m.Firewall.Cut(links(victims, victims, faults.Everything), wait)
	}
	if err != nil {
		return err
	}
	if holders, err = m.locate(ctx, d); err != nil || slices.ContainsFunc(holders, keepsMajority) {
		return errors.Join(errors.New("the range's voters may have changed"), err)
	}
	after, _ := m.layout(ctx)
	o.Lost = map[int]bool{}
	for d := range fleet.Devices {
		was, is := m.holder(before, d), m.holder(after, d)
		o.Lost[d] = was.ID != 0 && was.ID == is.ID && !keepsMajority(was) && !keepsMajority(is)
	}
	if f.Kind == "majority" && len(m.Nodes) >= 5 {
		o.Spared = map[int]bool{}
		for d := range fleet.Devices {
			was, is := m.holder(before, d), m.holder(after, d)
			o.Spared[d] = was.ID == is.ID && slices.Equal(was.Voters, is.Voters) && keepsMajority(is)
		}
		o.Crossed = crossedThroughout(m.Fleet, before, after, keepsMajority)
	}
	f.Outage = o
	checkUnready(&m.History, o, ready)
	return nil
}

// crossedThroughout counts only a range that lacked its majority on both sides of the outage.
func crossedThroughout(f fleet.Fleet, before, after []runner.Range, keepsMajority func(runner.Range) bool) map[[2]int]bool {
	crossed := crossedBy(f, after, func(s runner.Range) bool {
		return keepsMajority(s) || !slices.ContainsFunc(before, func(b runner.Range) bool { return b.ID == s.ID && !keepsMajority(b) })
	})
	for scope, was := range crossedBy(f, before, keepsMajority) {
		crossed[scope] = crossed[scope] && was
	}
	return crossed
}

// crossedBy finds the lines and plants that have keys in a range without a majority. A query of one must
// ask that range, since only it can say that it holds none of the query's devices.
func crossedBy(f fleet.Fleet, shards []runner.Range, keepsMajority func(runner.Range) bool) map[[2]int]bool {
	crossed := map[[2]int]bool{}
	mark := func(lo, span int, prefix ...string) {
		first := holderOf(shards, prefix)
		crossed[[2]int{lo, lo + span}] = slices.ContainsFunc(shards, func(s runner.Range) bool {
			inside := len(s.Path()) >= len(prefix) && slices.Equal(s.Path()[:len(prefix)], prefix)
			return (inside || s.ID == first.ID) && !keepsMajority(s)
		})
	}
	for lo := 0; lo < fleet.Devices; lo += fleet.PerLine {
		plant, line, _ := f.Key(lo)
		mark(lo, fleet.PerLine, "", plant, line)
		if lo%fleet.PerPlant == 0 {
			mark(lo, fleet.PerPlant, "", plant)
		}
	}
	return crossed
}

// keepers pauses most of the clock's keepers. Every range must then refuse.
func (m *nemesis) keepers(ctx context.Context, f *history.Fault) error {
	keepers, err := m.those(ctx, "keeper")
	if err != nil || len(keepers) < 3 {
		return errors.Join(errors.New("under three keepers"), err)
	}
	o := &history.Outage{Device: m.rng.IntN(fleet.Devices), Clock: true}
	var ready []int
	m.Focus.Store(&o.Device)
	defer m.Focus.Store(nil)
	if err := m.down(f, syscall.SIGSTOP, func() error {
		o.From = m.Now()
		runner.Sleep(ctx, outageTime)
		o.To = m.Now()
		ready = stillReady(ctx, m.Run, m.Nodes)
		return nil
	}, keepers[:len(keepers)/2+1]...); err != nil {
		return err
	}
	f.Outage = o
	checkUnready(&m.History, o, ready)
	return nil
}

// stillReady lists the nodes whose /ready gives 200. A paused one cannot be asked.
func stillReady(ctx context.Context, r *traffic.Run, nodes []*traffic.Node) (ready []int) {
	for _, n := range nodes {
		if n.Paused.On() {
			continue
		}
		if r.Count("readiness in an outage"); r.Serves(ctx, n) == nil {
			ready = append(ready, n.ID)
		}
	}
	return ready
}

// checkUnready is given the nodes that were ready at the end of an outage, although it took their clock or one of their ranges.
func checkUnready(h *history.History, o *history.Outage, ready []int) {
	if len(ready) > 0 {
		h.Violate("ready", "nodes %v were ready at %v, with no majority since %v (of the clock: %v)", ready, o.To, o.From, o.Clock)
	}
}
