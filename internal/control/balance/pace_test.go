package balance

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
)

func TestSplitsAreSpacedOutOnlyWhileClientsNeedTheCores(t *testing.T) {
	serving := backend.NodeLoad{QueriesPerSecond: 500}
	for name, c := range map[string]struct {
		own      backend.NodeLoad
		fullness float64
		want     time.Duration
	}{
		"no clients":     {backend.NodeLoad{}, 1, 0},
		"idle cores":     {serving, 0.3, 0},
		"a full machine": {serving, 0.9, (100 - splitBurst) * splitEvery},
	} {
		var pace splitPace
		var now time.Duration
		for range 100 {
			now += pace.wait(now)
			pace.spend(now, c.own, c.fullness)
		}
		if now != c.want {
			t.Errorf("%s: 100 splits took %v, and should take %v", name, now, c.want)
		}
	}
}
