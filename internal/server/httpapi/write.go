package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
)

const (
	// headBytes is how much of a body is read before the node has room for it.
	headBytes = 128 << 10
	// maxPooledBytes is the largest body whose buffers are kept for reuse.
	maxPooledBytes = 4 << 20
	// bodyTimeout bounds how long a slow sender can hold its share of memory.
	bodyTimeout = 2 * time.Minute
	// snapshotLife is how long the snapshot that authorised a request can also serve its write.
	snapshotLife = 100 * time.Millisecond
	// rejectedHeader counts, in a 204, the readings that were kept apart because they came marked as bad.
	rejectedHeader = "X-Shoal-Rejected"
)

// decoding is a body's text, and the memory to decode it.
type decoding struct {
	text    []byte
	decoder lineproto.Decoder
}

// post is one request that writes. It is used again for later ones. One whose body is longer than
// its head borrows a larger decoding, so that only a few of those exist.
type post struct {
	body bodyReader
	head decoding
	task cpu.Task

	from      caller
	precision lineproto.Precision
}

// writeOutcome is what became of a body's readings.
type writeOutcome struct {
	// refused counts the readings that were not kept anywhere.
	saved, rejected, refused, malformed int
	// unforeseen says that a reading was rejected which its sender had not marked as bad.
	unforeseen bool
	// keptIn names the tables that hold the rejected readings.
	keptIn []string
	// lines holds the first few bad ones, in order.
	lines []lineproto.BadLine
}

// partialWrite is the body of a 400 for a request whose good lines were saved.
type partialWrite struct {
	failure
	Saved     int                 `json:"saved"`
	Rejected  int                 `json:"rejected"`
	Refused   int                 `json:"refused,omitempty"`
	Malformed int                 `json:"malformed"`
	Lines     []lineproto.BadLine `json:"lines"`
}

func (a *api) serveWrite(w http.ResponseWriter, r *http.Request, from caller) {
	started := time.Now()
	_ = http.NewResponseController(w).SetReadDeadline(started.Add(bodyTimeout))
	outcome, failed := a.write(r, from)
	status := http.StatusNoContent
	switch {
	case failed != nil:
		status = failed.status
		if status == http.StatusServiceUnavailable {
			// A client that is still sending would see a broken connection in place of the reason.
			_, _ = io.CopyN(io.Discard, r.Body, MaxBodyBytes)
		}
		if status == http.StatusUnauthorized {
			refuseCredentials(w, r, status, failed.Error())
		} else {
			writeError(w, status, failed.Error())
		}
	case outcome.malformed > 0 || outcome.unforeseen:
		status = http.StatusBadRequest
		writeJSON(w, status, outcome.describe())
	default:
		// A sender knows which readings it marked as bad, and some would take a 400 as a reason to stop.
		if outcome.rejected > 0 {
			w.Header().Set(rejectedHeader, strconv.Itoa(outcome.rejected))
		}
		beginReply(w, status)
	}
	a.Monitor.ObserveWrite(status, outcome.saved, time.Since(started))
}

func (a *api) write(r *http.Request, from caller) (writeOutcome, *statusError) {
	precision, err := lineproto.ParsePrecision(r.URL.Query().Get("precision"))
	if err != nil {
		return writeOutcome{}, &statusError{http.StatusBadRequest, err}
	}
	p := a.posts.Get().(*post)
	defer a.posts.Put(p)
	defer p.body.memory.Release()
	p.from, p.precision = from, precision
	// Posts have a share of the cores apart from the same user's queries.
	p.task.Reset(r.Context(), a.CPU, from.Name+"\x00posts", 0)
	if failed := p.body.open(r, &p.task, a.Memory.Reserve(memory.Posts, from.Name)); failed != nil {
		return writeOutcome{}, failed
	}
	p.head.text = p.head.text[:0]
	switch ended, failed := p.body.fill(&p.head.text, headBytes); {
	case failed != nil:
		return writeOutcome{}, failed
	case ended:
		return a.save(r.Context(), p, &p.head)
	}
	return a.writeLarge(r, p)
}

