package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"shoal/internal/pki"
)

func newInitCommand() *cobra.Command {
	var dir string
	var hosts []string
	command := &cobra.Command{
		Use:   "init --keys DIR",
		Short: "Make a new cluster's keys and first credentials",
		Long: `Makes a folder with a new cluster's certificates, and the password and token of its
first administrator. Copy the folder to each machine, and keep it secret: any process
that has it can join the cluster.`,
		Example: `  shoal init --keys ./keys --hosts db1.example,db2.example,db3.example`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := pki.Init(dir, hosts); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The administrator's password and token are in %s.\n"+
				"Start the first node with `shoal node --keys %s --dir DATA --peer HOST:7402`, and the others with --join too.\n",
				filepath.Join(dir, "admin.json"), dir)
			return nil
		},
	}
	command.Flags().StringVar(&dir, "keys", "", "folder to make")
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "names and addresses by which clients will reach the nodes")
	requireFlags(command, "keys")
	return command
}
