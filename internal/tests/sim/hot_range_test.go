package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// hotRange is the main job in small. Device 1 is read a lot, through the nodes from 4 up, and its voters are on nodes 1 to 3.
type hotRange struct {
	*scene
	reads, posts, changes, served *traffic
}

// climate is what a hotRange's machines are like.
type climate struct {
	nodes int
	tempo clock.Tempo
	// networkDelay is each node's half of a hop.
	networkDelay time.Duration
	// Each of the held nodes stands still for shortest to longest at a time, with a mean of between in between.
	held                       []topology.NodeID
	shortest, longest, between time.Duration
	// changes is how many come in a second. An eighth are to one device, and wait for each other.
	changes int
	// fault, if set, comes before the measuring.
	fault func(*hotRange)
}

// hold has a node stand still now and then, as on a machine whose host withholds the CPU.
func (s *scene) hold(id topology.NodeID, in climate) {
	s.keepDoing(in.between, func() {
		held := s.node(id).server
		held.paused = true
		s.clients.sleep(s.between(in.shortest, in.longest))
		held.resume()
	})
}

// stallDisksNowAndThen has one disk under all nodes, which takes up to 30 ms for a sync every few seconds.
func stallDisksNowAndThen(h *hotRange) {
	h.keepDoing(3*time.Second, func() { h.stalledUntil = h.now + h.between(5*time.Millisecond, 30*time.Millisecond) })
}

func (h *hotRange) patiently(body func(context.Context, *router.Router) error) error {
	through := h.node(topology.NodeID(4 + h.random.IntN(len(h.nodes)-3)))
	return h.call(through.server, func(ctx context.Context, r *router.Router) error { return body(wait.Patiently(ctx), r) })
}

// look reads a device, and leaves no record.
func look(ctx context.Context, r *router.Router, device int) (backend.Snapshot, error) {
	snapshot, err := r.Snapshot(ctx)
	if err == nil {
		read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(device))}, Fragment: question{page: deviceCount}.encode()}
		_, err = r.Read(ctx, read, func([]byte) error { return nil })
	}
	return snapshot, err
}

func (h *hotRange) readOf(device int) func() error {
	return func() error {
		return h.patiently(func(ctx context.Context, r *router.Router) error {
			_, err := look(ctx, r, device)
			return err
		})
	}
}

func (h *hotRange) postTo(device int) func() error {
	return func() error {
		ops, readings := h.newRequest([]int{device})
		_, err := h.writeReadings(h.node(topology.NodeID(4+h.random.IntN(len(h.nodes)-3))).server, ops, readings)
		return err
	}
}

// change takes the steps of an UPDATE of a row. It expects a value that the row does not have, so that nothing piles up in the model.
func (h *hotRange) change(device int) error {
	return h.patiently(func(ctx context.Context, r *router.Router) error {
		snapshot, err := look(ctx, r, 1)
		if err != nil {
			return err
		}
		backend.TimesheetOf(ctx).Snapshot.Store(&snapshot)
		// The model goes by a name's last digit.
		key := keys.Device("p", "l", fmt.Sprintf("d1-%d-1", device))
		_, err = r.Save(ctx, []backend.Mutation{{Table: listTable, Device: key, RowKey: "absent", Old: listRow([]int{1})}}, backend.Author{})
		if conflict, lost := errors.AsType[*backend.ConflictError](err); lost {
			return r.AwaitVisible(ctx, conflict.Stamp)
		}
		return err
	})
}

func (h *hotRange) startChanges(perSecond int) {
	var arrived, ended int
	h.served = &traffic{}
	h.changes = h.startLoad(time.Second/time.Duration(perSecond), func() error {
		if !h.chance(1.0 / 8) {
			return h.change(1 + h.random.IntN(1000))
		}
		turn := arrived
		for arrived++; ended < turn; {
			h.clients.sleep(time.Duration(turn-ended) * 100 * time.Microsecond)
		}
		began := h.now
		err := h.change(0)
		ended, h.served.latencies = ended+1, append(h.served.latencies, h.now-began)
		return err
	})
}

// stageHotRange runs script once the range's lead has settled.
func stageHotRange(t testing.TB, seed uint64, in climate, script func(*hotRange)) {
	stageFrom(t, seed, in.nodes, func(s *scene) {
		s.splitAt(5, 7)
		s.place(1, 1, 2, 3)
		s.place(5, 4, 5, 6)
		s.place(7, 5, 6, 4)
		for _, n := range s.nodes {
			n.networkDelay, n.diskDelay = in.networkDelay, 700*time.Microsecond
			n.server.clock.SetTempo(in.tempo)
		}
		h := &hotRange{scene: s}
		others := []*traffic{s.startLoad(5*time.Millisecond, h.readOf(5)), s.startLoad(5*time.Millisecond, h.readOf(7))}
		h.reads = s.startLoad(time.Second/time.Duration(300*in.nodes), h.readOf(1))
		s.clients.sleep(time.Second)
		h.posts = &traffic{}
		for device := 2; device <= 4; device++ {
			s.keepDoing(100*time.Millisecond, func() {
				began := s.now
				s.expect("a post", h.postTo(device))
				h.posts.latencies = append(h.posts.latencies, s.now-began)
			})
		}
		h.startChanges(in.changes)
		for _, id := range in.held {
			s.hold(id, in)
		}
		if in.fault != nil {
			in.fault(h)
		}
		s.clients.sleep(3 * time.Second)
		for _, l := range []*traffic{h.reads, h.posts, h.changes, h.served} {
			l.latencies = nil
		}
		script(h)
		for _, l := range append(others, h.reads, h.changes) {
			l.stopped = true
		}
		for _, l := range append(others, h.reads, h.changes) {
			s.stop(l, 1)
		}
	}, func(s *setup) {
		s.following, s.tuning, s.patientPosts, s.length = readreplica.DefaultTuning(), replica.DefaultTuning(), 1, 5*time.Minute
	})
}

