package mqtt

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
)

// Each try of a post has a fresh deadline, whoever has the session by then.
func TestASessionsFormerHolderBringsNoReadingBack(t *testing.T) {
	tier.Long(t)
	for _, removal := range []string{"DELETE FROM readings", "TRUNCATE readings"} {
		t.Run(removal, func(t *testing.T) { testFormerHolder(t, removal) })
	}
}

const (
	untimedLine = "readings,plant=p,line=l,device=d a=9999"
	countOfA    = "SELECT count(*)::text FROM readings WHERE sensor = 'a'"
	// The former holder's time is the earlier one, unless it was paused.
	storeLate = "ALTER TABLE readings SET (late_readings = 'store')"
)

func TestASessionsFormerHolderDoublesNoMessageWithNoTimestamp(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "line", "#")
	r.rows(storeLate)
	link := r.broker.Link(r.broker.Address)
	link.SaysTakenOver.Store(true)
	r.config.Broker.Host = link.Address
	r.takeOverFrom(untimedLine)()
	if got := r.rows(countOfA) + ", " + r.rows("SELECT reason || ' ' || value FROM rejected_readings"); got != "1, repeat 9999" {
		t.Errorf("got %s", got)
	}
}

// This is a known issue, so the test is expected to fail. Such a connection ends just as one does whose messages no other has got.
func TestAFormerHolderThatIsToldNothingDoublesNoMessageWithNoTimestamp(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "line", "#")
	r.rows(storeLate)
	r.config.Broker.Host = r.broker.Old("")
	if r.takeOverFrom(untimedLine)(); r.rows(countOfA) == "2" {
		t.Skip("expected to fail: each subscriber has saved the message")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAMessageThatWasLeftToAnotherSubscriberIsSavedIfItComesBack(t *testing.T) {
	_, c := newRig(t, "json", "{plant}/{line}/{device}").unproved()
	sent := func(isResent bool) bridge.Delivery {
		c.queue.add(&message{topic: "p/l/d", payload: []byte(`{"a": 1}`), packetID: 7, isResent: isResent})
		next, _ := c.queue.take(t.Context())
		c.disown(next.Deliveries)
		return next.Deliveries[0]
	}
	if c.isTakenOver.Store(true); sent(false).Doubtful == 0 {
		t.Error("the message is saved as sound")
	}
	c = &connection{queue: newQueue(c.queue.intake)}
	if d := sent(true); d.From == d.To || d.Doubtful != 0 {
		t.Errorf("when it comes back, it gives %+v", d)
	}
}

func testFormerHolder(t *testing.T, removal string) {
	r := newRig(t, "line", "#")
	resume := r.takeOverFrom("readings,plant=p,line=l,device=d a=9999 1710324000000000000")
	r.cluster.Await(0, "", removal)
	resume()
	r.await(everything, "p/l/d a 0 late:9999", "p/l/d b 1 1")
}

// This is a known issue, so the test is expected to fail. A try is guarded if the broker was slow to answer, so it has several goes.
func TestAFormerHoldersFirstTryBringsNoReadingBack(t *testing.T) {
	tier.Long(t)
	for range 5 {
		r := newRig(t, "line", "#")
		firstTry, _ := r.takeOverAfterFirstTry("readings,plant=p,line=l,device=d a=9999 1710324000000000000")
		r.cluster.Await(0, "", "DELETE FROM readings")
		// It reaches the node within its deadline, however long the steps above have taken.
		firstTry.Header.Set("X-Shoal-Deadline", r.rows("SELECT (shoal.stamp() + 30000)::text"))
		_, node := r.proxy(nil, nil)
		reply := httptest.NewRecorder()
		if node.ServeHTTP(reply, firstTry); r.rows(countOfA) == "1" {
			t.Skip("expected to fail: the deleted reading is back")
		}
		t.Logf("the reply was %d %s", reply.Code, reply.Body)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// takeOverFrom has a subscriber fail to post a line with a=9999, and another take its session, save that and stop. resume lets the first go on.
func (r *rig) takeOverFrom(line string) (resume func()) {
	_, resume = r.takeOverAfterFirstTry(line)
	return resume
}

// takeOverAfterFirstTry is takeOverFrom, and also returns the first of the posts that reached no node.
func (r *rig) takeOverAfterFirstTry(line string) (_ *http.Request, resume func()) {
	t := r.t
	r.config.ClientID = "shared"
	direct := r.config
	var isOpen atomic.Bool
	var firstTry atomic.Pointer[http.Request]
	gate, _ := r.proxy(func(w http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if isOpen.Load() || !bytes.Contains(body, []byte("a=9999")) {
			return false
		}
		kept := request.Clone(t.Context())
		kept.Body = io.NopCloser(bytes.NewReader(body))
		firstTry.CompareAndSwap(nil, kept)
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}, nil)
	r.config.Cluster.URLs = []string{gate}
	gateway := r.mustStart()
	stopFormer := r.stop
	t.Cleanup(func() {
		isOpen.Store(true)
		_, _ = stopFormer()
	})
	gateway.Send("p/l/d", line)
	r.cluster.Eventually(func(context.Context) error {
		if firstTry.Load() == nil {
			return errors.New("nothing was posted")
		}
		return nil
	})

	direct.StateDir = t.TempDir()
	r.config = direct
	r.mustStart()
	r.await("SELECT count(*)::text FROM readings", "1")
	_, _ = r.stop()
	return firstTry.Load(), func() {
		// The former holder takes this only once it is done with the first.
		isOpen.Store(true)
		gateway.Send("p/l/d", "readings,plant=p,line=l,device=d b=1 1710324001000000000")
		r.await("SELECT count(*)::text FROM readings WHERE sensor = 'b'", "1")
	}
}
