package bridge

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/topology"
)

func TestAReaderIsAloneOnlyWhileItsBrokerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held tenure
		held.begin(10)
		for i, step := range []struct {
			pause, delay time.Duration
			err          error
			now, since   topology.Stamp
			isAlone      bool
		}{
			{err: net.ErrClosed, now: 20, since: 10},
			{now: 30, since: 30, isAlone: true},
			{pause: time.Millisecond, err: net.ErrClosed, now: 31, since: 30, isAlone: true},
			{pause: time.Hour, err: net.ErrClosed, now: 40, since: 30},
			{delay: time.Second, now: 50, since: 30},
			// The late answer counts from its question, and the next is not waited for.
			{pause: time.Second - RetryPause + time.Millisecond, delay: time.Millisecond, now: 60, since: 50},
		} {
			time.Sleep(step.pause)
			since, isAlone := held.check(t.Context(), step.now, func() error {
				time.Sleep(step.delay)
				return step.err
			})
			if since != step.since || isAlone != step.isAlone {
				t.Errorf("step %d gives %d and %v", i, since, isAlone)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestLinesThatAreSentAgainSaySinceWhenTheyAreHeld(t *testing.T) {
	const deferred = `{"code": "unavailable", "deferred": 1, "refused": 1, "deferred_for": "memory", "deferred_lines": [1], "lines": []}`
	replies, sent := []string{deferred, deferred, "", "", "", ""}, make(chan string, 6)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply string
		if w.Header().Set("X-Shoal-Stamp", fmt.Sprint(100+len(sent))); r.URL.Path == writePath && r.ContentLength > 0 {
			reply = replies[len(sent)]
			sent <- r.Header.Get("X-Shoal-Held-Since")
		}
		if reply == "" {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		http.Error(w, reply, http.StatusServiceUnavailable)
	}))
	defer node.Close()
	p := NewPoster(&Settings{Cluster: Cluster{URLs: []string{node.URL}}, Log: slog.New(slog.DiscardHandler)})
	// The last message comes from a broker that has not answered since the first stamp.
	p.RoundTrip = func() error { return net.ErrClosed }
	var got []string
	for i := range replies {
		b := &Batch{Lines: []byte("readings a=1 1\n")}
		b.Deliveries = []Delivery{{Span: Span{0, len(b.Lines)}, IsOwed: i == 5}}
		if i == 4 {
			b.Deliveries[0].HeldSince = AnyStamp
		}
		if _, err := p.Save(t.Context(), b); err != nil {
			t.Fatal(err)
		}
	}
	for len(sent) > 0 {
		got = append(got, <-sent)
	}
	if want := []string{"", "100", "100", "", "1", "100"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
