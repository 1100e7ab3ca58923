package peers

import (
	"testing"
	"time"
)

func TestASwampedNodeGetsFewProbesFromEachOfManyServers(t *testing.T) {
	const length, step = 10 * time.Second, 50 * time.Millisecond
	for name, c := range map[string]struct {
		servers int64
		echo    time.Duration
		probes  int
	}{
		"a quick node":             {666, time.Millisecond, 200},
		"a slow one":               {666, farEcho, 5},
		"a slow one among half":    {333, farEcho, 10},
		"a slow one among a few":   {12, farEcho, 200},
		"one that has gone silent": {666, 0, 2 + 4},
	} {
		table, probes := New(0), 0
		table.Budget.Crowd.Store(c.servers)
		for now := time.Second; now < time.Second+length; now += step {
			if !table.TakeProbe(1, now) {
				continue
			}
			if probes++; c.echo > 0 {
				table.Heard(1, now)
				table.Echoed(1, now, c.echo, 0)
			}
		}
		if probes != c.probes {
			t.Errorf("%s got %d probes in %v, want %d", name, probes, length, c.probes)
		}
	}
}
