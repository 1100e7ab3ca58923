package cli

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/torture"
)

func newTortureCommand() *cobra.Command {
	config := torture.Config{Patience: torture.PromisedPatience}
	command := &cobra.Command{
		Use:   "torture",
		Short: "Break a local cluster under load, and check every promise",
		Long: "Starts local clusters, and kills, pauses, cuts off and slows their nodes, steps their clocks and\n" +
			"swaps their disks while ranges split, move and merge. It records what clients sent and got,\n" +
			"and checks the record. It exits non-zero if a promise was broken, and then keeps the evidence.",
		Example: "  shoal torture\n  shoal torture --scenario random --duration 30m\n  shoal torture --scenario old-disk --seed 7",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Program, err = os.Executable(); err != nil {
				return err
			}
			if !command.Flags().Changed("seed") {
				config.Seed = rand.Uint64N(1_000_000_000)
			}
			config.Output = command.OutOrStdout()
			if err := torture.Run(command.Context(), config); err != nil {
				return err
			}
			fmt.Fprintln(config.Output, "every promise was kept")
			return nil
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.Scenarios, "scenario", nil, "run only these `names`: "+strings.Join(torture.Scenarios(), ", "))
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long each of minority, repair and random runs")
	flags.IntVar(&config.Nodes, "nodes", 5, "the size of their clusters")
	flags.Uint64Var(&config.Seed, "seed", 0, "the seed of the faults (default: a new one)")
	flags.BoolVar(&config.KeepGoing, "keep-going", false, "go on after a broken promise, and fail at the end")
	flags.StringVar(&config.Dir, "dir", os.TempDir(), "the `folder` in which to make the clusters' folders")
	flags.IntVar(&config.BasePort, "base-port", 0, "the first of the cluster's ports (default: free ones)")
	return command
}
