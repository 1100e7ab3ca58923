package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/semaphore"

	"shoal/internal/cluster"
	"shoal/internal/ingest"
)

const (
	// MaxBodyBytes bounds a line protocol body, both as sent and after gzip.
	MaxBodyBytes = 64 << 20
	// maxHeldBytes bounds all the bodies that a node works on at once.
	maxHeldBytes = 256 << 20
	// maxPooledBytes is the largest body whose buffers are kept for reuse.
	maxPooledBytes = 4 << 20
	// bodyTimeout bounds how long a slow sender can hold its share of memory.
	bodyTimeout = 2 * time.Minute
	// rejectedHeader counts, in a 204, the readings that were kept apart because they came marked as bad.
	rejectedHeader = "X-Shoal-Rejected"
)

var (
	errBodyTooLarge = fmt.Errorf("the body is over the limit of %d MiB; nothing was saved; send it in smaller parts", MaxBodyBytes>>20)
	errOverloaded   = errors.New("this node is overloaded; send the request again")
)

// writeBuffers is the memory that one request needs.
type writeBuffers struct {
	body    bytes.Buffer
	gzip    gzip.Reader
	decoder ingest.Decoder
}

// partialWrite is the body of a 400 for a request whose good lines were saved.
type partialWrite struct {
	failure
	Saved     int              `json:"saved"`
	Rejected  int              `json:"rejected"`
	Malformed int              `json:"malformed"`
	Lines     []ingest.BadLine `json:"lines"`
}

func (a *api) serveWrite(w http.ResponseWriter, r *http.Request, from caller) {
	started := time.Now()
	_ = http.NewResponseController(w).SetReadDeadline(started.Add(bodyTimeout))
	status, saved, reply := a.write(r, from, w.Header())
	if reply == nil {
		w.WriteHeader(status)
	} else {
		writeJSON(w, status, reply)
	}
	a.Monitor.ObserveWrite(status, saved, time.Since(started))
}

func (a *api) write(r *http.Request, from caller, header http.Header) (status, saved int, reply any) {
	fail := func(status int, err error) (int, int, any) { return status, 0, newFailure(status, err.Error()) }
	precision, err := ingest.ParsePrecision(r.URL.Query().Get("precision"))
	if err != nil {
		return fail(http.StatusBadRequest, err)
	}

	queued := time.Now()
	if err := a.AwaitTurn(r.Context(), textBytes(r)); err != nil {
		return fail(http.StatusServiceUnavailable, fmt.Errorf("%w; nothing was saved", err))
	}
	from.waited += time.Since(queued)

	buffers := a.buffers.Get().(*writeBuffers)
	held := &heldReader{budget: a.bodyBytes}
	defer func() {
		a.bodyBytes.Release(held.bytes)
		if held.bytes <= maxPooledBytes {
			a.buffers.Put(buffers)
		}
	}()
	if status, err := buffers.readBody(r, held); err != nil {
		return fail(status, err)
	}

	// The snapshot that authorised the request has told the node the cluster's time.
	batch := buffers.decoder.Decode(buffers.body.Bytes(), precision, from.catalog, a.Schema.Now())
	var rejections []cluster.Rejection
	if len(batch.Readings) > 0 {
		// The waits for the catalog and for a turn count toward the request's patience. A slow upload does not.
		ctx := cluster.WithArrival(r.Context(), arrival(time.Now().Add(-from.waited)))
		if rejections, err = a.Writer.WriteReadings(ctx, batch.Readings); err != nil {
			return fail(http.StatusServiceUnavailable, fmt.Errorf("%w; sending the whole request again is safe", err))
		}
	}
	saved = len(batch.Readings) - len(rejections)
	// A sender knows which readings it marked as bad, and some would take a 400 as a reason to stop.
	unforeseen := func(r cluster.Rejection) bool { return r.Reason != cluster.RejectedBad }
	if batch.Malformed == 0 && !slices.ContainsFunc(rejections, unforeseen) {
		if len(rejections) > 0 {
			header.Set(rejectedHeader, strconv.Itoa(len(rejections)))
		}
		return http.StatusNoContent, saved, nil
	}
	return http.StatusBadRequest, saved, describePartialWrite(batch, rejections, saved)
}

