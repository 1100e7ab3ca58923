package durability

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/segment"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

var (
	runs     = flag.Int("runs", 2, "how many clusters to run")
	duration = flag.Duration("chaos", 5*time.Second, "how long each cluster suffers")
	// Past 64 bytes, dictionaries fill by their size, and so start at any code.
	textPadding = flag.Int("text-padding", 20, "the most spaces before a text")
)

// TestEveryReplicaHasWhatWasAcknowledged overlaps power cuts, kills, rollbacks, failed writes and slow disks with
// writes of every kind, expiry, purges, seals, splits, merges, moves and read replicas. It runs in real time, so no run repeats.
func TestEveryReplicaHasWhatWasAcknowledged(t *testing.T) {
	for run := range tier.Seeds(*runs) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			newWorld(t).run()
		})
	}
}

// world is a cluster with its clients.
type world struct {
	*cluster
	owners  []*owner
	devices []keys.Key
	// retention is 0 if nothing expires.
	retention         int64
	corrects, follows bool
	// sealsAfter is how long history goes to Pebble, before it is migrated.
	sealsAfter      time.Duration
	faultEvery      time.Duration
	calm, abandoned atomic.Bool
	// reclaimed has a key for each device and sensor that some Reclaim or Flatten has named.
	reclaimed sync.Map
}

func newWorld(t *testing.T) *world {
	w := &world{
		cluster: &cluster{t: t, started: time.Now(), counts: map[string]int{}, tuning: replica.Tuning{
			CheckpointAge: pick(200*time.Millisecond, time.Second, 10*time.Second), CheckpointBytes: 8 << 20, SegmentBytes: 128 << 10,
			RetainBytes: pick[int64](1, 1, 4<<20), HistoryBytesPerSecond: pick[int64](512<<10, 48<<20), SegmentAge: pick(0, time.Second),
			TickedReplicas: pick(0, 1),
		}},
		retention: pick(0, 0, 2*hour, 10*hour), corrects: rand.IntN(4) > 0, follows: rand.IntN(2) > 0,
		sealsAfter: pick(0, 0, *duration/3, *duration*2/3),
		faultEvery: pick(400*time.Millisecond, time.Second, 3*time.Second),
	}
	w.unmigrated = w.sealsAfter > 0 || rand.IntN(2) == 0
	w.lastRange.Store(10)
	w.bucket, _ = segment.OpenFolder(vfs.NewMem(), "bucket") // Memory takes every write.
	for id := range pick(4, 5) {
		w.nodes = append(w.nodes, &node{c: w.cluster, id: topology.NodeID(id + 1), disk: vfs.NewCrashableMem()})
	}
	w.nodes[1].fragile = rand.IntN(2) == 0
	for i := range 6 {
		o := &owner{w: w, now: version{devices: map[keys.Key]contents{}}, silent: map[string]int64{}, restored: map[keys.Key]bool{}}
		for k := range 3 {
			device := keys.Device("p", fmt.Sprint("l", (i+k/2)%3), fmt.Sprint("d", k, i))
			o.devices, o.now.devices[device] = append(o.devices, device), contents{rows: map[string][]types.Value{}}
		}
		slices.Sort(o.devices)
		w.owners, w.devices = append(w.owners, o), append(w.devices, o.devices...)
	}
	return w
}

// dataTime runs at two hours a second, so that blocks are archived, rolled up and expired all the time.
func (w *world) dataTime() int64 { return origin + 7200*time.Since(w.started).Microseconds() }

func (w *world) hidden() int64 {
	if w.retention == 0 {
		return 0
	}
	return w.dataTime() - w.retention
}

// freed is a time before which no owner will read or write again.
func (w *world) freed() int64 {
	return slices.MinFunc(w.owners, func(a, b *owner) int { return int(a.cutoff.Load() - b.cutoff.Load()) }).cutoff.Load()
}

func (w *world) over() bool { return w.t.Failed() || w.abandoned.Load() }

