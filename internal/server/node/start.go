package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/control/balance"
	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/control/recovery"
	"shoal/internal/control/segments"
	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/router/directory"
	"shoal/internal/router/rangeload"
	"shoal/internal/router/sched"
	"shoal/internal/router/serve"
	"shoal/internal/server/console"
	"shoal/internal/server/httpapi"
	"shoal/internal/server/ingest"
	"shoal/internal/server/migrate"
	"shoal/internal/server/pgwire"
	"shoal/internal/server/poller"
	"shoal/internal/sql"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/spool"
	"shoal/internal/storage"
	"shoal/internal/system/cpu"
	"shoal/internal/system/durable/reserve"
	"shoal/internal/system/lobby"
	"shoal/internal/system/monitor"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

func (n *Node) start(ctx context.Context) error {
	if err := n.claimResources(); err != nil {
		return err
	}
	if err := n.folder.probe(startProbeBytes); err != nil {
		return err
	}
	n.httpPort.answerEarly(n.answerProbe)
	isNew, err := n.establish(ctx)
	if err != nil {
		return err
	}
	n.log, n.isNew = n.log.With("node", n.ID()), isNew
	if err := n.startMembership(isNew); err != nil {
		return err
	}
	n.gossip = gossip.New(gossip.Config{Transport: n.transport, Meta: n.meta, DeadAfter: n.config.DeadAfter})
	n.directory = directory.New(n.meta)
	if err := n.checkFormerAddress(ctx); err != nil {
		return err
	}
	if err := n.startReplicas(); err != nil {
		return err
	}
	if err := n.noteHeld(ctx); err != nil {
		return err
	}
	meter := new(rangeload.Meter)
	if err := n.startReadReplicas(meter); err != nil {
		return err
	}
	n.startRouting(meter)
	n.segments.Serve(segments.Replicas{
		Host: n.host, Readable: n.readReplicas.Overlapping, Ranges: n.balancer.Ranges,
		Await: n.clock.Await,
		Stamp: func(ctx context.Context) (topology.Stamp, error) {
			snapshot, err := n.router.Snapshot(ctx)
			return snapshot.Stamp, err
		},
		Kept: n.keptSnapshots,
	})
	n.startEngine()
	n.expirer = n.newExpirer()
	n.balancer.Drained = recovery.Serve(n.transport, n.host, n.meta, n.engine, n.segments, n.expirer)
	recovery.ServeVouching(n.transport, n.host, n.meta, n.lives)
	n.migration = migrate.New(migrate.Config{Transport: n.transport, Meta: n.meta, Host: n.host, Rows: n.engine, Wait: n.describeWait, Log: n.log, Skip: n.config.Unmigrated})
	recovery.ServeSweeps(n.transport, n.router, n.copies)
	role := n.newRoleKeeper()
	if n.identity.Founding {
		if err := n.found(ctx); err != nil {
			return err
		}
	}
	n.transport.Listen(n.peerPort.open())
	n.onClose(n.transport.Close)
	if err := n.migration.Survey(ctx); err != nil {
		return err
	}
	n.background(n.healthy, n.migration.Run)
	n.startUpkeep(isNew, role)
	if err := n.startServers(role); err != nil {
		return err
	}
	n.log.Info("started", "cluster", n.identity.Cluster, "peer", n.peerPort.advertised, "sql", n.sqlPort.advertised, "http", n.httpPort.advertised)
	return nil
}

