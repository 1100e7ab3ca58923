package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// echoing is a server of one connection. It answers with the request's encoding, its header X and its body, but for some bodies that are commands.
type echoing struct {
	*Server
	net.Conn
	replies *bufio.Reader
	// repeated counts the requests that net/http has not served. A request to "wait" ends with its context, or at a word on proceed.
	repeated, canceled atomic.Int32
	proceed            chan bool
}

func startEchoing(t *testing.T) *echoing {
	client, socket := net.Pipe()
	e := &echoing{Server: &Server{repeaters: map[*repeater]bool{}}, Conn: client, replies: bufio.NewReader(client), proceed: make(chan bool)}
	e.Server.Server = &http.Server{Handler: noteRequests(e.servingRepeats(e)), ConnContext: withConn, ConnState: noteState, ReadHeaderTimeout: time.Second}
	e.takeBack(&clientConn{Conn: socket})
	t.Cleanup(func() { _, _ = client.Close(), e.Server.Close() })
	return e
}

func (e *echoing) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if _, is := w.(*repeater); is {
		e.repeated.Add(1)
	}
	command := make([]byte, 4)
	_, _ = io.ReadFull(r.Body, command)
	switch string(command) {
	case "skip":
		w.WriteHeader(http.StatusNoContent)
	case "wait":
		select {
		case <-e.proceed:
		case <-r.Context().Done():
			e.canceled.Add(1)
		}
	default:
		rest, err := io.ReadAll(r.Body)
		fmt.Fprintf(w, "%s %s%s %v", r.Header.Get("Content-Encoding")+r.Header.Get("X"), command, rest, err)
	}
}

func rawPost(header, body string) string {
	return fmt.Sprintf("POST /write HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\nX: %s\r\n\r\n%s", len(body), header, body)
}

func (e *echoing) expect(t *testing.T, want string) {
	t.Helper()
	reply, err := http.ReadResponse(e.replies, nil)
	if err != nil {
		t.Fatalf("no reply with %.40q: %v", want, err)
	}
	defer reply.Body.Close()
	if got, _ := io.ReadAll(reply.Body); string(got) != want || reply.Header.Get("Date") == "" {
		t.Fatalf("got %.40q with %v, want %.40q", got, reply.Header, want)
	}
}

func (e *echoing) getTakenOver(t *testing.T) {
	for e.repeated.Load() < 2 {
		_, _ = io.WriteString(e, rawPost("x", "skip"))
		e.expect(t, "")
	}
}

func TestRepeatsAmongOtherRequestsAreEachAnswered(t *testing.T) {
	var repeated int32
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			e, random, header := startEchoing(t), rand.New(rand.NewPCG(seed, 1)), "x"
			var pieces, wants []string
			for i := range 400 {
				// A body may look like a request.
				body := fmt.Sprint("body", i, strings.Repeat(rawPost(header, "skip"), random.IntN(3)*random.IntN(200)))
				request, want := rawPost(header, body), header+" "+body+" <nil>"
				switch random.IntN(80) {
				case 0:
					header += "y"
				case 1:
					request = fmt.Sprintf("POST /write HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nX: %s\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", header, len(body), body)
				case 2:
					request = strings.Replace(request, "Length: ", "Length:  ", 1)
				case 3:
					cut := 1 + random.IntN(60)
					pieces, request = append(pieces, request[:cut]), request[cut:]
				case 8, 9, 10, 11, 12, 13, 14, 15:
					encoding := []string{"gzip", "gzip", "gzip", "br"}[random.IntN(4)]
					request, want = strings.Replace(request, "Host: h\r\n", "Host: h\r\nContent-Encoding: "+encoding+"\r\n", 1), encoding+want
				case 4, 5, 6, 7:
					request, want = rawPost(header, "skip"+body), ""
				}
				if wants = append(wants, want); i > 0 && random.IntN(10) == 0 {
					pieces[len(pieces)-1] += request
				} else {
					pieces = append(pieces, request)
				}
			}
			go func() {
				for _, piece := range pieces {
					_, _ = io.WriteString(e, piece)
				}
			}()
			for _, want := range wants {
				e.expect(t, want)
			}
			repeated += e.repeated.Load()
		})
	}
	if repeated < 1000 {
		t.Errorf("only %d requests were served as repeats", repeated)
	}
}

func TestASlowRepeatEndsOnlyIfItsSenderLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startEchoing(t)
		e.getTakenOver(t)
		for range 2 {
			_, _ = io.WriteString(e, rawPost("x", "wait"))
			time.Sleep(2 * watchAfter)
			e.proceed <- true
			e.expect(t, "")
			time.Sleep(idleTimeout - time.Second)
		}
		_, _ = io.WriteString(e, rawPost("x", "wait"))
		_ = e.Conn.Close()
		if time.Sleep(2 * watchAfter); e.canceled.Load() != 1 || e.repeated.Load() != 5 {
			t.Errorf("%d of %d repeats were canceled", e.canceled.Load(), e.repeated.Load())
		}
	})
}

func TestATakenOverConnectionEndsAsAnyOther(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *echoing){
		"idle for long":      func(*testing.T, *echoing) { time.Sleep(2 * idleTimeout) },
		"idle in a shutdown": func(t *testing.T, e *echoing) { _ = e.Shutdown(t.Context()) },
		"busy in a shutdown": func(t *testing.T, e *echoing) {
			_, _ = io.WriteString(e, rawPost("x", "wait"))
			synctest.Wait()
			var stopped atomic.Bool
			go func() { stopped.Store(e.Shutdown(t.Context()) == nil) }()
			if time.Sleep(time.Minute); stopped.Load() {
				t.Error("the server stopped before its reply")
			}
			e.proceed <- true
			e.expect(t, "")
			if synctest.Wait(); !stopped.Load() {
				t.Error("the server has not stopped")
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := startEchoing(t)
			e.getTakenOver(t)
			end(t, e)
			_ = e.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := e.replies.ReadByte(); err != io.EOF {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
