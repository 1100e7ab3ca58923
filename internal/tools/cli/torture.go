package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/tools/torture"
	"shoal/internal/tools/torture/mix"
	"shoal/internal/tools/torture/mix/loads"
	"shoal/internal/tools/torture/mix/nemesis"
)

func newTortureCommand() *cobra.Command {
	config := torture.Config{ErrorLimit: torture.PromisedErrorLimit}
	var store *storeFlags
	command := &cobra.Command{
		Use:   "torture",
		Short: "Break a local cluster under load, and check every promise",
		Long: "Starts local clusters, and kills, pauses, cuts off and slows their nodes, steps their clocks and\n" +
			"swaps their disks while ranges split, move and merge. It records what clients sent and got,\n" +
			"and checks the record. It exits non-zero if a promise was broken, and then keeps the evidence.\n\n" +
			"With --url or --cluster it records and checks a cluster that already runs, while you cause the faults.",
		Example: "  shoal torture\n  shoal torture --scenario random --duration 30m\n  shoal torture --scenario old-disk --seed 7\n" +
			"  shoal torture --url postgres://admin:secret@db1:7400/shoal --token TOKEN --ca keys/ca.crt --duration 10m",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Program, err = os.Executable(); err != nil {
				return err
			}
			if !command.Flags().Changed("seed") {
				config.Seed = rand.Uint64N(1_000_000_000)
			}
			config.Output = command.OutOrStdout()
			if err := runTorture(command.Context(), config, store); err != nil {
				return err
			}
			fmt.Fprintln(config.Output, "every promise was kept")
			return nil
		},
	}
	flags := command.Flags()
	store = addStoreFlags(command)
	flags.StringSliceVar(&config.Scenarios, "scenario", nil, "run only these `names`: "+strings.Join(torture.Scenarios(), ", "))
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long each of minority, hubs, standing, repair and random runs, or a running cluster is recorded")
	flags.IntVar(&config.Nodes, "nodes", 5, "the size of their clusters")
	flags.StringVar(&config.NextProgram, "upgrade-to", "", "the `program` of the next release, for the scenario upgrade (default: this one)")
	flags.StringVar(&config.Bucket, "bucket", "", "move the clusters' history to this s3://bucket/prefix, and leave it there")
	flags.Uint64Var(&config.Seed, "seed", 0, "the seed of the faults (default: a new one)")
	// --keep-going shows every broken promise of a long run; that gain was not measured. It is off so that the cluster is left as
	// it was at the first. Turn it on for an unattended run. See journal/independent-check.md.
	flags.BoolVar(&config.KeepGoing, "keep-going", false, "go on after a broken promise, and fail at the end")
	flags.StringVar(&config.Dir, "dir", os.TempDir(), "the `folder` in which to make the clusters' folders")
	flags.IntVar(&config.BasePort, "base-port", 0, "the first of the cluster's ports (default: free ones)")
	for _, own := range []string{"scenario", "nodes", "seed", "base-port", "bucket"} {
		command.MarkFlagsMutuallyExclusive("cluster", "url", own)
	}
	command.AddCommand(newMixCommand())
	return command
}

func newMixCommand() *cobra.Command {
	var config mix.Config
	command := &cobra.Command{
		Use:    "mix",
		Hidden: true,
		Short:  "Run a chosen mix of loads and faults, and judge the record",
		Long:   "Is for those who change Shoal: see docs/internals/harness.md. It destroys the cluster's data.",
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Output = command.OutOrStdout(); config.New.Program == "" {
				if config.New.Program, err = os.Executable(); err != nil {
					return err
				}
			}
			return mix.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.New.Dir, "dir", "", "a new `folder` for a new cluster")
	flags.StringVar(&config.New.Program, "program", "", "the `program` that it runs (default: this one)")
	flags.IntVar(&config.New.Nodes, "nodes", 5, "its size")
	flags.IntVar(&config.New.BasePort, "base-port", 11000, "the first of its ports (0 picks free ones)")
	// --disks lets a power cut drop what was not synced. It is off because mounting images needs root. Turn it on for the fault powercut.
	// See journal/independent-check-power-and-floods.md.
	flags.BoolVar(&config.Disks, "disks", false, "give each of its nodes an ext4 image, as the fault powercut needs")
	flags.StringVar(&config.Cluster, "cluster", "", "the `folder` of a local cluster that already runs, in place of a new one")
	flags.StringVar(&config.Faults, "faults", "none", "all, none, or some of "+strings.Join(nemesis.Names(), ","))
	flags.StringVar(&config.Work, "work", "none", "further loads: all, none, or some of "+strings.Join(loads.Names(), ","))
	flags.DurationVar(&config.Duration, "duration", time.Minute, "length of the load; extended until each fault has had a turn")
	flags.Uint64Var(&config.Seed, "seed", 1, "the seed of the loads and the faults")
	flags.IntVar(&config.QPS, "qps", 600, "queries a second, over all nodes")
	// --starved lets a run on too few cores be judged, which has shown wrong answers that others missed. It is off because it excuses
	// late replies. Turn it on only where the nodes are starved on purpose. See journal/independent-check.md.
	flags.BoolVar(&config.Starved, "starved", false, "the nodes lack CPU: judge answers, crashes and recovery, and only count missed deadlines")
	flags.StringVar(&config.Lead, "lead", "", "shoal.lead, such as 0ms (default: it is left alone)")
	flags.DurationVar(&config.NetDelay, "net-delay", 0, "added to every message between nodes, in whole milliseconds")
	flags.DurationVar(&config.Retention, "retention", 15*time.Minute, "the retention of the table of the load expiry")
	flags.StringVar(&config.BenchFlags, "bench", "--scale 0.025", "further `flags` of shoal bench, for the load bench")
	flags.StringVar(&config.UpgradeTo, "upgrade-to", "", "the `program` of the next release, for the fault release")
	command.MarkFlagsOneRequired("cluster", "dir")
	for _, own := range []string{"dir", "program", "nodes", "base-port", "disks"} {
		command.MarkFlagsMutuallyExclusive("cluster", own)
	}
	return command
}

func runTorture(ctx context.Context, config torture.Config, store *storeFlags) error {
	if !store.given() {
		return torture.Run(ctx, config)
	}
	target, _, err := store.nodes(ctx)
	if err != nil {
		return err
	}
	return torture.Observe(ctx, config, target)
}
