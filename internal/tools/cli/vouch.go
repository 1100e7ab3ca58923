package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/spf13/cobra"

	"shoal/internal/control/recovery"
	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/tools/local"
	"shoal/internal/values/topology"
)

func newVouchCommand() *cobra.Command {
	var keysDir, address, clusterDir string
	command := &cobra.Command{
		Use:   "vouch NODE_ID...",
		Short: "End a wait for a missing node, by saying that some machines were not rolled back",
		Long: `A node that has rebooted cannot tell whether its machine was put back to an older image. So its ranges
and the clock wait while a node that could tell is missing. This gives your word that the named
nodes were not rolled back, and they serve at once. It holds until their next reboot.

Name the running nodes that the error or ` + "`shoal status`" + ` lists. The missing node stays a member.
If a named machine was rolled back after all, acknowledged writes can be lost.`,
		Example: `  shoal vouch 2 3 --keys ./keys --peer db2.example:7402
  shoal vouch 2 3 --cluster ./cluster`,
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().StringVar(&keysDir, "keys", "", "the cluster's keys folder")
	command.Flags().StringVar(&address, "peer", "127.0.0.1:7402", "peer address of any running node")
	command.Flags().StringVar(&clusterDir, "cluster", "", "folder of a cluster that shoal local runs, in place of --keys and --peer")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		nodes := make([]topology.NodeID, len(args))
		for i, arg := range args {
			if nodes[i], err = parseNodeID(arg); err != nil {
				return err
			}
		}
		if clusterDir != "" {
			if keysDir, address, err = local.PeerAccess(clusterDir, int(nodes[0])); err != nil {
				return err
			}
		} else if keysDir == "" {
			return errors.New("name the cluster with --keys DIR and --peer ADDRESS, or with --cluster DIR")
		}
		return vouch(command, keysDir, address, nodes)
	}
	return command
}

func parseNodeID(text string) (topology.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%q is not a node id; `shoal status` lists them", text)
	}
	return topology.NodeID(id), nil
}

func vouch(command *cobra.Command, keysDir, address string, nodes []topology.NodeID) error {
	keys, err := pki.Load(keysDir)
	if err != nil {
		return err
	}
	network := transport.New(transport.Config{TLS: keys.PeerTLS(), Logger: slog.Default()})
	defer network.Close()
	words, err := recovery.Vouch(command.Context(), network, address, nodes)
	if err != nil {
		return err
	}
	for _, word := range words {
		outcome := "was not waiting to be confirmed"
		switch {
		case word.OutOfDate:
			outcome = "has replicas that are known to be out of date, and those still count for nothing; see `shoal status`"
		case word.Suspect:
			outcome = "counts in full again"
		}
		fmt.Fprintf(command.OutOrStdout(), "Node %d %s.\n", word.Node, outcome)
	}
	return nil
}
