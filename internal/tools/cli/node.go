package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shoal/internal/control/gossip"
	"shoal/internal/control/segments"
	"shoal/internal/server/node"
	"shoal/internal/system/cpu"
	"shoal/internal/system/fault"
	"shoal/internal/system/monitor"
)

type nodeOptions struct {
	spareThreads     int
	config           node.Config
	cores, firstCore int
	logLevel         slog.Level
	logJSON          bool
	faultsFile       string
	sealSoon         bool
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node --keys DIR --dir DIR",
		Short: "Run one node",
		Long: `Runs one node until SIGINT or SIGTERM, when it hands over its work and stops.
It reloads its certificates when their files change, and at SIGHUP.

With an empty data folder, the node joins the cluster through any of the --join
addresses. Without --join it founds the cluster, which a keys folder allows once.`,
		Example: `  shoal node --keys ./keys --dir /var/lib/shoal --peer :7402 --sql :7400 --http :7401
  shoal node --keys ./keys --dir /var/lib/shoal --peer :7402 --sql :7400 --http :7401 \
    --join db1.example:7402,db2.example:7402 --zone hall-b`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	options.addFlags(command.Flags())
	requireFlags(command, "keys", "dir")
	return command
}

func (o *nodeOptions) addFlags(flags *pflag.FlagSet) {
	c := &o.config
	flags.StringVar(&c.KeysDir, "keys", "", "folder made by shoal init")
	flags.StringVar(&c.Dir, "dir", "", "this node's data folder")
	flags.StringVar(&c.AnchorDir, "anchors", "", "folder for a small file that exposes a rollback of --dir; best on another volume (default: found by the node)")
	// --trust-anchor makes a reboot cost no more than a restart of the process: after a power cut, a bare majority serves without
	// waiting for the other voters or for shoal vouch. It is off because an image of a whole machine takes the anchor back too, and
	// a node that then counts in full can lose acknowledged writes. Turn it on where --anchors is never restored from a snapshot or
	// backup, as on bare metal. See journal/lives.md.
	flags.BoolVar(&c.TrustAnchor, "trust-anchor", false, "the --anchors folder is never rolled back, so this node need not be confirmed by its peers after a reboot")
	flags.StringSliceVar(&c.Join, "join", nil, "peer addresses of any of the cluster's nodes")
	flags.StringVar(&c.Listen.SQL, "sql", "127.0.0.1:7400", "address to serve SQL on")
	flags.StringVar(&c.Listen.HTTP, "http", "127.0.0.1:7401", "address to serve HTTP on")
	flags.StringVar(&c.Listen.Peer, "peer", "127.0.0.1:7402", "address to serve other nodes on")
	flags.StringVar(&c.Advertise.SQL, "advertise-sql", "", "host or host:port by which clients reach --sql")
	flags.StringVar(&c.Advertise.HTTP, "advertise-http", "", "host or host:port by which clients reach --http")
	flags.StringVar(&c.Advertise.Peer, "advertise-peer", "", "host or host:port by which other nodes reach --peer")
	flags.StringVar(&c.Machine, "machine", "", "name shared by the nodes of one machine (default: the host name)")
	flags.StringVar(&c.Pod, "pod", "", "UID of the Kubernetes pod; one that finds the folder of a node that was removed in another pod moves it aside, and joins anew")
	flags.StringVar(&c.Zone, "zone", "", "name shared by the machines that can fail together")
	flags.StringVar((*string)(&c.TLS), "tls", string(node.TLSAuto), "TLS for SQL and HTTP: auto (unless on loopback), on or off")
	flags.DurationVar(&c.DeadAfter, "dead-after", gossip.DefaultDeadAfter, "how long a node is silent before its replicas are rebuilt elsewhere")
	// --trust-files spares a moved folder its rebuild from peers; the time saved was not measured. It is off because a move looks
	// like a restore, and an old copy that votes can lose acknowledged writes. Turn it on for one start, after moving the
	// folders of a majority while they were stopped. See journal/old-disks.md and journal/bugs/trust-files-overruled-a-witness.md.
	flags.BoolVar(&c.TrustFiles, "trust-files", false, "the data folder was moved whole while the node was stopped, and is not an older copy")
	flags.IntVar(&o.cores, "cores", 0, "cores to use (default: all)")
	// Spare threads let collections and syncs borrow idle cores: beside a large commit, small queries' p99 fell from 36 ms to 10.
	// There are none by default, since they gain only while other cores are idle, and cost CPU otherwise. Give one or two to a
	// node with under five cores, on a machine that has more. See journal/stalls.md and journal/wake-ups.md.
	flags.IntVar(&o.spareThreads, "spare-threads", 0, "threads beyond --cores, for a machine whose other cores are often idle")
	// Passing clients on lets hundreds of nodes on one machine sleep: 200 took 11.6 cores in place of 17.8, and 1,000 served a load
	// under which most queries had timed out. It is off because a server that dies, pauses or is drained then takes other nodes'
	// connections along. Turn it on where nodes far outnumber a machine's cores, and clients connect again by themselves.
	// See journal/crowded-machines.md and journal/bugs/passed-clients-ended-with-another-node.md.
	flags.BoolVar(&c.PassClients, "pass-clients", false, "pass clients' connections to this node's server, if that is on the same host and has this flag too; they then end with the server")
	flags.Var((*byteSize)(&c.MemoryBytes), "memory", "memory to use, such as 8GiB (default: follows what the machine or cgroup has free)")
	// Pinning keeps wake-ups from interrupting other cores: 200 nodes on one machine took 14.6 cores in place of 18.1. It is off
	// because two busy nodes may land on one core. Turn it on when nodes share a machine and each can have cores of its own.
	// See journal/wake-ups.md.
	flags.IntVar(&o.firstCore, "first-core", -1, "pin the node to --cores cores, from this one")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	// JSON logs are for a collector that parses them, and are off because text is easier to read. No gain was measured.
	// See journal/switches.md.
	flags.BoolVar(&o.logJSON, "log-json", false, "log JSON lines instead of text")
	// A faults file lets a test slow, fill or cut off a node from outside, so only fault tests should name one. It has no gain
	// to measure. See journal/one-harness.md.
	flags.StringVar(&o.faultsFile, "faults-file", "", "file through which shoal torture damages this node")
	cobra.CheckErr(flags.MarkHidden("faults-file"))
	// Sealing within seconds lets a short fault test meet seals, merges and repairs. It makes many small files, and keeps none
	// for a recovery, so only tests should ask for it. See journal/segments.md.
	flags.BoolVar(&o.sealSoon, "seal-soon", false, "seal, merge and repair history within seconds, as shoal torture needs")
	cobra.CheckErr(flags.MarkHidden("seal-soon"))
	flags.BoolVar(&o.config.StandingCopies, "standing-copies", true, "let the servers of a large cluster of small machines keep copies of all ranges")
	// This lets a fault test on one host meet servers' standing copies. It is off because there they only cost memory and CPU, so only
	// tests should ask for it. See journal/servers.md.
	flags.IntVar(&o.config.StandingShares, "standing-shares", 0, "keep standing copies in this many shares on any machines, as shoal torture needs")
	cobra.CheckErr(flags.MarkHidden("standing-shares"))
}

