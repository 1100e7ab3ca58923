package mix

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

const (
	rest       = 2 * time.Second // between faults
	outageTime = 6 * time.Second // leaves 3 s in which a query must be refused in time
)

var faultKinds = []string{"kill", "pause", "wipe", "olddisk", "reshape", "majority", "killall",
	"rolling", "drain", "oldvolume", "damage", "longdown", "partition", "oneway", "lossy", "cutmajority", "amnesia", "chain", "storm",
	"churn", "hubs", "naps", "stutter", "keepers", "slownet", "slowdisk", "fulldisk", "wallclock"}

// badDisk is no part of "all": prlimit fails on the nodes once they run under gids of their own.
const badDisk = "baddisk"

// zombie is no part of "all" either, as it takes minutes.
const zombie = "zombie"

func cutsNetwork(kind string) bool {
	return slices.Contains([]string{"partition", "oneway", "lossy", "cutmajority", "amnesia", "storm", "hubs", zombie, "flicker", "zone"}, kind)
}

func losesDisk(kind string) bool {
	return slices.Contains([]string{"wipe", "olddisk", "drain", "oldvolume", "damage", badDisk, "fulldisk", zombie, "longdown", "amnesia", "storm"}, kind)
}

// A nemesis injects one kind of fault at a time, and lets the cluster recover before the next.
type nemesis struct {
	*run
	rng *rand.Rand
	// A wiped node may return under a new id, so ids are matched to processes by machine.
	machines map[string]*node
	ids      map[int]*node // nil for an id that has been replaced
	final    bool          // the upgrade has been finalized
}

