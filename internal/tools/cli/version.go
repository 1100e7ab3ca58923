package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
)

// release is the version of this source. CHANGELOG.md has a section for it.
const release = "0.1.0"

func version() string {
	return fmt.Sprintf("%s (%s, %s/%s)", release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the program's version",
		Args:  cobra.NoArgs,
		Run:   func(command *cobra.Command, _ []string) { fmt.Fprintln(command.OutOrStdout(), "shoal", version()) },
	}
}
