package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"shoal/internal/tools/local"
)

func newLocalCommand() *cobra.Command {
	var config local.Config
	command := &cobra.Command{
		Use:   "local --nodes N --dir DIR",
		Short: "Run a cluster of node processes on this machine",
		Long: `Runs N node processes on loopback, each counted as its own machine, until interrupted.

Once they serve, it writes their addresses and credentials to DIR/cluster.json and
prints a line that starts with "ready". Nodes that die are not restarted. Run again,
it reopens the same data on the same ports, and a larger --nodes adds nodes.`,
		Example: `  shoal local --nodes 3 --dir ./cluster
  shoal local --nodes 12 --dir ./cluster --base-port 9000 --cores-per-node 1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Program, err = os.Executable(); err != nil {
				return err
			}
			if earlier, err := local.ReadManifest(config.Dir); err == nil && !command.Flags().Changed("nodes") {
				config.Nodes = len(earlier.Nodes)
			}
			config.OnExit = func(node local.Node, err error) {
				if err != nil && command.Context().Err() == nil {
					command.PrintErrf("the node in %s has stopped (%v); see %s\n", node.Dir, err, node.Log)
				}
			}
			config.OnOldLogin = func(keysDir string) {
				command.PrintErrf("the login in %s is out of date; put an admin's name and password into %s, and start again\n", local.ManifestName, filepath.Join(keysDir, "admin.json"))
			}
			cluster, err := local.Start(command.Context(), config)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			fmt.Fprintf(command.OutOrStdout(), "ready: %d nodes; console at %s; addresses and credentials in %s\n",
				config.Nodes, cluster.Manifest().Nodes[0].HTTPURL, filepath.Join(config.Dir, local.ManifestName))
			<-command.Context().Done()
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.Nodes, "nodes", 3, "number of node processes; a cluster that is reopened keeps its own")
	flags.IntVar(&config.Zones, "zones", 0, "deal the nodes out to this many zones; a cluster that is reopened keeps its own")
	flags.StringVar(&config.Dir, "dir", "", "folder for the cluster's keys, data and logs")
	flags.IntVar(&config.BasePort, "base-port", 7400, "first port; each node takes three: SQL, HTTP and peer (0 picks free ones)")
	// Pinned, 200 nodes on one machine took 14.6 cores in place of 18.1. It is off because two busy nodes may land on one core.
	// Turn it on to measure, or when the machine has enough cores for all the nodes. See journal/wake-ups.md.
	flags.IntVar(&config.CoresPerNode, "cores-per-node", 0, "pin each node to this many cores of its own")
	flags.Var((*byteSize)(&config.MemoryPerNode), "memory-per-node", "each node's memory, such as 2GiB (default: they share what is free)")
	requireFlags(command, "dir")
	return command
}
