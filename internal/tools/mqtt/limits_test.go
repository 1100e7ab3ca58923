package mqtt

import (
	"strings"
	"testing"
	"time"

	"shoal/internal/tools/bridge"
)

const nowPasses = "this now passes: make it a plain test, and remove the known issue"

// This is a known issue, so the test is expected to fail. The lines that wait may not be dropped, and there is room for only so many.
func TestAMessageIsSavedBehindAnyAmountOfDeferredLines(t *testing.T) {
	r := newRig(t, "line", "+/+/+")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	topics, _ := parseTopics(&r.config)
	s := &subscriber{poster: bridge.NewPoster(&r.config.Settings), session: new(session), intake: intake{topics: topics, format: plainFormat{bridge.LineFormat{Precision: time.Nanosecond}, topics}}}
	c := &connection{queue: newQueue(&s.intake)}
	forbidden := `readings,plant=q note="` + strings.Repeat("x", 1000) + "\" 1710324000000000000\n"
	for _, payload := range []string{strings.Repeat(forbidden, bridge.BatchBytes/len(forbidden)+1), "readings a=1"} {
		c.queue.add(&message{topic: "p/l/d", payload: []byte(payload)})
		if _, err := s.saveNext(t.Context(), c, false); err != nil || !strings.Contains(s.poster.WaitsFor, `plant "q"`) {
			t.Fatalf("it waits for %q: %v", s.poster.WaitsFor, err)
		}
	}
	if r.rows(everything) == "" {
		t.Skip("expected to fail: the sound message was not saved")
	}
	t.Error(nowPasses)
}

// Aedes can send a message twice as a connection starts, and two equal messages give the same bytes. Neither may be lost.
func TestEqualUnmarkedMessagesWithNoTimeAreBothStored(t *testing.T) {
	var r repeats
	for id := range uint16(2) {
		if verdict := r.judge(&message{packetID: id + 1, mayBeQueued: true}); verdict != isNew {
			t.Errorf("message %d is taken for %v", id+1, verdict)
		}
	}
}
