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
