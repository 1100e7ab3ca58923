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
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
	"shoal/internal/sql/audit"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/system/waits"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	// headBytes is how much of a body is read before the node has room for it.
	headBytes = 128 << 10
	// unadmittedBytes is the largest body that is decoded before then.
	unadmittedBytes = 32 << 10
	// maxPooledBytes is the largest body whose buffers are kept for reuse.
	maxPooledBytes = 4 << 20
	// bodyTimeout bounds how long a slow sender can hold its share of memory, for each part of its body.
	bodyTimeout = 2 * time.Minute
	// rejectedHeader counts, in a 204, the readings that were kept apart because they came marked as bad.
	rejectedHeader = "X-Shoal-Rejected"
	// savedHeader counts the others, for a request that has this header too.
	savedHeader = "X-Shoal-Saved"
	// deferredHeader asks for the numbers of the deferred lines. With the value "wait", none is kept as a stray.
	deferredHeader = "X-Shoal-Deferred"
	// deadlineHeader has a backend.Deadline, or "?" for none. The reply then has stampHeader, from which to work out the next.
	deadlineHeader, stampHeader = "X-Shoal-Deadline", "X-Shoal-Stamp"
	// heldHeader has ingest.Post.HeldSince.
	heldHeader = "X-Shoal-Held-Since"
	// receiptHeader has ingest.Post.ReceiptKey.
	receiptHeader = "X-Shoal-Receipt"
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

	from caller
	ingest.Post
	// begun says that some of it may have been saved.
	begun bool
}

// partialWrite is the body of the reply to a request whose good lines were saved.
type partialWrite struct {
	failure
	ingest.Outcome
}

func (a *api) serveWrite(w http.ResponseWriter, r *http.Request, from caller) {
	started := time.Now()
	allowSending(w)
	p := a.posts.Get().(*post)
	defer a.posts.Put(p)
	p.from, p.begun = from, false
	p.Post = ingest.Post{Arrival: from.Arrival, Task: &p.task, Rules: lineproto.Rules{Tables: from.Snapshot.Catalog, Plants: from.Plants, Tags: from.Tags}, Sender: from.Name, Client: r.RemoteAddr, Connection: connOf(r)}
	deferring := r.Header.Get(deferredHeader)
	p.Itemized, p.AwaitsTables = deferring != "" && !isInflux1(r), deferring == "wait"
	status := http.StatusNoContent
	var trace waits.Trace
	trace.Add(waits.Socket, connOf(r).unreadFor)
	trace.Add(waits.Clock, from.Waited)
	failed := a.write(w, r.WithContext(waits.With(r.Context(), &trace)), p)
	switch {
	case failed != nil:
		status = failed.status
		refusePost(w, r, status, backend.ExplainWait(failed.error, a.DescribeWait).Error()+"; "+p.fate(status))
	case !p.AsSent():
		status = a.answerInPart(w, r, p)
	default:
		// A sender knows which readings it marked as bad, and some would take a 400 as a reason to stop.
		if p.Rejected > 0 {
			w.Header().Set(rejectedHeader, strconv.Itoa(p.Rejected))
		}
		if r.Header.Get(savedHeader) != "" {
			w.Header().Set(savedHeader, strconv.Itoa(p.Saved))
		}
		beginReply(w, status)
	}
	seen := monitor.Statement{Source: monitor.Source{Shape: postShape, User: from.Name}, Duration: time.Since(started), Record: trace.Take(), Rows: int64(p.Saved)}
	if seen.Elapsed = seen.Duration + from.Waited + connOf(r).unreadFor; failed != nil {
		seen.Err = failed.error
	}
	a.Monitor.ObserveWrite(status, p.RefusedLines, seen)
}

