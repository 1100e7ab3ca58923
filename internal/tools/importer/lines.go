package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// lineProtocolLine matches a line that has a measurement, tags and a field.
var lineProtocolLine = regexp.MustCompile(`(?m)^\w+,([^=,\s]|\\ )+=(\S|\\ )+ +\S+=`)

func (im *Importer) loadLineProtocol(ctx context.Context, text io.Reader) error {
	if o := im.Options; len(o.Columns)+len(o.SensorColumns)+len(o.TimeColumns)+len(o.Ignore) > 0 || o.Table != DefaultTable || o.TagPattern != nil {
		return errors.New("this is line protocol, which names its own tables and has plant, line and device tags; --table, --tag-pattern, --column and the other flags for columns are only for CSV and Parquet")
	} else if !o.Statuses.IsEmpty() {
		return errors.New("this is line protocol, whose statuses are judged as those of a post are; --good-statuses and --bad-statuses are only for CSV and Parquet")
	} else if len(o.Constants) > 0 {
		im.note("line protocol names its own sensors, so --plant, --line, --device, --sensor and --set were not applied")
	}
	tables := im.tablesOfLines()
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
		for rest := batch.Readings; len(rest) > 0 && b.refusal == nil; {
			length := 1
			for length < len(rest) && rest[length].Line == rest[0].Line {
				length++
			}
			number := b.linesBefore + int(rest[0].Line)
			if batch.Untimed > 0 && rest[0].Time == now {
				b.report(number, ambiguous("the line has no time, and that of the import is not its reading's; add one, or post live readings to /write"))
			} else if err := im.takeLine(b, rest[:length]); err != nil {
				b.report(number, err)
			}
			rest = rest[length:]
		}
	})
}

// tablesOfLines returns as much of the cluster's catalog as decoding needs. A table's id is its position among the definitions.
func (im *Importer) tablesOfLines() *catalog.Catalog {
	tables := &catalog.Catalog{ClusterVersion: im.version, Tables: map[string]*catalog.Table{}}
	for i, definition := range im.definitions {
		table := &catalog.Table{ID: catalog.TableID(i), Name: definition.Name}
		switch definition.Kind {
		case client.SeriesTable:
			table.Kind = catalog.SeriesTable
		case client.TextTable:
			table.Kind, table.Columns = catalog.SeriesTable, []catalog.Column{catalog.ValueColumn: {Type: types.Text}}
			tables.Tables[strings.TrimPrefix(table.Name, catalog.TextPrefix)].Text = table.ID
		case client.Setting, client.Retention, client.Sequence:
			continue
		}
		if table.Kind == catalog.SeriesTable {
			table.QualityCodes = cmp.Or(im.Options.QualityCodes, client.QualityCodes(im.definitions, table.Name))
			table.GoodStatuses = client.GoodStatuses(im.definitions, table.Name)
		}
		tables.Tables[table.Name] = table
	}
	return tables
}

// takeLine adds the readings and statuses of one line.
func (im *Importer) takeLine(b *block, line []backend.Reading) error {
	plant, lineName, device := line[0].Device.Names()
	hasStatus := slices.ContainsFunc(line, func(r backend.Reading) bool { return r.IsStatus() })
	var coded *backend.Reading
	for i := range line {
		if detail := line[i].Detail; detail != nil && detail.Classic != backend.NotClassic {
			coded = &line[i]
		}
	}
	for _, from := range line {
		to := reading{table: im.definitions[from.Table].Name, sensor: client.Sensor{plant, lineName, device, from.Sensor}, when: moment{at: from.Time}, number: from.Value, hasStatus: hasStatus}
		if from.Detail != nil {
			to.Detail = *from.Detail
		}
		if coded != nil && coded.Detail.Classic == backend.ClassicBad && !to.Status && to.Classic == backend.NotClassic {
			b.zeros.note(im.definitions[coded.Table].Name, coded.Detail.Text, &to)
		}
		b.addReading(&to)
	}
	if coded == nil {
		return nil
	}
	return im.witness().agreeOnDeviceCodes(client.Sensor{plant, lineName, device}, coded.Detail.Classic)
}

// lastTwoTimes matches the last two lines of a text, if it has no line end.
var lastTwoTimes = regexp.MustCompile(` (\d+)\r?\n[^\n]* (\d+)$`)

func endsInHalfATime(text []byte) bool {
	const longestTime = len(" 1710324000000000000\r")
	m := lastTwoTimes.FindSubmatch(text[max(bytes.LastIndexByte(text, '\n')-longestTime, 0):])
	return m != nil && len(m[2]) < len(m[1]) && len(m[1]) >= len("1710324000")
}
