// Package nodetest runs a cluster of real nodes inside a test's process.
//
// The nodes talk over loopback, and keep their data on disks in memory, which lose
// what was not synced when a node crashes. Nodes are numbered by slot from 0. A
// Cluster belongs to its test's goroutine, and stops with the test.
package nodetest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"

	"shoal/internal/contract/backend"
	"shoal/internal/network/pki"
	"shoal/internal/server/node"
	"shoal/internal/storage/wal"
	"shoal/internal/system/fault"
	"shoal/internal/system/loopback"
	"shoal/internal/values/topology"
)

// waitTimeout allows for a loaded machine.
const waitTimeout = 90 * time.Second

// Cluster is a running cluster.
type Cluster struct {
	// Keys holds the first administrator's password and token.
	Keys *pki.Keys
	// WrapDisk, if set, lies between each node that starts from then on and its disk.
	WrapDisk func(vfs.FS) vfs.FS

	t       testing.TB
	log     *testLog
	host    string
	keysDir string
	adjust  []func(*node.Config)
	slots   []*slot
}

type slot struct {
	config node.Config
	disk   *vfs.MemFS
	// restores stands in for the inode and change time of every file.
	restores int64
	// node is nil while the slot is down.
	node *node.Node
}

// Start returns a cluster of the given size, each node its own machine, once its ranges
// are replicated. Each adjust may change every node's Config.
func Start(t testing.TB, nodes int, adjust ...func(*node.Config)) *Cluster {
	t.Helper()
	c := &Cluster{t: t, log: newTestLog(t), keysDir: t.TempDir(), adjust: adjust}
	c.host = loopback.Host(t)
	var err error
	c.Keys, err = pki.Init(c.keysDir, []string{c.host})
	c.check(err)
	t.Cleanup(func() {
		for _, s := range c.slots {
			if s.node != nil {
				_ = s.node.Abort() // A test may leave a node with a failed disk.
			}
		}
	})
	for range nodes {
		c.Add()
	}
	c.AwaitReplication()
	return c
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Add starts one more node, and returns its slot.
func (c *Cluster) Add() int {
	c.t.Helper()
	i := len(c.slots)
	s := &slot{disk: vfs.NewCrashableMem(), config: node.Config{
		Dir: "node", KeysDir: c.keysDir, Listen: c.addresses(i),
		Machine: fmt.Sprint("machine", i), Faults: new(fault.Injector), Env: func(string) string { return "" },
		Logger: slog.New(slog.NewTextHandler(c.log, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}}
	for _, adjust := range c.adjust {
		adjust(&s.config)
	}
	c.slots = append(c.slots, s)
	c.Restart(i)
	return i
}

func (c *Cluster) addresses(slot int) node.Addresses {
	address := func(i int) string { return fmt.Sprint(c.host, ":", 7400+3*slot+i) }
	return node.Addresses{SQL: address(0), HTTP: address(1), Peer: address(2)}
}

// Restart starts the node of a slot that is down, on the same ports.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	s := c.slots[i]
	s.config.FS, s.config.Join = s.disk, nil
	if c.WrapDisk != nil {
		s.config.FS = c.WrapDisk(s.disk)
	}
	identity := wal.FileIdentity{Inode: 1, Changed: s.restores}
	s.config.Identify = func(string) (wal.FileIdentity, error) { return identity, nil }
	s.config.MachineMemory = cmp.Or(s.config.MachineMemory, new([node.MachineBytes]byte))
	for _, other := range c.slots {
		if other != s {
			s.config.Join = append(s.config.Join, other.config.Listen.Peer)
		}
	}
	loopback.AwaitClosed(c.t, s.config.Listen.Peer, s.config.Listen.SQL, s.config.Listen.HTTP)
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	var err error
	s.node, err = node.Start(ctx, s.config)
	c.check(err)
}

// Stop stops a node gracefully.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	s := c.slots[i]
	stopped := s.node
	s.node = nil
	c.check(stopped.Close())
}

// Crash cuts the power of some nodes at once.
func (c *Cluster) Crash(slots ...int) {
	for _, i := range slots {
		c.SetFaults(i, fault.Plan{Isolate: true})
	}
	for _, i := range slots {
		s := c.slots[i]
		s.disk = c.CopyDisk(i)
		_ = s.node.Abort() // It writes to a disk that is no longer the slot's.
		s.node = nil
		s.config.MachineMemory = nil
		c.SetFaults(i, fault.Plan{})
	}
}

// Kill ends the processes of some nodes at once. Their machines keep their disks and their memory.
func (c *Cluster) Kill(slots ...int) {
	for _, i := range slots {
		c.SetFaults(i, fault.Plan{Isolate: true})
	}
	for _, i := range slots {
		s := c.slots[i]
		_ = s.node.Abort() // A test may leave a node with a failed disk.
		s.node = nil
		c.SetFaults(i, fault.Plan{})
	}
}

// ListFiles lists a folder of a slot, with what is not synced.
func (c *Cluster) ListFiles(i int, dir string) ([]string, error) { return c.slots[i].disk.List(dir) }

// CopyDisk returns what a slot has synced so far.
func (c *Cluster) CopyDisk(i int) *vfs.MemFS { return c.slots[i].disk.CrashClone(vfs.CrashCloneCfg{}) }

// RestoreFiles gives a slot that is down the files of an earlier copy, or of an empty
// vfs.NewCrashableMem. Like any copied files, they have new identities.
func (c *Cluster) RestoreFiles(i int, disk *vfs.MemFS) {
	c.slots[i].restores++
	c.RollBackVolume(i, disk)
}

// RollBackVolume is RestoreFiles from a snapshot of a volume, which leaves no trace on it.
func (c *Cluster) RollBackVolume(i int, disk *vfs.MemFS) { c.slots[i].disk = disk }

// SetFaults replaces a slot's faults, which outlast restarts.
func (c *Cluster) SetFaults(i int, plan fault.Plan) { c.slots[i].config.Faults.Set(plan) }

// SetFreeDisk makes a slot's disk say that it has that many bytes left of a gibibyte.
func (c *Cluster) SetFreeDisk(i int, bytes uint64) {
	c.slots[i].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 1 << 30, UsedBytes: 1<<30 - bytes})
}