// textBytes guesses the length of a request's text before it is read.
func textBytes(r *http.Request) int64 {
	const usualBytes, gzipRatio = 128 << 10, 10
	switch {
	case r.ContentLength < 0:
		return usualBytes
	case r.Header.Get("Content-Encoding") != "":
		return min(r.ContentLength, MaxBodyBytes) * gzipRatio
	}
	return r.ContentLength
}

type arrival time.Time

func (a arrival) Age() time.Duration { return time.Since(time.Time(a)) }

// readBody fills b.body with the request's text, charging it to held.
func (b *writeBuffers) readBody(r *http.Request, held *heldReader) (status int, err error) {
	if r.ContentLength > MaxBodyBytes {
		return http.StatusRequestEntityTooLarge, errBodyTooLarge
	}
	sent := &failureWatch{source: r.Body}
	held.source = sent
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
	case "gzip", "x-gzip":
		held.source, err = &b.gzip, b.gzip.Reset(sent)
	default:
		return http.StatusUnsupportedMediaType, fmt.Errorf("the encoding %q is not supported; use gzip or none", encoding)
	}
	b.body.Reset()
	if err == nil {
		_, err = b.body.ReadFrom(held)
	}
	switch {
	case err == nil:
		return http.StatusOK, nil
	case errors.Is(err, errBodyTooLarge):
		return http.StatusRequestEntityTooLarge, err
	case errors.Is(err, errOverloaded):
		return http.StatusServiceUnavailable, err
	case sent.failed:
		return http.StatusServiceUnavailable, fmt.Errorf("the body did not arrive whole (%w); send it again", err)
	default:
		return http.StatusBadRequest, fmt.Errorf("the gzip stream is broken (%w); nothing was saved", err)
	}
}

// heldReader charges what it reads to the node's budget, and stops at MaxBodyBytes.
type heldReader struct {
	source io.Reader
	budget *semaphore.Weighted
	bytes  int64
}

func (h *heldReader) Read(into []byte) (int, error) {
	n, err := h.source.Read(into)
	switch {
	case h.bytes+int64(n) > MaxBodyBytes:
		return 0, errBodyTooLarge
	case !h.budget.TryAcquire(int64(n)):
		return 0, errOverloaded
	}
	h.bytes += int64(n)
	return n, err
}

// failureWatch tells a failure of the network, which is worth a retry, from bad data.
type failureWatch struct {
	source io.Reader
	failed bool
}

func (f *failureWatch) Read(into []byte) (int, error) {
	n, err := f.source.Read(into)
	f.failed = err != nil && !errors.Is(err, io.EOF)
	return n, err
}

func describePartialWrite(batch *ingest.Batch, rejections []cluster.Rejection, saved int) partialWrite {
	slices.SortFunc(rejections, func(a, b cluster.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	lines := batch.FirstMalformed
	for _, rejection := range rejections[:min(len(rejections), ingest.MaxListedLines)] {
		lines = append(lines, ingest.BadLine{Line: int(rejection.Line), Reason: ingest.ExplainRejection(rejection.Reason)})
	}
	slices.SortStableFunc(lines, func(a, b ingest.BadLine) int { return cmp.Compare(a.Line, b.Line) })
	lines = lines[:min(len(lines), ingest.MaxListedLines)]

	message := fmt.Sprintf("partial write: %d readings saved, %d kept in rejected_readings, %d lines malformed; line %d: %s",
		saved, len(rejections), batch.Malformed, lines[0].Line, lines[0].Reason)
	return partialWrite{
		failure: newFailure(http.StatusBadRequest, message),
		Saved:   saved, Rejected: len(rejections), Malformed: batch.Malformed, Lines: lines,
	}
}