// repeat runs act again and again until the chaos ends.
func (w *world) repeat(group *sync.WaitGroup, gap time.Duration, act func()) {
	group.Go(func() {
		defer func() {
			if cause := recover(); cause != nil && cause != errGaveUp { //nolint:errorlint // It is this very value.
				panic(cause)
			}
		}()
		for ; !w.calm.Load() && !w.over(); time.Sleep(upTo(2 * gap)) {
			act()
		}
	})
}

func (w *world) run() {
	defer func() {
		if w.t.Failed() {
			w.t.Logf("%+v, retention %d\n%s%s", w.tuning, w.retention, w.cluster, strings.Join(w.events, "\n"))
		}
		for _, n := range w.nodes {
			n.stop(false)
		}
		w.t.Log(w.counts)
	}()
	for _, n := range w.nodes {
		n.start(n.id == 1, w.sweep)
	}
	w.await("three voters", func() error {
		_, described := w.leaderOf(keys.FirstDevice)
		if described == nil || len(described.Replicas) < 3 || !onlyVoters(described) {
			w.change(keys.FirstDevice, replica.AddVoter{Node: pick[topology.NodeID](2, 3)})
			return errCannotAnswer
		}
		return nil
	})
	var clients, faults sync.WaitGroup
	for _, o := range w.owners {
		w.repeat(&clients, 10*time.Millisecond, o.step)
	}
	w.repeat(&clients, 300*time.Millisecond, w.tidy)
	w.repeat(&clients, 50*time.Millisecond, w.seal)
	w.repeat(&clients, 100*time.Millisecond, w.mergeSegments)
	w.repeat(&clients, 300*time.Millisecond, w.takeCensus)
	for range 3 {
		w.repeat(&faults, 150*time.Millisecond, w.reshape)
		w.repeat(&faults, 2*w.faultEvery, w.fault)
	}
	if n := w.nodes[1]; n.fragile {
		w.repeat(&faults, time.Second, func() { pick(w.loseDisk, w.loseDisk, w.rollBackMachine)(n) })
	}
	time.Sleep(*duration)
	w.calm.Store(true)
	faults.Wait()
	timeout := time.AfterFunc(time.Minute, func() { w.fail("a write was not acknowledged within a minute of the last fault") })
	clients.Wait()
	timeout.Stop()
	w.compareAll()
	w.restart(true, 0, w.nodes...)
	w.compareAll()
}

func (w *world) await(what string, condition func() error) {
	for deadline := time.Now().Add(time.Minute); !w.over(); time.Sleep(20 * time.Millisecond) {
		if err := condition(); err == nil {
			return
		} else if time.Now().After(deadline) {
			w.fail("waited a minute for %s: %v", what, err)
		}
	}
}

// compareAll demands a whole answer of every member of every range.
func (w *world) compareAll() {
	for _, o := range w.owners {
		for _, device := range o.devices {
			w.await("every replica of "+device.String(), func() error {
				_, described := w.leaderOf(device)
				if described == nil {
					return errCannotAnswer
				}
				// An empty command raises the stamp past every purge.
				stamp, _, _ := w.try(device, o.now.stamp, (&command.Change{Kind: command.Barrier, Span: keys.Point(device)}).Encode(nil))
				o.now.stamp = max(o.now.stamp, stamp)
				for _, m := range described.Replicas {
					p := w.nodes[m.Node-1].process.Load()
					if p == nil || p.host.Lookup(device) == nil {
						return fmt.Errorf("node %d has none", m.Node)
					}
					if err := o.compare(p, device, o.now); err != nil {
						return fmt.Errorf("node %d: %w", m.Node, err)
					}
				}
				return nil
			})
		}
	}
}

