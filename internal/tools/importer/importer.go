// Package importer loads CSV, Parquet and line protocol files into a cluster, as an SQL client.
//
// A file is one table, and its headings say what its columns are. Load reads and checks a whole file and sends nothing,
// so a file that could be read in two ways is refused before anything is saved. Saving the same readings again changes
// nothing. An Importer belongs to one goroutine.
package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/text/encoding"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/sql/spool"
	"shoal/internal/tools/client"
	"shoal/internal/tools/naming"
	"shoal/internal/values/quality"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// DefaultTable is where CSV goes unless the user names another table.
const DefaultTable = "readings"

// Options settles what a file does not say itself. Each field holds a flag of shoal import, and is zero if that is not given.
type Options struct {
	Table, RowNumber string
	// Constants gives values to columns that the file lacks. Columns maps a table's column to the file's heading for it.
	Constants, Columns                                         map[string]string
	SensorColumns, TimeColumns, Ignore                         []string
	Statuses                                                   quality.Declared
	DateOrder, RepeatedHour, Epoch, Mixed, BlankRows           string
	SkipBadRows, SingleHeader, Offsets, OverrideZone, Backfill bool
	HeaderLine, Streams                                        int
	TagPattern                                                 *naming.Pattern
	Zone                                                       *types.Zone
	QualityCodes                                               quality.Codes
	Decimal                                                    byte
	Precision                                                  lineproto.Precision
	Encoding                                                   encoding.Encoding
}

// Report counts what became of the input.
type Report struct {
	// Rejected counts the readings that went to rejected ones, and RejectedIn does so by table. Repeated counts those that had the sensor,
	// time and value of another, and so were not sent. Malformed counts the rows and cells that could not be read.
	Saved, Rejected, Repeated, Malformed int64
	RejectedIn                           map[string]int
	// RejectedStatuses counts the statuses that went to rejected ones. The counts above have none.
	RejectedStatuses int64
	// Problems names the first that were malformed, and Notes says what was left out on purpose.
	Problems, Notes []string
}

func (r *Report) add(malformed int64, problems ...string) {
	r.Malformed, r.Problems = r.Malformed+malformed, append(r.Problems, problems[:min(len(problems), backend.MaxListedLines-len(r.Problems))]...)
}

// ambiguity means that a file can be read in two ways, so that it is refused. Its message names the flag that settles it.
type ambiguity struct{ error }

func ambiguous(format string, args ...any) error { return ambiguity{fmt.Errorf(format, args...)} }

func isAmbiguous(err error) bool { return errors.As(err, new(ambiguity)) }

// Importer loads files.
type Importer struct {
	target      client.Target
	Options     Options // These may change between files.
	definitions []client.Definition
	version     version.Cluster
	columns     []pgconn.FieldDescription
	// required has the names of the columns that take no null.
	required []string
	// file is the name of the one that is being loaded. files counts them, and rows counts their rows for --row-number.
	file        string
	files, rows int
	// rowFiles has those of a table that holds no readings, in order.
	rowFiles []*rowFile
	// facts holds what the files have shown, and each must agree with.
	facts sync.Map
	zeros zeroEvidences
	// What is loaded waits in series. Past heldBytes, they move it to the spool, which is a temporary file with no name.
	series           map[string]*series
	bytes, heldBytes int
	disk             vfs.FS
	spool            *spool.File
	spooled          int64
	// spoolMu guards spool, and mu guards report, while readings are sent.
	spoolMu, mu sync.Mutex
	report      Report
}

// New connects to a cluster. The importer must be closed.
func New(ctx context.Context, target client.Target, options Options) (*Importer, error) {
	im := newImporter(target, options)
	return im, target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		if im.version, err = client.ClusterVersion(ctx, connection); err == nil {
			im.definitions, err = client.Definitions(ctx, connection)
		}
		return err
	})
}

func newImporter(target client.Target, options Options) *Importer {
	return &Importer{target: target, Options: options, series: map[string]*series{}, zeros: zeroEvidences{}, heldBytes: 128 << 20,
		disk: vfs.Default, report: Report{RejectedIn: map[string]int{}}}
}

// Close frees the temporary file, and returns what became of the input. That is true even after an error.
func (im *Importer) Close() Report {
	if im.spool != nil {
		im.spool.Close()
	}
	return im.report
}

// Load reads and checks one file, which may be gzipped unless it is Parquet. After an error, nothing may be saved.
func (im *Importer) Load(ctx context.Context, name string, file io.Reader) error {
	return im.loadFile(name, func() error {
		raw := bufio.NewReader(file)
		if IsParquet(raw) {
			return im.loadParquetStream(ctx, raw)
		}
		text, sample, err := openText(raw, im.Options.Encoding)
		switch {
		case err != nil:
			return fmt.Errorf("the file cannot be read: %w", err)
		case len(bytes.TrimSpace(sample)) == 0:
			return errors.New("the file is empty")
		case lineProtocolLine.Match(sample[:min(len(sample), blockBytes/16)]):
			return im.loadLineProtocol(ctx, text)
		}
		if err := checkFormat(sample); err != nil {
			return err
		}
		return im.loadSheet(ctx, string(sample), text, nil)
	})
}

func (im *Importer) loadFile(name string, load func() error) error {
	im.file, im.files = name, im.files+1
	if err := load(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (im *Importer) holdsReadings() bool {
	return im.has(client.SeriesTable, im.Options.Table) || im.has(client.TextTable, im.Options.Table)
}

// has reports whether the cluster has a table of some kind.
func (im *Importer) has(kind, table string) bool {
	return slices.ContainsFunc(im.definitions, func(d client.Definition) bool { return d.Kind == kind && d.Name == table })
}

func (im *Importer) note(format string, args ...any) {
	im.report.Notes = append(im.report.Notes, im.file+": "+fmt.Sprintf(format, args...))
}
