// Package nemesis decides which fault of a mix strikes whom and when, and notes what must hold meanwhile.
// One goroutine runs it, and the cluster must recover between two faults.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const (
	rest       = 2 * time.Second // between faults
	outageTime = 6 * time.Second // leaves 3 s in which a query must be refused in time
)

// Usual lists the faults that "all" stands for.
var Usual = []string{"kill", "pause", "wipe", "olddisk", "reshape", "majority", "killall",
	"rolling", "drain", "oldvolume", "damage", "longdown", "partition", "oneway", "lossy", "cutmajority", "amnesia", "chain", "storm",
	"churn", "hubs", "naps", "stutter", "keepers", "slownet", "slowdisk", "fulldisk", "wallclock"}

// badDisk is no part of "all": prlimit fails on the nodes once they run under gids of their own.
const badDisk = "baddisk"

// zombie is no part of "all" either, as it takes minutes.
const zombie = "zombie"

// CutsNetwork reports whether a fault needs the firewall.
func CutsNetwork(kind string) bool {
	return slices.Contains([]string{"partition", "oneway", "lossy", "cutmajority", "amnesia", "storm", "hubs", zombie, "flicker", "zone", "longcut"}, kind)
}

func losesDisk(kind string) bool {
	return slices.Contains([]string{"wipe", "olddisk", "drain", "oldvolume", "damage", badDisk, "fulldisk", zombie, "longdown", "amnesia", "storm", "rollback", "longcut"}, kind)
}

// A nemesis injects one kind of fault at a time, and lets the cluster recover before the next.
type nemesis struct {
	*traffic.Run
	rng *rand.Rand
	// A wiped node may return under a new id, so ids are matched to processes by machine.
	machines map[string]*traffic.Node
	ids      map[int]*traffic.Node // nil for an id that has been replaced
	final    bool                  // the upgrade has been finalized
}

// New returns a run's nemesis, which one goroutine may use.
func New(r *traffic.Run) *nemesis {
	return &nemesis{Run: r, rng: r.Rand(-1), machines: map[string]*traffic.Node{}, ids: map[int]*traffic.Node{}}
}

