// Package cli is the shoal program's commands: their flags, help and output. The work
// is done in the packages that they call.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Run runs a command line, and returns the exit code.
func Run(args []string) int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	root := newRootCommand()
	// Under nohup, SIGHUP stays ignored. A node takes it for a request to reload.
	if command, _, _ := root.Find(args); !signal.Ignored(syscall.SIGHUP) && command.Name() != "node" {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	root.SetArgs(args)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "shoal:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "shoal",
		Short: "A range-sharded, Raft-replicated SQL store for live sensor data",
		Long: `Shoal is a range-sharded, Raft-replicated SQL store for live sensor data.

Every flag can also be set in the environment: --base-port is SHOAL_BASE_PORT.`,
		Example: `  shoal demo
  shoal local --nodes 3 --dir ./cluster
  shoal status --cluster ./cluster`,
		Version:           describeVersion(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return readEnvironment(command.Flags()) },
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newLocalCommand(),
		newInitCommand(),
		newCertifyCommand(),
		newNodeCommand(),
		newFoundCommand(),
		newRecoverCommand(),
		newVouchCommand(),
		newStatusCommand(),
		newImportCommand(),
		newMQTTCommand(), newKafkaCommand(),
		newDrainCommand(),
		newUpgradeCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newVersionCommand(),
	)
	root.AddCommand(benchCommands()...)
	return root
}

// readEnvironment sets each flag that was not given from its SHOAL_ variable.
func readEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "SHOAL_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, set := os.LookupEnv(name); set && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", name, err))
			}
		}
	})
	return errors.Join(failures...)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
