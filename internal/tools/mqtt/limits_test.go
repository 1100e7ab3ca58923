package mqtt

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tools/mqtt/mqtttest"
)

const nowPasses = "this now passes: make it a plain test, and remove the known issue"

// This is a known issue, so the test is expected to fail. The lines that wait may not be dropped, and there is room for only so many.
func TestAMessageIsSavedBehindAnyAmountOfDeferredLines(t *testing.T) {
	r := newRig(t, "line", "+/+/+")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	r.config.Log = slog.New(slog.DiscardHandler)
	topics, _ := parseTopics(&r.config)
	s := &subscriber{poster: newPoster(&r.config), session: new(session), intake: intake{topics: topics, format: &lineFormat{topics: topics, precision: time.Nanosecond}}}
	c := &connection{queue: newQueue(&s.intake)}
	forbidden := `readings,plant=q note="` + strings.Repeat("x", 1000) + "\"\n"
	for _, payload := range []string{strings.Repeat(forbidden, batchBytes/len(forbidden)+1), "readings a=1"} {
		c.queue.add(&message{topic: "p/l/d", payload: []byte(payload)})
		if _, err := s.saveNext(t.Context(), c, false); err != nil || !strings.Contains(s.poster.waitsFor, `plant "q"`) {
			t.Fatalf("it waits for %q: %v", s.poster.waitsFor, err)
		}
	}
	if r.rows(everything) == "" {
		t.Skip("expected to fail: the sound message was not saved")
	}
	t.Error(nowPasses)
}

// This is a known issue, so the test is expected to fail. A broker whose window is full looks like one with nothing left to send.
// NATS drops the rest of a filter's queue at that point. Mosquitto keeps it, so the test looks at the order.
func TestAFilterIsKeptUntilItsQueueBehindADeferredMessageIsSaved(t *testing.T) {
	r := newRig(t, "line", "gone/{plant}/{line}/{device}")
	r.broker = mqtttest.Start(t, "max_inflight_messages 1")
	r.config.Broker.Host, r.config.ClientID = r.broker.Old(""), "one"
	client := r.mustStart()
	r.mustStop()
	client.Send("gone/p/l/d", "power a=1")
	client.Send("gone/p/l/d", "readings a=1")
	r.config.Topics = []string{"new/{plant}/{line}/{device}"}
	// A start ends once the old filter is given up. This frees one that waits for the table.
	const mend = "CREATE TABLE IF NOT EXISTS power (LIKE readings INCLUDING ALL)"
	defer time.AfterFunc(2*time.Minute, func() { _, _ = r.query(t.Context(), mend) }).Stop()
	r.mustStart()
	savedBefore := r.rows(everything)
	r.rows(mend)
	r.await(everything, "p/l/d a now 1")
	if savedBefore == "" {
		t.Skip("expected to fail: the filter was given up while the broker held a message of it")
	}
	t.Error(nowPasses)
}

// This is a known issue, so the test is expected to fail. MQTT 3.1.1 does not say which of a topic's live messages the broker retains.
func TestARetainedMessageThatOthersHaveFollowedBringsNoDeletedReadingBack(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	r.config.Broker.Host = r.broker.Old("")
	client := r.mustStart()
	if _, err := client.Publish(t.Context(), &paho.Publish{Topic: "p/l/kept", Payload: []byte(sample(0)), QoS: 1, Retain: true}); err != nil {
		t.Fatal(err)
	}
	client.Send("p/l/kept", sample(1))
	r.await(everything, "p/l/kept a 0 0", "p/l/kept a 1 1")
	r.mustStop()
	r.rows("DELETE FROM readings")
	r.mustStart().Send("p/l/last", sample(2))
	r.await("SELECT device FROM readings WHERE device = 'last'", "last")
	if got := r.rows(everything); got != "p/l/last a 2 2" {
		t.Skipf("expected to fail: got %q", got)
	}
	t.Error(nowPasses)
}

// This is a known issue, so the test is expected to fail. The subscriber sees just what it does in TestAnEqualMessageUnderAReusedIDIsNoRepeat.
func TestAMessageWithNoTimeIsStoredOnceIfItsIDIsReusedAndItsAcknowledgementLost(t *testing.T) {
	config := &Config{Table: "readings", Topics: []string{"+/+/+"}}
	topics, _ := parseTopics(config)
	shared, stored := &intake{topics: topics, format: &jsonFormat{config, topics}}, 0
	deliver := func(q *queue, payload string, isResent bool) {
		q.add(&message{topic: "p/l/d", payload: []byte(payload), packetID: 1, isResent: isResent})
		b, _ := q.take(t.Context())
		stored += len(b.entries())
		q.noteAcknowledged([]uint16{1})
	}
	broken := newQueue(shared)
	deliver(broken, `{"parts": 1}`, false)
	deliver(broken, `{"parts": 2}`, false)
	deliver(newQueue(shared), `{"parts": 2}`, true)
	if stored == 3 {
		t.Skip("expected to fail: two messages made three readings")
	}
	t.Errorf("two messages made %d readings; if that is two, %s", stored, nowPasses)
}
