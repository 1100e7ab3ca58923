package sim

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/router/directory"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// scene is a cluster with the default settings, for a script that aims at one thing.
// Its times are simulated, so limits on them hold on any machine.
type scene struct {
	*simulation
	t testing.TB
}

// stage runs script as a client, and then audits the cluster as Run does.
func stage(t *testing.T, nodes int, script func(*scene), adjust ...func(*setup)) {
	t.Helper()
	stageFrom(t, *firstSeed, nodes, script, adjust...)
}

func stageFrom(t testing.TB, seed uint64, nodes int, script func(*scene), adjust ...func(*setup)) {
	t.Helper()
	var trace io.Writer
	if *narrate {
		trace = os.Stdout
	}
	s := &scene{newSimulation(seed, trace), t}
	s.setup = setup{nodes: nodes, keepers: min(nodes-1+nodes%2, 5), settings: replica.DefaultSettings(), length: time.Minute}
	for _, change := range adjust {
		change(&s.setup)
	}
	if err := s.play(func() { script(s); s.windDown() }); err != nil {
		t.Fatal(err)
	}
}

func (s *scene) rangeOf(device int) directory.Entry {
	entry, _ := s.published.Lookup(deviceKey(device))
	return entry
}

// insist repeats a change of a device's range until done says that it is not needed.
func (s *scene) insist(device int, done func(*topology.Range) bool, change func(*topology.Range) replica.Change) {
	for entry := s.rangeOf(device); !done(entry.Range); entry = s.rangeOf(device) {
		s.change(entry, change(entry.Range), time.Second)
		s.clients.sleep(20 * time.Millisecond)
	}
}

// splitAt starts a range at each of the devices.
func (s *scene) splitAt(devices ...int) {
	for _, device := range devices {
		s.insist(device, func(r *topology.Range) bool { return r.Span.Start == deviceKey(device) },
			func(*topology.Range) replica.Change { return s.cutsAt(deviceKey(device)) })
	}
}

// place puts the voters of a device's range on the given nodes, and makes the first lead.
func (s *scene) place(device int, voters ...topology.NodeID) {
	for _, wanted := range voters {
		s.insist(device, func(r *topology.Range) bool {
			return len(r.Replicas) == voterCount && slices.Contains(nodesOf(r, true), wanted)
		}, func(r *topology.Range) replica.Change {
			held := nodesOf(r, true)
			return replica.Move{From: held[slices.IndexFunc(held, func(id topology.NodeID) bool { return !slices.Contains(voters, id) })], To: wanted}
		})
	}
	s.insist(device, func(*topology.Range) bool { return s.rangeOf(device).Leader() == voters[0] },
		func(*topology.Range) replica.Change { return replica.TransferLeader{To: voters[0]} })
}

// query reads the devices from first to last, both included, through a node.
func (s *scene) query(through topology.NodeID, first, last int) (backend.ReadStats, error) {
	server := s.node(through).server
	op, snapshot, err := s.takeSnapshot(server)
	if err != nil {
		return backend.ReadStats{}, err
	}
	span := keys.Span{Start: deviceKey(first), End: deviceKey(last).Next()}
	return s.read(server, op, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{span}}, question{rows: true, page: deviceCount})
}

// write saves new readings of some devices through a node.
func (s *scene) write(through topology.NodeID, devices ...int) error {
	ops, readings := s.newRequest(devices)
	_, err := s.writeReadings(s.node(through).server, ops, readings)
	return err
}

// bulkLoad is write by a stream, as COPY uses.
func (s *scene) bulkLoad(through topology.NodeID, device int) error {
	ops, readings := s.newRequest([]int{device})
	err := s.call(s.node(through).server, func(ctx context.Context, r *router.Router) error {
		stream := r.StreamReadings(backend.WriteOptions{})
		_, err := stream.Write(ctx, readings)
		return errors.Join(err, stream.Finish(ctx))
	})
	s.conclude(ops[0], s.judge(err))
	return err
}

// delayReaders slows the disks of a device's voters, and makes its readers wait for them. It logs a
// command that changes nothing, and that no mark may pass.
func (s *scene) delayReaders(device int, delay time.Duration) {
	entry := s.rangeOf(device)
	for _, id := range nodesOf(entry.Range, true) {
		s.node(id).diskDelay = delay
	}
	idle := command.Change{Kind: command.Release, Request: command.Request{Anchor: deviceKey(device)}}
	s.node(entry.Leader()).server.host.Propose(replica.Proposal{Range: entry.Range.ID, Command: idle.Encode(nil), Urgent: true}, func(topology.Stamp, []byte, error) {})
}

// traffic is an open stream of requests.
type traffic struct {
	latencies []time.Duration
	stopped   bool
	running   int
}

// startLoad runs request at random, every interval on average, however long each takes.
func (s *scene) startLoad(interval time.Duration, request func() error) *traffic {
	l := &traffic{}
	var next func()
	next = func() {
		if l.stopped {
			return
		}
		s.after(s.between(0, 2*interval), next)
		l.running++
		s.clients.Go(func() {
			began := s.now
			if err := request(); err != nil {
				s.failf("a request that began at %v failed: %v", began, err)
			}
			l.latencies, l.running = append(l.latencies, s.now-began), l.running-1
		})
	}
	next()
	return l
}

// stop waits for the load's last requests, and returns the given quantile of all latencies.
func (s *scene) stop(l *traffic, quantile float64) time.Duration {
	for l.stopped = true; l.running > 0; {
		s.clients.sleep(time.Millisecond)
	}
	slices.Sort(l.latencies)
	return l.latencies[int(quantile*float64(len(l.latencies)-1))]
}

// others returns the nodes but one.
func (s *scene) others(but topology.NodeID) (ids []topology.NodeID) {
	for _, n := range s.nodes {
		if n.id != but {
			ids = append(ids, n.id)
		}
	}
	return ids
}
