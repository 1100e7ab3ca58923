package importer

import (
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
		table := &catalog.Table{ID: catalog.TableID(i), Name: definition.Name, QualityCodes: client.QualityCodes(im.definitions, definition.Name)}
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
	return im.loadBlocks(ctx, text, format{cut: lineproto.WholeEntries, newDecoder: func() func(*block) {
		var decoder lineproto.Decoder
		return func(b *block) {
			batch := decoder.Decode(b.text, lineproto.Rules{Tables: tables, Precision: im.options.Precision, Now: now})
			im.takeBatch(b, batch)
		}
	}})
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
