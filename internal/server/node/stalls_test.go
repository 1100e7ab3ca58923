package node

import (
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
)

func TestASpellOfStallsMakesFewEventsAndHidesNoLongerOne(t *testing.T) {
	var kind stallKind
	stall := func(now, length time.Duration) (backend.Event, bool) {
		kind.note(length, backend.Event{Reason: length.String()})
		return kind.due(now, leastQuiet)
	}
	events, now := 0, time.Hour
	for ; now < 2*time.Hour; now += 100 * time.Millisecond {
		if _, told := stall(now, 60*time.Millisecond); told {
			events++
		}
	}
	if events < 6 || events > 20 {
		t.Errorf("an hour of stalls made %d events", events)
	}
	if event, told := stall(now, time.Second); !told || !strings.HasPrefix(event.Reason, "1s; that is the longest of") {
		t.Errorf("a much longer stall gave %q", event.Reason)
	}
	if event, told := stall(now+time.Hour, 60*time.Millisecond); !told || event.Reason != "60ms" || kind.quiet != leastQuiet {
		t.Errorf("a stall after a calm hour gave %q, and %v of quiet", event.Reason, kind.quiet)
	}
}
