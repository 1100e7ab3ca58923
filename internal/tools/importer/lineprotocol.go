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
		table := &catalog.Table{ID: catalog.TableID(i), Name: definition.Name}
		switch definition.Kind {
		case client.SeriesTable:
			table.Kind = catalog.SeriesTable
		case client.TextTable:
			table.Kind, table.Columns = catalog.SeriesTable, []catalog.Column{catalog.ValueColumn: {Type: types.Text}}
			tables.Tables[strings.TrimPrefix(table.Name, catalog.TextPrefix)].Text = table.ID
		case client.Setting, client.Retention:
			continue
		}
		tables.Tables[table.Name] = table
	}
	now := time.Now().UnixMicro()
	return im.loadBlocks(ctx, text, format{wholeLines, func() func(*block) {
		var decoder lineproto.Decoder
		return func(b *block) { im.takeBatch(b, decoder.Decode(b.text, im.options.Precision, tables, now)) }
	}})
}

func (im *Importer) takeBatch(b *block, batch *lineproto.Batch) {
	for _, bad := range batch.FirstMalformed {
		b.problems.add(b.linesBefore+bad.Line, bad.Reason)
	}
	b.problems.count = int64(batch.Malformed)
	for _, reading := range batch.Readings {
		plant, line, device := reading.Device.Names()
		table, sensor := im.definitions[reading.Table].Name, client.Sensor{plant, line, device, reading.Sensor}
		switch detail := reading.Detail; {
		case detail == nil:
			b.readings.add(table, sensor, client.Point{Time: reading.Time, Value: reading.Value})
		case detail.Reject == "":
			b.readings.addText(table, sensor, moment{at: reading.Time}, detail.Text)
		default:
			b.readings.flawed = append(b.readings.flawed, flawedReading{table, sensor, reading.Time, reading.Value, *detail})
		}
	}
}