func TestChangesOfOneDeviceThroughPatientConnectionsDoNotWaitForBeats(t *testing.T) {
	slowestPost := func(changes int) (longest time.Duration) {
		stageHotRange(t, *firstSeed, climate{nodes: 6, tempo: clock.Brisk, changes: changes}, func(h *hotRange) {
			h.clients.sleep(time.Second)
			longest = slices.Max(h.posts.latencies)
		})
		return longest
	}
	if few, many := slowestPost(100), slowestPost(450); many > few*3/4 {
		t.Errorf("a write took up to %v beside few changes, and %v beside many", few, many)
	}
}

// BenchmarkHotRange reports simulated milliseconds, which are the same on any machine.
func BenchmarkHotRange(b *testing.B) {
	const ms, apart = time.Millisecond, 550 * time.Microsecond
	all, voters := []topology.NodeID{1, 2, 3, 4, 5, 6}, []topology.NodeID{1, 2, 3}
	for _, run := range []struct {
		name string
		climate
	}{
		{"OneMachine/Calm", climate{nodes: 6, tempo: clock.Brisk, changes: 100}},
		{"OneMachine/Changes", climate{nodes: 6, tempo: clock.Brisk, changes: 450}},
		{"OneMachine/ChangesAndHiccups", climate{nodes: 6, tempo: clock.Brisk, changes: 450, held: all, shortest: 2 * ms, longest: 12 * ms, between: time.Second}},
		{"OneMachine/ChangesAndStalls", climate{nodes: 6, tempo: clock.Brisk, changes: 450, held: voters, shortest: 20 * ms, longest: 40 * ms, between: 8 * time.Second}},
		{"OneMachine/ChangesAndSlowSyncs", climate{nodes: 6, tempo: clock.Brisk, changes: 450, fault: stallDisksNowAndThen}},
		{"OneMachine/SlowDisk", climate{nodes: 6, tempo: clock.Brisk, changes: 100, fault: func(h *hotRange) { h.node(3).diskDelay = 20 * ms }}},
		{"Apart/Calm", climate{nodes: 12, networkDelay: apart, changes: 100}},
		{"Apart/VoterAway", climate{nodes: 12, networkDelay: apart, changes: 100, fault: func(h *hotRange) { h.node(3).networkDelay = time.Second }}},
		{"Apart/Voter25", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters[2:], shortest: 25 * ms, longest: 25 * ms, between: 75 * ms}},
		{"Apart/Voter200", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters[2:], shortest: 25 * ms, longest: 200 * ms, between: 300 * ms}},
		{"Apart/Leader25", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters[:1], shortest: 25 * ms, longest: 25 * ms, between: 75 * ms}},
		{"Apart/Leader200", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters[:1], shortest: 25 * ms, longest: 200 * ms, between: 300 * ms}},
		{"Apart/Two200", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters[:2], shortest: 25 * ms, longest: 200 * ms, between: 300 * ms}},
		{"Apart/Followers200", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters[1:], shortest: 25 * ms, longest: 200 * ms, between: 300 * ms}},
		{"Apart/Seldom200", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters, shortest: 25 * ms, longest: 200 * ms, between: 4 * time.Second}},
		{"Apart/All25", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters, shortest: 25 * ms, longest: 25 * ms, between: 150 * ms}},
		{"Apart/All200", climate{nodes: 12, networkDelay: apart, changes: 100, held: voters, shortest: 25 * ms, longest: 200 * ms, between: time.Second}},
	} {
		b.Run(run.name, func(b *testing.B) { measureHotRange(b, run.climate) })
	}
}

func measureHotRange(b *testing.B, in climate) {
	const seeds, length = 10, 15 * time.Second
	var reads, posts, changes, served []time.Duration
	var frames int
	for seed := range uint64(seeds) {
		stageHotRange(b, *firstSeed+seed, in, func(h *hotRange) {
			before := h.replicaFrames
			h.clients.sleep(length)
			frames += h.replicaFrames - before
			reads, posts = append(reads, h.reads.latencies...), append(posts, h.posts.latencies...)
			changes, served = append(changes, h.changes.latencies...), append(served, h.served.latencies...)
			for _, n := range h.nodes {
				n.networkDelay = in.networkDelay
			}
		})
	}
	report := func(unit string, all []time.Duration, quantile float64) {
		slices.Sort(all)
		b.ReportMetric(all[int(quantile*float64(len(all)-1))].Seconds()*1000, unit)
	}
	report("read-p50", reads, 0.5)
	report("read-p99", reads, 0.99)
	report("read-p99.9", reads, 0.999)
	quick, _ := slices.BinarySearch(reads, 40*time.Millisecond)
	b.ReportMetric(100*float64(len(reads)-quick)/float64(len(reads)), "%reads-over-40")
	report("post-p50", posts, 0.5)
	report("post-p99", posts, 0.99)
	report("change-p50", changes, 0.5)
	report("change-p99", changes, 0.99)
	report("busiest-p50", served, 0.5)
	b.ReportMetric(float64(frames)/seeds/length.Seconds(), "frames/s")
	b.ReportMetric(0, "ns/op")
}
