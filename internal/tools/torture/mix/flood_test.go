package mix

import "testing"

func TestAFloodOfQueriesMayGetNoAdditionRefused(t *testing.T) {
	for _, c := range []struct {
		name, want string
		failure
	}{
		{"a row", "crowded-out", failure{what: addition + "row", outcome: "53000", sent: 2000 * ms}},
		{"no reply", "crowded-out", failure{what: addition + "reading", outcome: "timeout", sent: 2000 * ms}},
		{"a gateway's post", "crowded-out", failure{what: "post", outcome: "503", sent: 2000 * ms}},
		{"an UPDATE reads first", "", failure{what: "update", outcome: "53000", sent: 2000 * ms}},
		{"in another fault", "", failure{what: "post", outcome: "503", sent: 8000 * ms}},
	} {
		h := &history{faults: []*fault{{kind: "flood", start: 1000 * ms, end: 5000 * ms}, {kind: "killall", start: 7000 * ms, end: 9000 * ms}}}
		h.fail(c.failure)
		h.checkAdditions()
		h.expect(t, c.name, c.want)
	}
}