// claimResources takes whatever may be missing or in use, before anything is changed.
func (n *Node) claimResources() (err error) {
	if n.keys, err = pki.Load(n.config.KeysDir); err != nil {
		return err
	}
	if n.folder, err = openFolder(n.config.disk(), n.config.Dir); err != nil {
		return err
	}
	n.closers = append(n.closers, n.folder.lock.Close)
	files, err := lobby.FileLimit()
	if err != nil {
		return err
	}
	lobbies := lobby.NewPorts(files, n.config.memory.Usage().Limit)
	claim := func(purpose, address, advertised string, waiting *lobby.Lobby) *port {
		claimed, listenErr := listen(purpose, address, advertised, waiting)
		err = errors.Join(err, listenErr)
		if listenErr == nil {
			n.onClose(func() { _ = claimed.Close() }) // Its server may have closed it.
		}
		return claimed
	}
	n.peerPort = claim("peer", n.config.Listen.Peer, n.config.Advertise.Peer, lobbies.Peer)
	n.sqlPort = claim("SQL", n.config.Listen.SQL, n.config.Advertise.SQL, lobbies.SQL)
	n.httpPort = claim("HTTP", n.config.Listen.HTTP, n.config.Advertise.HTTP, lobbies.HTTP)
	return err
}

// startMembership starts the parts that know who is in the cluster, and what time it is.
func (n *Node) startMembership(isNew bool) (err error) {
	if err := n.openLife(isNew); err != nil {
		return err
	}
	network := transport.Config{
		Identity: transport.Identity{Cluster: n.identity.Cluster, Node: n.ID(), Address: n.peerPort.advertised},
		TLS:      n.keys.PeerTLS(),
		Lobby:    n.peerPort.lobby,
		Logger:   n.log,
		Memory:   n.config.memory,
		Resolve: func(id topology.NodeID) string {
			peer, _ := n.meta.View().Node(id)
			return peer.PeerAddress
		},
		Members:   &members{node: n, folder: n.identity.Folder, joined: n.identity.Era},
		OnRemoved: func() { n.fail(ErrRemoved) },
		OnIDTaken: func() { n.fail(ErrIDTaken) },
	}
	if n.config.Faults != nil {
		network.Faults = n.config.Faults
	}
	n.transport = transport.New(network)
	n.clock, err = clock.Open(clock.SystemConfig{
		Transport: n.transport, FS: n.folder.fs, Path: n.folder.path(clockName), NewNode: isNew,
		Lives: n.lives, Note: n.lives.Memory.KeeperNote().Read(), KeepNote: n.keepClockNote, Wall: n.config.wallClock(), Failed: n.fail,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.closeClock)
	n.meta, err = meta.NewClient(meta.Config{Transport: n.transport, Clock: n.clock.Clock, FS: n.folder.fs, Path: n.folder.path(viewName), Logger: n.log})
	if err != nil {
		return err
	}
	return version.Own().CheckCluster(n.meta.Catalog().ClusterVersion)
}

func (n *Node) startReplicas() (err error) {
	anchors, err := n.openAnchors()
	if err != nil {
		return err
	}
	if err := n.openSegments(n.gossip.Members); err != nil {
		return err
	}
	var opened atomic.Pointer[replica.Host]
	n.store, err = storage.Open(storage.Options{
		CPU: n.config.scheduler, Memory: n.config.memory, FS: n.folder.fs, Dir: n.folder.path(dataName), Logger: n.log, Segments: n.segments, Unmigrated: n.config.Unmigrated,
		Unfinalized: n.isUnfinalized,
		Failed: func(err error) {
			n.fail(err)
			if host := opened.Load(); host != nil {
				host.Fail(err)
			}
		},
		NeedsSave: func(id topology.RangeID) {
			if host := opened.Load(); host != nil {
				host.SaveSoon(id)
			}
		},
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.store.Close)
	ranges := meta.NewStore(n.store, n.folder.fs, n.folder.path(metaName), n.meta)
	n.onClose(ranges.Close)
	n.metaStore = ranges
	loop := replica.NewLoop()
	n.onClose(loop.Close)

	tuning := replica.DefaultTuning()
	// A restart reads the log into memory. The more of it there may be, the less often a flood has everything saved again.
	tuning.CheckpointBytes = max(tuning.CheckpointBytes, n.config.memory.Share(5, 1<<30))
	config := replica.Config{
		Node: n.ID(), Store: ranges, FS: n.folder.fs, Dir: n.folder.path(logName), Identify: n.config.Identify,
		Anchors: anchors, Shared: n.openSharedMemory(), TrustFiles: n.config.TrustFiles, Bootstrap: n.identity.Founding,
		Lives: n.lives, Machine: n.lives, Keepers: n.clock.Keepers, Finalized: !n.isUnfinalized(),
		Scheduler: loop, Network: replicaNetwork{lanes{n.transport, transport.ReplicaKinds}},
		Clock: n.clock, Cores: cpu.Cores(), Seed: rand.Uint64(), Logger: n.log, Tuning: cmp.Or(n.config.Tuning, tuning),
		HasHistory: n.hasHistory,
		OnChange:   n.rangeChanged,
		OnEntry:    func(entry replica.Entry) { n.readReplicas.Committed(entry) },
		OnVerdict:  func(epoch replica.Epoch) { n.clock.Judge(uint64(epoch)) },
		OnDiverged: recovery.NoteHolders(n.meta),
		OnFailure:  n.fail,
		OnSync:     n.syncs.note,
	}
	if n.host, err = replica.Open(config); err != nil {
		return err
	}
	opened.Store(n.host)
	if err := n.store.Err(); err != nil {
		n.host.Fail(err)
	}
	n.closers = append(n.closers, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), saveGrace)
		defer cancel()
		return n.host.Close(ctx)
	})
	n.transport.Handle(transport.ReplicaKinds, func(m transport.Message) { n.host.Receive(m.From, m.Payload) })
	n.transport.OnDisconnect(n.host.Disconnected)
	meta.Serve(n.meta, ranges, metaLog{n.host})
	return nil
}

