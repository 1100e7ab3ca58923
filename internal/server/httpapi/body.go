package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"

	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
)

const (
	// MaxBodyBytes bounds the line protocol that is sorted and saved together, both as sent and after gzip.
	MaxBodyBytes = 64 << 20
	// maxInflux1Bytes bounds a body for InfluxDB 1's API, whose clients do not halve a batch that is too large.
	maxInflux1Bytes = 1 << 30
)

// bytesPerBodyByte is the memory that a byte of text takes, with its readings and a buffer's slack.
const bytesPerBodyByte = 3

// bodyReader yields a request's text, and charges it to a task and to the node's memory.
type bodyReader struct {
	sent          sentBody
	gzip          gzip.Reader
	text          io.Reader
	aside         aside
	length, limit int64
	memory        memory.Reservation
}

// sentBody is a body as it comes from the network.
type sentBody struct {
	io.Reader
	task *cpu.Task
	// failed tells a failure of the network, which is worth a retry, from bad data. It stays set, since gzip reports one only after the text before it.
	failed bool
	ended  bool
}

func (s *sentBody) Read(into []byte) (int, error) {
	s.task.Pause()
	n, err := s.Reader.Read(into)
	s.ended = errors.Is(err, io.EOF)
	s.failed = s.failed || err != nil && !s.ended
	return n, err
}

// statusError is why a request ends, and the status that says so.
type statusError struct {
	status int
	error
}

// open starts on a request. The caller releases b.memory.
func (b *bodyReader) open(r *http.Request, task *cpu.Task, reservation memory.Reservation) *statusError {
	b.sent, b.text, b.length, b.memory = sentBody{Reader: r.Body, task: task}, &b.sent, 0, reservation
	if b.limit = MaxBodyBytes; isInflux1(r) {
		b.limit = maxInflux1Bytes
	}
	if r.ContentLength > b.limit {
		return b.explain(b.tooLarge())
	}
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return nil
	case "gzip", "x-gzip":
		b.text = &b.gzip
		return b.explain(b.gzip.Reset(&b.sent))
	default:
		return &statusError{http.StatusUnsupportedMediaType, fmt.Errorf("the encoding %q is not supported; use gzip or none", encoding)}
	}
}

func (b *bodyReader) isCompressed() bool { return b.text == &b.gzip }

// fill adds text to a buffer until that holds limit bytes, and reports whether the text ended before.
func (b *bodyReader) fill(buffer *[]byte, limit int) (ended bool, _ *statusError) {
	defer b.sent.task.Pause()
	const leastRead, mostRead = 4 << 10, 256 << 10
	for pacer := (cpu.Pacer{}); len(*buffer) < limit; {
		text := cpu.Grown(*buffer, leastRead)
		n, err := b.Read(text[len(text):min(cap(text), len(text)+mostRead, limit)])
		*buffer = text[:len(text)+n]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return true, b.explain(err)
		}
		pacer.Add(n)
	}
	return len(*buffer) < limit, nil
}

func (b *bodyReader) Read(into []byte) (int, error) {
	n, err := b.readText(into)
	b.length += int64(n)
	if b.length > b.limit {
		return 0, b.tooLarge()
	}
	if refusal := b.memory.Resize(bytesPerBodyByte * min(b.length, MaxBodyBytes)); refusal != nil {
		return 0, refusal
	}
	if err == nil && b.isCompressed() {
		err = b.sent.task.Yield()
		b.sent.failed = b.sent.failed || err != nil
	}
	return n, err
}

func (b *bodyReader) readText(into []byte) (int, error) {
	if b.aside.text != nil {
		n, err := b.aside.text.Read(into)
		if !errors.Is(err, io.EOF) {
			b.sent.failed = b.sent.failed || err != nil
			return n, err
		}
		b.aside.text = nil
		return n, nil
	}
	return b.text.Read(into)
}

func (b *bodyReader) tooLarge() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "the body is over the limit of %d MiB", b.limit>>20)
}

func unavailable(cause error) *statusError { return &statusError{http.StatusServiceUnavailable, cause} }

func (b *bodyReader) explain(err error) *statusError {
	switch {
	case err == nil:
		return nil
	case sqlstate.Is(err, sqlstate.PastLimit):
		return &statusError{http.StatusRequestEntityTooLarge, fmt.Errorf("%w; send it in smaller parts", err)}
	case sqlstate.Is(err, sqlstate.Overloaded):
		return unavailable(err)
	case b.sent.failed:
		return &statusError{http.StatusServiceUnavailable, fmt.Errorf("the body did not arrive whole (%w)", err)}
	default:
		return &statusError{http.StatusBadRequest, fmt.Errorf("the gzip stream is broken (%w)", err)}
	}
}
