package history_test

import (
	"testing"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

// Node 2 is troubled from 1 s to 5 s.
func TestNoQueryMayWaitForOneTroubledNode(t *testing.T) {
	for _, c := range []struct {
		name, want string
		query      history.Read
	}{
		{"a failover", "", history.Read{Node: 1, Sent: 1000 * mixtest.Tick, Replied: 1060 * mixtest.Tick}},
		{"waits", "stalled", history.Read{Node: 1, Sent: 2000 * mixtest.Tick, Replied: 2700 * mixtest.Tick}},
		{"was under way, and waits it out", "stalled", history.Read{Node: 1, Sent: 999 * mixtest.Tick, Replied: 5010 * mixtest.Tick}},
		{"refused", "stalled", history.Read{Node: 1, Sent: 2000 * mixtest.Tick, Replied: 2001 * mixtest.Tick, Err: "53000"}},
		{"at the troubled node", "", history.Read{Node: 2, Sent: 2000 * mixtest.Tick, Replied: 5010 * mixtest.Tick}},
	} {
		h := &history.History{Reads: []*history.Read{&c.query}, Faults: []*history.Fault{{Kind: "lone", Victims: []int{2}, Alone: [2]history.Instant{1000 * mixtest.Tick, 5000 * mixtest.Tick}}}}
		h.Check()
		mixtest.Expect(h, t, c.name, c.want)
	}
}
