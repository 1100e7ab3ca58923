package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/gossip"
	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/wal"
	"shoal/internal/system/cpu"
	"shoal/internal/system/durable/reserve"
	"shoal/internal/system/fault"
	"shoal/internal/system/memory"
	"shoal/internal/system/objects"
	"shoal/internal/values/version"
)

// Addresses are a node's three ports, each as host:port.
type Addresses struct {
	Peer, SQL, HTTP string
}

// TLSMode says when the SQL and HTTP ports use TLS. The peer port always does.
type TLSMode string

// The modes of TLS.
const (
	// TLSAuto requires TLS on a port unless it listens only on loopback.
	TLSAuto TLSMode = "auto"
	TLSOn   TLSMode = "on"
	TLSOff  TLSMode = "off"
)

// Config describes a node. Only Dir, KeysDir and Listen are required.
type Config struct {
	// Dir is the data folder. If it is empty, the node joins the cluster through Join,
	// or founds one if there is no Join.
	Dir     string
	KeysDir string
	// Reload, which may be nil, asks for the certificates to be read again. They are also read when their files change.
	Reload <-chan os.Signal
	// Listen may use port 0.
	Listen Addresses
	// Advertise is where others reach the node. An address that is left empty is the one
	// listened on, with the machine's name in place of a wildcard. One with no port
	// takes the port listened on.
	Advertise Addresses
	// Join holds peer addresses of any of the cluster's nodes, and may include this one's.
	Join []string
	// Machine is the host name by default.
	Machine, Zone string
	TLS           TLSMode
	// PassClients has the node pass the connections that it accepts to its server, if that is on the same host.
	PassClients bool
	// PassPatience replaces the moment for which such a connection waits for its client's first bytes, and for the server.
	PassPatience time.Duration
	// AnchorDir holds a note of how far the log went, and should not be rolled back with Dir. On the
	// real disk the node finds a place if it is empty.
	AnchorDir string
	// TrustAnchor is the operator's word that AnchorDir is never rolled back. A reboot then leaves the node's life as it is.
	TrustAnchor bool
	// TrustFiles is the operator's word that Dir was moved whole, and is not an old copy.
	TrustFiles bool
	// Pod is the UID of the Kubernetes pod that the node runs in, or empty. See makeWayForNewNode.
	Pod string
	// DeadAfter is how long a node is silent before its work is given to others.
	DeadAfter time.Duration
	// MemoryBytes is the node's budget. If it is 0, the budget follows what the machine has free.
	MemoryBytes int64
	Logger      *slog.Logger

	// FS holds Dir, and Identify tells its files from copies. Both are the real disk's
	// if FS is nil.
	FS       vfs.FS
	Identify wal.IdentifyFunc
	// MachineMemory stands in, with FS, for the shared memory that tells this machine from copies.
	MachineMemory *[MachineBytes]byte
	// Faults is nil outside of fault tests.
	Faults   *fault.Injector
	Tuning   replica.Tuning
	Segments segments.Tuning
	// TableWait is as in ingest.Saver.
	TableWait time.Duration
	// FoundAt, unless it is 0, is the version of a cluster that the node founds. It is for tests of upgrades.
	FoundAt version.Cluster
	// Unmigrated has the node stand for an earlier release in tests. It is as in storage.Options, and starts no migration.
	Unmigrated bool
	// StandingCopies has the servers of a large cluster keep those while reads are many. StandingShares,
	// unless it is 0, has them keep so many shares in any case.
	StandingCopies bool
	StandingShares int
	// Env leads to the bucket of old history.
	Env objects.Env

	// All of a node's parts share these. withDefaults makes them anew for each start.
	scheduler   *cpu.Scheduler
	memory      *memory.Budget
	memoryLimit func() int64
	reserve     *reserve.Disk
}

// retainPercent of a node's memory may keep log entries for replicas that lag.
const retainPercent = 5

func (c Config) withDefaults() (Config, error) {
	if c.Dir == "" || c.KeysDir == "" {
		return c, errors.New("a node needs a data folder and a keys folder")
	}
	if c.TrustAnchor && c.AnchorDir == "" {
		return c, errors.New("--trust-anchor needs --anchors, to name the folder that is never rolled back")
	}
	c.TLS = cmp.Or(c.TLS, TLSAuto)
	if c.TLS != TLSAuto && c.TLS != TLSOn && c.TLS != TLSOff {
		return c, fmt.Errorf("TLS mode %q is not one of %s, %s and %s", c.TLS, TLSAuto, TLSOn, TLSOff)
	}
	if c.Machine == "" {
		var err error
		if c.Machine, err = os.Hostname(); err != nil {
			return c, err
		}
	}
	if c.MemoryBytes != 0 && c.MemoryBytes < memory.MinLimit {
		return c, fmt.Errorf("a node needs at least %d MiB of memory; give the size with a unit, as in 2GiB", memory.MinLimit>>20)
	}
	c.memoryLimit = memory.DefaultLimit()
	if c.MemoryBytes != 0 {
		c.memoryLimit = func() int64 { return c.MemoryBytes }
	}
	c.scheduler, c.memory = cpu.New(cpu.Cores(), cpu.RealRuntime()).Lend(), memory.New(c.memoryLimit())
	if c.Tuning == (replica.Tuning{}) {
		c.Tuning = replica.DefaultTuning()
		c.Tuning.RetainBytes = c.memory.Share(retainPercent, c.Tuning.RetainBytes)
	}
	c.DeadAfter = cmp.Or(c.DeadAfter, gossip.DefaultDeadAfter)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.FS == nil {
		c.FS, c.Identify = vfs.Default, wal.IdentifyFile
	}
	disk := c.FS
	if disk == vfs.Default {
		disk = cpu.Disk
	}
	c.reserve = reserve.Open(disk, c.FS.PathJoin(c.Dir, reserveName))
	return c, nil
}

// disk returns FS with its reserve and its faults.
func (c Config) disk() vfs.FS {
	if c.Faults != nil {
		return c.Faults.Disk(c.reserve)
	}
	return c.reserve
}

func (c Config) wallClock() func() time.Time {
	if c.Faults != nil {
		return c.Faults.Wall
	}
	return time.Now
}
