package mqtt

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"shoal/internal/tools/bridge"
)

func TestNoMessageIsAcknowledgedThatAFullNodeRefused(t *testing.T) {
	for reply, want := range map[string][]uint16{
		`{"refused": 1, "deferred": 1, "deferred_lines": [2], "deferred_for": "out of memory", "lines": []}`: {1},
		// A node that is yet to be upgraded does not say which line it was.
		`{"message": "out of memory", "refused": 1, "lines": []}`: nil,
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, reply) }))
		defer node.Close()
		p := bridge.NewPoster(&bridge.Settings{Cluster: bridge.Cluster{URLs: []string{node.URL}}, Log: slog.New(slog.DiscardHandler)})
		// The third has the id of the second, as when a broker has gone through them all.
		saved, err := p.Save(t.Context(), &bridge.Batch{Lines: []byte("t a=1 1\nt b=1 1\nt a=1 2\n"), Deliveries: []bridge.Delivery{
			{Span: bridge.Span{From: 0, To: 8}, PacketID: 1, IsOwed: true}, {Span: bridge.Span{From: 8, To: 16}, PacketID: 2, IsOwed: true}, {Span: bridge.Span{From: 16, To: 24}, PacketID: 2, IsOwed: true}}})
		if err != nil || !slices.Equal(saved, want) || p.WaitsFor != "out of memory" {
			t.Errorf("%s: got %v and %v", reply, saved, err)
		}
	}
}

func TestAnEqualMessageUnderAReusedIDIsNoRepeat(t *testing.T) {
	var r repeats
	for _, isResent := range []bool{false, false, true} {
		if r.connection++; r.judge(&message{payload: []byte("1"), packetID: 1, isResent: isResent}) != isNew {
			t.Error("a new message was taken for a repeat")
		}
		r.acknowledge([]uint16{1})
		r.confirm([]uint16{1}, time.Now())
	}
}

func TestAMessageThatIsResentOnOneConnectionIsSavedAndAcknowledgedOnce(t *testing.T) {
	config := &Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}
	topics, _ := parseTopics(config)
	q := newQueue(&intake{topics: topics, format: plainFormat{bridge.NewJSONFormat(&config.Settings), topics}})
	send := func(isResent bool) {
		q.add(&message{topic: "p/l/d", payload: []byte(`{"parts": 1}`), packetID: 1, isResent: isResent})
	}
	for range 3 {
		send(false)
		send(true)
		b, _ := q.take(t.Context())
		saved, _ := b.Without(nil)
		if len(saved) != 1 || len(b.Entries()) != 1 {
			t.Fatalf("%v are acknowledged for %s", saved, b.Lines)
		}
		// This copy crosses the acknowledgement.
		q.noteAcknowledged(saved)
		send(true)
	}
}

func TestEachConnectionTrustsTheNewestAuthority(t *testing.T) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	defer node.Close()
	trusted := new(tls.Config)
	p := bridge.NewPoster(&bridge.Settings{Cluster: bridge.Cluster{URLs: []string{node.URL}, TLS: func() (*tls.Config, error) { return trusted, nil }}})
	_, before := p.Check(t.Context())
	trusted = node.Client().Transport.(*http.Transport).TLSClientConfig
	if _, after := p.Check(t.Context()); !bridge.IsUnverified(before) || after != nil {
		t.Errorf("got %v, and then %v", before, after)
	}
}

func TestNoLinePassesADeferredOneOfItsDevice(t *testing.T) {
	const older, newer, other = "t,device=d a=1 1\n", "t,quality=Good,device=d a=1 2\n", "t,device=e a=1 3\n"
	// A proxy takes one line at a time, and the right comes after the first.
	taken := make(chan string, 3)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case bytes.Count(body, []byte("\n")) > 1:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case string(body) == older:
			fmt.Fprint(w, `{"deferred": 1, "deferred_lines": [1], "deferred_for": "the right", "lines": []}`)
		default:
			if bytes.HasPrefix(body, []byte("t,")) {
				taken <- string(body)
			}
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer node.Close()
	p := bridge.NewPoster(&bridge.Settings{Cluster: bridge.Cluster{URLs: []string{node.URL}}, Log: slog.New(slog.DiscardHandler)})
	if _, err := p.Save(t.Context(), &bridge.Batch{Lines: []byte(older + newer + other)}); err != nil || len(taken) != 1 || <-taken != other || string(p.Waiting.Lines) != older+newer {
		t.Errorf("%q wait: %v", p.Waiting.Lines, err)
	}
}
