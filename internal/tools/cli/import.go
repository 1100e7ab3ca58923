package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
	"shoal/internal/tools/naming"
)

type importFlags struct {
	importer.Options
	names                                       map[string]*string
	zone, decimal, precision, encoding, pattern string
}

func newImportCommand() *cobra.Command {
	f := importFlags{names: map[string]*string{}}
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load CSV, Parquet and line protocol files",
		Long: `Loads Parquet, CSV and line protocol files, the last two gzipped or not. The file - is standard input.

A CSV file of readings is either long, with a sensor and a value column, or has one
column for each sensor. If a file can be read in two ways, nothing is saved, and the message
names the flag that settles it. It exits with 1 if anything was not saved.`,
		Example: `  shoal import --cluster ./cluster readings.lp.gz
  shoal import --cluster ./cluster --plant p01 --line l3 --device pump --time-zone UTC pump.csv
  shoal import --cluster ./cluster --table equipment --plant p01 --line l3 --column device=machineID machines.csv`,
		Args: cobra.MinimumNArgs(1),
	}
	command.RunE = addTargetFlags(command).run(f.run)
	flags := command.Flags()
	flags.StringVar(&f.Table, "table", importer.DefaultTable, "table that CSV files go to")
	for _, name := range []string{"plant", "line", "device", "sensor"} {
		f.names[name] = flags.String(name, "", "the "+name+" of every row, if the file has no such column")
	}
	flags.StringVar(&f.pattern, "tag-pattern", "", "splits each sensor's name, as {plant}.{line}.{device}.{sensor} does BER.L3.PRESS01.TEMP.PV")
	flags.StringToStringVar(&f.Constants, "set", map[string]string{}, "COLUMN=VALUE for another column that the file lacks")
	flags.StringToStringVar(&f.Columns, "column", nil, "COLUMN=HEADING, where the file has another name for a column")
	flags.StringVar(&f.RowNumber, "row-number", "", "column that gets each row's number, such as an id")
	flags.StringVar(&f.zone, "time-zone", "", "zone of times that name none, such as UTC, Europe/Berlin, or +02:00 for two hours east of UTC")
	// --override-zone loads a file that is wrong about its own zone; that has no gain to measure. It is off because the times of a file that is
	// right would be moved by hours. Turn it on when a refusal names it and you know the clock. See journal/bugs/import-passed-a-heading-of-another-zone.md.
	flags.BoolVar(&f.OverrideZone, "override-zone", false, "go by --time-zone even where a heading, a unit or Parquet's time of day names another zone")
	flags.StringVar(&f.DateOrder, "date-order", "", "dmy, mdy or ymd, for dates such as 01/02/24")
	flags.StringVar(&f.RepeatedHour, "repeated-hour", "", "first, second or both, for times that the clocks show twice, if the order of the rows does not say")
	flags.StringVar(&f.Epoch, "epoch", "", "unix, or windows for 100 ns since 1601: what times that are numbers count from")
	flags.StringVar(&f.Mixed, "mixed-sensors", "", "split, or text: what to do with a sensor that has both words and numbers")
	flags.StringVar((*string)(&f.QualityCodes), "quality-codes", "", "da or ua: the OPC standard whose codes the statuses have, in place of the table's quality_codes")
	flags.StringSliceVar(&f.Statuses.Good, "good-statuses", nil, "statuses of sound readings, such as 1; without --bad-statuses, other codes and unknown words are bad")
	flags.StringSliceVar(&f.Statuses.Bad, "bad-statuses", nil, "statuses of readings that must not be used, such as 0; without --good-statuses, other codes and unknown words are good")
	flags.StringVar(&f.BlankRows, "blank-rows", "", "keep, as rows of nulls, or skip: what to do with rows that have no value, in a table that holds no readings")
	flags.IntVar(&f.HeaderLine, "header-line", 0, "line of the header; all above it is left out")
	// These two load a file that has rows which are no data; that has no gain to measure. They are off because the readings below a second
	// header or a title may be of other sensors. Turn one on when a refusal names it and the file is one table. See journal/import-one-table.md.
	flags.BoolVar(&f.SkipBadRows, "skip-bad-rows", false, "leave out rows that have no time, or do not fit the header, and save the others")
	flags.BoolVar(&f.SingleHeader, "single-header", false, "the same, and leave out rows that repeat the header: all sections are of the same sensors")
	// --offsets loads times whose offsets look like the ends of spans; that has no gain to measure. It is off because a real span
	// would be moved by hours. Turn it on when a refusal names it and they are offsets. See journal/bugs/import-took-a-change-of-clocks-for-spans.md.
	flags.BoolVar(&f.Offsets, "offsets", false, "take the end of a time such as 03:00-05:00 for its offset from UTC, and never for the end of a span")
	flags.StringSliceVar(&f.SensorColumns, "sensor-columns", nil, "headings of the columns that are sensors; the others are left out")
	flags.StringSliceVar(&f.TimeColumns, "time-columns", nil, "headings of all the columns that make the time, such as Day,Clock")
	flags.StringSliceVar(&f.Ignore, "ignore", nil, "headings of columns to leave out, also of those that only folders such as batch=7 name")
	flags.StringVar(&f.decimal, "decimal", "", "point or comma, for numbers such as 1,234")
	flags.StringVar(&f.precision, "precision", "ns", "unit of line protocol's timestamps: ns, us, ms or s")
	flags.StringVar(&f.encoding, "encoding", "", "encoding of a file that is not UTF-8, such as windows-1252")
	// --backfill saves old readings that would be rejected, at 1.6 million a second beside the full load, whose p99 rose from
	// 7.4 ms to 8.2. It is off because they appear out of timestamp order. Turn it on to load history behind live sensors.
	// See journal/corrections.md.
	flags.BoolVar(&f.Backfill, "backfill", false, "save readings that are older than their sensor's newest; needs ALTER TABLE ... SET (backfill = on)")
	flags.IntVar(&f.Streams, "streams", 6, "connections that send readings")
	return command
}

