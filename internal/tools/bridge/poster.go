package bridge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// silenceTimeout is how long a node may keep a post before the next node is tried.
const silenceTimeout = 5 * time.Second

// stampLife is for how long the stamp of a reply serves to work out a deadline.
const stampLife = time.Second

const (
	writePath  = "/api/v2/write"
	repeatPath = writePath + "?reject=repeat"
	// postBytes is the most that a node takes there.
	postBytes = 64 << 20
)

// ErrCutOff says that no node has answered for the settings' Patience.
var ErrCutOff = errors.New("no node of the cluster answers")

// Cluster is the HTTP addresses of some nodes, and how to be let in.
type Cluster struct {
	// URLs may have a user and a password in place of Token.
	URLs  []string
	Token string
	TLS   TLS
}

// Poster saves batches, through one node until that fails.
type Poster struct {
	Cluster
	client   *http.Client
	table    string
	log      *slog.Logger
	node     int
	fence    client.Fence
	patience time.Duration
	// stamp is the cluster clock as the last reply had it, whose request was sent at stampedAt. That is zero after a failure.
	// A node of release 0.5.0 tells none.
	stamp     topology.Stamp
	stampedAt time.Time
	// brokerKeeps says that the broker keeps what is not acknowledged, so that ending the command loses nothing.
	brokerKeeps bool
	// isProven says that the flags are known to be right.
	isProven atomic.Bool
	// deferring is the header that asks for the deferred lines. Where all lines have one table, waiting for that holds up no others.
	deferring string
	// nextClaims is how far the cluster's claims have been read, and hasAllClaims says that this has once been their end.
	nextClaims      uint64
	hasAllClaims    bool
	claimsRefusedAt time.Time

	// Confirm, if it is set, fails unless the broker still counts this reader as the holder of all that has not been withdrawn.
	// It precedes each try at some deliveries, and follows the reading of the stamp.
	Confirm func(context.Context, topology.Stamp, []Delivery) error
	// RoundTrip, if it is set, returns once the broker has answered on the connection that brought the messages. Any goroutine may call it.
	RoundTrip func() error
	tenure    tenure
	// Disown, if it is set, precedes each try. It makes those lines doubtful that another reader has got since, and reports whether it has.
	Disown func([]Delivery) bool
	// heldSince is the stamp since which the lines that wait may have been saved, or 0 before their first try.
	heldSince topology.Stamp
	// sending has the deliveries that are being saved, and openUntil is when the deadline passes of a try that has no answer.
	sending   []Delivery
	openUntil atomic.Pointer[time.Time]

	// Waiting has the lines that the cluster has deferred, and waitsFor says why, if there are any.
	Waiting  Batch
	WaitsFor string
	// MostStuck, unless it is 0, is for how long those may hold up others, as they have since stuckAt.
	MostStuck time.Duration
	stuckAt   time.Time
	// Abandoned has the lines that were given up, and abandonedFor is what they waited for.
	Abandoned    []byte
	abandonedFor string

	// counts were as in reported at reportedAt. problem is the first since then.
	Counts, reported Counts
	reportedAt       time.Time
	problem          string
}

// NewPoster returns one that has asked nothing yet.
func NewPoster(config *Settings) *Poster {
	dialer := &net.Dialer{Timeout: 2 * time.Second}
	transport := &http.Transport{DialContext: dialer.DialContext, DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return config.Cluster.TLS.Dial(ctx, &net.Dialer{Timeout: silenceTimeout}, address)
	}}
	p := &Poster{Cluster: config.Cluster, client: &http.Client{Transport: transport}, table: config.Table, log: config.Log, patience: config.Patience,
		brokerKeeps: config.Format != "sparkplug", deferring: "wait", reportedAt: time.Now()}
	if config.Format == "line" {
		p.deferring = "?"
	}
	p.isProven.Store(config.KeepsUnreadable)
	return p
}

// reply is a node's answer to a post. Its Lines are nil unless it accounts for the whole post.
type reply struct {
	status  int
	text    []byte
	Code    string `json:"code"`
	Message string `json:"message"`
	ingest.Outcome
}

func (r *reply) err() error { return fmt.Errorf("the cluster answers %d: %s", r.status, r.Message) }

// reasonFor returns why a line is malformed. A reply says that only of the first few.
func (r *reply) reasonFor(line int) string {
	if at := slices.IndexFunc(r.Lines, func(bad lineproto.BadLine) bool { return bad.Line == line }); at >= 0 {
		return r.Lines[at].Reason
	}
	return "the line is malformed, and posting it again says why"
}

