package cli

import (
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"shoal/internal/tools/client"
)

const (
	releasesQuery = `SELECT coalesce(version, '0.3.0 or earlier') AS release, count(*) AS nodes, array_agg(node_id ORDER BY node_id) AS ids
		FROM shoal.nodes WHERE state <> 'removed' GROUP BY version, newest_cluster_version ORDER BY newest_cluster_version, version`
	versionsQuery = `SELECT max(cluster_version), min(newest_cluster_version), max(newest_cluster_version) FROM shoal.cluster, shoal.nodes WHERE state <> 'removed'`
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Follow and finish a rolling upgrade",
		Long: `Restart the nodes one at a time with the next release. Until the upgrade is finalized,
its new features stay off, and any node can go back.`,
	}
	command.AddCommand(newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show which release each node runs, and what is left to do",
		Example: `  shoal upgrade status --cluster ./cluster`,
		Args:    cobra.NoArgs,
	}
	command.RunE = addTargetFlags(command).run(func(command *cobra.Command, target client.Target, _ []string) error {
		ctx, out := command.Context(), command.OutOrStdout()
		return target.With(ctx, 0, func(connection *pgx.Conn) error {
			var active, all, some int
			if err := connection.QueryRow(ctx, versionsQuery).Scan(&active, &all, &some); err != nil {
				return err
			}
			if err := printSection(ctx, out, connection, "Releases", releasesQuery); err != nil {
				return err
			}
			advice := "No upgrade is under way."
			if all < some {
				advice = "Restart the nodes of the older release with the newer, or go back."
			} else if active < all {
				advice = fmt.Sprintf("Every node supports version %d. Run `shoal upgrade finalize`, or go back.", all)
			}
			_, err := fmt.Fprintf(out, "The cluster is at version %d. %s\n", active, advice)
			return err
		})
	})
	return command
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "finalize",
		Short:   "Turn on the new release's features, after which no node can go back",
		Example: `  shoal upgrade finalize --cluster ./cluster`,
		Args:    cobra.NoArgs,
	}
	command.RunE = addTargetFlags(command).run(func(command *cobra.Command, target client.Target, _ []string) error {
		var active int
		ctx := withWarnings(command)
		err := target.Retry(ctx, 0, func(connection *pgx.Conn) error {
			return connection.QueryRow(ctx, "SELECT shoal.finalize_upgrade()").Scan(&active)
		})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "the cluster is at version %d\n", active)
		}
		return err
	})
	return command
}
