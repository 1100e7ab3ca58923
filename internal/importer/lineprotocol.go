package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/client"
	"shoal/internal/ingest"
)

// blockBytes is how much line protocol one goroutine decodes at a time.
const blockBytes = 1 << 20

type block struct {
	text    []byte
	decoder ingest.Decoder
	batch   *ingest.Batch
}

// loadLineProtocol decodes blocks of lines side by side, and takes them in file order.
func (im *Importer) loadLineProtocol(ctx context.Context, text *bufio.Reader) error {
	tables := &catalog.Catalog{Tables: map[string]*catalog.Table{}}
	for i, definition := range im.definitions {
		table := &catalog.Table{ID: catalog.TableID(i), Name: definition.Name}
		if definition.Kind == client.SeriesTable {
			table.Kind = catalog.SeriesTable
		}
		tables.Tables[table.Name] = table
	}
	blocks := make([]block, min(runtime.GOMAXPROCS(0), 16))
	now, linesBefore := time.Now().UnixMicro(), 0
	for {
		var decoding sync.WaitGroup
		var readErr error
		filled := 0
		for ; filled < len(blocks) && readErr == nil; filled++ {
			b := &blocks[filled]
			b.text, readErr = readLines(text, b.text)
			decoding.Go(func() { b.batch = b.decoder.Decode(b.text, im.options.Precision, tables, now) })
		}
		decoding.Wait()
		for i := range filled {
			if err := im.takeBatch(ctx, blocks[i].batch, linesBefore); err != nil {
				return err
			}
			linesBefore += bytes.Count(blocks[i].text, []byte("\n"))
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		}
		if readErr != nil {
			return fmt.Errorf("the file cannot be read after line %d: %w", linesBefore, readErr)
		}
	}
}

// readLines reads about a block of whole lines into buffer.
func readLines(text *bufio.Reader, buffer []byte) ([]byte, error) {
	for buffer = buffer[:0]; len(buffer) < blockBytes; {
		line, err := text.ReadSlice('\n')
		if err == nil || errors.Is(err, io.EOF) {
			buffer = append(buffer, line...)
		}
		if err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}

func (im *Importer) takeBatch(ctx context.Context, batch *ingest.Batch, linesBefore int) error {
	for _, bad := range batch.FirstMalformed {
		im.malformed(linesBefore+bad.Line, bad.Reason)
	}
	im.report.Malformed += int64(batch.Malformed - len(batch.FirstMalformed))
	for _, reading := range batch.Readings {
		plant, line, device := reading.Device.Names()
		sensor := client.Sensor{plant, line, device, reading.Sensor}
		if err := im.sender.add(ctx, im.definitions[reading.Table].Name, sensor, client.Point{Time: reading.Time, Value: reading.Value}); err != nil {
			return err
		}
	}
	return nil
}
