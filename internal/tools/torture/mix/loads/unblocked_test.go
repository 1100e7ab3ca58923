package loads

import (
	"context"
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestAnOpenTransactionMustNeitherShowNorBlock(t *testing.T) {
	for _, c := range []struct {
		name, want string
		query      passerby
	}{
		{"prompt", "", passerby{replied: 10 * mixtest.Tick, rows: [][]string{fleet.Cells(spread, spread)}}},
		{"uncommitted", "ghost", passerby{replied: 10 * mixtest.Tick, rows: [][]string{fleet.Cells(spread, 2*spread)}}},
		{"waited", "blocked", passerby{replied: 1400 * mixtest.Tick, rows: [][]string{fleet.Cells(spread, spread)}}},
		{"no reply", "blocked", passerby{replied: 5000 * mixtest.Tick, err: context.DeadlineExceeded}},
		{"no reply in a fault", "", passerby{sent: 6000 * mixtest.Tick, replied: 11000 * mixtest.Tick, err: context.DeadlineExceeded}},
	} {
		h := history.History{Faults: []*history.Fault{{Start: 7000 * mixtest.Tick, End: 9000 * mixtest.Tick}}}
		checkPassersby(&h, []passerby{c.query})
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