// inject goes through the kinds in shuffled rounds until the time is up and each has had a turn.
func (m *nemesis) inject(ctx context.Context, kinds []string, until instant) {
	for i := 0; len(kinds) > 0 && runner.Sleep(ctx, rest) && (i < len(kinds) || m.now() < until); i++ {
		if i%len(kinds) == 0 {
			m.rng.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		f := &fault{kind: kinds[i%len(kinds)], start: m.now()}
		f.minor = slices.Contains([]string{"kill", "pause", "wipe", "olddisk", "reshape", "churn", "slownet", "slowdisk", "fulldisk", "wallclock", "lone", "nobucket"}, f.kind)
		m.faults = append(m.faults, f)
		var before []runner.Range // Set when a disk is lost: its copies must be replaced before the next fault.
		if losesDisk(f.kind) {
			f.skipped = retry(ctx, func() (err error) { before, err = m.layout(ctx); return })
		}
		if f.skipped == nil {
			f.skipped = m.strike(ctx, f)
		}
		err := retry(ctx, func() error { return m.healthy(ctx, before) })
		if f.end = m.now(); err != nil && ctx.Err() == nil {
			m.violate("recovery", "%v after %s: %v", patience, f.kind, err)
			m.keepEvidence(ctx)
			return
		}
	}
	runner.Sleep(ctx, until-m.now())
}

func (m *nemesis) strike(ctx context.Context, f *fault) error {
	n := m.Nodes[m.rng.IntN(len(m.Nodes))]
	length := time.Duration(1000+m.rng.IntN(2000)) * time.Millisecond
	wait := func() error { runner.Sleep(ctx, length); return nil }
	switch f.kind {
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
			if argv := n.Argv; f.kind == "oldvolume" { // Now only its peers can tell.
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
		f.gentle = true
		return m.drain(ctx, f, n, m.ids)
	case "damage":
		return m.damage(ctx, f, n)
	case badDisk:
		f.victims = []int{n.ID}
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
		for end := m.now() + stormTime; m.now() < end && ctx.Err() == nil; {
			_ = m.reshape(ctx, f, 0) // Each call that succeeds is counted.
		}
		f.note = ""
		return nil
	case zombie:
		return m.zombie(ctx, f)
	case "hubs", "naps":
		return m.hubs(ctx, f)
	case "reboot", "rebootall", "stall", "stallboot", "flicker", "zone":
		return m.machine(ctx, f, length)
	case "byhand":
		return m.byHand(ctx)
	case "nocopy":
		return m.noCopy(ctx, f)
	case "lone":
		return m.lone(ctx, f)
	case "flood":
		return m.flood(ctx, f)
	case "ownreplicas":
		return m.fromOwnReplicas(ctx, func() error { return waitFor(ctx, outageTime) })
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
func (m *nemesis) withCopy(f *fault, n *node, use func(restore func() error) error) error {
	if err := m.down(f, syscall.SIGSTOP, n.CopyDisk, n); err != nil {
		return errors.Join(err, n.DropCopy())
	}
	return errors.Join(use(n.RestoreDisk), n.DropCopy())
}

// down stops or kills the victims, calls during, and brings them back whatever happened.
func (m *nemesis) down(f *fault, sig syscall.Signal, during func() error, victims ...*node) (err error) {
	f.victims, err = ids(victims), signal(sig, victims...)
	if errors.Is(err, os.ErrProcessDone) {
		m.violate("crash", "one of nodes %v had died by itself", f.victims)
	} else if errors.Is(err, runner.ErrDeaf) {
		m.violate("recovery", "at %v: %v", m.now(), err)
	} else if err == nil {
		err = during()
	}
	for _, n := range victims {
		if sig == syscall.SIGSTOP {
			err = errors.Join(err, n.Resume())
		} else {
			err = errors.Join(err, m.start(n))
		}
	}
	return err
}

// healthy requires answers from every node and, given an earlier layout, as many sound voters.
func (m *nemesis) healthy(ctx context.Context, before []runner.Range) error {
	for _, n := range m.Nodes {
		if _, err := m.scoped(ctx, n.writers, totalSQL, 0, devices); err != nil {
			return fmt.Errorf("node %d: %w", n.ID, err)
		} else if err := m.ready(ctx, n); err != nil {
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

func (m *nemesis) admin(ctx context.Context, sql string, args ...any) ([][]string, error) {
	res, err := m.Nodes[rand.IntN(len(m.Nodes))].writers.exec(ctx, sql, args...) // Retries leave m.rng alone.
	if err != nil {
		m.example.LoadOrStore("admin "+code(err), err)
	}
	return res.rows, err
}

// layout reads the ranges, of which there is at least one, and brings m.ids up to date.
func (m *nemesis) layout(ctx context.Context) (shards []runner.Range, err error) {
	rows, err := m.admin(ctx, "SELECT node_id, machine FROM shoal.nodes ORDER BY node_id")
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		id, machine := int(number(row[0])), row[1]
		if i := slices.IndexFunc(m.Nodes, func(n *node) bool { return n.ID == id }); i >= 0 {
			m.machines[machine] = m.Nodes[i]
		}
		if _, known := m.ids[id]; !known {
			for old, n := range m.ids {
				if n == m.machines[machine] {
					m.ids[old] = nil
				}
			}
			m.ids[id] = m.machines[machine]
		}
	}
	if rows, err = m.admin(ctx, runner.RangesSQL); err != nil {
		return nil, err
	}
	return runner.ParseRanges(rows)
}

func (m *nemesis) split(ctx context.Context, d int) error {
	plant, line, device := m.fleet.key(d)
	_, err := m.admin(ctx, "SELECT shoal.split($1, $2, $3)", plant, line, device)
	return err
}

// reshape makes random calls. Many are refused, such as a merge of the last range.
func (m *nemesis) reshape(ctx context.Context, f *fault, pause time.Duration) error {
	done := map[string]int{}
	for i := 0; i < 12 && runner.Sleep(ctx, pause); i++ {
		shards, err := m.layout(ctx)
		if err != nil {
			continue
		}
		s, call := shards[m.rng.IntN(len(shards))], []string{"split", "split", "merge", "move"}[m.rng.IntN(4)]
		if f.kind == "churn" {
			call = []string{"split", "merge", "merge", "move", "move", "move"}[m.rng.IntN(6)]
		}
		var spare []int
		for id, n := range m.ids {
			if n != nil && !slices.Contains(s.Voters, id) {
				spare = append(spare, id)
			}
		}
		slices.Sort(spare)
		if call == "move" && len(spare) > 0 && len(s.Voters) > 0 {
			_, err = m.admin(ctx, "SELECT shoal.move($1, $2, $3)", s.ID, s.Voters[m.rng.IntN(len(s.Voters))], spare[m.rng.IntN(len(spare))])
		} else if call == "split" && m.rng.IntN(3) == 0 {
			plant, line, device := m.fleet.odd(m.rng.IntN(oddDevices))
			names := []string{plant, line, device}[:min(3, 1+m.rng.IntN(5))]
			_, err = m.admin(ctx, "SELECT shoal.split('"+strings.Join(names, "', '")+"')")
		} else if call == "split" {
			err = m.split(ctx, m.rng.IntN(devices))
		} else {
			call = "merge"
			_, err = m.admin(ctx, "SELECT shoal.merge($1)", s.ID)
		}
		if err == nil {
			done[call]++
			m.Count("fault " + call)
		}
	}
	if f.note = fmt.Sprintf("%d splits, %d merges, %d moves", done["split"], done["merge"], done["move"]); len(done) == 0 {
		return errors.New("every call failed")
	}
	return nil
}

// locate finds a device's range. The interface does not say how keys are spelled, so it looks for
// the names of a device that was split at in start_key. Failing that, any range may hold it.
func (m *nemesis) locate(ctx context.Context, d int) (holders []runner.Range, err error) {
	plant, _, device := m.fleet.key(d)
	err = retry(ctx, func() (err error) { holders, err = m.layout(ctx); return err })
	if i := slices.IndexFunc(holders, func(s runner.Range) bool {
		return strings.Contains(s.Start, plant) && strings.HasSuffix(s.Start, device)
	}); i >= 0 {
		holders = holders[i : i+1]
	}
	return holders, err
}

// aim splits at a random device, and gives its range and that range's voters in a random order.
func (m *nemesis) aim(ctx context.Context) (d int, holders []runner.Range, voters []*node, err error) {
	d = m.rng.IntN(devices)
	_ = m.split(ctx, d) // There may be a cut here already.
	if holders, err = m.locate(ctx, d); err != nil {
		return d, nil, nil, err
	}
	for _, i := range m.rng.Perm(len(holders[0].Voters)) {
		if n := m.ids[holders[0].Voters[i]]; n != nil {
			voters = append(voters, n)
		}
	}
	if len(voters) < 3 {
		err = errors.New("the range has under three voters")
	}
	return d, holders, voters, err
}

// majority pauses most voters of one device's range, or cuts all of them off from each other.
// The outage counts only if every range that may hold the device lost its majority.
func (m *nemesis) majority(ctx context.Context, f *fault) error {
	d, holders, voters, err := m.aim(ctx)
	if err != nil {
		return err
	}
	victims := voters
	if f.kind == "majority" {
		victims = victims[:len(holders[0].Voters)/2+1]
	}
	keepsMajority := func(s runner.Range) bool {
		up := slices.DeleteFunc(slices.Clone(s.Voters), func(id int) bool { return slices.Contains(victims, m.ids[id]) })
		if f.kind == "cutmajority" { // Any other voter can still join up with a victim.
			return len(up) > 0
		}
		return 2*len(up) > len(s.Voters)
	}
	if slices.ContainsFunc(holders, keepsMajority) {
		return errors.New("cannot tell which nodes hold the device")
	}
	o := &outage{device: d}
	var ready []int
	before, _ := m.layout(ctx) // Without it, no device counts as spared.
	m.focus.Store(&d)
	defer m.focus.Store(nil)
	wait := func() error {
		o.from = m.now()
		runner.Sleep(ctx, outageTime)
		o.to = m.now()
		ready = m.stillReady(ctx, voters)
		return nil
	}
	if f.kind == "majority" {
		err = m.down(f, syscall.SIGSTOP, wait, victims...)
	} else {
		err = m.net.Cut(links(victims, victims, faults.Everything), wait)
	}
	if err != nil {
		return err
	}
	if holders, err = m.locate(ctx, d); err != nil || slices.ContainsFunc(holders, keepsMajority) {
		return errors.Join(errors.New("the range's voters may have changed"), err)
	}
	after, _ := m.layout(ctx)
	o.lost = map[int]bool{}
	for d := range devices {
		was, is := m.holder(before, d), m.holder(after, d)
		o.lost[d] = was.ID != 0 && was.ID == is.ID && !keepsMajority(was) && !keepsMajority(is)
	}
	if f.kind == "majority" && len(m.Nodes) >= 5 {
		o.spared = map[int]bool{}
		for d := range devices {
			was, is := m.holder(before, d), m.holder(after, d)
			o.spared[d] = was.ID == is.ID && slices.Equal(was.Voters, is.Voters) && keepsMajority(is)
		}
		o.crossed = m.fleet.crossedThroughout(before, after, keepsMajority)
	}
	f.outage = o
	m.checkUnready(o, ready)
	return nil
}

// holder finds a device's range by the paths in start_key.
func (m *nemesis) holder(shards []runner.Range, d int) runner.Range {
	plant, line, device := m.fleet.key(d)
	return holderOf(shards, []string{"", plant, line, device})
}

func holderOf(shards []runner.Range, path []string) (found runner.Range) {
	for _, s := range shards {
		if slices.Compare(s.Path(), path) <= 0 && (found.ID == 0 || slices.Compare(s.Path(), found.Path()) > 0) {
			found = s
		}
	}
	return found
}

// crossedThroughout counts only a range that lacked its majority on both sides of the outage.
func (f fleet) crossedThroughout(before, after []runner.Range, keepsMajority func(runner.Range) bool) map[[2]int]bool {
	crossed := f.crossed(after, func(s runner.Range) bool {
		return keepsMajority(s) || !slices.ContainsFunc(before, func(b runner.Range) bool { return b.ID == s.ID && !keepsMajority(b) })
	})
	for scope, was := range f.crossed(before, keepsMajority) {
		crossed[scope] = crossed[scope] && was
	}
	return crossed
}

// crossed finds the lines and plants that have keys in a range without a majority. A query of one must
// ask that range, since only it can say that it holds none of the query's devices.
func (f fleet) crossed(shards []runner.Range, keepsMajority func(runner.Range) bool) map[[2]int]bool {
	crossed := map[[2]int]bool{}
	mark := func(lo, span int, prefix ...string) {
		first := holderOf(shards, prefix)
		crossed[[2]int{lo, lo + span}] = slices.ContainsFunc(shards, func(s runner.Range) bool {
			inside := len(s.Path()) >= len(prefix) && slices.Equal(s.Path()[:len(prefix)], prefix)
			return (inside || s.ID == first.ID) && !keepsMajority(s)
		})
	}
	for lo := 0; lo < devices; lo += perLine {
		plant, line, _ := f.key(lo)
		mark(lo, perLine, "", plant, line)
		if lo%perPlant == 0 {
			mark(lo, perPlant, "", plant)
		}
	}
	return crossed
}

// A fault does not count if a node takes longer than obeyWithin. One that never obeys fails the run.
const obeyWithin = 10 * time.Second

// signal stops or ends the nodes, and waits until every thread has obeyed.
func signal(sig syscall.Signal, nodes ...*node) error {
	began := time.Now()
	err := faults.Signal(sig, patience, machines(nodes)...)
	if took := time.Since(began); err == nil && took > obeyWithin {
		return fmt.Errorf("nodes %v took %v to obey signal %d", ids(nodes), took, sig)
	}
	return err
}
