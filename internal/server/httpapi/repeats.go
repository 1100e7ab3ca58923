package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"
)

// A gateway sends the same request over and over, but for its body. For each, net/http would parse the headers, start
// and stop a goroutine, and set five timers, which costs more than decoding hundreds of readings. So such a
// connection is taken over. Requests that repeat the headers byte for byte go straight to the handler, and any other
// sends the connection back to net/http.

const (
	// leastRepeats is how many repeats in a row get a connection taken over. It doubles each time that proves in vain.
	leastRepeats = 2
	// watchAfter is how long a repeated request runs before its sender's leaving would cancel it.
	watchAfter = 500 * time.Millisecond
	// mostUnreadBytes of a body that its handler has left are read, to keep the connection.
	mostUnreadBytes = 256 << 10
)

// streak is a connection's last request, and how many in a row were like it.
type streak struct {
	last    *http.Request
	repeats int
	// inVain counts the takeovers in a row that served next to nothing.
	inVain int
}

// isRepeatable reports whether a request leaves its connection ready for another after a body of a stated length.
func isRepeatable(r *http.Request) bool {
	return r.ProtoMajor == 1 && r.ProtoMinor == 1 && !r.Close && r.ContentLength > 0 && r.Header["Expect"] == nil
}

func isRepeat(r, of *http.Request) bool {
	if of == nil || !isRepeatable(r) || r.Method != of.Method || r.RequestURI != of.RequestURI || r.Host != of.Host {
		return false
	}
	for _, header := range [...]http.Header{r.Header, of.Header} {
		for name := range header {
			if name != "Content-Length" && name != "Content-Encoding" && !slices.Equal(r.Header[name], of.Header[name]) {
				return false
			}
		}
	}
	return true
}

// servingRepeats runs a handler for a request, and perhaps for its repeats.
func (s *Server) servingRepeats(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r)
		if c.repeats++; !isRepeat(r, c.last) {
			c.repeats = 0
		}
		if c.last = r; c.repeats < leastRepeats<<c.inVain {
			handler.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancel(withConn(context.WithValue(context.Background(), http.LocalAddrContextKey, c.LocalAddr()), c))
		defer cancel()
		p := &repeater{conn: c, handler: handler, request: r.WithContext(ctx), cancel: cancel, header: http.Header{}, watched: make(chan struct{}, 1)}
		if !s.track(p) {
			handler.ServeHTTP(w, r)
			return
		}
		defer s.untrack(p)
		_, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			handler.ServeHTTP(w, r)
			return
		}
		c.unread(buffered.Reader)
		p.in = bufio.NewReader(c)
		reusable := false
		defer func() {
			if !reusable {
				_ = c.Close() // Nothing more is to be sent.
			}
		}()
		if reusable = p.run(); reusable {
			c.unread(p.in)
			s.takeBack(c)
		}
	})
}

// repeater serves a connection that has been taken over. It is the ResponseWriter and the body of each request.
type repeater struct {
	conn    *clientConn
	in      *bufio.Reader
	handler http.Handler
	request *http.Request
	cancel  context.CancelFunc
	heads   []head
	state   repeaterState
	// readBy and writeBy are the socket's deadlines.
	readBy, writeBy time.Time

	// left is what remains of the body. Once that is read, watch looks out for the connection's end, and then tells watched.
	left    int64
	watch   *time.Timer
	watched chan struct{}

	status int
	header http.Header
	reply  []byte
}

// head is a repeat's as it is sent, around the digits of its Content-Length. A sender may compress only some of its bodies.
type head struct {
	beforeLength, afterLength []byte
	header                    http.Header
}

const mostHeads = 2

// run serves the first request and its repeats. It reports whether the connection can serve what follows them.
func (p *repeater) run() (reusable bool) {
	for served, length := 0, p.request.ContentLength; p.serve(length) && p.awaitRequest(); served++ {
		if length = p.readHead(); length == 0 {
			if p.conn.inVain, p.conn.repeats = p.conn.inVain+1, 0; served > 4*leastRepeats {
				p.conn.inVain = 0
			}
			return p.conn.SetDeadline(time.Time{}) == nil
		}
		p.conn.queued = p.conn.cores.AwaitEntry()
	}
	return false
}

// awaitRequest reports whether one has begun.
func (p *repeater) awaitRequest() bool {
	if !p.state.change(busy, idle) {
		return false
	}
	until := time.Now().Add(idleTimeout)
	_, err := p.in.Peek(1)
	if errors.Is(err, os.ErrDeadlineExceeded) && p.SetReadDeadline(until) == nil {
		_, err = p.in.Peek(1)
	}
	return err == nil && p.state.change(idle, busy)
}

// readHead returns the length of a repeat's body. It reads nothing, and returns 0, unless the head of one has arrived whole.
func (p *repeater) readHead() (length int64) {
	arrived, _ := p.in.Peek(p.in.Buffered())
	for i := 0; i < len(p.heads) || i < mostHeads && p.learnHead(arrived); i++ {
		if size, length := p.heads[i].match(arrived); length > 0 {
			_, _ = p.in.Discard(size) // That much is buffered.
			p.request.Header = p.heads[i].header
			return length
		}
	}
	return 0
}

