// Package importer loads CSV and line protocol files into a cluster, as an SQL client.
//
// It guesses a file's dialect from its start, and checks that against the rest. It saves nothing
// of a file that could be read in two ways. A bad row costs only itself. Loading the same
// readings again changes nothing. An Importer belongs to one goroutine.
package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/values/types"
)

// sampleBytes is how much of a file's start decides its dialect.
const sampleBytes = 1 << 20

// DefaultTable is where CSV goes unless the user names another table.
const DefaultTable = "readings"

// Options settles what a file does not say itself.
type Options struct {
	// Table is where CSV goes. Line protocol names its own tables.
	Table string
	// Constants gives values to columns that the file lacks.
	Constants map[string]string
	// Columns maps a table's column to the file's heading for it.
	Columns map[string]string
	// SensorColumns, if set, lists the headings that are sensors. Ignore lists some to leave out.
	SensorColumns, Ignore []string
	// RowNumber names a column that gets each row's number.
	RowNumber string
	// Zone is that of times that name none. It is nil if the user gave none.
	Zone         *types.Zone
	DateOrder    DateOrder
	RepeatedHour RepeatedHour
	Epoch        Epoch
	Mixed        MixedSensors
	QualityCodes QualityCodes
	// HeaderLine is the line of the header, or 0 to work it out. SingleHeader says that no later row is another.
	HeaderLine   int
	SingleHeader bool
	// Offsets says that no time is a span, so that "03:00-05:00" ends with an offset from UTC.
	Offsets bool
	// Decimal is the decimal mark, or 0 to work it out.
	Decimal   byte
	Precision lineproto.Precision
	// Encoding is that of a file with no byte-order mark. It is nil for UTF-8.
	Encoding encoding.Encoding
	// Streams is how many connections send readings.
	Streams int
	// Backfill saves readings that are older than their sensors' newest.
	Backfill bool
}

// Report counts what became of the input.
type Report struct {
	Saved int64
	// Rejected counts the readings that went to their table's rejected readings.
	Rejected int64
	// RejectedIn names the tables that have them.
	RejectedIn []string
	// Repeated counts the readings that had the time and value of an earlier one, and so were
	// not sent. If TimesRounded, their times may have differed by under a microsecond.
	Repeated     int64
	TimesRounded bool
	// Malformed counts the rows and cells that could not be read. Problems names the first.
	Malformed int64
	Problems  []string
	// Notes says what was left out on purpose.
	Notes []string
}

// Importer loads files.
type Importer struct {
	target      client.Target
	options     Options
	definitions []client.Definition
	sender      *sender
	report      Report
	// found is what the file that is being read has shown.
	found findings
	file  string
	// zipped says that its text is proved only by the checksum at its end.
	zipped bool
}

// problems counts what could not be read, and describes the first few.
type problems struct {
	count int64
	first []string
}

func (p *problems) add(line int, cause any) {
	p.count++
	if len(p.first) < backend.MaxListedLines {
		p.first = append(p.first, fmt.Sprintf("line %d: %v", line, cause))
	}
}

func (p *problems) merge(later problems) {
	p.count += later.count
	p.first = append(p.first, later.first[:min(len(later.first), backend.MaxListedLines-len(p.first))]...)
}

// New connects to a cluster.
func New(ctx context.Context, target client.Target, options Options) (*Importer, error) {
	im := &Importer{target: target, options: options, sender: &sender{target: target, rejectedIn: map[string]bool{}, repeatedHour: options.RepeatedHour,
		backfill: options.Backfill, streams: make([]share, max(1, options.Streams)), mostReadings: batchReadings, mostBytes: batchBytes}}
	return im, target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		im.definitions, err = client.Definitions(ctx, connection)
		return err
	})
}

// lineProtocolLine matches a line that has a measurement, tags and a field.
var lineProtocolLine = regexp.MustCompile(`(?m)^\w+,([^=,\s]|\\ )+=(\S|\\ )+ +\S+=`)

