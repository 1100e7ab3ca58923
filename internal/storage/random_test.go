package storage

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

var seeds = flag.Int("seeds", 8, "how many random histories to compare with the model")

// TestRandomHistories demands that answers never depend on folds, saves, splits, merges,
// crashes or snapshots. Two replicas run one log, and each saves, forgets, crashes and
// takes snapshots from the other at moments of its own.
func TestRandomHistories(t *testing.T) { runHistories(t, (*world).step) }

// TestRandomHistoriesWithExpiry adds a cutoff that rises, and the freeing of what is behind it.
func TestRandomHistoriesWithExpiry(t *testing.T) {
	runHistories(t, func(w *world) {
		w.step()
		if w.random.IntN(10) == 0 {
			w.expire()
		}
	})
}

// TestRandomHistoriesWithManySaves keeps the groups as they are for long, so that checkpoints rest on many increments.
func TestRandomHistoriesWithManySaves(t *testing.T) {
	runHistories(t, func(w *world) {
		n := pick(w.random, w.nodes)
		r := pick(w.random, n.ranges)
		w.appendSteadily(r.span)
		r.Forget(w.stamp - min(w.stamp, topology.Stamp(w.random.IntN(30))))
		switch roll := w.random.IntN(100); {
		case roll < 50:
			check(w.t, await(func(done func(error)) { r.Save(w.state(), done) }))
		case roll < 80:
			r.Save(w.state(), ignore)
		case roll < 85:
			w.crash(n)
			for _, r := range n.ranges {
				w.verify(w.openSome(r))
				if hole := findHole(r); hole != nil {
					w.t.Fatalf("archived blocks of %v are missing", hole.span)
				}
			}
		case roll < 95:
			w.step()
		}
	})
}

// appendSteadily adds a few readings to most sensors of the first devices.
func (w *world) appendSteadily(span keys.Span) {
	var readings []backend.Reading
	for _, device := range slices.Sorted(slices.Values(w.devices[:9])) {
		for _, sensor := range []string{"a", "c"} {
			time := epoch
			if all := w.model.readings[sensorID{readingsTable, device, sensor}]; len(all) > 0 {
				time = all[len(all)-1].time
			}
			for n := w.random.IntN(8); n > 0 && span.Contains(device); n-- {
				time += 4780000 + w.random.Int64N(40)*1000
				readings = append(readings, backend.Reading{Table: readingsTable, Device: device, Sensor: sensor, Time: time, Value: float64(w.random.IntN(2000)) / 1000})
			}
		}
	}
	// Some groups get a later table first.
	if len(w.log) < 2 && len(readings) > 0 {
		other := readings[0]
		other.Table += 7
		w.propose(entry{stamp: w.stamp + 1, key: span.Start, command: command.EncodeReadings(nil, []backend.Reading{other})})
	}
	w.append(span, readings)
}

// runHistories runs each seed twice: with history in Pebble, and with seals that move it to segments. Half also run as a new cluster, which has only segments.
func runHistories(t *testing.T, step func(*world)) {
	for run := range uint64(tier.Seeds(3 * *seeds)) {
		seed, seals, isNew := run/3, run%3 > 0, run%3 == 2
		if isNew && 2*seed >= uint64(*seeds) {
			continue
		}
		t.Run(fmt.Sprint(seed, [...]string{"", "-sealed", "-new"}[run%3]), func(t *testing.T) {
			t.Parallel()
			w := startWorld(t, seed, isNew)
			defer w.close()
			for i := range 300 {
				if step(w); seals && uint64(i) >= seed%3*60 {
					w.sealingStep()
				}
			}
			for _, n := range w.nodes {
				w.crash(n)
				for _, r := range n.ranges {
					w.verify(must(r.Open(Read{Span: r.span, Stamp: w.stamp, Known: w.known})))
				}
			}
			if seals && w.sealing.done[command.Seal] == 0 {
				t.Error("nothing was sealed")
			}
		})
	}
}

// entry is one step of the log: a command for the range that holds a key, or new parts
// in place of the ranges that they overlap.
type entry struct {
	stamp   topology.Stamp
	key     keys.Key
	command []byte
	parts   []statemachine.Part
}

type node struct {
	fs     *vfs.MemFS
	store  *Store
	ranges []*Range
	// held are views that stay open while the log goes on.
	held []*View
}

type world struct {
	unfinalized atomic.Bool
	t           *testing.T
	random      *rand.Rand
	model       *model
	nodes       []*node
	log         []entry
	stamp       topology.Stamp
	cutoff      int64
	lastID      topology.RangeID
	devices     []keys.Key
	// prepared holds the transactions whose intents remain, and known their decisions.
	prepared []command.Change
	known    map[command.RequestID]command.Decision
	// corrections holds the entries that may be repeated. Views below purged may be refused.
	corrections []entry
	purged      topology.Stamp
	// rejectedBefore is the cutoff of rejected readings.
	rejectedBefore int64
	sealing        sealingWorld
	digests        map[scan.Digest]segment.Digest
	// isNew says that the ranges never had history in Pebble.
	isNew bool
}

