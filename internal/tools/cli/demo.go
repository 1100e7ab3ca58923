package cli

import (
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	config := demo.Config{Cores: runtime.GOMAXPROCS(0)}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a local cluster follow a moving hot spot",
		Long: "Starts a local cluster sized to this machine, loads a simulated fleet, and runs live traffic.\n" +
			"It shows the figures and each split and move, and prints how to connect.\n" +
			"It exits non-zero on any wrong answer, and deletes its data at the end.",
		Example: "  shoal demo\n  shoal demo --duration 1m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Program, err = os.Executable(); err != nil {
				return err
			}
			config.Output = command.OutOrStdout()
			return demo.Run(command.Context(), config)
		},
	}
	command.Flags().DurationVar(&config.Duration, "duration", time.Hour, "end after this much live traffic")
	command.Flags().IntVar(&config.BasePort, "base-port", 0, "the first of the cluster's ports (default: free ones)")
	return command
}
