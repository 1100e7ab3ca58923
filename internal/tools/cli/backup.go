package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/sql/settings"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

const destinationHelp = `

DEST is a folder or s3://bucket/prefix. A bucket's keys and host come from AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.`

func newBackupCommand() *cobra.Command {
	options := &backup.Options{Streams: 2}
	command, flags := withTransfer(backup.Write, "wrote", options, &cobra.Command{
		Use:   "backup DEST",
		Short: "Write one consistent snapshot of a live cluster to a folder or a bucket",
		Long: `Writes the tables, views, settings and users of a live cluster, as of one snapshot that
holds every write acknowledged before the command began. A further backup to the same
place stores only what is new. With --follow it then saves every change until it is stopped.` + destinationHelp,
		Example: `  shoal backup --cluster ./cluster ./backups
  shoal backup --cluster ./cluster s3://plant-backups/shoal --follow`,
	})
	// --take-over lets a replacement keep its predecessor's place; that has no gain to measure. It is off because an empty cluster's backup
	// would become the newest, and a pruning would delete the real ones. Give it once, after a restore or a recovery. See journal/backup.md.
	command.Flags().BoolVar(&options.TakeOver, "take-over", false, "go on after the backups of a cluster that this one has replaced")
	// --follow lets a restore reach any moment, and not only a backup's. It is off because the command then never ends, and every table
	// pays for a feed (catalog.Feed). Turn it on, as a service, where mistakes must be undone. See journal/undo.md.
	follows := command.Flags().Bool("follow", false, "keep running, and save every change, so that a restore can reach any moment")
	every := command.Flags().Duration("every", time.Hour, "with --follow, how often to take another backup, which bounds what a restore replays")
	once := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		switch {
		case !*follows && command.Flags().Changed("every"):
			return errors.New("--every needs --follow")
		case !*follows:
			return once(command, args)
		case *every < time.Second:
			return errors.New("--every must be at least 1s")
		}
		return flags.run(func(command *cobra.Command, target client.Target, args []string) error {
			return follow(command, backup.Follower{Options: *options, Target: target, Address: args[0], Every: *every})
		})(command, args)
	}
	command.AddCommand(newBackupListCommand(), newBackupVerifyCommand(), newBackupPruneCommand())
	return command
}

func newRestoreCommand() *cobra.Command {
	options := &backup.Options{Streams: 8}
	command, _ := withTransfer(backup.Restore, "restored", options, &cobra.Command{
		Use:   "restore DEST",
		Short: "Load a backup into a new cluster, or one of its tables into any",
		Long: `Loads the newest backup or followed moment into a cluster of any size that holds no data. Every file
is checked first, and nothing is written from a backup that is damaged or incomplete.` + destinationHelp,
		Example: `  shoal restore --cluster ./new-cluster ./backups
  shoal restore --cluster ./cluster ./backups --at 2026-03-01 --table work_orders
  shoal restore --cluster ./cluster ./backups --at '2026-03-01 14:05:09' --table work_orders --as undo --where "plant = 'p01'"`,
	})
	addAtFlag(command, options)
	// --skip-verify halves what a restore reads of history; the time saved was not measured. It is off because damage is then found only
	// after some tables are written. Turn it on when shoal backup verify has just passed, or reads cost money. See journal/switches.md.
	command.Flags().BoolVar(&options.SkipVerify, "skip-verify", false, "check history only as it is loaded, which reads it once in place of twice")
	command.Flags().StringArrayVar(&options.Tables, "table", nil, "restore only this table, which must be absent or empty; may be repeated")
	command.Flags().Func("as", "restore the data of that table alone, into a new one with this `name`", setText(&options.As))
	command.Flags().Func("where", "with --as, restore only the rows that pass this SQL `condition`", setText(&options.Where))
	return command
}

// setText refuses an empty value, which a shell gives for a variable that is not set.
func setText(to *string) func(string) error {
	return func(text string) error {
		if *to = text; strings.TrimSpace(text) == "" {
			return errors.New("it is empty")
		}
		return nil
	}
}

const momentLayout = "2006-01-02T15:04:05.000Z"

// usualLag is how far a follower may be behind without a warning.
const usualLag = 10 * time.Second