// sweep does what a node's own upkeep does, but sooner.
func (w *world) sweep(p *process) {
	for ; !p.dead(); time.Sleep(upTo(400 * time.Millisecond)) {
		if freed := w.freed(); freed != 0 && rand.IntN(3) == 0 {
			_ = p.store.Expire(p.ctx, pick(numbers, texts), freed)
		}
		for _, r := range p.ranges() {
			if len(r.Diverged) > 0 {
				w.fail("range %d has two histories", r.Range.ID)
			}
			if r.Leader == p.node.id {
				_ = r.Data.(*storage.Range).EraseSensors(p.ctx, w.clock()-min(w.clock(), 1000), func(encoded []byte) error {
					w.count("reclamations")
					reclamation, err := command.DecodeReclamation(encoded)
					if err != nil {
						return err
					}
					for _, named := range reclamation.Sensors {
						w.reclaimed.Store(string(named.Device)+named.Sensor, true)
					}
					_, _, err = p.host.Write(p.ctx, replica.Proposal{Range: r.Range.ID, Floor: w.clock(), Command: encoded})
					return err
				})
				_ = r.Data.(*storage.Range).EraseTexts(p.ctx, w.clock()-min(w.clock(), 1000), func(encoded []byte) error {
					w.count("redactions")
					_, _, err := p.host.Write(p.ctx, replica.Proposal{Range: r.Range.ID, Floor: w.clock(), Command: encoded})
					return err
				})
			}
			if _, described := w.leaderOf(r.Range.Span.Start); r.Leader == 0 && described != nil {
				p.host.Observe(described)
			}
		}
	}
}

// tidy forgets expired sensors, and writes and drops a table that nobody reads.
func (w *world) tidy() {
	device, scratch := pick(w.devices...), catalog.TableID(100+w.clock()/2000)
	if _, described := w.leaderOf(device); described != nil && w.freed() != 0 {
		w.try(device, 0, (&command.Change{Kind: command.ForgetSensors, Table: pick(numbers, texts), Span: described.Span, Before: w.freed()}).Encode(nil))
	}
	readings := make([]backend.Reading, 500)
	for i := range readings {
		readings[i] = backend.Reading{Table: scratch, Device: device, Sensor: "x", Time: w.dataTime() + int64(i)*hour/100}
	}
	w.try(device, 0, command.EncodeReadings(nil, readings))
	// New neighbours split the device's group, and are erased once their table has gone.
	plant, line, name := device.Names()
	for i := range readings[:100] {
		readings[i].Device, readings[i].Sensor = keys.Device(plant, line, fmt.Sprintf("%s-%d-%03d", name, scratch, i)), fmt.Sprint(rand.IntN(50))
	}
	w.try(readings[0].Device, 0, command.EncodeReadings(nil, readings[:100]))
	w.try(pick(w.devices...), 0, (&command.Change{Kind: command.DropTable, Table: scratch - pick[catalog.TableID](1, 2)}).Encode(nil))
}

func (w *world) change(key keys.Key, change replica.Change) {
	p, described := w.leaderOf(key)
	if p == nil {
		return
	}
	// A change that takes longer goes on by itself, and the next one overlaps it.
	ctx, cancel := context.WithTimeout(p.ctx, upTo(time.Second))
	defer cancel()
	err := p.host.Change(ctx, described.ID, change)
	if _, refused := errors.AsType[*replica.Refusal](err); !refused {
		w.note("%T%+v of range %d %s: %v", change, change, described.ID, described.Span, err)
	}
	if err == nil {
		w.count(fmt.Sprintf("%T", change))
	}
}

func (w *world) reshape() {
	device := pick(w.devices...)
	_, described := w.leaderOf(device)
	if described == nil {
		return
	}
	member, other := pick(described.Replicas...), pick(w.nodes...).id
	switch roll := rand.IntN(16); {
	case roll < 2:
		w.change(device, replica.Split{Cuts: []replica.Cut{{Key: pick(device, device.Next()), ID: topology.RangeID(w.lastRange.Add(1))}}})
	case roll < 5:
		w.change(device, replica.Move{From: member.Node, To: other})
	case roll < 6:
		w.change(device, replica.TransferLeader{To: other})
	case roll < 7 && len(described.Replicas) > 2 && !w.nodes[1].fragile:
		w.change(device, replica.Remove{Node: member.Node, Generation: described.Generation})
		w.change(device, replica.AddVoter{Node: member.Node})
	default:
		w.change(device, w.towardMerge(described))
	}
}

func onlyVoters(r *topology.Range) bool {
	return !slices.ContainsFunc(r.Replicas, func(m topology.Replica) bool { return m.Role != topology.Voter })
}