// answerInPart answers a post whose good lines are saved. A gateway is told to keep one that has deferred lines,
// unless it keeps just those, and a further try of all would store its lines with no timestamp once more.
func (a *api) answerInPart(w http.ResponseWriter, r *http.Request, p *post) (status int) {
	message := p.Describe()
	switch status = http.StatusBadRequest; {
	case p.Forbidden:
		status = http.StatusForbidden
		a.audit(r, audit.Denied, p.from.Name)
	case p.Deferred > 0 && p.CanBeResent():
		status, message = http.StatusServiceUnavailable, message+"; "+safeToResend
	case p.Deferred > 0:
		if !p.Itemized {
			status = http.StatusServiceUnavailable
		}
		message += "; " + p.fate(status)
	}
	if status == http.StatusBadRequest || !wroteToKeep(w, r, status, message) {
		writeJSON(w, status, partialWrite{newFailure(status, message), p.Outcome})
	}
	return status
}

const safeToResend = "sending the whole request again is safe"

// fate says what a post that has failed leaves behind, and what would come of sending it again.
func (p *post) fate(status int) string {
	switch {
	case !p.begun:
		return "nothing was saved"
	case p.Untimed > 0:
		return fmt.Sprintf("some of it may be saved, and %d lines have no timestamp, so sending it again can store those twice; give each line a timestamp", p.Untimed)
	case status != http.StatusServiceUnavailable:
		return "the lines before that were saved"
	}
	return safeToResend
}

func refusePost(w http.ResponseWriter, r *http.Request, status int, message string) {
	if status == http.StatusServiceUnavailable || status == http.StatusRequestEntityTooLarge && r.ContentLength <= MaxBodyBytes {
		// A client that is still sending would see a broken connection in place of the reason.
		_, _ = io.CopyN(io.Discard, r.Body, MaxBodyBytes)
	}
	if status == http.StatusUnauthorized || status == http.StatusRequestEntityTooLarge {
		refuseForNow(w, r, status, message)
	} else {
		writeError(w, status, message)
	}
}

func (a *api) write(w http.ResponseWriter, r *http.Request, p *post) *statusError {
	var err error
	if failed := cmp.Or(p.readDeadline(w, r), p.readHeldSince(r)); failed != nil {
		return failed
	}
	if p.Deadline == 0 && connOf(r).sinceInput() > defaultPatience {
		return unavailable(errStale)
	}
	query := r.URL.Query()
	p.Reject, p.ReceiptKey = "", r.Header.Get(receiptHeader)
	for _, reason := range query["reject"] {
		if slices.Contains(backend.SendersReasons, backend.RejectReason(reason)) {
			p.Reject = backend.RejectReason(reason)
		}
	}
	if p.Reject == backend.RejectedUnreadable {
		// Nothing says whose such a message is, so any sender keeps it in the one place, and in no other.
		plant, _, _ := backend.StrayHost.Names()
		p.Plants, p.Tags = catalog.Plants{plant}, nil
	}
	if p.Precision, err = lineproto.ParsePrecision(query.Get("precision")); err != nil {
		return &statusError{http.StatusBadRequest, err}
	}
	if name := bucketOf(r, query); !p.from.Snapshot.Catalog.TakesBucket(name) {
		if failed := a.admitBucket(r.Context(), p, name); failed != nil {
			return failed
		}
	}
	defer p.body.memory.Release()
	// Posts have a share of the cores apart from the same user's queries.
	p.task.Reset(r.Context(), a.CPU, p.from.Name+"\x00posts", 0)
	if failed := p.body.open(r, &p.task, a.Memory.Reserve(memory.Posts, p.from.Name)); failed != nil {
		return failed
	}
	p.head.text = p.head.text[:0]
	switch ended, failed := p.body.fill(&p.head.text, headBytes); {
	case failed != nil:
		return failed
	case ended:
		if len(p.head.text) > unadmittedBytes {
			if failed := a.awaitTurn(r.Context(), p, int64(len(p.head.text))); failed != nil {
				return failed
			}
			defer p.Turn.Leave()
		}
		return a.save(r.Context(), p, &p.head.decoder, p.head.text)
	}
	return a.writeLarge(w, r, p)
}

