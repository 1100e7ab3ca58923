package node

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/network/transport"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/router/rangeload"
	"shoal/internal/storage"
	"shoal/internal/system/cpu"
	"shoal/internal/system/durable"
	"shoal/internal/system/memory"
	"shoal/internal/values/topology"
)

// followKind is the transport's kind for the frames of read replicas.
const followKind = transport.ReplicaKinds + 1

func (n *Node) startReadReplicas(meter *rangeload.Meter) error {
	copies := &copyStore{diskFull: n.config.reserve.Full, options: storage.Options{Segments: n.segments, Unfinalized: n.isUnfinalized, FS: n.folder.fs, Dir: n.folder.path(copiesName), Logger: n.log, CPU: n.config.scheduler, Memory: n.config.memory, Volatile: true}}
	if err := copies.clear(); err != nil {
		return err
	}
	n.closers = append(n.closers, func() error {
		copies.Reset()
		return copies.clear()
	})
	loop := replica.NewLoop()
	n.onClose(loop.Close)
	tuning := readreplica.DefaultTuning()
	tuning.MaxBytes = n.config.memory.Share(copiesPercent, tuning.MaxBytes)
	tuning.StandingRest = max(1/(loadingShare*float64(cpu.Cores()))-1, 0)
	n.readReplicas = readreplica.New(readreplica.Config{
		Node: n.ID(), Replicas: n.host, Store: copies, ReadLoad: meter.RangeLoad, Distance: n.distance,
		Backlog:   func() time.Duration { return n.router.Backlog() },
		Crowded:   func() bool { return n.config.memory.Pressure() >= memory.Crowded },
		Scheduler: loop, Network: replicaNetwork{lanes{n.transport, followKind}}, Seed: rand.Uint64(), Logger: n.log, Tuning: tuning,
	})
	n.onClose(func() {
		stopped := make(chan struct{})
		n.readReplicas.Stop(func() { close(stopped) })
		<-stopped
	})
	n.transport.Handle(followKind, func(m transport.Message) { n.readReplicas.Receive(m.From, m.Payload) })
	n.transport.OnDisconnect(n.readReplicas.Disconnected)
	return nil
}

// distance ranks a node as a source of data for another. A slow machine is worse than another zone.
func (n *Node) distance(asker, source topology.NodeID) int {
	switch _, slow := slices.BinarySearch(n.gossip.Slow(), source); {
	case slow:
		return 2
	case !n.sameZone(asker, source):
		return 1
	}
	return 0
}

func (n *Node) sameZone(a, b topology.NodeID) bool {
	view := n.meta.View()
	first, _ := view.Node(a)
	second, _ := view.Node(b)
	return first.Zone == second.Zone
}

// loadingShare is the part of a node's cores that may go to loading standing copies.
const loadingShare = 0.2

// copiesPercent is the share of a node's memory that the snapshots of its copies may take.
const copiesPercent = 10

// copyStore implements readreplica.Store. It opens its store for the first copy, since most nodes of a
// large cluster never have one.
type copyStore struct {
	options storage.Options
	store   *storage.Store
	// diskFull ends the copies, which would otherwise grow into the reserve that the replicas need.
	diskFull func() bool
}

func (c *copyStore) clear() error { return durable.DiscardFolder(c.options.FS, c.options.Dir) }

func (c *copyStore) Reset() {
	if c.store != nil {
		// Nothing in it is needed again, whatever state it was left in.
		_ = c.store.Close()
		_ = c.clear() // The next import tries again.
		c.store = nil
	}
}

func (c *copyStore) Import(described *topology.Range) (_ statemachine.Import, err error) {
	if c.store == nil {
		if err := c.clear(); err != nil {
			return nil, err
		}
		if c.store, err = storage.Open(c.options); err != nil {
			return nil, err
		}
	}
	return c.store.Import(described.ID, described.Span), nil
}

func (c *copyStore) Err() error {
	switch {
	case c.diskFull():
		return syscall.ENOSPC
	case c.store == nil:
		return nil
	}
	return c.store.Err()
}

func (*copyStore) Size(data statemachine.Range) (snapshotBytes, diskBytes int64) {
	return data.(*storage.Range).SizeByPlace()
}

func (*copyStore) Sensors(data statemachine.Range) int64 { return data.(*storage.Range).Size().Sensors }
