package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/router/directory"
	"shoal/internal/router/rangeload"
	"shoal/internal/storage/wal"
	"shoal/internal/system/life"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// node is a machine. It outlives the servers that run on it.
type node struct {
	id   topology.NodeID
	disk *disk
	// shared and memory are lost with the power.
	shared *sharedMemory
	memory *life.Memory
	// lives counts those that have begun. uptimeAhead is how far the last server left the uptime ahead of the world's time.
	lives       uint64
	uptimeAhead time.Duration
	// epoch is the last that a server has reported, and rolledBackIn that of the last rollback.
	epoch, rolledBackIn replica.Epoch
	// server is nil while the node is down. refuses then says whether its peers can tell.
	server  *server
	refuses bool
	// retired nodes have lost their disks for good.
	retired                 bool
	networkDelay, diskDelay time.Duration
	// bulkDelay is how long the router's large messages queue.
	bulkDelay time.Duration
	// damaged makes every scan fail.
	damaged bool
	// silentFor, unless it is 0, is how long a scan waits for history before it fails.
	silentFor time.Duration
	// scanDelay is how long a scan works on each device.
	scanDelay  time.Duration
	wallOffset time.Duration
	// busyUntil is when each core ends the scans that it has been given.
	busyUntil [cores]time.Duration
	scans     int
}

// cores is how many each node has.
const cores = 4

// occupyCore gives a scan to the core that is free first, and returns how long from now it ends.
// So a scheduler gains nothing by running more scans than there are cores.
func (n *node) occupyCore(now, work time.Duration) time.Duration {
	n.scans++
	first := slices.Index(n.busyUntil[:], slices.Min(n.busyUntil[:]))
	n.busyUntil[first] = max(n.busyUntil[first], now) + work
	return n.busyUntil[first] - now
}

// disk is everything that survives a crash.
type disk struct {
	log         *vfs.MemFS
	clockRecord []byte
	ranges      map[topology.RangeID]savedRange
	archive     archive
	// inode stands for the identity of the files. Copying them changes it.
	inode uint64
}

func newDisk() *disk {
	return &disk{log: vfs.NewCrashableMem(), ranges: map[topology.RangeID]savedRange{}, inode: 1}
}

// clone returns the disk as a power cut would leave it.
func (d *disk) clone() *disk {
	cloned := *d
	cloned.log = d.log.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
	cloned.ranges = maps.Clone(d.ranges)
	return &cloned
}

// sharedMemory is a replica.SharedMemory that starts with room for one range.
type sharedMemory []byte

func (m *sharedMemory) Bytes() []byte { return *m }

func (m *sharedMemory) Grow() error {
	*m = append(*m, make([]byte, len(*m))...)
	return nil
}

// server is one run of a node: the real clock, replica host, directory and router.
type server struct {
	*process
	cluster      *simulation
	node         *node
	machine      *machine
	lives        *life.Lives
	clock        *clock.Clock
	host         *replica.Host
	readReplicas *readreplica.Host
	router       *router.Router
	directory    *directory.Directory
	place        *place
	// views counts the views that the router has opened.
	views int
	// routerMessages counts those that the router has sent.
	routerMessages, readReplicaFrames, farFrames int
	// clockWakes tells a wake-up that the clock has since replaced.
	clockWakes int
	// vanished says that the server lost its power before its last messages had left the machine.
	vanished bool
	// callers wakes the clients that may be waiting for the server.
	callers []func()
}

func (c *simulation) start(n *node) {
	s := &server{process: newProcess(c.world), cluster: c, node: n}
	if n.server = s; n.shared == nil {
		n.shared = new(make(sharedMemory, 128))
	}
	c.logf("node %d starts", n.id)
	if err := s.open(); err != nil {
		c.failf("node %d does not start: %v", n.id, err)
	}
}

