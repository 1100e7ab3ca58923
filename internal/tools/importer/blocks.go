package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// blockBytes is how much text one goroutine decodes at a time. The first block is the sample, which shows the dialect.
const blockBytes, mostBlocks = 1 << 20, 16

// openText returns a file as UTF-8, and the whole lines of its start.
func openText(raw *bufio.Reader, from encoding.Encoding) (file io.Reader, sample []byte, err error) {
	if magic, _ := raw.Peek(2); string(magic) != "\x1f\x8b" {
		file = raw
	} else if file, err = gzip.NewReader(raw); err != nil {
		return nil, nil, err
	}
	text := bufio.NewReaderSize(transform.NewReader(file, unicode.BOMOverride(cmp.Or(from, encoding.Nop).NewDecoder())), blockBytes)
	if sample, _ = text.Peek(blockBytes); firstEndsInCR.Match(sample) || bytes.ContainsRune(sample, '\r') && !bytes.ContainsRune(sample, '\n') {
		if bare := bytes.Count(sample, []byte("\r")) - bytes.Count(sample, []byte("\r\n")); bare < bytes.Count(sample, []byte("\n")) {
			return nil, nil, errors.New("the first line ends in a bare CR, and most others do not; save the file with all its lines ending in LF or CR LF")
		}
		text = bufio.NewReaderSize(&macLines{source: text}, blockBytes)
	}
	return peekSample(text)
}

// peekSample returns some text again, and the whole lines of its start.
func peekSample(text *bufio.Reader) (_ io.Reader, sample []byte, err error) {
	if sample, err = text.Peek(blockBytes); errors.Is(err, io.EOF) {
		return text, sample, nil
	}
	return text, sample[:cmp.Or(bytes.LastIndexByte(sample, '\n')+1, len(sample))], err
}

// firstEndsInCR matches text whose first line break outside quotes is a bare CR.
var firstEndsInCR = regexp.MustCompile(`^(` + anyCell + `[` + delimiters + `])*` + anyCell + `\r+[^\r\n]`)

// anyCell is a cell under any delimiter. A quote opens one only at its start.
const anyCell = ` *(("[^"]*")+ *|[^ "\r\n` + delimiters + `][^\r\n` + delimiters + `]*)?`

// macLines reads text whose lines end in a bare CR, as Excel's Macintosh CSV has them. Any line break becomes one LF.
type macLines struct {
	source  io.Reader
	afterCR bool
}

func (m *macLines) Read(into []byte) (int, error) {
	n, err := m.source.Read(into)
	text := into[:0]
	for _, b := range into[:n] {
		if b == '\r' {
			text = append(text, '\n')
		} else if b != '\n' || !m.afterCR {
			text = append(text, b)
		}
		m.afterCR = b == '\r'
	}
	return len(text), err
}

// block is some whole records of a file, and what they were decoded into.
type block struct {
	file        string
	text        []byte
	linesBefore int
	// data holds the key and then the value of each of records.
	data    []byte
	records []blockRecord
	Report
	// refusal is the first reason to save nothing. footer becomes one if data follows it, or none came before it.
	refusal, footer error
	hasData         bool
	// leftOut counts the rows and cells that were left out on purpose, by what they are.
	leftOut map[string]int
	// zeros has the sensors with a status that is bad only in OPC DA.
	zeros map[statusSensor]bool
}

// report counts a row or a cell as malformed, or refuses the file if the cause is an ambiguity.
func (b *block) report(line int, cause error) {
	if isAmbiguous(cause) {
		b.refusal = cmp.Or(b.refusal, fmt.Errorf("line %d: %w", line, cause))
	} else {
		b.add(1, fmt.Sprintf("%s, line %d: %v", b.file, line, cause))
	}
}

// loadBlocks decodes up to so many blocks of a file side by side, and holds what they have in the file's order.
// cut returns the length of the whole records at the start of some text.
func (im *Importer) loadBlocks(ctx context.Context, text io.Reader, cut func([]byte) int, most int, decode func(*block)) error {
	scanner := bufio.NewScanner(text)
	scanner.Buffer(make([]byte, blockBytes), blockBytes)
	scanner.Split(func(data []byte, atEOF bool) (end int, token []byte, _ error) {
		if atEOF {
			end = len(data)
		} else if len(data) == blockBytes {
			end = cut(data)
		}
		return end, append(token, data[:end]...), nil
	})
	decoding, running := errgroup.WithContext(ctx)
	decoding.SetLimit(most)
	all, turn := block{leftOut: map[string]int{}, zeros: map[statusSensor]bool{}}, make(chan error, 1)
	for turn <- nil; running.Err() == nil && scanner.Scan() && scanner.Err() == nil; all.linesBefore += bytes.Count(scanner.Bytes(), []byte("\n")) {
		b, earlier, done := &block{file: im.file, text: scanner.Bytes(), linesBefore: all.linesBefore, leftOut: map[string]int{}, zeros: map[statusSensor]bool{}}, turn, make(chan error, 1)
		turn = done
		decoding.Go(func() (err error) {
			defer func() { done <- err }()
			if decode(b); <-earlier != nil {
				return context.Canceled
			} else if b.hasData {
				b.refusal = cmp.Or(b.refusal, all.footer)
			}
			all.footer, all.hasData = cmp.Or(all.footer, b.footer), all.hasData || b.hasData
			all.add(b.Malformed, b.Problems...)
			for what, count := range b.leftOut {
				all.leftOut[what] += count
			}
			maps.Copy(all.zeros, b.zeros)
			all.refusal = cmp.Or(b.refusal, im.hold(b))
			return all.refusal
		})
	}
	interrupted, _ := running.Err(), decoding.Wait()
	if scanner.Err() != nil {
		interrupted = fmt.Errorf("the file cannot be read to its end, or has a row of over 1 MiB after line %d: %w", all.linesBefore, scanner.Err())
	} else if !all.hasData {
		interrupted = cmp.Or(interrupted, all.footer)
	}
	if err := cmp.Or(all.refusal, interrupted); err != nil {
		return err
	}
	im.report.add(all.Malformed, all.Problems...)
	for _, what := range slices.Sorted(maps.Keys(all.leftOut)) {
		im.note("left out %d %s", all.leftOut[what], what)
	}
	return im.checkStoredCodes(ctx, all.zeros)
}

