package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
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

// A shard is a row of shoal.ranges.
type shard struct {
	id             int
	start, problem string
	voters         []int
}

// inject goes through the kinds in shuffled rounds until the time is up and each has had a turn.
func (m *nemesis) inject(ctx context.Context, kinds []string, until instant) {
	for i := 0; len(kinds) > 0 && sleep(ctx, rest) && (i < len(kinds) || m.now() < until); i++ {
		if i%len(kinds) == 0 {
			m.rng.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		f := &fault{kind: kinds[i%len(kinds)], start: m.now()}
		f.minor = slices.Contains([]string{"kill", "pause", "wipe", "olddisk", "reshape", "churn", "slownet", "slowdisk", "fulldisk", "wallclock", "lone", "nobucket"}, f.kind)
		m.faults = append(m.faults, f)
		var before []shard // Set when a disk is lost: its copies must be replaced before the next fault.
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
	sleep(ctx, until-m.now())
}

func (m *nemesis) strike(ctx context.Context, f *fault) error {
	n := m.Nodes[m.rng.IntN(len(m.Nodes))]
	length := time.Duration(1000+m.rng.IntN(2000)) * time.Millisecond
	wait := func() error { sleep(ctx, length); return nil }
	switch f.kind {
	case "kill":
		return m.down(f, syscall.SIGKILL, wait, n)
	case "killall":
		return m.down(f, syscall.SIGKILL, wait, m.Nodes...)
	case "pause":
		return m.down(f, syscall.SIGSTOP, wait, n)
	case "wipe":
		return m.down(f, syscall.SIGKILL, func() error { return empty(n.Dir) }, n)
	case "olddisk", "oldvolume":
		return m.withCopy(f, n, func(restore func() error) error {
			sleep(ctx, rest+length)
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
		return errors.Join(n.limitFiles("0"), wait(), n.limitFiles("unlimited"))
	case "longdown":
		return m.longDown(ctx, f)
	case "partition", "oneway", "lossy":
		return m.partition(f, m.rng, func() error { sleep(ctx, 2*length); return nil })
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
	old, err := os.MkdirTemp(m.dir, "promises-olddisk")
	if err != nil {
		return err
	}
	defer os.RemoveAll(old)
	if err := m.down(f, syscall.SIGSTOP, func() error { return copyInto(n.Dir, old) }, n); err != nil {
		return err
	}
	return use(func() error { return errors.Join(empty(n.Dir), copyInto(old, n.Dir)) })
}

// down stops or kills the victims, calls during, and brings them back whatever happened.
func (m *nemesis) down(f *fault, sig syscall.Signal, during func() error, victims ...*node) (err error) {
	f.victims = nil
	for _, n := range victims { // All at once, before waiting for any.
		f.victims = append(f.victims, n.ID)
		if sig == syscall.SIGSTOP {
			n.pauses.Add(1)
			defer n.pauses.Add(1)
		}
		err = errors.Join(err, n.process.Signal(sig))
	}
	for _, n := range victims {
		if e := n.signal(sig); !errors.Is(e, os.ErrProcessDone) {
			err = errors.Join(err, e)
		}
	}
	if errors.Is(err, os.ErrProcessDone) {
		m.violate("crash", "one of nodes %v had died by itself", f.victims)
	} else if errors.Is(err, errDeaf) {
		m.violate("recovery", "at %v: %v", m.now(), err)
	} else if err == nil {
		err = during()
	}
	for _, n := range victims {
		if sig == syscall.SIGSTOP {
			err = errors.Join(err, n.signal(syscall.SIGCONT))
		} else {
			err = errors.Join(err, m.start(n))
		}
	}
	return err
}

func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
	}
	return err
}

func copyInto(from, to string) error {
	if out, err := exec.Command("cp", "-a", "--", from+"/.", to).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, out)
	}
	return nil
}

// healthy requires answers from every node and, given an earlier layout, as many sound voters.
func (m *nemesis) healthy(ctx context.Context, before []shard) error {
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
	want := len(slices.MinFunc(before, func(a, b shard) int { return len(a.voters) - len(b.voters) }).voters)
	shards, err := m.layout(ctx)
	for _, s := range shards {
		if len(s.voters) < want || s.problem != "" || slices.ContainsFunc(s.voters, func(id int) bool { return m.ids[id] == nil }) {
			return fmt.Errorf("range %d still has voters %v %s", s.id, s.voters, s.problem)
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
func (m *nemesis) layout(ctx context.Context) (shards []shard, err error) {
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
	if rows, err = m.admin(ctx, "SELECT range_id, start_key, voters, problem FROM shoal.ranges"); err != nil || len(rows) == 0 {
		return nil, errors.Join(errors.New("cannot read shoal.ranges"), err)
	}
	for _, row := range rows {
		s := shard{id: int(number(row[0])), start: row[1], problem: row[3]}
		if raw, err := hex.DecodeString(strings.TrimPrefix(s.start, `\x`)); err == nil {
			s.start = string(raw)
		}
		for _, digits := range strings.FieldsFunc(row[2], func(c rune) bool { return c < '0' || c > '9' }) {
			id, _ := strconv.Atoi(digits)
			s.voters = append(s.voters, id)
		}
		shards = append(shards, s)
	}
	return shards, nil
}

func (m *nemesis) split(ctx context.Context, d int) error {
	plant, line, device := m.fleet.key(d)
	_, err := m.admin(ctx, "SELECT shoal.split($1, $2, $3)", plant, line, device)
	return err
}

// reshape makes random calls. Many are refused, such as a merge of the last range.
func (m *nemesis) reshape(ctx context.Context, f *fault, pause time.Duration) error {
	done := map[string]int{}
	for i := 0; i < 12 && sleep(ctx, pause); i++ {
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
			if n != nil && !slices.Contains(s.voters, id) {
				spare = append(spare, id)
			}
		}
		slices.Sort(spare)
		if call == "move" && len(spare) > 0 && len(s.voters) > 0 {
			_, err = m.admin(ctx, "SELECT shoal.move($1, $2, $3)", s.id, s.voters[m.rng.IntN(len(s.voters))], spare[m.rng.IntN(len(spare))])
		} else if call == "split" && m.rng.IntN(3) == 0 {
			plant, line, device := m.fleet.odd(m.rng.IntN(oddDevices))
			names := []string{plant, line, device}[:min(3, 1+m.rng.IntN(5))]
			_, err = m.admin(ctx, "SELECT shoal.split('"+strings.Join(names, "', '")+"')")
		} else if call == "split" {
			err = m.split(ctx, m.rng.IntN(devices))
		} else {
			call = "merge"
			_, err = m.admin(ctx, "SELECT shoal.merge($1)", s.id)
		}
		if err == nil {
			done[call]++
			m.count("fault " + call)
		}
	}
	if f.note = fmt.Sprintf("%d splits, %d merges, %d moves", done["split"], done["merge"], done["move"]); len(done) == 0 {
		return errors.New("every call failed")
	}
	return nil
}

// locate finds a device's range. The interface does not say how keys are spelled, so it looks for
// the names of a device that was split at in start_key. Failing that, any range may hold it.
func (m *nemesis) locate(ctx context.Context, d int) (holders []shard, err error) {
	plant, _, device := m.fleet.key(d)
	err = retry(ctx, func() (err error) { holders, err = m.layout(ctx); return err })
	if i := slices.IndexFunc(holders, func(s shard) bool { return strings.Contains(s.start, plant) && strings.HasSuffix(s.start, device) }); i >= 0 {
		holders = holders[i : i+1]
	}
	return holders, err
}

// aim splits at a random device, and gives its range and that range's voters in a random order.
func (m *nemesis) aim(ctx context.Context) (d int, holders []shard, voters []*node, err error) {
	d = m.rng.IntN(devices)
	_ = m.split(ctx, d) // There may be a cut here already.
	if holders, err = m.locate(ctx, d); err != nil {
		return d, nil, nil, err
	}
	for _, i := range m.rng.Perm(len(holders[0].voters)) {
		if n := m.ids[holders[0].voters[i]]; n != nil {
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
		victims = victims[:len(holders[0].voters)/2+1]
	}
	keepsMajority := func(s shard) bool {
		up := slices.DeleteFunc(slices.Clone(s.voters), func(id int) bool { return slices.Contains(victims, m.ids[id]) })
		if f.kind == "cutmajority" { // Any other voter can still join up with a victim.
			return len(up) > 0
		}
		return 2*len(up) > len(s.voters)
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
		sleep(ctx, outageTime)
		o.to = m.now()
		ready = m.stillReady(ctx, voters)
		return nil
	}
	if f.kind == "majority" {
		err = m.down(f, syscall.SIGSTOP, wait, victims...)
	} else {
		err = m.net.cut(links(victims, victims, everything), wait)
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
		o.lost[d] = was.id != 0 && was.id == is.id && !keepsMajority(was) && !keepsMajority(is)
	}
	if f.kind == "majority" && len(m.Nodes) >= 5 {
		o.spared = map[int]bool{}
		for d := range devices {
			was, is := m.holder(before, d), m.holder(after, d)
			o.spared[d] = was.id == is.id && slices.Equal(was.voters, is.voters) && keepsMajority(is)
		}
		o.crossed = m.fleet.crossedThroughout(before, after, keepsMajority)
	}
	f.outage = o
	m.checkUnready(o, ready)
	return nil
}

// holder finds a device's range by the paths in start_key.
func (m *nemesis) holder(shards []shard, d int) shard {
	plant, line, device := m.fleet.key(d)
	return holderOf(shards, []string{"", plant, line, device})
}

func (s shard) path() []string { return strings.SplitN(s.start, "/", 4) }

func holderOf(shards []shard, path []string) (found shard) {
	for _, s := range shards {
		if slices.Compare(s.path(), path) <= 0 && (found.id == 0 || slices.Compare(s.path(), found.path()) > 0) {
			found = s
		}
	}
	return found
}

// crossedThroughout counts only a range that lacked its majority on both sides of the outage.
func (f fleet) crossedThroughout(before, after []shard, keepsMajority func(shard) bool) map[[2]int]bool {
	crossed := f.crossed(after, func(s shard) bool {
		return keepsMajority(s) || !slices.ContainsFunc(before, func(b shard) bool { return b.id == s.id && !keepsMajority(b) })
	})
	for scope, was := range f.crossed(before, keepsMajority) {
		crossed[scope] = crossed[scope] && was
	}
	return crossed
}

// crossed finds the lines and plants that have keys in a range without a majority. A query of one must
// ask that range, since only it can say that it holds none of the query's devices.
func (f fleet) crossed(shards []shard, keepsMajority func(shard) bool) map[[2]int]bool {
	crossed := map[[2]int]bool{}
	mark := func(lo, span int, prefix ...string) {
		first := holderOf(shards, prefix)
		crossed[[2]int{lo, lo + span}] = slices.ContainsFunc(shards, func(s shard) bool {
			inside := len(s.path()) >= len(prefix) && slices.Equal(s.path()[:len(prefix)], prefix)
			return (inside || s.id == first.id) && !keepsMajority(s)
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