// writeLarge keeps the rest of a body out of memory until the node has room for it.
func (a *api) writeLarge(r *http.Request, p *post) (writeOutcome, *statusError) {
	defer a.dropAside(&p.body)
	ctx, leave, failed := a.awaitTurn(r.Context(), p, guessReadings(r))
	if failed != nil {
		return writeOutcome{}, failed
	}
	defer leave()
	whole := a.decodings.Get().(*decoding)
	defer func() {
		if len(whole.text) <= maxPooledBytes {
			a.decodings.Put(whole)
		}
	}()
	whole.text = append(whole.text[:0], p.head.text...)
	if _, failed := p.body.fill(&whole.text, MaxBodyBytes+1); failed != nil {
		return writeOutcome{}, failed
	}
	if err := p.body.memory.Resize(p.body.memory.Bytes() + lineproto.TokenBytes(whole.text)); err != nil {
		return writeOutcome{}, p.body.explain(err)
	}
	return a.save(ctx, p, whole)
}

// guessReadings estimates the readings of a large body that has not been read, or of its first piece.
func guessReadings(r *http.Request) int {
	const lineBytes, gzipRatio, usual, most = 80, 10, 10_000, 100_000
	switch {
	case r.ContentLength < 0:
		return usual
	case r.Header.Get("Content-Encoding") != "":
		return min(int(r.ContentLength)*gzipRatio/lineBytes, most)
	}
	return min(int(r.ContentLength)/lineBytes, most)
}

// save decodes a body and writes its readings.
func (a *api) save(ctx context.Context, p *post, d *decoding) (writeOutcome, *statusError) {
	if failed := a.reauthorize(ctx, p); failed != nil {
		return writeOutcome{}, failed
	}
	outcome, err := a.savePieces(ctx, p, d)
	if err != nil {
		return writeOutcome{}, &statusError{http.StatusServiceUnavailable, fmt.Errorf("%w; sending the whole request again is safe", err)}
	}
	return outcome, nil
}

// reauthorize checks a sender again, who may have kept the body back for minutes. The node's own copy of the catalog
// may lack a revocation that has been acknowledged.
func (a *api) reauthorize(ctx context.Context, p *post) *statusError {
	asked := time.Now()
	if asked.Sub(p.from.confirmed) < snapshotLife {
		return nil
	}
	p.task.Pause()
	current, err := a.Reader.Snapshot(p.from.writing(ctx))
	p.from.waited += time.Since(asked)
	switch {
	case err != nil:
		return &statusError{http.StatusServiceUnavailable, fmt.Errorf("%w; nothing was saved", err)}
	case !p.from.stillWrites(current.Catalog):
		return &statusError{http.StatusUnauthorized, errors.New("these credentials have been revoked; nothing was saved")}
	}
	return nil
}

func (a *api) savePieces(ctx context.Context, p *post, d *decoding) (outcome writeOutcome, err error) {
	// Gateways that flush together then queue behind each other, and not ahead of queries.
	_ = p.task.Enter() // If the sender has gone, the pieces end early.
	var stream backend.ReadingStream
	// The snapshot that authorised the request has told the node the cluster's time.
	for piece := range d.decoder.Pieces(&p.task, d.text, p.precision, p.from.snapshot.Catalog, a.Schema.Now()) {
		var rejections []backend.Rejection
		if stream == nil && (!piece.Last || piece.Parts != nil) {
			stream = a.Writer.StreamReadings()
		}
		switch {
		case piece.Parts != nil:
			rejections, err = stream.WriteTogether(ctx, piece.Parts)
		case stream != nil:
			rejections, err = stream.Write(ctx, piece.Readings)
		case len(piece.Readings) > 0:
			rejections, err = a.Writer.WriteReadings(p.from.writing(ctx), piece.Readings)
		}
		outcome.add(piece, rejections)
		outcome.noteTables(p.from.snapshot.Catalog, piece.Readings, rejections)
		if err == nil && piece.Last && stream != nil {
			err = stream.Finish(ctx)
		}
		if err != nil || piece.Last {
			return outcome, err
		}
	}
	return outcome, p.task.Err()
}

