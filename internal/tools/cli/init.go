package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"shoal/internal/network/pki"
	"shoal/internal/server/node"
)

func newInitCommand() *cobra.Command {
	var dir string
	var hosts []string
	command := &cobra.Command{
		Use:   "init --keys DIR",
		Short: "Make a new cluster's keys and first credentials",
		Long: `Makes a folder with a new cluster's certificates, and the password and token of its
first administrator. Keep the folder off the cluster's machines, and give each only
DIR/hosts/HOST. That is secret too: any process that has it can join the cluster, until
that machine's nodes are drained. DIR/nodes serves all hosts, so no drain revokes it.`,
		Example: `  shoal init --keys ./keys --hosts db1.example,db2.example,db3.example`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := pki.Init(dir, hosts); err != nil {
				return err
			}
			forMachines := filepath.Join(dir, pki.HostsFolder, "HOST")
			if _, err := os.Stat(filepath.Dir(forMachines)); err != nil {
				forMachines = filepath.Join(dir, pki.NodeFolder)
			}
			fmt.Fprintf(command.OutOrStdout(), "The administrator's password and token are in %s.\n"+
				"Copy only %s to each machine, and start `shoal node` on each with the same --join.\n"+
				"Then run `shoal found --keys %s --peer HOST:7402` here.\n",
				filepath.Join(dir, "admin.json"), forMachines, dir)
			return nil
		},
	}
	command.Flags().StringVar(&dir, "keys", "", "folder to make")
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "names and addresses by which clients will reach the nodes")
	requireFlags(command, "keys")
	return command
}

func newCertifyCommand() *cobra.Command {
	var dir, out string
	var hosts []string
	command := &cobra.Command{
		Use:   "certify --keys DIR --hosts NAMES --out DIR",
		Short: "Issue a certificate for new hosts, or renew one",
		Long: `Makes a keys folder for the nodes on some hosts, with a new certificate from the
cluster's authority. A node reads its keys when it starts.`,
		Example: `  shoal certify --keys ./keys --hosts db4.example --out ./db4-keys`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := pki.Certify(dir, out, hosts); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Copy %s to those hosts, and name it as --keys of `shoal node`.\n", out)
			return nil
		},
	}
	command.Flags().StringVar(&dir, "keys", "", "folder made by shoal init")
	command.Flags().StringVar(&out, "out", "", "folder to make")
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "names and addresses by which clients will reach those nodes")
	requireFlags(command, "keys", "hosts", "out")
	return command
}

func newFoundCommand() *cobra.Command {
	var dir, address string
	command := &cobra.Command{
		Use:   "found --keys DIR --peer ADDRESS",
		Short: "Turn nodes that wait to join into a new cluster",
		Long: `Has one node found a new cluster. Name one that is in the other nodes' --join.
It needs admin.json. If the cluster exists already, it succeeds and changes nothing.
With a read-only keys folder, every node in that node's --join must be waiting.`,
		Example: `  shoal found --keys ./keys --peer db1.example:7402`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			keys, err := pki.Load(dir)
			if err != nil {
				return err
			}
			switch err := node.Found(command.Context(), keys, address); {
			case errors.Is(err, node.ErrFounded):
				fmt.Fprintln(command.OutOrStdout(), "The cluster has already been founded, so nothing was changed.")
			case err != nil:
				return err
			default:
				fmt.Fprintln(command.OutOrStdout(), "The cluster is founded. The waiting nodes join it within seconds.")
			}
			return nil
		},
	}
	command.Flags().StringVar(&dir, "keys", "", "folder made by shoal init")
	command.Flags().StringVar(&address, "peer", "", "peer address of a node that is waiting to join")
	requireFlags(command, "keys", "peer")
	return command
}
