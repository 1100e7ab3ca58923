package importer

import (
	"context"
	"io"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/client"
	"shoal/internal/ingest"
)

func (im *Importer) loadLineProtocol(ctx context.Context, text io.Reader) error {
	tables := &catalog.Catalog{Tables: map[string]*catalog.Table{}}
	for i, definition := range im.definitions {
		table := &catalog.Table{ID: catalog.TableID(i), Name: definition.Name}
		if definition.Kind == client.SeriesTable {
			table.Kind = catalog.SeriesTable
		}
		tables.Tables[table.Name] = table
	}
	now := time.Now().UnixMicro()
	return im.loadBlocks(ctx, text, format{wholeLines, func() func(*block) {
		var decoder ingest.Decoder
		return func(b *block) { im.takeBatch(b, decoder.Decode(b.text, im.options.Precision, tables, now)) }
	}})
}

func (im *Importer) takeBatch(b *block, batch *ingest.Batch) {
	for _, bad := range batch.FirstMalformed {
		b.problems.add(b.linesBefore+bad.Line, bad.Reason)
	}
	b.problems.count = int64(batch.Malformed)
	for _, reading := range batch.Readings {
		plant, line, device := reading.Device.Names()
		b.readings.add(im.definitions[reading.Table].Name, client.Sensor{plant, line, device, reading.Sensor}, client.Point{Time: reading.Time, Value: reading.Value})
	}
}
