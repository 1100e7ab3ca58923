package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func newBackupCommand() *cobra.Command {
	return withTransfer(backup.Write, "wrote", 2, &cobra.Command{
		Use:   "backup DIR",
		Short: "Write one consistent snapshot of a live cluster to a folder",
		Long: `Writes the tables, views and settings of a live cluster to a new folder, as of one
snapshot that holds every write acknowledged before the command began. Users and
tokens are left out, so a backup holds no secret.`,
		Example: `  shoal backup --cluster ./cluster ./backups/monday`,
	})
}

func newRestoreCommand() *cobra.Command {
	return withTransfer(backup.Restore, "restored", 8, &cobra.Command{
		Use:   "restore DIR",
		Short: "Load a backup into a new cluster",
		Long: `Loads a backup into a cluster of any size that holds no data. Every file is checked
first, and nothing is written from a backup that is damaged or incomplete.`,
		Example: `  shoal restore --cluster ./new-cluster ./backups/monday`,
	})
}

type transfer func(context.Context, client.Target, string, backup.Options) (*backup.Manifest, error)

func withTransfer(run transfer, verb string, streams int, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.Flags().IntVar(&streams, "streams", streams, "lines that are copied at once")
	command.RunE = addTargetFlags(command).run(func(command *cobra.Command, target client.Target, args []string) error {
		started, bar := time.Now(), newProgressBar(args[0], -1, false)
		manifest, err := run(command.Context(), target, args[0], backup.Options{Streams: streams, Progress: func(done, of int) {
			bar.ChangeMax(of)
			_ = bar.Set(done)
		}})
		bar.Close()
		if err != nil && command.Context().Err() != nil {
			return fmt.Errorf("interrupted; the %s is incomplete, so discard it and start again", command.Name())
		}
		if manifest == nil {
			return err
		}
		rows, readings, bytes := manifest.Totals()
		fmt.Fprintf(command.OutOrStdout(), "%s %d rows and %d readings as of %s: %.1f MiB in %v\n", verb, rows, readings,
			manifest.TakenAt.UTC().Format(time.RFC3339), float64(bytes)/(1<<20), time.Since(started).Round(time.Millisecond))
		if names := manifest.Uncounted(); names != nil {
			command.PrintErrf("the backup is of an earlier release, which does not show the counters of the sequences %q; once restored, each goes on after "+
				"the highest value in its column, so it may give out the numbers of deleted rows again unless setval moves it on\n", names)
		}
		for _, statement := range manifest.Withheld {
			fmt.Fprintf(command.OutOrStdout(), "a retention would hide some of those readings, so it is NOT set; when you want it, run: %s\n", statement)
		}
		return err
	})
	return command
}