// hasHistory implements replica.Config.HasHistory. A range keeps its voters until it is migrated, since any may have the only copy of a block.
func (n *Node) hasHistory(r *topology.Range, data statemachine.Range, node topology.NodeID) bool {
	return (storage.IsMigrated(data) || n.config.Unmigrated) && n.segments.HasHistory(r, data, node)
}

func (n *Node) rangeChanged(update replica.Update) {
	n.directory.Learn(update.Range, update.Leader)
	if update.Leader != n.ID() {
		return
	}
	n.meta.Publish(update.Range)
	if update.Range.ID == topology.MetaRange {
		select {
		case n.metaLeadership <- struct{}{}:
		default:
		}
	}
}

func (n *Node) startRouting(meter *rangeload.Meter) {
	n.monitor = monitor.New(n.log)
	n.tendReserve()
	room := n.newRoom()
	n.executor = exec.NewExecutor()
	n.executor.Memory = n.config.memory
	n.router = router.New(router.Config{
		Node: n.ID(), Cores: cpu.Cores(), CPU: n.config.scheduler, Host: n.host, Open: serve.OpenStorage, Directory: n.directory, Clock: n.clock, Catalogs: n.meta, Judge: n.meta,
		Executor: n.executor, Room: room.of, Sealer: n.segments, Meter: meter, Network: lanes{n.transport, transport.RouterKinds}, Scheduler: sched.New(),
		Copies: n.readReplicas, Near: func(id topology.NodeID) bool { return n.sameZone(n.ID(), id) },
		Nodes: func() int { return len(n.meta.View().Nodes) }, OwnReplicas: n.config.Faults.OwnReplicas, CheckMember: n.checkNotGivenUp,
	})
	n.onClose(n.router.Close)
	n.transport.Handle(transport.RouterKinds, func(m transport.Message) { n.router.Receive(m.From, m.Payload) })
	n.transport.OnDisconnect(n.router.Disconnected)
	n.balancer = balance.New(balance.Config{
		Host: n.host, Transport: n.transport, Meta: n.meta, Directory: n.directory, Members: n.gossip.Members,
		Meter: meter, Copies: n.readReplicas.Copies, Stands: n.keepsStanding, Monitor: n.monitor, DiskBytes: func() int64 { return n.store.DiskBytes() + n.segments.Bytes() },
		Relieved: n.segments.Relieved, CopiedBytes: n.segments.CopiedBytes, Fill: n.fill, Log: n.log,
	})
	n.background(n.healthy, room.run, n.keepReserve)
}