func newWorld(t *testing.T, seed uint64) *world { return startWorld(t, seed, false) }

func startWorld(t *testing.T, seed uint64, isNew bool) *world {
	w := &world{t: t, isNew: isNew, random: rand.New(rand.NewPCG(seed, 0)), model: newModel(), stamp: 1, cutoff: math.MinInt64, lastID: 1}
	w.digests = map[scan.Digest]segment.Digest{}
	w.known = map[command.RequestID]command.Decision{}
	for line, count := range []int{1, 3, 5 + int(seed%2)*300} {
		for device := range count {
			w.devices = append(w.devices, keys.Device("p", fmt.Sprint("l", line), fmt.Sprint("d", device)))
		}
	}
	w.sealing = sealingWorld{folder: must(segment.OpenFolder(vfs.NewMem(), "segments")), done: map[command.Kind]int{}}
	for range 2 {
		n := &node{fs: vfs.NewCrashableMem()}
		n.store = w.open(n.fs)
		check(t, await(func(done func(error)) {
			n.ranges = []*Range{n.store.Create(statemachine.Part{ID: 1, Span: keyspace.Everything, State: w.state()}, done).(*Range)}
		}))
		w.nodes = append(w.nodes, n)
	}
	return w
}

func (w *world) open(fs vfs.FS) *Store {
	return must(Open(Options{FS: fs, Dir: "data", Logger: slog.New(slog.DiscardHandler), Segments: w.sealing.folder, Unmigrated: !w.isNew, Unfinalized: w.unfinalized.Load}))
}

func (w *world) close() {
	for _, n := range w.nodes {
		n.close()
	}
}

func (n *node) close() {
	for _, view := range n.held {
		view.Close()
	}
	_ = n.store.Close()
	n.held = nil
}

// state is the number of entries applied, as a replica would save it.
func (w *world) state() []byte { return binary.AppendUvarint(nil, uint64(len(w.log))) }

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (w *world) step() {
	n := pick(w.random, w.nodes)
	r := pick(w.random, n.ranges)
	switch roll := w.random.IntN(100); {
	case roll < 32:
		w.appendSome(r.span)
	case roll < 40:
		w.advanceTransaction()
	case roll < 58:
		w.commitSome(r.span)
	case roll < 64:
		r.Save(w.state(), ignore)
	case roll < 72:
		r.Forget(w.stamp - min(w.stamp, topology.Stamp(w.random.IntN(30))))
	case roll < 76:
		w.split(r.span)
	case roll < 80:
		w.merge()
	case roll < 82:
		w.crash(n)
	case roll < 85:
		w.snapshot(n, r)
	case roll < 89:
		n.held = append(n.held, w.openSome(r))
	case roll < 93 && len(n.held) > 0:
		view := n.held[0]
		n.held = n.held[1:]
		w.verify(view)
	default:
		w.verify(w.openSome(r))
	}
	// Reading rows after every step keeps the cache full, so that it has to follow changes.
	view := w.openSome(pick(w.random, n.ranges))
	defer view.Close()
	view.Narrow(scan.TableScope{Table: ordersTable})
	check(w.t, w.verifyRows(view))
}

// propose applies an entry on both nodes, and returns the result on which they agree.
func (w *world) propose(e entry) command.Result {
	w.log = append(w.log, e)
	first, second := w.nodes[0].apply(e, w.state()), w.nodes[1].apply(e, w.state())
	if !slices.Equal(first, second) {
		w.t.Fatalf("the replicas answered %v and %v", first, second)
	}
	if e.parts != nil {
		return command.Result{}
	}
	return must(command.DecodeResult(first))
}

func (n *node) find(key keys.Key) int {
	return slices.IndexFunc(n.ranges, func(r *Range) bool { return r.span.Contains(key) })
}

func (n *node) apply(e entry, state []byte) []byte {
	i := n.find(e.key)
	parts := slices.Clone(e.parts)
	for k := range parts {
		parts[k].State = state
	}
	switch len(parts) {
	case 0:
		return n.ranges[i].Apply(e.stamp, e.command)
	case 1:
		n.ranges = slices.Replace(n.ranges, i, i+2, n.ranges[i].Merge(n.ranges[i+1], parts[0], ignore).(*Range))
	default:
		var children []*Range
		for _, child := range n.ranges[i].Split(parts, ignore) {
			children = append(children, child.(*Range))
		}
		n.ranges = slices.Replace(n.ranges, i, i+1, children...)
	}
	return nil
}