// Inject goes through the kinds in shuffled rounds until the time is up and each has had a turn.
func (m *nemesis) Inject(ctx context.Context, kinds []string, until history.Instant) {
	for i := 0; len(kinds) > 0 && runner.Sleep(ctx, rest) && (i < len(kinds) || m.Now() < until); i++ {
		if i%len(kinds) == 0 {
			m.rng.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		f := &history.Fault{Kind: kinds[i%len(kinds)], Start: m.Now()}
		f.Minor = slices.Contains([]string{"kill", "pause", "wipe", "olddisk", "reshape", "churn", "slownet", "slowdisk", "fulldisk", "wallclock", "lone", "nobucket"}, f.Kind)
		m.Faults = append(m.Faults, f)
		var before []runner.Range // Set when a disk is lost: its copies must be replaced before the next fault.
		if losesDisk(f.Kind) {
			f.Skipped = traffic.Retry(ctx, func() (err error) { before, err = m.layout(ctx); return })
		}
		if f.Skipped == nil {
			f.Skipped = m.strike(ctx, f)
		}
		err := traffic.Retry(ctx, func() error { return m.Healthy(ctx, before) })
		f.End = m.Now()
		if m.ForgetfulUntil.CompareAndSwap(int64(history.Never), int64(f.End)); err != nil && ctx.Err() == nil {
			m.Violate("recovery", "%v after %s: %v", traffic.Patience, f.Kind, err)
			m.KeepEvidence(ctx)
			return
		}
	}
	runner.Sleep(ctx, until-m.Now())
}

func (m *nemesis) strike(ctx context.Context, f *history.Fault) error {
	n := m.Nodes[m.rng.IntN(len(m.Nodes))]
	length := time.Duration(1000+m.rng.IntN(2000)) * time.Millisecond
	wait := func() error { runner.Sleep(ctx, length); return nil }
	switch f.Kind {
	case "kill":
		return m.down(f, syscall.SIGKILL, wait, n)
	case "killall":
		return m.down(f, syscall.SIGKILL, wait, m.Nodes...)
	case "pause":
		return m.down(f, syscall.SIGSTOP, wait, n)
	case "wipe":
		return m.down(f, syscall.SIGKILL, n.EmptyDisk, n)
	case "olddisk", "oldvolume":
		return m.withCopy(f, n, func(restore func() error) error {
			runner.Sleep(ctx, rest+length)
			if argv := n.Argv; f.Kind == "oldvolume" { // Now only its peers can tell.
				n.Argv = append(slices.Clone(argv), "--trust-files")
				defer func() { n.Argv = argv }()
			}
			return m.down(f, syscall.SIGKILL, restore, n)
		})
	case "majority", "cutmajority":
		return m.majority(ctx, f)
	case "rolling":
		return m.rolling(ctx, f)
	case "drain":
		f.Gentle = true
		return m.drain(ctx, f, n, m.ids)
	case "damage":
		return m.damage(ctx, f, n)
	case badDisk:
		f.Victims = []int{n.ID}
		return errors.Join(n.LimitFiles("0"), wait(), n.LimitFiles("unlimited"))
	case "longdown":
		return m.longDown(ctx, f)
	case "partition", "oneway", "lossy":
		return m.partition(f, m.rng, func() error { runner.Sleep(ctx, 2*length); return nil })
	case "amnesia":
		return m.amnesia(ctx, f)
	case "chain":
		return m.chain(ctx, f)
	case "storm":
		return m.storm(ctx, f)
	case "churn":
		for end := m.Now() + stormTime; m.Now() < end && ctx.Err() == nil; {
			_ = m.reshape(ctx, f, 0) // Each call that succeeds is counted.
		}
		f.Note = ""
		return nil
	case zombie:
		return m.zombie(ctx, f)
	case "hubs", "naps":
		return m.hubs(ctx, f)
	case "reboot", "rebootall", "stall", "stallboot", "flicker", "zone", "rollback", "blackout", "trustanchor", "longcut":
		return m.machine(ctx, f, n, length)
	case "byhand":
		return m.byHand(ctx)
	case "nocopy":
		return m.noCopy(ctx, f)
	case "lone":
		return m.lone(ctx, f)
	case "flood":
		return m.flood(ctx, f)
	case "ownreplicas":
		return fromOwnReplicas(ctx, m.Run, func() error { return waitFor(ctx, outageTime) })
	case "powercut":
		return m.powerCut(ctx, f, length/4)
	case "nobucket":
		return m.noBucket(ctx)
	case "coldbucket":
		return m.coldBucket(ctx, f)
	case "release":
		return m.release(ctx, f, n)
	case "stutter":
		return m.stutter(ctx, f)
	case "keepers":
		return m.keepers(ctx, f)
	case "slownet", "slowdisk", "fulldisk", "wallclock":
		return m.inside(ctx, f, n)
	}
	return m.reshape(ctx, f, 100*time.Millisecond)
}

// withCopy copies a node's folder while it is paused, and gives use a function that puts the copy back.
func (m *nemesis) withCopy(f *history.Fault, n *traffic.Node, use func(restore func() error) error) error {
	if err := m.down(f, syscall.SIGSTOP, n.CopyDisk, n); err != nil {
		return errors.Join(err, n.DropCopy())
	}
	return errors.Join(use(n.RestoreDisk), n.DropCopy())
}

// down stops or kills the victims, calls during, and brings them back whatever happened.
func (m *nemesis) down(f *history.Fault, sig syscall.Signal, during func() error, victims ...*traffic.Node) (err error) {
	f.Victims, err = ids(victims), signal(sig, victims...)
	if errors.Is(err, os.ErrProcessDone) {
		m.Violate("crash", "one of nodes %v had died by itself", f.Victims)
	} else if errors.Is(err, runner.ErrDeaf) {
		m.Violate("recovery", "at %v: %v", m.Now(), err)
	} else if err == nil {
		err = during()
	}
	for _, n := range victims {
		if sig == syscall.SIGSTOP {
			err = errors.Join(err, n.Resume())
		} else {
			err = errors.Join(err, m.Restart(n))
		}
	}
	return err
}

// Healthy requires answers from every node and, given an earlier layout, as many sound voters.
func (m *nemesis) Healthy(ctx context.Context, before []runner.Range) error {
	for _, n := range m.Nodes {
		if _, err := m.Scoped(ctx, n.Writers, history.TotalSQL, 0, fleet.Devices); err != nil {
			return fmt.Errorf("node %d: %w", n.ID, err)
		} else if err := m.Serves(ctx, n); err != nil {
			return err
		}
	}
	if before == nil {
		return nil
	}
	want := len(slices.MinFunc(before, func(a, b runner.Range) int { return len(a.Voters) - len(b.Voters) }).Voters)
	shards, err := m.layout(ctx)
	for _, s := range shards {
		if len(s.Voters) < want || s.Problem != "" || slices.ContainsFunc(s.Voters, func(id int) bool { return m.ids[id] == nil }) {
			return fmt.Errorf("range %d still has voters %v %s", s.ID, s.Voters, s.Problem)
		}
	}
	return err
}

// A fault does not count if a node takes longer than obeyWithin. One that never obeys fails the run.
const obeyWithin = 10 * time.Second

// signal stops or ends the nodes, and waits until every thread has obeyed.
func signal(sig syscall.Signal, nodes ...*traffic.Node) error {
	began := time.Now()
	err := faults.Signal(sig, traffic.Patience, traffic.Machines(nodes)...)
	if took := time.Since(began); err == nil && took > obeyWithin {
		return fmt.Errorf("nodes %v took %v to obey signal %d", ids(nodes), took, sig)
	}
	return err
}

// Names lists the names of all faults.
func Names() []string { return slices.Concat(Usual, machineFaults, []string{badDisk, zombie}) }
