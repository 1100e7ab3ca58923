package s3test

import (
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing/iotest"
	"time"
)

// Fault is what happens to one request.
type Fault int

// The faults.
const (
	None Fault = iota
	// Fail answers 503, and Drop closes the connection, before the server hears of the request.
	Fail
	Drop
	// CutRequest and CutReply close the connection halfway through a body.
	CutRequest
	CutReply
	// LoseReply closes it once the server has acted.
	LoseReply
	// Stall never answers, and StallReply stops halfway through the answer.
	Stall
	StallReply
	// FlipReply changes a byte of an object that is read.
	FlipReply
	// Full answers as a bucket does that has reached its quota.
	Full
	// ListNothing answers a list with a sound one that is empty.
	ListNothing
)

// Passing lists the faults that cost a client only a retry.
var Passing = []Fault{Fail, Drop, CutRequest, CutReply, LoseReply}

// Sometimes gives a part in share of the requests one of some faults.
func Sometimes(seed uint64, share int, faults ...Fault) func(*http.Request) Fault {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(*http.Request) Fault {
		if random.IntN(share) > 0 {
			return None
		}
		return faults[random.IntN(len(faults))]
	}
}

// Always gives every request a fault.
func Always(fault Fault) func(*http.Request) Fault { return func(*http.Request) Fault { return fault } }

// Proxy stands before a server. Any goroutine may use it.
type Proxy struct {
	// Requests counts all, and BytesPut the bodies that they came with.
	Requests, BytesPut atomic.Int64
	// Delay is the nanoseconds that each request waits, as for a distant server.
	Delay atomic.Int64

	endpoint  string
	transport http.Transport
	stopped   chan struct{}

	mu     sync.Mutex
	choose func(*http.Request) Fault
}

func newProxy(endpoint string) *Proxy {
	return &Proxy{endpoint: endpoint, transport: http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 1024}, stopped: make(chan struct{}), choose: Always(None)}
}

// SetFaults has choose called for each request from now on, one at a time.
func (p *Proxy) SetFaults(choose func(*http.Request) Fault) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.choose = choose
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	p.Requests.Add(1)
	p.BytesPut.Add(max(0, request.ContentLength))
	p.mu.Lock()
	fault := p.choose(request)
	p.mu.Unlock()
	time.Sleep(time.Duration(p.Delay.Load()))
	switch {
	case fault == Fail:
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	case fault == Full:
		http.Error(w, "<Error><Code>QuotaExceeded</Code><Message>The bucket is full.</Message></Error>", http.StatusForbidden)
		return
	case fault == ListNothing && request.URL.Query().Has("list-type"):
		_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>") // The client may have gone.
		return
	}
	if fault != Drop && fault != Stall && p.forward(w, request, fault) {
		return
	}
	if fault == Stall || fault == StallReply {
		select {
		case <-request.Context().Done():
		case <-p.stopped:
		}
	}
	panic(http.ErrAbortHandler)
}

// forward reports whether the whole answer was sent.
func (p *Proxy) forward(w http.ResponseWriter, request *http.Request, fault Fault) bool {
	// The signature covers the host that the client named, so that stays.
	onward := request.Clone(request.Context())
	onward.RequestURI, onward.URL.Scheme, onward.URL.Host = "", "http", p.endpoint
	if fault == CutRequest && request.ContentLength > 0 {
		onward.Body = io.NopCloser(io.MultiReader(io.LimitReader(request.Body, request.ContentLength/2), iotest.ErrReader(io.ErrUnexpectedEOF)))
	}
	reply, err := p.transport.RoundTrip(onward)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || fault == LoseReply {
		return false
	}
	maps.Copy(w.Header(), reply.Header)
	w.WriteHeader(reply.StatusCode)
	whole := fault != CutReply && fault != StallReply
	if !whole {
		body = body[:len(body)/2]
	} else if fault == FlipReply && len(body) > 0 && reply.Header.Get("ETag") != "" {
		body[len(body)/2]++
	}
	_, err = w.Write(body)
	return http.NewResponseController(w).Flush() == nil && err == nil && whole
}
