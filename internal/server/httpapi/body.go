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

// MaxBodyBytes bounds a line protocol body, both as sent and after gzip.
const MaxBodyBytes = 64 << 20

// bytesPerBodyByte is the memory that a byte of text takes, with its readings and a buffer's slack.
const bytesPerBodyByte = 3

var errBodyTooLarge = fmt.Errorf("the body is over the limit of %d MiB; nothing was saved; send it in smaller parts", MaxBodyBytes>>20)

// bodyReader yields a request's text, and charges it to a task and to the node's memory.
type bodyReader struct {
	sent   sentBody
	gzip   gzip.Reader
	text   io.Reader
	aside  aside
	length int64
	memory memory.Reservation
}

// sentBody is a body as it comes from the network.
type sentBody struct {
	io.Reader
	task *cpu.Task
	// failed tells a failure of the network, which is worth a retry, from bad data.
	failed bool
}

func (s *sentBody) Read(into []byte) (int, error) {
	s.task.Pause()
	n, err := s.Reader.Read(into)
	s.failed = err != nil && !errors.Is(err, io.EOF)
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
	if r.ContentLength > MaxBodyBytes {
		return b.explain(errBodyTooLarge)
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
	if b.length > MaxBodyBytes {
		return 0, errBodyTooLarge
	}
	if refusal := b.memory.Resize(bytesPerBodyByte * b.length); refusal != nil {
		return 0, refusal
	}
	if err == nil && b.text == &b.gzip {
		err = b.sent.task.Yield()
		b.sent.failed = err != nil
	}
	return n, err
}

func (b *bodyReader) readText(into []byte) (int, error) {
	if b.aside.text != nil {
		n, err := b.aside.text.Read(into)
		if !errors.Is(err, io.EOF) {
			b.sent.failed = err != nil
			return n, err
		}
		b.aside.text = nil
		return n, nil
	}
	return b.text.Read(into)
}

func refusedUnsaved(cause error) *statusError {
	return &statusError{http.StatusServiceUnavailable, fmt.Errorf("%w; nothing was saved", cause)}
}

func (b *bodyReader) explain(err error) *statusError {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errBodyTooLarge):
		return &statusError{http.StatusRequestEntityTooLarge, err}
	case sqlstate.Is(err, sqlstate.PastLimit):
		return &statusError{http.StatusRequestEntityTooLarge, fmt.Errorf("%w; nothing was saved; send it in smaller parts", err)}
	case sqlstate.Is(err, sqlstate.Overloaded):
		return refusedUnsaved(err)
	case b.sent.failed:
		return &statusError{http.StatusServiceUnavailable, fmt.Errorf("the body did not arrive whole (%w); send it again", err)}
	default:
		return &statusError{http.StatusBadRequest, fmt.Errorf("the gzip stream is broken (%w); nothing was saved", err)}
	}
}
