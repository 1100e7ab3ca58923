package cli

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"shoal/internal/tools/client"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE_ID",
		Short: "Move everything off a node, and remove it from the cluster",
		Long: `Moves a node's replicas and duties to other nodes while the cluster goes on serving, and
then removes it for good. The node stops by itself. If this command is interrupted the
moves go on, and running it again finishes the removal. It also removes a dead node.`,
		Example: `  shoal drain --cluster ./cluster 4`,
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = addTargetFlags(command).run(func(command *cobra.Command, target client.Target, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		if err := drain(withWarnings(command), target, uint64(id)); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "node %d has been drained and removed; its folder can be deleted, but for any files in segments/aside that you want to keep\n", id)
		return nil
	})
	return command
}

func drain(ctx context.Context, target client.Target, id uint64) error {
	return target.Retry(ctx, 0, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, "SELECT shoal.drain($1)", id)
		return err
	})
}

// withWarnings returns a command's context, whose connections print the cluster's warnings.
func withWarnings(command *cobra.Command) context.Context {
	return client.WithWarnings(command.Context(), func(message string) { fmt.Fprintln(command.ErrOrStderr(), "warning:", message) })
}
