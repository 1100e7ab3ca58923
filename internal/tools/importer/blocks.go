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

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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
	zeros   zeroEvidences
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
	all, turn := block{leftOut: map[string]int{}}, make(chan error, 1)
	for turn <- nil; running.Err() == nil && scanner.Scan() && scanner.Err() == nil; all.linesBefore += bytes.Count(scanner.Bytes(), []byte("\n")) {
		b, earlier, done := &block{file: im.file, text: scanner.Bytes(), linesBefore: all.linesBefore, leftOut: map[string]int{}, zeros: zeroEvidences{}}, turn, make(chan error, 1)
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
			for device, evidence := range b.zeros {
				im.zeros.add(device, evidence)
			}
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
	return nil
}