// towardMerge gives a range three voters, on the nodes of its right neighbour's.
func (w *world) towardMerge(described *topology.Range) replica.Change {
	switch count := len(described.Replicas); {
	case count < 3:
		return replica.AddVoter{Node: pick(w.nodes...).id}
	case count > 3 && onlyVoters(described):
		return replica.Remove{Node: pick(described.Replicas...).Node, Generation: described.Generation}
	}
	if _, right := w.leaderOf(described.Span.End); right != nil {
		absentFrom := func(r *topology.Range) func(topology.Replica) bool {
			return func(m topology.Replica) bool { _, has := r.ReplicaOn(m.Node); return !has }
		}
		if from, to := slices.IndexFunc(described.Replicas, absentFrom(right)), slices.IndexFunc(right.Replicas, absentFrom(described)); min(from, to) >= 0 {
			return replica.Move{From: described.Replicas[from].Node, To: right.Replicas[to].Node}
		}
	}
	return replica.Merge{}
}

func (w *world) restart(powerCut bool, pause time.Duration, nodes ...*node) {
	var stopping sync.WaitGroup
	for _, n := range nodes {
		n.mu.Lock()
		defer n.mu.Unlock()
	}
	for _, n := range nodes {
		w.note("node %d stops, by a power cut: %t", n.id, powerCut)
		w.count(fmt.Sprint("stops with power cut ", powerCut))
		stopping.Go(func() {
			n.stop(powerCut)
			time.Sleep(pause)
			n.start(false, w.sweep)
			w.note("node %d has started", n.id)
		})
	}
	stopping.Wait()
}

// loseDisk always hits the same node, so no range ever loses more than one disk.
func (w *world) loseDisk(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if rand.IntN(2) == 0 {
		n.backup = n.disk.CrashClone(vfs.CrashCloneCfg{})
		return
	}
	n.stop(true)
	n.forget()
	n.start(false, w.sweep)
	w.count("lost disks")
}

// rollBackMachine puts all of a node's disk back, in files that look the same. For a while it then hears only from one that has missed the same time.
func (w *world) rollBackMachine(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	behind := pick(slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other == n })...)
	behind.isolated.Store(true)
	image := n.disk.CrashClone(vfs.CrashCloneCfg{})
	time.Sleep(upTo(1500 * time.Millisecond))
	n.stop(true)
	w.note("node %d is rolled back, and hears only from node %d", n.id, behind.id)
	for _, other := range w.nodes {
		other.isolated.Store(other != n && other != behind)
	}
	n.disk = image
	n.start(false, w.sweep)
	time.Sleep(time.Second + upTo(time.Second))
	for _, other := range w.nodes {
		other.isolated.Store(false)
	}
	w.count("rolled-back machines")
}

// fault returns once it has ended.
func (w *world) fault() {
	n, length := pick(w.nodes...), upTo(pick(100*time.Millisecond, 2500*time.Millisecond))
	slow := func(what string, delay *atomic.Int64, most time.Duration) {
		w.note("node %d has a slow %s for %v", n.id, what, length)
		delay.Store(int64(most))
		time.Sleep(length)
		if rand.IntN(2) == 0 {
			// A cut finds the most work undone now.
			time.AfterFunc(5*time.Millisecond, func() { delay.Store(0) })
			w.restart(true, 0, n)
		}
		delay.Store(0)
	}
	switch rand.IntN(12) {
	case 0, 1:
		w.restart(true, length, n)
	case 2:
		w.restart(false, length, n)
	case 3:
		w.restart(true, 0, w.nodes...)
	case 4, 5:
		w.note("node %d is cut off for %v", n.id, length)
		n.isolated.Store(true)
		time.Sleep(length)
		n.isolated.Store(false)
	case 6:
		slow("log", &n.logDelay, 400*time.Millisecond)
	case 7, 8:
		slow("store", &n.storeDelay, 800*time.Millisecond)
	case 9, 10:
		slow("bulk lane", &n.bulkDelay, 300*time.Millisecond)
	default:
		n.mu.Lock()
		w.note("node %d has a full disk", n.id)
		n.full.Store(true)
		time.Sleep(upTo(300 * time.Millisecond))
		n.mu.Unlock()
		w.restart(rand.IntN(3) == 0, 0, n)
	}
}
