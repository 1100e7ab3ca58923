package importer

import (
	"bytes"
	"context"
	"io"
	"strings"
	"time"

	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func (im *Importer) loadLineProtocol(ctx context.Context, text io.Reader) error {
	tables := &catalog.Catalog{Tables: map[string]*catalog.Table{}}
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
		tables.Tables[table.Name] = table
	}
	now := time.Now().UnixMicro()
	return im.loadBlocks(ctx, text, format{cut: wholeEntries, newDecoder: func() func(*block) {
		var decoder lineproto.Decoder
		return func(b *block) {
			batch := decoder.Decode(b.text, im.options.Precision, tables, now)
			im.takeBatch(b, batch)
		}
	}})
}

// wholeEntries returns the length of the whole entries at the start of text. Only a string can hold a line break.
func wholeEntries(text []byte) int {
	text = text[:wholeLines(text)]
	if bytes.IndexByte(text, '"') < 0 {
		return len(text)
	}
	for start := 0; start < len(text); {
		length, whole := entryLength(text[start:])
		if !whole && start > 0 {
			return start
		}
		start += length
	}
	return len(text)
}

// entryLength measures the first entry of some lines. One whose string is not closed as it should be is
// only its first line, as it is to the decoder, and is not whole if more lines could close it.
func entryLength(text []byte) (length int, whole bool) {
	firstLine := bytes.IndexByte(text, '\n') + 1
	start := firstLine - len(bytes.TrimLeft(text[:firstLine], " \t"))
	if text[start] == '#' {
		return firstLine, true
	}
	inFields, inString := false, false
	for i := start; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\' && (inString || text[i+1] != '\n' && text[i+1] != '\\'):
			i++
		case inString && c == '"':
			if bytes.IndexByte([]byte(", \r\n"), text[i+1]) < 0 {
				return firstLine, true
			}
			inString = false
		case inString:
		case c == '\n':
			return i + 1, true
		case c == ' ':
			inFields = true
		case c == '=' && inFields && text[i+1] == '"':
			inString, i = true, i+1
		}
	}
	return firstLine, false
}

func (im *Importer) takeBatch(b *block, batch *lineproto.Batch) {
	for _, bad := range batch.FirstMalformed {
		b.add(b.linesBefore+bad.Line, bad.Reason)
	}
	b.count = int64(batch.Malformed)
	for _, reading := range batch.Readings {
		plant, line, device := reading.Device.Names()
		table, sensor := im.definitions[reading.Table].Name, client.Sensor{plant, line, device, reading.Sensor}
		when := moment{at: reading.Time}
		switch detail := reading.Detail; {
		case detail == nil:
			b.readings.addAt(table, sensor, when, reading.Value)
		case detail.Reject == "":
			b.readings.addText(table, sensor, when, detail.Text)
		default:
			b.readings.addFlawed(table, moment{at: reading.Time}, flawedReading{table: table, sensor: sensor, value: reading.Value, Detail: *detail})
		}
	}
}