func (s *server) open() (err error) {
	c, n := s.cluster, s.node
	s.openLives()
	s.clock, err = clock.New(clock.Config{
		Self: n.id, Keepers: c.keepers, Record: n.disk.clockRecord, Note: n.memory.KeeperNote().Read(), Lives: s.lives, Seed: s.random.Uint64(),
	}, clockEnv{s})
	if err != nil {
		return err
	}
	s.directory = directory.New(metaRange{c})
	s.host, err = replica.Open(replica.Config{
		Node: n.id, Store: &store{server: s}, FS: n.disk.log, Dir: "log", Shared: n.shared, Bootstrap: n.id == 1,
		Lives: s.lives, Machine: s.lives, Keepers: s.clock.Keepers, Anchors: replica.Anchors{Last: n.memory.LogNote().Read(), Kept: []replica.Anchor{n.memory.LogNote()}},
		Identify:  func(string) (wal.FileIdentity, error) { return wal.FileIdentity{Inode: n.disk.inode}, nil },
		Scheduler: steps{s}, Clock: s.clock, Finalized: !c.setup.unfinalized || c.finalized,
		Network: replicaPort{port{from: s, receive: (*server).receiveFrame}},
		Seed:    s.random.Uint64(), Logger: s.logger(), Tuning: c.setup.tuning,
		HasHistory: hasHistory,
		OnEntry:    func(entry replica.Entry) { s.readReplicas.Committed(entry) },
		OnVerdict: func(epoch replica.Epoch) {
			n.epoch = epoch
			s.clock.Judge(uint64(epoch))
		},
		OnFailure: func(err error) {
			if !errors.Is(err, errDiskFailed) {
				c.failf("node %d stops: %v", n.id, err)
			}
		},
		OnChange: func(update replica.Update) {
			s.directory.Learn(update.Range, update.Leader)
			c.publish(n, update)
		},
	})
	if err != nil {
		return err
	}
	s.host.Configure(c.setup.settings)
	s.openReadReplicas()
	s.router = router.New(router.Config{
		Node: n.id, Cores: cores, FanOut: c.setup.fanOut, Tuning: c.setup.serving, Host: s.host, Copies: s.readReplicas, Open: openView, Directory: s.directory,
		Clock: taskClock{s}, Catalogs: &ownCatalog{s, []*catalog.Catalog{c.catalog}}, Judge: judge{s}, Executor: executor{}, Meter: new(rangeload.Meter), Scheduler: s.scheduler(),
		Network: routerPort{port{from: s, unique: true, receive: func(to *server, from topology.NodeID, message []byte) { to.router.Receive(from, message) }}},
	})
	s.router.SetLarge(c.setup.patientPosts > 0)
	s.After(observeInterval, s.observe)
	return nil
}

func (s *server) receiveFrame(from topology.NodeID, frame []byte) {
	if s.cluster.replicaCuts[link{from, s.node.id}] == 0 {
		s.host.Receive(from, frame)
	}
}

func (s *server) scheduler() tasks { return tasks{s.process} }

// crash cuts a node's power. If noticed is set, its peers see their connections close.
func (c *simulation) crash(n *node, noticed bool) {
	c.endProcess(n, noticed)
	n.shared, n.memory = nil, nil
}

// endProcess loses all that crash does, but for the shared memory.
func (c *simulation) endProcess(n *node, noticed bool) {
	if n.server == nil {
		return
	}
	c.logf("node %d crashes (noticed: %v)", n.id, noticed)
	c.countFollowing(n.server)
	for device := range deviceCount {
		c.notePromises(device)
	}
	n.uptimeAhead = n.server.machine.Uptime() - c.now
	n.server.kill()
	n.server.vanished = !noticed && c.chance(0.5)
	for _, wake := range n.server.callers {
		wake()
	}
	n.server, n.refuses, n.disk = nil, noticed, n.disk.clone()
	for _, peer := range c.servers() {
		if noticed && c.cuts[link{n.id, peer.node.id}] == 0 {
			peer.do(c.latency(n, peer.node), func() {
				peer.host.Disconnected(n.id)
				peer.readReplicas.Disconnected(n.id)
				peer.router.Disconnected(n.id)
			})
		}
	}
}

const observeInterval = time.Second

// observe does what a node does now and then with the meta range's knowledge.
func (s *server) observe() {
	s.After(observeInterval, s.observe)
	c := s.cluster
	if c.metaOutages > 0 {
		return
	}
	s.clock.Adopt(c.keepers)
	s.host.Inspect(func(status replica.Status) {
		s.endWaits(status.Ranges)
		for _, held := range status.Ranges {
			if len(held.Diverged) > 0 {
				c.failf("range %d has two histories, of which nodes %v hold one", held.Range.ID, held.Diverged)
			}
			if entry, found := c.published.Lookup(held.Range.Span.Start); found && held.Leader == 0 && !held.Range.Span.Empty() {
				s.host.Observe(entry.Range)
			}
		}
	})
}