// follow tells when the log starts to grow, when it is behind, and why it has stopped.
func follow(command *cobra.Command, f backup.Follower) error {
	var mu sync.Mutex
	var reached time.Time
	var trouble string
	f.BackedUp = func(m *backup.Manifest) {
		mu.Lock()
		defer mu.Unlock()
		rows, readings, _ := m.Totals()
		fmt.Fprintf(command.OutOrStdout(), "wrote %d rows and %d readings as of %s; %s was new\n", rows, readings, m.TakenAt.UTC().Format(momentLayout), humanize.IBytes(uint64(m.Added)))
	}
	f.Saved = func(moment time.Time) {
		mu.Lock()
		defer mu.Unlock()
		if reached.IsZero() || trouble != "" {
			fmt.Fprintf(command.OutOrStdout(), "following from %s\n", moment.UTC().Format(momentLayout))
		}
		reached, trouble = moment, ""
	}
	f.Troubled = func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if err.Error() != trouble {
			trouble = err.Error()
			command.PrintErrf("%s: will try again after: %v\n", time.Now().UTC().Format(momentLayout), err)
		}
	}
	var warned time.Time
	f.Lagging = func(lag time.Duration) {
		const repeatAfter = 30 * time.Second
		mu.Lock()
		defer mu.Unlock()
		switch now := time.Now(); {
		case lag > usualLag && now.Sub(warned) >= repeatAfter:
			warned = now
			command.PrintErrf("%s: the changes of the last %v are not saved yet\n", now.UTC().Format(momentLayout), lag.Round(time.Second))
		case lag <= usualLag && !warned.IsZero():
			warned = time.Time{}
			command.PrintErrf("%s: has caught up\n", now.UTC().Format(momentLayout))
		}
	}
	err := f.Run(command.Context())
	if !reached.IsZero() {
		fmt.Fprintf(command.OutOrStdout(), "followed up to %s\n", reached.UTC().Format(momentLayout))
	}
	return err
}

func addAtFlag(command *cobra.Command, options *backup.Options) {
	command.Flags().Func("at", "take the newest backup or followed moment up to this `time` or day, in UTC unless it has an offset", func(text string) (err error) {
		options.Moment, options.At, err = parseUpTo(text)
		return err
	})
}

// parseUpTo returns the instant that a text names, and the last that it covers. A day names its end.
func parseUpTo(text string) (named, last time.Time, _ error) {
	for layout, length := range map[string]time.Duration{time.DateOnly: 24 * time.Hour, "2006-01-02T15:04": time.Minute, "2006-01-02T15:04:05": time.Second} {
		for _, zone := range []string{"", "Z07:00", "Z07"} {
			if at, err := time.Parse(layout+zone, strings.Replace(text, " ", "T", 1)); err == nil && strings.Contains(text, ".") {
				return at, at, nil
			} else if err == nil && layout == time.DateOnly {
				return at.Add(length - 1), at.Add(length - 1), nil
			} else if err == nil {
				return at, at.Add(length - 1), nil
			}
		}
	}
	return named, last, errors.New("write it as 2026-03-01, 2026-03-01T02:00:00Z or '2026-03-01 02:00+01'")
}

// withProgress runs a step behind a progress bar.
func withProgress(name string, options backup.Options, step func(backup.Options) error) error {
	bar := newProgressBar(name, -1, false)
	defer bar.Close()
	options.Progress = func(done, of int) {
		bar.ChangeMax(of)
		_ = bar.Set(done)
	}
	return step(options)
}

type transfer func(context.Context, client.Target, string, backup.Options) (*backup.Manifest, error)

func withTransfer(run transfer, verb string, options *backup.Options, command *cobra.Command) (*cobra.Command, *targetFlags) {
	command.Args = cobra.ExactArgs(1)
	command.Flags().IntVar(&options.Streams, "streams", options.Streams, "files that are copied at once")
	// --no-users keeps the hashes of secrets out; that has no gain to measure. It is off because a restored cluster would then let none
	// of its clients in. Turn it on for a copy that others may read, or for a test cluster. See journal/switches.md.
	command.Flags().BoolVar(&options.NoUsers, "no-users", false, "leave out users, tokens and the audit log")
	flags := addTargetFlags(command)
	command.RunE = flags.run(func(command *cobra.Command, target client.Target, args []string) error {
		var manifest *backup.Manifest
		started := time.Now()
		err := withProgress(args[0], *options, func(options backup.Options) (err error) {
			manifest, err = run(command.Context(), target, args[0], options)
			return err
		})
		if err != nil && command.Context().Err() != nil {
			return fmt.Errorf("interrupted; the %s is incomplete, so start again", command.Name())
		}
		if manifest == nil {
			return err
		}
		rows, readings, bytes := manifest.Totals()
		layout := time.RFC3339
		if manifest.IsLater {
			layout = momentLayout
		}
		fmt.Fprintf(command.OutOrStdout(), "%s %d rows and %d readings as of %s: %.1f MiB in %v\n", verb, rows, readings,
			manifest.TakenAt.UTC().Format(layout), float64(bytes)/(1<<20), time.Since(started).Round(time.Millisecond))
		if gap := options.Lacks(manifest); gap > 0 {
			command.PrintErrf("that is %v before --at, as no later moment up to then was saved; see shoal backup list\n", gap.Round(time.Second))
		}
		if late := options.Overshoots(manifest); late >= time.Second {
			command.PrintErrf("that is %v after --at, as there is no backup from before then\n", late.Round(time.Second))
		}
		printNotes(command, manifest, !options.NoUsers && options.Tables == nil)
		return err
	})
	return command, flags
}

