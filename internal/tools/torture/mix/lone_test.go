package mix

import "testing"

// Node 2 is troubled from 1 s to 5 s.
func TestNoQueryMayWaitForOneTroubledNode(t *testing.T) {
	for _, c := range []struct {
		name, want string
		query      read
	}{
		{"a failover", "", read{node: 1, sent: 1000 * ms, replied: 1060 * ms}},
		{"waits", "stalled", read{node: 1, sent: 2000 * ms, replied: 2700 * ms}},
		{"was under way, and waits it out", "stalled", read{node: 1, sent: 999 * ms, replied: 5010 * ms}},
		{"refused", "stalled", read{node: 1, sent: 2000 * ms, replied: 2001 * ms, err: "53000"}},
		{"at the troubled node", "", read{node: 2, sent: 2000 * ms, replied: 5010 * ms}},
	} {
		h := &history{reads: []*read{&c.query}, faults: []*fault{{kind: "lone", victims: []int{2}, alone: [2]instant{1000 * ms, 5000 * ms}}}}
		h.check()
		h.expect(t, c.name, c.want)
	}
}
