package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"shoal/internal/values/version"
)

func describeVersion() string {
	return fmt.Sprintf("%v (%s, %s/%s)", version.Own(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the program's version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "shoal", describeVersion())
		},
	}
}