func printNotes(command *cobra.Command, manifest *backup.Manifest, wantsUsers bool) {
	out := command.OutOrStdout()
	if manifest.Added > 0 {
		fmt.Fprintf(out, "%s was new\n", humanize.IBytes(uint64(manifest.Added)))
	}
	if wantsUsers && manifest.Accounts == "" {
		command.PrintErrln("the backup has no users or tokens; only an admin can back those up")
	}
	if len(manifest.KeptAccounts) > 0 {
		fmt.Fprintf(out, "these keep the secrets and rights that this cluster had for them: %s\n", strings.Join(manifest.KeptAccounts, ", "))
	}
	if names := manifest.Uncounted(); names != nil {
		command.PrintErrf("the backup is of an earlier release, which does not show the counters of the sequences %q; once restored, each goes on after "+
			"the highest value in its column, so it may give out the numbers of deleted rows again unless setval moves it on\n", names)
	}
	if !manifest.Extended {
		command.PrintErrln("the backup comes from nodes of an earlier release, which do not list every stretch that a DELETE has removed; " +
			"once it is restored, a table that stores late readings may take deleted ones again")
	}
	for _, warning := range manifest.OldViews {
		command.PrintErrln(warning)
	}
	for _, advice := range manifest.Advice {
		fmt.Fprintf(out, "%s; to change that, run: %s\n", advice.Reason, advice.Statement)
	}
	for _, statement := range manifest.Withheld {
		fmt.Fprintf(out, "a retention would hide some of those readings, so it is NOT set; when you want it, run: %s\n", statement)
	}
}

// objectStreams is how many objects are read or deleted at once.
const objectStreams = 8

func newBackupListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list DEST",
		Short:   "List the backups in a folder or a bucket",
		Long:    "Lists the finished backups, oldest first. Each one's size counts what it shares with others." + destinationHelp,
		Example: "  shoal backup list ./backups",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			table, heading := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0), "taken at\trows\treadings\tsize\tusers\tfollowed\n"
			err := backup.List(command.Context(), args[0], backup.Options{}, func(m *backup.Manifest) {
				rows, readings, bytes := m.Totals()
				fmt.Fprintf(table, "%s%s\t%d\t%d\t%s\t%t\t%s\n", heading, m.TakenAt.UTC().Format("2006-01-02T15:04:05.000000Z"), rows, readings, humanize.IBytes(uint64(bytes)), m.Accounts != "", describeFollowed(m))
				heading = ""
			})
			return errors.Join(err, table.Flush())
		},
	}
}

func describeFollowed(m *backup.Manifest) string {
	var stretches []string
	for _, s := range m.Followed {
		stretches = append(stretches, s.First.UTC().Format(momentLayout)+" to "+s.Last.UTC().Format(momentLayout))
	}
	return cmp.Or(strings.Join(stretches, ", "), "no")
}

func newBackupVerifyCommand() *cobra.Command {
	options := &backup.Options{Streams: objectStreams}
	command := &cobra.Command{
		Use:     "verify DEST",
		Short:   "Read every backup back, and check each byte",
		Long:    "Reads every backup back, and exits with 1 if any is damaged or incomplete." + destinationHelp,
		Example: "  shoal backup verify ./backups",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			sound := 0
			err := withProgress(args[0], *options, func(options backup.Options) (err error) {
				sound, err = backup.Verify(command.Context(), args[0], options)
				return err
			})
			fmt.Fprintf(command.OutOrStdout(), "sound backups: %d\n", sound)
			return err
		},
	}
	addAtFlag(command, options)
	return command
}

func newBackupPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "prune DEST --older-than AGE",
		Short:   "Delete old backups, and what only they needed",
		Long:    "Deletes the backups over an age, but never the newest, and then all that no other needs." + destinationHelp,
		Example: "  shoal backup prune ./backups --older-than '30 days'",
		Args:    cobra.ExactArgs(1),
	}
	olderThan := command.Flags().String("older-than", "", "the age, such as 30d or '6 months'")
	requireFlags(command, "older-than")
	command.RunE = func(command *cobra.Command, args []string) error {
		age, err := settings.ParseRetention("--older-than", *olderThan)
		if err != nil || age == 0 {
			return fmt.Errorf("--older-than %q is no age; write it as 30d, '12 hours' or '6 months'", *olderThan)
		}
		done, err := backup.Prune(command.Context(), args[0], time.Now().Add(-age), backup.Options{Streams: objectStreams})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "deleted %d of %d backups, which freed %s\n", done.Removed, done.Removed+done.Kept, humanize.IBytes(uint64(done.Bytes)))
		}
		return err
	}
	return command
}