// Load reads one file, which may be gzipped. Its last readings are saved by Finish.
func (im *Importer) Load(ctx context.Context, name string, file io.Reader) error {
	im.file, im.found, im.zipped = name, findings{}, false
	err := im.load(ctx, file)
	im.report.Malformed += im.found.count
	for _, problem := range im.found.first[:min(len(im.found.first), backend.MaxListedLines-len(im.report.Problems))] {
		im.report.Problems = append(im.report.Problems, name+", "+problem)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (im *Importer) load(ctx context.Context, file io.Reader) error {
	raw := bufio.NewReaderSize(file, blockBytes)
	var unzipped io.Reader = raw
	if magic, _ := raw.Peek(len(gzipMagic)); string(magic) == gzipMagic {
		im.zipped, unzipped = true, &gzipStreams{raw: raw}
	}
	fallback := encoding.Nop
	if im.options.Encoding != nil {
		fallback = im.options.Encoding
	}
	text := bufio.NewReaderSize(transform.NewReader(unzipped, unicode.BOMOverride(fallback.NewDecoder())), sampleBytes)
	sample, err := text.Peek(sampleBytes)
	if bytes.ContainsRune(sample, '\r') && !bytes.ContainsRune(sample, '\n') {
		text = bufio.NewReaderSize(macLines{text}, sampleBytes)
		sample, err = text.Peek(sampleBytes)
	}
	switch {
	case err == nil, errors.Is(err, errAfterGzip) && wholeLines(sample) > 0:
		sample = sample[:wholeLines(sample)]
	case !errors.Is(err, io.EOF):
		return fmt.Errorf("the file cannot be read: %w", err)
	case len(bytes.TrimSpace(sample)) == 0:
		return errors.New("the file is empty")
	}
	if lineProtocolLine.Match(sample[:min(len(sample), sampleBytes/16)]) {
		if len(im.options.Columns)+len(im.options.SensorColumns)+len(im.options.Ignore) > 0 || im.options.Table != DefaultTable {
			return errors.New("this is line protocol, which names its own tables and has plant, line and device tags; --table, --column, --sensor-columns and --ignore are only for CSV")
		}
		if len(im.options.Constants) > 0 {
			im.note("line protocol names its own sensors, so --plant, --line, --device, --sensor and --set were not applied")
		}
		return im.loadLineProtocol(ctx, text)
	}
	i := slices.IndexFunc(im.definitions, func(d client.Definition) bool { return d.Name == im.options.Table && d.Kind != client.Sequence })
	if i < 0 {
		return fmt.Errorf("the cluster has no table named %q", im.options.Table)
	}
	return im.loadCSV(ctx, im.definitions[i], sample, text)
}

// macLines reads text whose lines end in a bare CR, as Excel's Macintosh CSV has them.
type macLines struct{ source io.Reader }

func (m macLines) Read(into []byte) (int, error) {
	n, err := m.source.Read(into)
	copy(into, bytes.ReplaceAll(into[:n], []byte("\r"), []byte("\n")))
	return n, err
}

// Finish saves what is still held. The report is true even after an error.
func (im *Importer) Finish(ctx context.Context) (Report, error) {
	err := im.sender.finish(ctx)
	im.report.Saved += im.sender.saved.Load()
	im.report.Rejected += im.sender.rejected.Load()
	im.report.Repeated += im.sender.repeated.Load()
	im.report.RejectedIn = slices.Sorted(maps.Keys(im.sender.rejectedIn))
	return im.report, err
}

func (im *Importer) note(format string, args ...any) {
	im.report.Notes = append(im.report.Notes, im.file+": "+fmt.Sprintf(format, args...))
}

// noteFindings says what else of a file was not saved, beyond the columns that are known to be unused.
func (im *Importer) noteFindings(unused []string) {
	late := map[string]bool{}
	for key := range im.found.leftOut {
		if !slices.Contains(unused, key.heading) {
			late[key.heading] = true
		}
	}
	if len(late) > 0 {
		im.note("left out the columns %q", slices.Sorted(maps.Keys(late)))
	}
	if im.found.repeatedHeaders > 0 {
		im.note("left out %d rows that repeat the header", im.found.repeatedHeaders)
	}
	if im.found.missing > 0 {
		im.note("took %d cells such as %q for no reading", im.found.missing, im.found.missingWord)
	}
}