// isFinal reports whether there is no use in sending the same request to the next node.
func (r *reply) isFinal(method string) bool {
	if method != http.MethodPost {
		return r.status < http.StatusInternalServerError
	}
	return r.status == http.StatusNoContent || r.status == http.StatusRequestEntityTooLarge || r.Lines != nil
}

// hidesDeferred reports whether a node that is yet to be upgraded has turned lines away, and does not say which.
func (r *reply) hidesDeferred() bool {
	return len(r.DeferredLines) < r.Deferred || len(r.MalformedLines) < r.Malformed || r.Deferred == 0 && (r.Refused > 0 || r.status == http.StatusForbidden || r.lacksTable())
}

func (r *reply) lacksTable() bool {
	return slices.ContainsFunc(r.Lines, func(bad lineproto.BadLine) bool { return strings.HasPrefix(bad.Reason, "no table is named") })
}

// Check fails if the cluster does not take the credentials. It waits for a node that can tell.
func (p *Poster) Check(ctx context.Context) (ingest.Destination, error) {
	if _, err := p.request(ctx, http.MethodPost, writePath, nil, true); err != nil {
		return ingest.Destination{}, err
	}
	return p.destination(ctx, true)
}

func (p *Poster) destination(ctx context.Context, atStart bool) (ingest.Destination, error) {
	// A node that is yet to be upgraded, or a proxy that passes only posts, does not tell.
	destination := ingest.Destination{MaxFuture: catalog.DefaultSettings().MaxFuture, TakesNumbers: true}
	r, err := p.request(ctx, http.MethodGet, "/destination?table="+url.QueryEscape(p.table), nil, atStart)
	if err == nil && r.status == http.StatusOK {
		err = json.Unmarshal(r.text, &destination)
	}
	return destination, err
}

// request tries the nodes in turn until one has dealt with a request. Wrong credentials end that only atStart, since what is held would be lost.
func (p *Poster) request(ctx context.Context, method, path string, body []byte, atStart bool) (*reply, error) {
	began := time.Now()
	for tries, lastLogged := 1, (time.Time{}); ; tries++ {
		// A backlog may queue at a node for longer than that, so each round is more patient.
		r, err := p.try(ctx, method, path, body, silenceTimeout*time.Duration(min(1+(tries-1)/len(p.URLs), 12)))
		switch {
		case err == nil && r.isFinal(method):
			return r, nil
		case err == nil:
			if err = r.err(); atStart && r.status < http.StatusInternalServerError {
				return nil, err
			}
		case errors.Is(err, errWithdrawn):
			return nil, err
		case atStart && IsUnverified(err):
			return nil, fmt.Errorf("%w; give --ca", err)
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("stopped before all was saved: %w", err)
		}
		if p.node++; time.Since(lastLogged) > ReportEvery {
			p.log.Warn("trying the next node", "error", err)
			lastLogged = time.Now()
		}
		if tries%len(p.URLs) != 0 {
			continue
		}
		if isOverdue := !atStart && p.patience > 0 && time.Since(began) > p.patience; isOverdue && !p.findNode(ctx) {
			return nil, fmt.Errorf("%w: %w", ErrCutOff, err)
		}
		Pause(ctx, RetryPause)
	}
}

// findNode goes on to a node that takes an empty post, and reports whether there is one. A busy node does.
func (p *Poster) findNode(ctx context.Context) bool {
	for range p.URLs {
		if r, err := p.send(ctx, http.MethodPost, writePath, nil, silenceTimeout, dates{}); err == nil && r.status == http.StatusNoContent {
			return true
		}
		p.node++
	}
	return false
}

// AwaitNode waits until one answers, and reports whether that was before ctx ended.
func (p *Poster) AwaitNode(ctx context.Context) bool {
	for ctx.Err() == nil && !p.findNode(ctx) {
		Pause(ctx, RetryPause)
	}
	return ctx.Err() == nil
}

