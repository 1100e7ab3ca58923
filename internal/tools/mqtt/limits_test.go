package mqtt

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/tools/bridge"
)

const nowPasses = "this now passes: make it a plain test, and remove the known issue"

// stuckRig saves messages by hand, with a token that may write only the plant p.
type stuckRig struct {
	*rig
	s *subscriber
	c *connection
}

func newStuckRig(t *testing.T) stuckRig {
	r := newRig(t, "line", "+/+/+")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	topics, _ := parseTopics(&r.config)
	s := &subscriber{poster: bridge.NewPoster(&r.config.Settings), session: new(session), intake: intake{topics: topics, format: plainFormat{bridge.LineFormat{Precision: time.Nanosecond}, topics}}}
	s.poster.MostStuck = time.Hour
	return stuckRig{r, s, &connection{queue: newQueue(&s.intake)}}
}

const keptLines = "SELECT count(*)::text FROM rejected_text_readings WHERE sensor = '(line).message'"

func TestAMessageIsSavedBehindAnyAmountOfDeferredLines(t *testing.T) {
	r := newStuckRig(t)
	save := func(payload string) {
		r.c.queue.add(&message{topic: "p/l/d", payload: []byte(payload)})
		if _, err := r.s.saveNext(t.Context(), r.c, false); err != nil {
			t.Fatal(err)
		}
	}
	const count = 140
	var forbidden strings.Builder
	for i := range count {
		fmt.Fprintf(&forbidden, "readings,plant=q note=\"%s\" %d\n", strings.Repeat("x", bridge.BatchBytes/(count-1)), 1710324000000000000+i*1000)
	}
	save("readings a=1 1710324000000000000")
	save(forbidden.String())
	save("readings a=2 1710324001000000000")
	r.await(everything, "p/l/d a 0 1")
	r.await(keptLines, "0")

	r.s.poster.MostStuck = time.Nanosecond
	save("")
	save("")
	r.await(everything, "p/l/d a 0 1", "p/l/d a 1 2")
	r.await(keptLines, fmt.Sprint(count))
}

func TestLinesThatFillAWindowAreKeptOnceAndStillSavedWhenTheyCanBe(t *testing.T) {
	r := newStuckRig(t)
	save := func(plant string, ids ...uint16) []uint16 {
		for _, id := range ids {
			r.c.queue.add(&message{topic: plant + "/l/d", packetID: id, payload: fmt.Appendf(nil, "readings a=%d %d", id, 1710324000000000000+int(id)*1000)})
		}
		b, _ := r.c.queue.take(t.Context())
		saved, err := r.s.poster.Save(t.Context(), &cmp.Or(b, new(parcel)).Batch)
		if err != nil {
			t.Fatal(err)
		}
		return saved
	}
	expect := func(got []uint16, want ...uint16) {
		if t.Helper(); !slices.Equal(got, want) {
			t.Errorf("%v are acknowledged, want %v", got, want)
		}
	}
	expect(save("p", 100), 100)
	expect(save("q", 1, 2, 3, 4, 5, 6, 7, 8, 9, 10))
	r.s.poster.MostStuck = time.Nanosecond
	// They stay with the broker while the cluster would soon expire them.
	r.rows("ALTER TABLE readings SET (retention = '29 days')")
	expect(save("q"))
	r.rows("ALTER TABLE readings RESET (retention)")
	expect(save("q"), 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	expect(save("q", 11), 11)
	r.await(keptLines, "11")

	r.rows("SELECT shoal.limit_to_plants('broker', '{p,q}')::text")
	expect(save("q", 12), 12)
	r.await("SELECT count(*)::text FROM readings WHERE plant = 'q'", "12")
	r.await(keptLines, "11")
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
