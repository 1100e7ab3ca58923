package mqtt

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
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

// takeOverFrom has a subscriber fail to post a line with a=9999, and another take its session, save that and stop. resume lets the first go on.
func (r *rig) takeOverFrom(line string) (resume func()) {
	t := r.t
	r.config.ClientID = "shared"
	direct := r.config
	var isOpen, hasRefused atomic.Bool
	gate, _ := r.proxy(func(w http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if isOpen.Load() || !bytes.Contains(body, []byte("a=9999")) {
			return false
		}
		hasRefused.Store(true)
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}, nil)
	r.config.Cluster.URLs = []string{gate}
	gateway := r.mustStart()
	stopFormer := r.stop
	t.Cleanup(func() { _, _ = stopFormer() })
	gateway.Send("p/l/d", line)
	r.cluster.Eventually(func(context.Context) error {
		if !hasRefused.Load() {
			return errors.New("nothing was posted")
		}
		return nil
	})

	direct.StateDir = t.TempDir()
	r.config = direct
	r.mustStart()
	r.await("SELECT count(*)::text FROM readings", "1")
	_, _ = r.stop()
	return func() {
		// The former holder takes this only once it is done with the first.
		isOpen.Store(true)
		gateway.Send("p/l/d", "readings,plant=p,line=l,device=d b=1 1710324001000000000")
		r.await("SELECT count(*)::text FROM readings WHERE sensor = 'b'", "1")
	}
}
