package importer

import (
	"bufio"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
)

const gzipMagic = "\x1f\x8b"

// errAfterGzip comes only after a good checksum. The bytes may be a damaged stream, so it is no clean end.
var errAfterGzip = errors.New("other bytes follow the end of the gzip stream")

// gzipStreams reads joined gzip streams. Unlike gzip.Reader, it tells a few bytes after the last from a stream that is cut short.
type gzipStreams struct {
	raw    *bufio.Reader
	stream gzip.Reader
	isOpen bool
	err    error
}

func (g *gzipStreams) Read(into []byte) (n int, _ error) {
	for n == 0 && len(into) > 0 && g.err == nil {
		if !g.isOpen {
			g.isOpen, g.err = true, g.open()
		} else if n, g.err = g.stream.Read(into); errors.Is(g.err, io.EOF) {
			g.isOpen, g.err = false, nil
		}
	}
	return n, g.err
}

func (g *gzipStreams) open() error {
	start, err := g.raw.Peek(len(gzipMagic))
	switch {
	case len(start) == 0:
		return err
	case string(start) != gzipMagic[:len(start)]:
		return errAfterGzip
	}
	err = g.stream.Reset(g.raw)
	g.stream.Multistream(false)
	return err
}