// match returns the size of the head that starts some bytes, and the length of its body, or else 0.
func (h *head) match(arrived []byte) (size int, length int64) {
	const mostDigits = 10
	rest, repeats := bytes.CutPrefix(arrived, h.beforeLength)
	digits := 0
	for ; digits < min(len(rest), mostDigits) && rest[digits]-'0' <= 9; digits++ {
		length = 10*length + int64(rest[digits]-'0')
	}
	if !repeats || !bytes.HasPrefix(rest[digits:], h.afterLength) {
		return 0, 0
	}
	return len(h.beforeLength) + digits + len(h.afterLength), length
}

// learnHead keeps the head that starts some bytes, if net/http takes it for a repeat's.
func (p *repeater) learnHead(arrived []byte) bool {
	text := bytes.NewReader(arrived)
	parsed := bufio.NewReader(text)
	r, err := http.ReadRequest(parsed)
	if err != nil || !isRepeat(r, p.request) {
		return false
	}
	sent := bytes.Clone(arrived[:len(arrived)-text.Len()-parsed.Buffered()])
	learned, offset := head{header: r.Header}, 0
	for line := range bytes.Lines(sent) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		if offset += len(line); http.CanonicalHeaderKey(string(name)) == "Content-Length" {
			if learned.beforeLength != nil || string(value) != " "+strconv.FormatInt(r.ContentLength, 10)+"\r\n" {
				return false
			}
			learned.beforeLength, learned.afterLength = sent[:offset-len(value)+1], sent[offset-2:]
		}
	}
	p.heads = append(p.heads, learned)
	return learned.beforeLength != nil
}

// serve answers a request whose head has been read, and reports whether another may follow.
func (p *repeater) serve(length int64) bool {
	p.request.ContentLength, p.request.Body, p.left, p.status, p.reply = length, p, length, http.StatusOK, p.reply[:0]
	clear(p.header)
	_ = p.SetReadDeadline(time.Now().Add(bodyTimeout)) // Fails only if the client has gone.
	p.handler.ServeHTTP(p, p.request)
	closes := p.header.Get("Connection") == "close" || p.state.Load() == closed
	if p.left > 0 && p.left <= mostUnreadBytes && !closes {
		_, _ = io.Copy(io.Discard, p) // If that fails, some is still left.
	}
	if p.left == 0 && !p.watch.Stop() {
		p.readBy = time.Unix(1, 0)
		_ = p.conn.SetReadDeadline(p.readBy) // If that fails, so does the watch's read.
		<-p.watched
	}
	closes = closes || p.left > 0
	if err := p.sendReply(closes); err != nil {
		return false
	}
	if p.left > 0 && p.conn.CloseWrite() == nil && p.SetReadDeadline(time.Now().Add(refusalTimeout)) == nil {
		// Closing with the request unread would reset the connection, and lose the reply.
		_, _ = io.Copy(io.Discard, p.in)
	}
	return !closes && p.request.Context().Err() == nil
}

func (p *repeater) sendReply(closes bool) error {
	now := time.Now()
	_ = p.SetWriteDeadline(now.Add(transferTimeout)) // If that fails, so does the write.
	if p.status == http.StatusNoContent && len(p.header) == 0 && !closes {
		p.reply = append(now.UTC().AppendFormat(append(p.reply[:0], "HTTP/1.1 204 No Content\r\nDate: "...), http.TimeFormat), "\r\n\r\n"...)
		_, err := p.conn.Write(p.reply)
		return err
	}
	reply := http.Response{StatusCode: p.status, ProtoMajor: 1, ProtoMinor: 1, Header: maps.Clone(p.header), Close: closes,
		ContentLength: int64(len(p.reply)), Body: io.NopCloser(bytes.NewReader(p.reply))}
	reply.Header.Set("Date", now.UTC().Format(http.TimeFormat))
	out := bufio.NewWriter(p.conn)
	return errors.Join(reply.Write(out), out.Flush())
}

func (p *repeater) Read(into []byte) (int, error) {
	if p.left == 0 {
		return 0, io.EOF
	}
	n, err := p.in.Read(into[:min(int64(len(into)), p.left)])
	switch p.left -= int64(n); {
	case p.left > 0 && errors.Is(err, io.EOF):
		return n, io.ErrUnexpectedEOF
	case p.left > 0:
		return n, err
	case p.watch == nil:
		p.watch = time.AfterFunc(watchAfter, p.watchSender)
	default:
		p.watch.Reset(watchAfter)
	}
	return n, io.EOF
}

func (p *repeater) watchSender() {
	if _, err := p.in.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		p.cancel()
	}
	p.watched <- struct{}{}
}

func (*repeater) Close() error { return nil }

func (p *repeater) Header() http.Header { return p.header }

func (p *repeater) WriteHeader(status int) { p.status = status }

func (p *repeater) Write(data []byte) (int, error) {
	p.reply = append(p.reply, data...)
	return len(data), nil
}

func (p *repeater) SetReadDeadline(to time.Time) error {
	if !moves(&p.readBy, to) {
		return nil
	}
	return p.conn.SetReadDeadline(p.readBy)
}

func (p *repeater) SetWriteDeadline(to time.Time) error {
	if !moves(&p.writeBy, to) {
		return nil
	}
	return p.conn.SetWriteDeadline(p.writeBy)
}

// moves lets a deadline be up to an eighth later than is asked, so that its timer is seldom touched.
func moves(deadline *time.Time, to time.Time) bool {
	latest := to.Add(time.Until(to) / 8)
	if deadline.Before(to) || deadline.After(latest) {
		*deadline = latest
		return true
	}
	return false
}