func (w *world) someDevices(span keys.Span, most int) (devices []keys.Key) {
	for range 1 + w.random.IntN(most) {
		if device := pick(w.random, w.devices); span.Contains(device) {
			devices = append(devices, device)
		}
	}
	slices.Sort(devices)
	return slices.Compact(devices)
}

func (w *world) appendSome(span keys.Span) {
	var readings []backend.Reading
	for _, device := range w.someDevices(span, len(w.devices)/4+3) {
		for range 1 + w.random.IntN(2) {
			readings = w.appendRun(readings, sensorID{readingsTable, device, pick(w.random, []string{"a", "bb", "c"})})
		}
	}
	w.append(span, readings)
}

func (w *world) append(span keys.Span, readings []backend.Reading) {
	if len(readings) == 0 {
		return
	}
	w.stamp += topology.Stamp(w.random.IntN(2))
	encoded := command.EncodeReadings(nil, readings)
	if len(w.log)%4 != 0 {
		encoded = command.EncodeWrite(nil, command.Terms{Fixed: true}, readings)
	}
	got := w.propose(entry{stamp: w.stamp + 1, key: span.Start, command: encoded})
	if want := w.model.append(w.stamp+1, readings); got.Status != command.Done || !slices.Equal(got.Skipped, want) {
		w.t.Fatalf("append answered %+v, want skipped %v", got, want)
	}
}

// appendRun makes readings of a steady sensor, a fast one, or one with long gaps.
func (w *world) appendRun(readings []backend.Reading, id sensorID) []backend.Reading {
	time, count := epoch, 1+w.random.IntN(3)
	if all := w.model.readings[id]; len(all) > 0 {
		time = all[len(all)-1].time - int64(w.random.IntN(8)/7)*5*second
	}
	if w.random.IntN(len(w.devices)/4+3) == 0 {
		count = w.random.IntN(1500)
	}
	for range count {
		value := float64(w.random.IntN(2000)-500) / 1000
		switch id.sensor {
		case "a":
			time += 4780000 + w.random.Int64N(40)*1000
		case "bb":
			time += 1 + w.random.Int64N(20000)
			value = w.random.NormFloat64()
		default:
			time += second << w.random.IntN(14)
		}
		readings = append(readings, backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: time, Value: value})
	}
	return readings
}

func (w *world) expire() {
	w.cutoff = max(w.cutoff, epoch) + w.random.Int64N(3*second)
	span := w.somePart(pick(w.random, w.nodes[0].ranges).span)
	forget := command.Change{Kind: command.ForgetSensors, Span: span, Before: w.cutoff}
	w.propose(entry{stamp: w.stamp + 1, key: span.Start, command: forget.Encode(nil)})
	w.model.forget(span, w.cutoff)
}

func (w *world) commitSome(span keys.Span) {
	devices := w.someDevices(span, 8)
	if span.Contains(keys.Global) && w.random.IntN(3) == 0 {
		devices = append(devices, keys.Global)
	}
	if len(devices) == 0 {
		return
	}
	w.stamp += topology.Stamp(w.random.IntN(2))
	stamp := w.stamp + 1
	change := command.Change{Kind: command.Commit, Request: command.Request{Anchor: devices[0], Deadline: stamp + 20}}
	binary.BigEndian.PutUint64(change.Request.ID[:], uint64(len(w.log)))
	want := command.Done
	for _, device := range devices {
		m := backend.Mutation{Table: ordersTable, Device: device, RowKey: pick(w.random, []string{"", "\x00", "k", "\xff"})}
		m.Old = w.model.row(idOf(&m), stamp)
		if w.random.IntN(4) > 0 {
			m.New = []types.Value{types.NewInt(int64(len(w.log))), pick(w.random, []types.Value{{}, types.NewText("open")}), types.NewFloat(1)}
			m.New = m.New[:2+w.random.IntN(2)]
		}
		if w.random.IntN(30) == 0 {
			m.Old, want = []types.Value{types.NewInt(-1), {}, {}}, command.Conflicted
		}
		change.Mutations = append(change.Mutations, m)
	}
	if slices.ContainsFunc(change.Mutations, w.locked) {
		want = command.Blocked
	}
	if w.random.IntN(3) == 0 {
		change.Kind = command.Prepare
	}
	for range 1 + w.random.IntN(2) {
		if got := w.propose(entry{stamp: stamp, key: span.Start, command: change.Encode(nil)}); got.Status != want {
			w.t.Fatalf("commit answered %+v, want status %d", got, want)
		}
	}
	switch {
	case want != command.Done:
	case change.Kind == command.Prepare:
		w.prepared, w.known[change.Request.ID] = append(w.prepared, change), command.Decision{}
	default:
		w.model.commit(stamp, change.Mutations)
	}
}

