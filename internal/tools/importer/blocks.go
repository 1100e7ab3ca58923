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
	// guessed is set if a later record can show that earlier ones were misread.
	guessed bool
}

func wholeLines(text []byte) int { return bytes.LastIndexByte(text, '\n') + 1 }

// loadBlocks takes a file's readings in order. It sends none of them until the whole file has borne out
// the format's guesses and its own checksum, and gives them up if it does not.
func (im *Importer) loadBlocks(ctx context.Context, text io.Reader, f format) error {
	im.sender.startFile()
	decoder := blockDecoder{format: f, streams: len(im.sender.streams), blocks: make([]block, min(runtime.GOMAXPROCS(0), maxBlocks))}
	reader := blockReader{source: text, cut: f.cut}
	var rest *spool
	defer func() {
		if rest != nil {
			rest.discard()
		}
	}()
	for {
		readings, readErr := decoder.next(&reader, &im.found)
		im.sender.add(readings)
		isFull, err := im.sender.isFull(), im.found.doubt
		switch {
		case err != nil || rest != nil || !f.guessed && !im.zipped:
		case readErr != nil:
			err = cmp.Or(im.checkEnd(readErr), im.found.marks.check())
		case isFull:
			if rest, err = newSpool(); err == nil {
				err = decoder.checkRest(ctx, &reader, &im.found, rest, im.checkEnd)
			}
		}
		if err != nil {
			im.sender.dropFile()
			im.found = findings{}
			return err
		}
		if isFull {
			err = im.sender.flush(ctx, false)
		}
		if err = cmp.Or(ctx.Err(), err); err != nil || errors.Is(readErr, io.EOF) {
			return err
		}
		if readErr != nil {
			return readErr
		}
	}
}

// checkEnd fails if a read's error leaves the text before it unproved.
func (im *Importer) checkEnd(readErr error) error {
	if !im.zipped || readErr == nil || errors.Is(readErr, io.EOF) || errors.Is(readErr, errAfterGzip) {
		return nil
	}
	return fmt.Errorf("%w; it has not passed gzip's check, so none of it was saved; import a good copy, or unzip it and check what is left", readErr)
}

// blockDecoder decodes blocks side by side.
type blockDecoder struct {
	format
	streams int
	blocks  []block
}

// next returns the readings of some blocks, which are valid until the next call, and adds to found what
// they showed. The last ones come with an error.
func (d *blockDecoder) next(reader *blockReader, found *findings) (readings []*dealt, readErr error) {
	var decoding sync.WaitGroup
	filled := 0
	for ; filled < len(d.blocks) && readErr == nil; filled++ {
		b := &d.blocks[filled]
		if b.decode == nil {
			b.text, b.decode = make([]byte, blockBytes), d.newDecoder()
		}
		b.linesBefore, b.findings = reader.lines, findings{}
		b.readings.reset(d.streams)
		b.text, readErr = reader.next(b.text[:blockBytes])
		decoding.Go(func() { b.decode(b) })
	}
	decoding.Wait()
	for i := range filled {
		found.merge(&d.blocks[i].findings)
		readings = append(readings, &d.blocks[i].readings)
	}
	return readings, readErr
}

// checkRest fails if the rest of a file puts it in doubt. Otherwise reader goes on where it was, from the spool.
func (d *blockDecoder) checkRest(ctx context.Context, reader *blockReader, before *findings, rest *spool, checkEnd func(error) error) error {
	ahead := blockReader{source: io.TeeReader(reader.source, rest), cut: reader.cut, rest: bytes.Clone(reader.rest), lines: reader.lines}
	var found findings
	found.merge(before)
	for readErr := error(nil); readErr == nil; {
		_, readErr = d.next(&ahead, &found)
		if err := cmp.Or(ctx.Err(), checkEnd(readErr), found.doubt); err != nil {
			return err
		}
	}
	again, err := rest.replay()
	// Whatever ended the source ends it again.
	reader.source = io.MultiReader(again, reader.source)
	return cmp.Or(err, found.marks.check())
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
