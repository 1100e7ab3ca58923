package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
	"shoal/internal/values/types"
)

type importFlags struct {
	importer.Options
	names                              map[string]*string
	zone, decimal, precision, encoding string
}

func newImportCommand() *cobra.Command {
	f := importFlags{names: map[string]*string{}}
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load CSV and line protocol files",
		Long: `Loads CSV and line protocol files, gzipped or not. The file - is standard input.

A CSV file of readings is either long, with a sensor and a value column, or has one
column for each sensor. It exits with 1 if anything was not saved.`,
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
	flags.StringToStringVar(&f.Constants, "set", map[string]string{}, "COLUMN=VALUE for another column that the file lacks")
	flags.StringToStringVar(&f.Columns, "column", nil, "COLUMN=HEADING, where the file has another name for a column")
	flags.StringVar(&f.RowNumber, "row-number", "", "column that gets each row's number, such as an id")
	flags.StringVar(&f.zone, "time-zone", "", "zone of times that name none, such as UTC or Europe/Berlin")
	flags.StringVar((*string)(&f.DateOrder), "date-order", "", "dmy, mdy or ymd, for dates such as 01/02/24")
	flags.StringVar((*string)(&f.RepeatedHour), "repeated-hour", "", "first, second or both, for times that the clocks show twice, if the order of the rows does not say")
	flags.StringVar((*string)(&f.Epoch), "epoch", "", "unix, or windows for 100 ns since 1601: what times that are numbers count from")
	flags.StringVar((*string)(&f.Mixed), "mixed-sensors", "", "split, or text: what to do with a sensor that has both words and numbers")
	flags.StringVar((*string)(&f.QualityCodes), "quality-codes", "", "da or ua: the OPC standard whose codes a quality column has")
	flags.IntVar(&f.HeaderLine, "header-line", 0, "line of the header; all above it is left out")
	// --single-header loads a file whose rows without a time are only events or totals; that has no gain to measure. It is off because the readings
	// below a real second header would go to the wrong sensors. Turn it on when a refusal names such a row.
	// See journal/bugs/import-took-a-second-header-for-an-event.md.
	flags.BoolVar(&f.SingleHeader, "single-header", false, "take no later row for another header")
	// --offsets loads times whose offsets look like the ends of spans; that has no gain to measure. It is off because a real span
	// would be moved by hours. Turn it on when a refusal names it and they are offsets. See journal/bugs/import-took-a-change-of-clocks-for-spans.md.
	flags.BoolVar(&f.Offsets, "offsets", false, "take the end of a time such as 03:00-05:00 for its offset from UTC, and never for the end of a span")
	flags.StringSliceVar(&f.SensorColumns, "sensor-columns", nil, "headings of the columns that are sensors; the others are left out")
	flags.StringSliceVar(&f.Ignore, "ignore", nil, "headings of columns to leave out")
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
	var known bool
	if !slices.Contains([]importer.DateOrder{importer.UnknownOrder, importer.DayFirst, importer.MonthFirst, importer.YearFirst}, f.DateOrder) {
		return fmt.Errorf("--date-order is dmy, mdy or ymd, not %q", f.DateOrder)
	}
	if !slices.Contains([]importer.RepeatedHour{importer.UnknownHour, importer.FirstHour, importer.SecondHour, importer.BothHours}, f.RepeatedHour) {
		return fmt.Errorf("--repeated-hour is first, second or both, not %q", f.RepeatedHour)
	}
	if !slices.Contains([]importer.Epoch{importer.UnknownEpoch, importer.UnixEpoch, importer.WindowsEpoch}, f.Epoch) {
		return fmt.Errorf("--epoch is unix or windows, not %q", f.Epoch)
	}
	if !slices.Contains([]importer.MixedSensors{importer.UnknownMixed, importer.SplitMixed, importer.TextMixed}, f.Mixed) {
		return fmt.Errorf("--mixed-sensors is split or text, not %q", f.Mixed)
	}
	if !slices.Contains([]importer.QualityCodes{importer.UnknownCodes, importer.ClassicCodes, importer.UnifiedCodes}, f.QualityCodes) {
		return fmt.Errorf("--quality-codes is da or ua, not %q", f.QualityCodes)
	}
	f.Decimal, known = map[string]byte{"": 0, "point": '.', "comma": ','}[f.decimal]
	if !known {
		return fmt.Errorf("--decimal is point or comma, not %q", f.decimal)
	}
	if f.zone != "" {
		if f.Zone, err = types.LoadZone(f.zone); err != nil {
			return err
		}
		f.Zone = cmp.Or(f.Zone, types.FixedZone(0))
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
	report, finishErr := loader.Finish(ctx)

	for _, line := range append(report.Notes, report.Problems...) {
		command.PrintErrln(line)
	}
	if report.Repeated > 0 {
		command.PrintErrf("%d more had the sensor, time and value of another reading, and are stored once\n", report.Repeated)
	}
	command.PrintErrf("took %v\n", time.Since(started).Round(time.Millisecond))
	fmt.Fprintf(command.OutOrStdout(), "%d saved, %d rejected, %d malformed\n", report.Saved, report.Rejected, report.Malformed)
	err = cmp.Or(err, finishErr)
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted; more may have been saved than was counted, and readings can safely be imported again")
	case err == nil && report.Malformed > 0 && report.Rejected > 0:
		return fmt.Errorf("some of the input could not be read, and is kept nowhere; also, "+someRejected, strings.Join(report.RejectedIn, " and "))
	case err == nil && report.Rejected > 0:
		return fmt.Errorf(someRejected, strings.Join(report.RejectedIn, " and "))
	case err == nil && report.Repeated > 0 && report.TimesRounded:
		return errors.New("times are stored in microseconds, and readings that are closer together than that were not kept apart")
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
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		size = info.Size()
	}
	bar := newProgressBar(path, size, true)
	defer bar.Close()
	return loader.Load(ctx, path, io.TeeReader(file, bar))
}