// lineProtocolLine matches a line that has a measurement, tags and a field.
var lineProtocolLine = regexp.MustCompile(`(?m)^\w+,([^=,\s]|\\ )+=(\S|\\ )+ +\S+=`)

func (im *Importer) loadLineProtocol(ctx context.Context, text io.Reader) error {
	if o := im.Options; len(o.Columns)+len(o.SensorColumns)+len(o.TimeColumns)+len(o.Ignore) > 0 || o.Table != DefaultTable || o.TagPattern != nil {
		return errors.New("this is line protocol, which names its own tables and has plant, line and device tags; --table, --tag-pattern, --column and the other flags for columns are only for CSV and Parquet")
	} else if len(o.Constants) > 0 {
		im.note("line protocol names its own sensors, so --plant, --line, --device, --sensor and --set were not applied")
	}
	tables := &catalog.Catalog{Tables: map[string]*catalog.Table{}}
	for i, definition := range im.definitions {
		table := &catalog.Table{ID: catalog.TableID(i), Name: definition.Name}
		switch definition.Kind {
		case client.SeriesTable:
			table.Kind, table.QualityCodes = catalog.SeriesTable, cmp.Or(im.Options.QualityCodes, client.QualityCodes(im.definitions, table.Name))
		case client.TextTable:
			table.Kind, table.Columns = catalog.SeriesTable, []catalog.Column{catalog.ValueColumn: {Type: types.Text}}
			tables.Tables[strings.TrimPrefix(table.Name, catalog.TextPrefix)].Text = table.ID
		case client.Setting, client.Retention, client.Sequence:
			continue
		}
		tables.Tables[table.Name] = table
	}
	now := time.Now().UnixMicro()
	return im.loadBlocks(ctx, text, lineproto.WholeEntries, mostBlocks, func(b *block) {
		if endsInHalfATime(b.text) {
			b.report(b.linesBefore+bytes.Count(b.text, []byte("\n"))+1, ambiguous("the file seems to be cut off in this line's time, which is shorter than the one before; if it is whole, end the line"))
			return
		}
		batch := new(lineproto.Decoder).Decode(b.text, lineproto.Rules{Tables: tables, Precision: im.Options.Precision, Now: now})
		for _, bad := range slices.Concat(batch.FirstMalformed, batch.FirstDeferred) {
			b.report(b.linesBefore+bad.Line, errors.New(bad.Reason))
		}
		b.Malformed = int64(batch.Malformed + len(batch.Deferred))
		tagged := map[int32]bool{}
		for _, from := range batch.Readings {
			if from.IsStatus() {
				tagged[from.Line] = true
			}
		}
		for _, from := range batch.Readings {
			if batch.Untimed > 0 && from.Time == now {
				b.report(b.linesBefore+int(from.Line), ambiguous("the line has no time, and that of the import is not its reading's; add one, or post live readings to /write"))
				return
			}
			plant, line, device := from.Device.Names()
			to := reading{table: im.definitions[from.Table].Name, sensor: client.Sensor{plant, line, device, from.Sensor}, when: moment{at: from.Time}, number: from.Value, hasStatus: tagged[from.Line]}
			if from.Detail != nil {
				to.Detail = *from.Detail
			}
			if from.Detail != nil && from.Detail.Classic != backend.NotClassic {
				if _, differs := im.witness().differs(sensorCodes(cloned(to.sensor)), fmt.Sprint(from.Detail.Classic)); differs {
					b.report(b.linesBefore+int(from.Line), ambiguous("%q has codes such as both 192 and 0, which is bad in OPC DA; give --quality-codes da or --quality-codes ua", from.Sensor))
					return
				}
			}
			if to.Classic == backend.ClassicBad {
				b.noteZero(&to)
			}
			b.addReading(&to)
		}
	})
}

// lastTwoTimes matches the last two lines of a text, if it has no line end.
var lastTwoTimes = regexp.MustCompile(` (\d+)\r?\n[^\n]* (\d+)$`)

func endsInHalfATime(text []byte) bool {
	const longestTime = len(" 1710324000000000000\r")
	m := lastTwoTimes.FindSubmatch(text[max(bytes.LastIndexByte(text, '\n')-longestTime, 0):])
	return m != nil && len(m[2]) < len(m[1]) && len(m[1]) >= len("1710324000")
}