// readDeadline also tells the clock to a sender that uses one.
func (p *post) readDeadline(w http.ResponseWriter, r *http.Request) *statusError {
	text := r.Header.Get(deadlineHeader)
	if text == "" {
		return nil
	}
	if w.Header().Set(stampHeader, strconv.FormatUint(uint64(p.Snapshot.Stamp), 10)); text == "?" {
		return nil
	}
	stamp, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return &statusError{http.StatusBadRequest, fmt.Errorf("%s must be ?, or a whole number such as a reply's %s plus 5000", deadlineHeader, stampHeader)}
	}
	p.Deadline = backend.Deadline(stamp)
	return p.checkDeadline(p.Snapshot.Stamp)
}

func (p *post) readHeldSince(r *http.Request) *statusError {
	stamp, err := strconv.ParseUint(cmp.Or(r.Header.Get(heldHeader), "0"), 10, 64)
	if err != nil {
		return &statusError{http.StatusBadRequest, fmt.Errorf("%s must be a whole number, such as a reply's %s", heldHeader, stampHeader)}
	}
	p.HeldSince = topology.Stamp(stamp)
	return nil
}

// checkDeadline fails if it is too late to begin saving the post.
func (p *post) checkDeadline(now topology.Stamp) *statusError {
	if err := p.Deadline.Check(now); err != nil && !p.begun {
		return unavailable(err)
	}
	return nil
}

// writeLarge keeps the rest of a body out of memory until the node has room for it.
func (a *api) writeLarge(w http.ResponseWriter, r *http.Request, p *post) *statusError {
	defer a.dropAside(&p.body)
	ctx := r.Context()
	if failed := a.awaitTurn(ctx, p, guessLength(r)); failed != nil {
		return failed
	}
	defer p.Turn.Leave()
	d := a.decodings.Get().(*decoding)
	defer func() {
		if cap(d.text) <= 2*maxPooledBytes {
			a.decodings.Put(d)
		}
	}()
	return a.saveParts(ctx, w, p, d)
}

func allowSending(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // Fails only if the client has gone.
}

// guessLength estimates the text of a large body that has not been read.
func guessLength(r *http.Request) int64 {
	const gzipRatio, usual = 10, 1 << 20
	switch {
	case r.ContentLength < 0:
		return usual
	case r.Header.Get("Content-Encoding") != "":
		return r.ContentLength * gzipRatio
	}
	return r.ContentLength
}

// save writes the readings of some whole entries.
func (a *api) save(ctx context.Context, p *post, decoder *lineproto.Decoder, text []byte) *statusError {
	if failed := a.reauthorize(ctx, p); failed != nil {
		return failed
	}
	if err := p.Author().CheckWanted(p.Snapshot.Stamp); err != nil && !p.begun {
		return unavailable(err)
	}
	// The snapshot that authorised the request has told the node the cluster's time.
	p.Now, p.begun = cmp.Or(p.Now, a.Schema.Now()), true
	if err := a.Saver.Save(ctx, &p.Post, decoder, text); err != nil {
		return unavailable(p.from.Plants.Redact(err))
	}
	return nil
}

// reauthorize checks a sender again, who may have kept the body back for minutes. The node's own copy of the catalog
// may lack a revocation that has been acknowledged.
func (a *api) reauthorize(ctx context.Context, p *post) *statusError {
	if p.IsFresh() {
		return nil
	}
	p.task.Pause()
	asked := time.Now()
	current, err := a.Reader.Snapshot(p.Timed(ctx))
	p.Waited += time.Since(asked)
	switch {
	case err != nil:
		return unavailable(err)
	case !p.from.stillWrites(current.Catalog):
		return &statusError{http.StatusUnauthorized, errors.New("these credentials have been revoked or limited")}
	}
	return p.checkDeadline(current.Stamp)
}