func (w *world) locked(m backend.Mutation) bool {
	return slices.ContainsFunc(w.prepared, func(c command.Change) bool {
		return slices.ContainsFunc(c.Mutations, func(other backend.Mutation) bool { return idOf(&other) == idOf(&m) })
	})
}

// advanceTransaction decides the oldest transaction, as its anchor's range would, or
// resolves its intents if it is decided. So commits land in the past of those ranges.
func (w *world) advanceTransaction() {
	if len(w.prepared) == 0 {
		return
	}
	txn := w.prepared[0]
	w.stamp++
	decision := w.known[txn.Request.ID]
	if decision.Outcome == command.Undecided {
		decision = pick(w.random, []command.Decision{{Outcome: command.Aborted}, {Outcome: command.Committed, Stamp: w.stamp + 1}})
		w.known[txn.Request.ID] = decision
		if decision.Outcome == command.Committed {
			w.model.commit(decision.Stamp, txn.Mutations)
		}
		return
	}
	for _, r := range w.nodes[0].ranges {
		resolve := command.Change{Kind: command.Resolve, Request: txn.Request, Decision: decision, Span: r.span}
		w.propose(entry{stamp: w.stamp + 1, key: r.span.Start, command: resolve.Encode(nil)})
	}
	w.prepared = w.prepared[1:]
	delete(w.known, txn.Request.ID)
}

func (w *world) someBound() keys.Key {
	device := pick(w.random, w.devices)
	plant, line, name := device.Names()
	return pick(w.random, []keys.Key{
		device, device.Next(), keys.Prefix(plant, line).Start, keys.Prefix(plant, line).End,
		keys.Prefix(plant, line, name).End, keys.Global, keys.Global.Next(), keys.FirstDevice,
	})
}

func (w *world) split(span keys.Span) {
	cuts := []keys.Key{span.Start, span.End}
	for range 3 {
		if cut := w.someBound(); span.Contains(cut) {
			cuts = append(cuts, cut)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	if len(cuts) == 2 || len(w.nodes[0].ranges) > 4 {
		return
	}
	parts := make([]statemachine.Part, len(cuts)-1)
	for i := range parts {
		w.lastID++
		parts[i] = statemachine.Part{ID: w.lastID, Span: keys.Span{Start: cuts[i], End: cuts[i+1]}}
	}
	parts[0].ID = w.nodes[0].ranges[w.nodes[0].find(span.Start)].id
	w.propose(entry{key: span.Start, parts: parts})
}

func (w *world) merge() {
	if ranges := w.nodes[0].ranges; len(ranges) > 1 {
		i := w.random.IntN(len(ranges) - 1)
		span := keys.Span{Start: ranges[i].span.Start, End: ranges[i+1].span.End}
		w.propose(entry{key: span.Start, parts: []statemachine.Part{{ID: ranges[i].id, Span: span}}})
	}
}

// crash cuts a node's power, and replays the log from each range's saved state.
func (w *world) crash(n *node) {
	crashed := n.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: w.random.IntN(2) * 50, RNG: rand.New(rand.NewPCG(w.random.Uint64(), 0))})
	n.close()
	n.fs, n.store, n.ranges = crashed, w.open(crashed), nil
	applied := map[*Range]uint64{}
	for _, recovered := range must(n.store.Recover()) {
		n.ranges = append(n.ranges, recovered.Data.(*Range))
		applied[recovered.Data.(*Range)], _ = binary.Uvarint(recovered.State)
	}
	for i, e := range w.log {
		if applied[n.ranges[n.find(e.key)]] <= uint64(i) {
			n.apply(e, binary.AppendUvarint(nil, uint64(i+1)))
		}
	}
}

// snapshot replaces a node's range with the other node's.
func (w *world) snapshot(n *node, r *Range) {
	i := n.find(r.span.Start)
	peer := w.nodes[1-slices.Index(w.nodes, n)].ranges[i]
	staged := stage(w.t, peer.Export(), n.store, r.id, r.span)
	if w.random.IntN(5) == 0 {
		staged.Abort()
		return
	}
	replaces := []statemachine.Range{r}
	if w.random.IntN(2) == 0 {
		r.Drop(ignore)
		replaces = nil
	}
	check(w.t, await(func(done func(error)) { n.ranges[i] = staged.Install(w.state(), replaces, done).(*Range) }))
	pull(w.t, n.ranges[i], peer)
	if !n.ranges[i].OldHistory().Complete() {
		w.t.Fatal("history is incomplete, and nothing is wanted")
	}
}