// prefetch begins a snapshot for a batch of statements.
func (n *Node) prefetch(ready func()) backend.SnapshotFunc {
	if n.router.Forwards() {
		// A query's server reads the clock for it.
		ready()
		return nil
	}
	reading := n.clock.Prefetch(ready)
	return func(ctx context.Context) (backend.Snapshot, error) {
		if answered, ok := reading.Peek(); ok {
			return n.router.SnapshotAt(ctx, answered)
		}
		return n.router.SnapshotBy(ctx, reading.Get)
	}
}

func (n *Node) spools() spool.Disk {
	return spool.Disk{FS: n.folder.fs, Dir: n.folder.dir, Full: n.config.reserve.Full}
}

func (n *Node) startEngine() {
	n.audit.Record, n.audit.Store, n.audit.Now = n.recordNow, n.storeEvent, n.meta.Now
	n.engine = sql.NewEngine(sql.Config{
		Reader: n.router, Executor: n.executor, Guesser: n.router, Writer: countingWriter{n.router, n.monitor}, Schema: timelySchema{n.meta, n.router, n.sign}, Admin: ownAdmin{n.balancer, n}, Cluster: n.identity.Cluster, Record: n.meta.Record, Audit: &n.audit,
		Node: n.ID(), CPU: n.config.scheduler, Memory: n.config.memory, Peers: n.sessionPeers(), AwaitTurn: n.router.AwaitTurn,
		Exporter: exporter{n}, Spools: n.spools(), SweepGivenUp: n.sweepGivenUp,
		DiskFull: func() bool { return reserve.IsFull(n.Err()) },
		Observe:  n.monitor.Observe, Monitor: n.monitor, AdmitLate: n.router.AdmitLate, DescribeWait: n.describeWait,
	})
}

func (n *Node) startServers(role *roleKeeper) error {
	ports, err := n.openClientPorts(role)
	if err != nil {
		return err
	}
	clients, err := poller.New(poller.Config{Prefetch: n.prefetch, Beat: n.beat, Hurry: n.clock.Hurry, Hurries: n.router.Hurries, Line: n.config.scheduler.Line()})
	if err != nil {
		return err
	}
	n.onClose(clients.Close)
	n.sqlServer = pgwire.NewServer(pgwire.Config{Audit: &n.audit,
		Intake: clients, Closed: n.migration.Pending, Lobby: n.sqlPort.lobby, Engine: n.engine, Reader: n.router, Schema: n.meta, TLS: n.sqlPort.secured(n.config.TLS, n.keys.ServerTLS()), Log: n.log,
	})
	n.addMetrics()
	go n.sqlServer.Serve(ports.sql)

	n.httpServer = httpapi.NewServer(httpapi.Config{
		Cluster: n.identity.Cluster, Node: n.ID(), Reader: n.router, Saver: &ingest.Saver{Writer: n.router, Record: n.recordNow, TableWait: n.config.TableWait}, Schema: timelySchema{n.meta, n.router, n.sign}, Monitor: n.monitor, Log: n.log, Audit: &n.audit,
		CPU: n.config.scheduler, Memory: n.config.memory, Spools: n.spools(), AwaitTurn: n.router.AwaitTurn, Expect: n.expectPost, Closed: n.migration.Pending,
		Ready: n.Ready, Serving: n.Serving, Available: n.Available, DescribeWait: n.describeWait, Around: ports.around,
		Console: &console.Console{Node: n.ID(), Engine: n.engine, Admin: ownAdmin{n.balancer, n}, Observer: n.balancer, Schema: n.meta, Reader: n.router, Line: n.config.scheduler.Line()},
	})
	var listener net.Listener = cpu.Listener{Acceptor: ports.http}
	if config := n.httpPort.secured(n.config.TLS, n.keys.ServerTLS()); config != nil {
		listener = httpapi.NewTLSListener(listener, config)
	}
	go func() {
		n.fail(n.httpServer.Serve(httpapi.NewListener(listener, n.httpPort.lobby, n.config.scheduler)))
	}()
	return nil
}