func (o *nodeOptions) run(command *cobra.Command) error {
	if o.cores > 0 {
		runtime.GOMAXPROCS(o.cores)
	}
	if o.firstCore >= 0 {
		if err := pinToCores(o.firstCore, runtime.GOMAXPROCS(0)); err != nil {
			return err
		}
	}
	cpu.AddThreads(o.spareThreads)
	log := monitor.NewLogQueue(command.ErrOrStderr())
	logging := &slog.HandlerOptions{Level: o.logLevel}
	o.config.Logger = slog.New(slog.NewTextHandler(log, logging))
	if o.logJSON {
		o.config.Logger = slog.New(slog.NewJSONHandler(log, logging))
	}
	// The stack of a statement that panics goes to the default logger.
	slog.SetDefault(o.config.Logger)
	if o.sealSoon {
		o.config.Segments = segments.HurriedTuning()
	}
	if o.faultsFile != "" {
		o.config.Faults = new(fault.Injector)
		if err := o.config.Faults.Follow(command.Context(), o.faultsFile); err != nil {
			return err
		}
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	o.config.Reload = hangups
	err := node.Run(command.Context(), o.config)
	log.Flush()
	if errors.Is(err, node.ErrRemoved) {
		fmt.Fprintln(command.ErrOrStderr(), err)
		return nil
	}
	return err
}
