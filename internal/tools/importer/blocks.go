package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
)

const (
	// blockBytes is how much text one goroutine decodes at a time.
	blockBytes = 1 << 20
	maxBlocks  = 16
)

// block is some whole records of a file, and what they were decoded into.
type block struct {
	text        []byte
	linesBefore int
	readings    dealt
	decode      func(*block)
	findings
}

// format is how the readings of a file are decoded.
type format struct {
	// cut returns the length of the whole records at the start of text.
	cut func(text []byte) int
	// newDecoder returns a function that one goroutine at a time may call.
	newDecoder func() func(*block)
}

func wholeLines(text []byte) int { return bytes.LastIndexByte(text, '\n') + 1 }

// loadBlocks decodes blocks side by side, and takes their readings in file order. If the file turns
// out to be in doubt, it gives up those that it has not sent.
func (im *Importer) loadBlocks(ctx context.Context, text io.Reader, f format) error {
	im.sender.startFile()
	sent := false
	blocks := make([]block, min(runtime.GOMAXPROCS(0), maxBlocks))
	reader := blockReader{source: text, cut: f.cut}
	for {
		var decoding sync.WaitGroup
		var readErr error
		filled := 0
		for ; filled < len(blocks) && readErr == nil; filled++ {
			b := &blocks[filled]
			if b.decode == nil {
				b.text, b.decode = make([]byte, blockBytes), f.newDecoder()
			}
			b.linesBefore, b.findings = reader.lines, findings{}
			b.readings.reset(len(im.sender.streams))
			b.text, readErr = reader.next(b.text[:blockBytes])
			decoding.Go(func() { b.decode(b) })
		}
		decoding.Wait()
		var readings []*dealt
		for i := range filled {
			im.found.merge(&blocks[i].findings)
			readings = append(readings, &blocks[i].readings)
		}
		im.sender.add(readings)
		isFull, err := im.sender.held >= SortedReadings, im.found.doubt
		if isFull || readErr != nil {
			err = cmp.Or(err, im.found.marks.check())
		}
		if err != nil {
			im.sender.dropFile()
			im.found = findings{}
			if sent {
				return fmt.Errorf("%w; the file is so long that its start was saved already, and may be misread", err)
			}
			return err
		}
		if isFull {
			sent, err = true, im.sender.flush(ctx, false)
		}
		if err = cmp.Or(ctx.Err(), err); err != nil || errors.Is(readErr, io.EOF) {
			return err
		}
		if readErr != nil {
			return readErr
		}
	}
}

// blockReader cuts text between records.
type blockReader struct {
	source io.Reader
	cut    func([]byte) int
	// rest has been read, and belongs to the next block.
	rest  []byte
	lines int
}

// next returns a block in buffer. The last one comes with an error.
func (r *blockReader) next(buffer []byte) (_ []byte, err error) {
	size := copy(buffer, r.rest)
	for size < len(buffer) && err == nil {
		var n int
		n, err = r.source.Read(buffer[size:])
		size += n
	}
	end := size
	if !errors.Is(err, io.EOF) {
		end = r.cut(buffer[:size])
		if end == 0 && err == nil {
			err = fmt.Errorf("the next line is longer than %d bytes", len(buffer))
		}
	}
	r.rest, r.lines = append(r.rest[:0], buffer[end:size]...), r.lines+bytes.Count(buffer[:end], []byte("\n"))
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("the file cannot be read after line %d: %w", r.lines, err)
	}
	return buffer[:end], err
}