// writing returns the context of the caller's write. The wait for the catalog counts toward its deadline,
// and a slow upload does not.
func (c caller) writing(ctx context.Context) context.Context {
	now := time.Now()
	if now.Sub(c.confirmed) < snapshotLife {
		ctx = backend.WithSnapshot(ctx, &c.snapshot)
	}
	return backend.WithArrival(ctx, arrival(now.Add(-c.waited)))
}

type arrival time.Time

func (a arrival) Age() time.Duration { return time.Since(time.Time(a)) }

func (o *writeOutcome) add(piece *lineproto.Batch, rejections []backend.Rejection) {
	refused := backend.CountRefused(rejections)
	o.saved, o.rejected, o.refused = o.saved+len(piece.Readings)+piece.InParts-len(rejections), o.rejected+len(rejections)-refused, o.refused+refused
	o.unforeseen = o.unforeseen || slices.ContainsFunc(rejections, func(r backend.Rejection) bool { return r.Reason != backend.RejectedBad })
	slices.SortFunc(rejections, func(a, b backend.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	for _, rejection := range rejections[:min(len(rejections), backend.MaxListedLines)] {
		o.lines = append(o.lines, lineproto.BadLine{Line: int(rejection.Line), Reason: rejection.Explain()})
	}
	if piece.Last {
		o.malformed, o.lines = piece.Malformed, slices.Concat(piece.FirstMalformed, o.lines)
	}
	slices.SortStableFunc(o.lines, func(a, b lineproto.BadLine) int { return cmp.Compare(a.Line, b.Line) })
	o.lines = o.lines[:min(len(o.lines), backend.MaxListedLines)]
}

// noteTables adds where rejected readings were kept. A rejection names only its line, which may have
// numbers and texts. If the decoder has not marked all that a line lost, it may have lost either.
func (o *writeOutcome) noteTables(tables *catalog.Catalog, readings []backend.Reading, rejections []backend.Rejection) {
	if len(rejections) == 0 {
		return
	}
	isMarked := func(r backend.Reading) bool { return r.Detail != nil && r.Detail.Reject != "" }
	unmarked := map[int32]int{}
	for _, rejection := range rejections {
		if rejection.Reason != backend.RejectedNoRoom {
			unmarked[rejection.Line]++
		}
	}
	for _, r := range readings {
		if isMarked(r) {
			unmarked[r.Line]--
		}
	}
	var last catalog.TableID
	for _, r := range readings {
		if r.Table == last || !isMarked(r) && unmarked[r.Line] <= 0 {
			continue
		}
		last = r.Table
		if name := catalog.RejectedPrefix + tables.TableByID(r.Table).Name; !slices.Contains(o.keptIn, name) {
			o.keptIn = append(o.keptIn, name)
		}
	}
}

func (o *writeOutcome) describe() partialWrite {
	message := fmt.Sprintf("partial write: %d readings saved, %d kept in %s, %d lines malformed; line %d: %s",
		o.saved, o.rejected, cmp.Or(strings.Join(o.keptIn, " or "), "rejected_readings"), o.malformed, o.lines[0].Line, o.lines[0].Reason)
	if o.refused > 0 {
		message += fmt.Sprintf("; %d readings of new sensors or layers were refused for want of memory", o.refused)
	}
	return partialWrite{
		failure: newFailure(http.StatusBadRequest, message),
		Saved:   o.saved, Rejected: o.rejected, Refused: o.refused, Malformed: o.malformed, Lines: o.lines,
	}
}