func (s *server) diskLatency() time.Duration {
	return s.between(100*time.Microsecond, time.Millisecond) + s.node.diskDelay + max(s.cluster.stalledUntil-s.now, 0)
}

// steps is the replica.Scheduler of a server.
type steps struct{ *server }

func (s steps) Run(step func()) { s.Post(step) }

func (s steps) Go(work func()) { s.do(s.diskLatency(), work) }

func (s steps) Compute(work func()) { s.do(s.between(0, 500*time.Microsecond), work) }

// clockEnv is the clock.Env of a server.
type clockEnv struct{ *server }

// epoch is the wall time at which a run starts, in Unix microseconds.
const epoch = 1_800_000_000_000_000

func (e clockEnv) Wall() int64 { return epoch + (e.now + e.node.wallOffset).Microseconds() }

func (e clockEnv) WakeAfter(delay time.Duration) {
	e.clockWakes++
	wake := e.clockWakes
	e.After(delay, func() {
		if e.clockWakes == wake {
			e.clock.Wake()
		}
	})
}

func (e clockEnv) Send(to topology.NodeID, message []byte) {
	receive := func(to *server, from topology.NodeID, message []byte) { to.clock.Receive(from, message) }
	_ = port{from: e.server, receive: receive}.send(to, message)
}

func (e clockEnv) Save(record, note []byte) {
	record = bytes.Clone(record)
	e.do(e.diskLatency(), func() {
		e.node.disk.clockRecord = record
		_ = e.node.memory.KeeperNote().Write(note) // It fits.
		e.clock.Saved()
	})
}

// taskClock is the router.Clock of a server.
type taskClock struct{ *server }

func (t taskClock) Read(ctx context.Context) (clock.Reading, error) {
	return t.wait(ctx, func(done func(clock.Reading, error)) { t.clock.StartRead(wait.IsPatient(ctx), done) })
}

func (t taskClock) Await(ctx context.Context, stamp topology.Stamp) error {
	_, err := t.wait(ctx, func(done func(clock.Reading, error)) {
		t.clock.StartAwait(stamp, wait.IsPatient(ctx), func(err error) { done(clock.Reading{}, err) })
	})
	return err
}

func (t taskClock) Raise(stamp topology.Stamp, version uint64) { t.clock.Raise(stamp, version) }

func (t taskClock) Expedite(stamp topology.Stamp) { t.clock.Expedite(stamp) }

func (t taskClock) Tempo() clock.Tempo { return t.clock.Tempo() }

func (t taskClock) Version() uint64 { return t.clock.Version() }

func (t taskClock) Silence() time.Duration { return t.clock.Silence() }

func (t taskClock) wait(ctx context.Context, start func(func(clock.Reading, error))) (reading clock.Reading, err error) {
	err = context.DeadlineExceeded
	t.scheduler().await(func(done func()) {
		if limited, ok := ctx.(*timeout); ok {
			t.at(limited.at, done)
		}
		start(func(read clock.Reading, failure error) {
			reading, err = read, failure
			done()
		})
	})
	return reading, err
}

// metaRange stands in for the meta range, which gives the router nothing but hints.
type metaRange struct{ cluster *simulation }

func (m metaRange) Ranges(_ context.Context, span keys.Span, limit int) (ranges []*topology.Range, _ error) {
	if m.cluster.metaOutages > 0 {
		return nil, errors.New("the meta range is down")
	}
	for entry := range m.cluster.published.Overlapping(span) {
		ranges = append(ranges, entry.Range)
	}
	return slices.Clip(ranges[:min(len(ranges), limit)]), nil
}

func (s *server) logger() *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	withoutTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(logLines{s}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: withoutTime}))
}

// logLines adds a server's log to the trace.
type logLines struct{ *server }

func (l logLines) Write(line []byte) (int, error) {
	l.logf("node %d: %s", l.node.id, strings.TrimSpace(string(line)))
	return len(line), nil
}

func describe(described *topology.Range) string {
	return fmt.Sprintf("range %d %s generation %d members %v", described.ID, described.Span, described.Generation, described.Replicas)
}
