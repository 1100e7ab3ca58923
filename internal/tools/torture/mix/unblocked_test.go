package mix

import (
	"context"
	"testing"
)

func TestAnOpenTransactionMustNeitherShowNorBlock(t *testing.T) {
	for _, c := range []struct {
		name, want string
		query      passerby
	}{
		{"prompt", "", passerby{replied: 10 * ms, rows: [][]string{cells(spread, spread)}}},
		{"uncommitted", "ghost", passerby{replied: 10 * ms, rows: [][]string{cells(spread, 2*spread)}}},
		{"waited", "blocked", passerby{replied: 1400 * ms, rows: [][]string{cells(spread, spread)}}},
		{"no reply", "blocked", passerby{replied: 5000 * ms, err: context.DeadlineExceeded}},
		{"no reply in a fault", "", passerby{sent: 6000 * ms, replied: 11000 * ms, err: context.DeadlineExceeded}},
	} {
		h := history{faults: []*fault{{start: 7000 * ms, end: 9000 * ms}}}
		h.checkPassersby([]passerby{c.query})
		h.expect(t, c.name, c.want)
	}
}