// try makes a request of one node. Readings get a deadline, so that a paused node does not save them after another has.
func (p *Poster) try(ctx context.Context, method, path string, body []byte, timeout time.Duration) (*reply, error) {
	if !strings.HasPrefix(path, writePath) || len(body) == 0 {
		return p.send(ctx, method, path, body, timeout, dates{})
	}
	deadline, err := p.fence.Deadline(ctx, timeout, func() (topology.Stamp, error) {
		if p.stampedAt.IsZero() || p.stamp != 0 && time.Since(p.stampedAt) > stampLife {
			if r, err := p.send(ctx, method, writePath, nil, timeout, dates{}); err != nil {
				return 0, err
			} else if p.stampedAt.IsZero() {
				return 0, r.err()
			}
		}
		return p.stamp, nil
	})
	if err != nil {
		return nil, err
	}
	p.openUntil.Store(new(time.Now().Add(timeout)))
	if err := p.checkHeld(ctx); err != nil {
		p.closeFence()
		return nil, err
	}
	heldSince := p.mayBeSavedSince(ctx)
	if p.Disown != nil && p.Disown(p.sending) {
		p.closeFence()
		return nil, errWithdrawn
	}
	r, err := p.send(ctx, method, path, body, timeout, dates{deadline, heldSince, seeksReceipts(p.sending)})
	// A proxy may give up on a node that still has the post.
	if failure, _ := errors.AsType[*net.OpError](err); failure != nil && failure.Op == "dial" || err == nil && (r.status < http.StatusInternalServerError || r.Code != "") {
		p.closeFence()
	}
	return r, err
}

func (p *Poster) closeFence() {
	p.fence.Close()
	p.openUntil.Store(nil)
}

// dates are what a post says of its age, and whether its lines may be stored at other times. Each may be zero.
type dates struct {
	deadline, heldSince topology.Stamp
	seeksReceipts       bool
}

func (p *Poster) send(ctx context.Context, method, path string, body []byte, timeout time.Duration, dated dates) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(p.URLs[p.node%len(p.URLs)], "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if request.Header.Set("X-Shoal-Deferred", p.deferring); path == unreadable.path() {
		request.Header.Set("X-Shoal-Deferred", "?") // If their table has been dropped, another keeps them as strays.
	}
	if request.Header.Set("X-Shoal-Saved", "?"); p.Token != "" {
		request.Header.Set("Authorization", "Token "+p.Token)
	}
	if request.Header.Set("X-Shoal-Deadline", "?"); dated.deadline != 0 {
		request.Header.Set("X-Shoal-Deadline", fmt.Sprint(dated.deadline))
	}
	if dated.heldSince != 0 {
		request.Header.Set("X-Shoal-Held-Since", fmt.Sprint(dated.heldSince))
	}
	if dated.seeksReceipts {
		request.Header.Set("X-Shoal-Receipt", ReceiptKey)
	}
	sentAt := time.Now()
	p.stamp, p.stampedAt = 0, time.Time{}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if stamp, err := strconv.ParseUint(response.Header.Get("X-Shoal-Stamp"), 10, 64); err == nil || strings.HasPrefix(path, writePath) && response.StatusCode <= http.StatusBadRequest {
		p.stamp, p.stampedAt = topology.Stamp(stamp), sentAt
		p.tenure.begin(p.stamp)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, postBytes))
	r := &reply{status: response.StatusCode, text: text}
	if json.Unmarshal(text, r) != nil {
		r.Message = strings.TrimSpace(lineproto.Storable(text, 200))
	}
	r.Saved, _ = strconv.Atoi(cmp.Or(response.Header.Get("X-Shoal-Saved"), strconv.Itoa(r.Saved)))
	r.Rejected, _ = strconv.Atoi(cmp.Or(response.Header.Get("X-Shoal-Rejected"), strconv.Itoa(r.Rejected)))
	return r, err
}

func (p *Poster) note(problem string) { p.problem = cmp.Or(p.problem, problem) }

// Report logs the counts now and then, and at once for the first problem.
func (p *Poster) Report() {
	isFirst := p.problem != "" && p.reported.Refused+p.reported.Rejected+p.reported.Missed == 0
	if p.Counts == p.reported && p.WaitsFor == "" || time.Since(p.reportedAt) < ReportEvery && !isFirst {
		return
	}
	log := p.log.With("messages", p.Counts.Messages, "saved", p.Counts.Saved, "rejected", p.Counts.Rejected, "refused", p.Counts.Refused)
	if p.Counts.Missed > 0 {
		log = log.With("missed", p.Counts.Missed)
	}
	if p.WaitsFor != "" {
		p.log.Warn("some messages cannot be saved yet", "bytes", len(p.Waiting.Lines), "cause", p.WaitsFor)
	}
	if p.problem == "" {
		log.Info("counts")
	} else {
		log.Warn("not all was saved; see rejected_readings, rejected_text_readings and shoal.refused_lines", "first", p.problem)
	}
	p.reported, p.reportedAt, p.problem = p.Counts, time.Now(), ""
}