// Node returns a slot's node, or nil while it is down.
func (c *Cluster) Node(i int) *node.Node { return c.slots[i].node }

// SQLURL returns the administrator's connection string for a slot.
func (c *Cluster) SQLURL(i int) string {
	address := url.URL{Scheme: "postgres", User: url.UserPassword(c.Keys.Admin.User, c.Keys.Admin.Password), Host: c.slots[i].config.Listen.SQL, Path: "shoal"}
	return address.String()
}

// HTTPURL returns the root of a slot's HTTP port.
func (c *Cluster) HTTPURL(i int) string { return "http://" + c.slots[i].config.Listen.HTTP }

// Connect returns the administrator's connection to a slot, which closes with the test.
func (c *Cluster) Connect(i int) *pgx.Conn {
	c.t.Helper()
	connection, err := pgx.Connect(c.t.Context(), c.SQLURL(i))
	c.check(err)
	c.t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

// Eventually repeats try until it returns nil, and fails the test if it never does.
func (c *Cluster) Eventually(try func(ctx context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < 5*time.Second {
			c.t.Fatalf("gave up waiting: %v", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// AwaitReplication returns once every node that is up is ready, and the clock and every
// range have as many members on those nodes as they should.
func (c *Cluster) AwaitReplication() {
	c.t.Helper()
	var up []*node.Node
	for _, s := range c.slots {
		if s.node != nil {
			up = append(up, s.node)
		}
	}
	c.Eventually(func(ctx context.Context) error {
		for _, n := range up {
			if err := n.Ready(ctx); err != nil {
				return fmt.Errorf("node %d: %w", n.ID(), err)
			}
		}
		return checkReplication(ctx, up)
	})
}

func checkReplication(ctx context.Context, up []*node.Node) error {
	var ids []topology.NodeID
	for _, n := range up {
		ids = append(ids, n.ID())
	}
	ranges, err := up[0].Admin().Ranges(ctx)
	if err != nil {
		return err
	}
	votes := make([]backend.RangeVotes, len(ranges))
	for i, r := range ranges {
		votes[i] = backend.RangeVotes{ID: r.Range.ID, Leader: r.Leader}
		for _, member := range r.Range.Replicas {
			if member.Role == topology.Voter {
				votes[i].Voters = append(votes[i].Voters, member.Node)
			}
		}
	}
	return backend.CheckReplicated(ids, up[0].Meta().View().Keepers.Nodes(), votes)
}
