package sim

import (
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

func (s *server) openReadReplicas() {
	receive := func(to *server, from topology.NodeID, frame []byte) {
		to.readReplicaFrames++
		if from%3 != to.node.id%3 {
			to.farFrames++
		}
		to.readReplicas.Receive(from, frame)
	}
	s.readReplicas = readreplica.New(readreplica.Config{
		Node: s.node.id, Replicas: s.host, Store: copyStore{&store{server: s, scratch: newDisk()}},
		ReadLoad: func(topology.RangeID) float64 { return 0 },
		Backlog: func() time.Duration {
			if s.cluster.setup.hotSpots && s.chance(0.2) {
				return time.Second
			}
			return s.router.Backlog()
		},
		Distance:  s.cluster.setup.distance,
		Crowded:   func() bool { return false },
		Scheduler: steps{s}, Network: replicaPort{port{from: s, receive: receive}},
		Seed: s.random.Uint64(), Logger: s.logger(), Tuning: s.cluster.setup.following,
	})
}

// copyStore is a readreplica.Store.
type copyStore struct{ store *store }

func (c copyStore) Import(described *topology.Range) (statemachine.Import, error) {
	return c.store.Import(described.ID, described.Span), nil
}

func (copyStore) Err() error                             { return nil }
func (copyStore) Reset()                                 {}
func (copyStore) Sensors(statemachine.Range) int64       { return 1 }
func (copyStore) Size(statemachine.Range) (int64, int64) { return 1, 0 }

func drawFollowing(w *world) readreplica.Tuning {
	const ms = time.Millisecond
	tuning := readreplica.DefaultTuning()
	tuning.FanOut, tuning.CoolAfter, tuning.KeepEntries = pick(w, 1, 1, 2), pick(w, 1500*ms, 10*time.Second), pick(w, 20*ms, 2*time.Second)
	return tuning
}

// heat plays a crowd of readers of one range, far more than the record could hold. The range
// closes ahead, and most nodes come to follow it.
func (c *simulation) heat() {
	const reads = 300
	described := pick(c.world, c.ranges()...).Range
	for _, s := range c.servers() {
		s.host.AddDemand(described.ID, replica.Demand{Reads: reads})
		s.After(c.between(0, 300*time.Millisecond), func() {
			for range reads {
				s.readReplicas.Asked(described)
			}
		})
	}
}

func drawLead(w *world) time.Duration {
	const ms = time.Millisecond
	return pick(w, 0, 20*ms, 75*ms, 75*ms, 250*ms)
}

// countFollowing adds what a server's read replicas have done to the report, once it has ended.
func (c *simulation) countFollowing(s *server) {
	if s.readReplicas != nil {
		stats := s.readReplicas.Stats()
		c.report.Postponements += int(s.host.Postponements())
		c.report.Copies += int(stats.Snapshots)
		c.report.FeederSwitches += int(stats.Switches)
	}
}