func (f *importFlags) parse() (err error) {
	for name, value := range f.names {
		if *value != "" {
			f.Constants[name] = *value
		}
	}
	for _, choice := range [][3]string{
		{"date-order", f.DateOrder, "dmy, mdy, ymd"}, {"repeated-hour", f.RepeatedHour, "first, second, both"}, {"epoch", f.Epoch, "unix, windows"},
		{"mixed-sensors", f.Mixed, "split, text"}, {"quality-codes", string(f.QualityCodes), "da, ua"}, {"decimal", f.decimal, "point, comma"},
		{"blank-rows", f.BlankRows, "keep, skip"},
	} {
		if choice[1] != "" && !slices.Contains(strings.Split(choice[2], ", "), choice[1]) {
			return fmt.Errorf("--%s is one of %s, not %q", choice[0], choice[2], choice[1])
		}
	}
	f.Decimal = map[string]byte{"point": '.', "comma": ','}[f.decimal]
	if f.pattern != "" {
		if f.TagPattern, err = naming.Parse(f.pattern); err != nil {
			return fmt.Errorf("--tag-pattern: %w", err)
		}
	}
	if f.zone != "" {
		if f.Zone, err = importer.ParseZone(f.zone); err != nil {
			return err
		}
	}
	if f.encoding != "" {
		if f.Encoding, err = htmlindex.Get(f.encoding); err != nil {
			return fmt.Errorf("the encoding %q is not known", f.encoding)
		}
	}
	f.Precision, err = lineproto.ParsePrecision(f.precision)
	return err
}

func (f *importFlags) run(command *cobra.Command, target client.Target, paths []string) error {
	if err := f.parse(); err != nil {
		return err
	}
	ctx, started := command.Context(), time.Now()
	loader, err := importer.New(ctx, target, f.Options)
	if err != nil {
		return err
	}
	for i := 0; i < len(paths) && err == nil; i++ {
		err = importFile(ctx, loader, paths[i])
	}
	if err == nil {
		bar := newProgressBar("saving", -1, false)
		err = loader.Save(ctx, func(readings int) { _ = bar.Add(readings) })
		_ = bar.Close()
	}
	report := loader.Close()

	for _, line := range append(report.Notes, report.Problems...) {
		command.PrintErrln(line)
	}
	if report.Repeated > 0 {
		command.PrintErrf("%d more had the sensor, time and value of another reading, and are stored once\n", report.Repeated)
	}
	command.PrintErrf("took %v\n", time.Since(started).Round(time.Millisecond))
	fmt.Fprintf(command.OutOrStdout(), "%d saved, %d rejected, %d malformed\n", report.Saved, report.Rejected, report.Malformed)
	maps.DeleteFunc(report.RejectedIn, func(_ string, count int) bool { return count == 0 })
	rejectedIn := strings.Join(slices.Sorted(maps.Keys(report.RejectedIn)), " and ")
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted; more may have been saved than was counted, and readings can safely be imported again")
	case err == nil && report.Malformed > 0 && report.Rejected > 0:
		return fmt.Errorf("some of the input could not be read, and is kept nowhere; also, "+someRejected, rejectedIn)
	case err == nil && report.Rejected > 0:
		return fmt.Errorf(someRejected, rejectedIn)
	case err == nil && report.RejectedStatuses > 0:
		return fmt.Errorf("%d statuses were not saved beside their readings; they are kept among the rejected text readings, with the reasons", report.RejectedStatuses)
	case err == nil && report.Malformed > 0:
		return errors.New("some of the input could not be read; the rest was saved")
	}
	return err
}

const someRejected = "some readings were late, in conflict, in the future, expired, marked as bad or not exact; " +
	"they are kept in %s, with the reasons; --backfill saves late ones"

func importFile(ctx context.Context, loader *importer.Importer, path string) error {
	file, size := os.Stdin, int64(-1)
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		size = info.Size()
	}
	content := bufio.NewReader(file)
	if importer.IsParquet(content) && size >= 0 {
		bar := newProgressBar(path, -1, true)
		defer bar.Close()
		return loader.LoadParquet(ctx, path, io.NewSectionReader(file, 0, size), bar)
	}
	bar := newProgressBar(path, size, true)
	defer bar.Close()
	return loader.Load(ctx, path, io.TeeReader(content, bar))
}
