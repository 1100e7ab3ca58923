package loads

import (
	"testing"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestAFloodOfQueriesMayGetNoAdditionRefused(t *testing.T) {
	for _, c := range []struct {
		name, want string
		history.Failure
	}{
		{"a row", "crowded-out", history.Failure{What: addition + "row", Outcome: "53000", Sent: 2000 * mixtest.Tick}},
		{"no reply", "crowded-out", history.Failure{What: addition + "reading", Outcome: "timeout", Sent: 2000 * mixtest.Tick}},
		{"a gateway's post", "crowded-out", history.Failure{What: "post", Outcome: "503", Sent: 2000 * mixtest.Tick}},
		{"an UPDATE reads first", "", history.Failure{What: "update", Outcome: "53000", Sent: 2000 * mixtest.Tick}},
		{"in another fault", "", history.Failure{What: "post", Outcome: "503", Sent: 8000 * mixtest.Tick}},
	} {
		h := &history.History{Faults: []*history.Fault{{Kind: "flood", Start: 1000 * mixtest.Tick, End: 5000 * mixtest.Tick}, {Kind: "killall", Start: 7000 * mixtest.Tick, End: 9000 * mixtest.Tick}}}
		h.Fail(c.Failure)
		checkAdditions(h)
		mixtest.Expect(h, t, c.name, c.want)
	}
}
