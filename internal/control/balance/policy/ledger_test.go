package policy

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestAZoneThatReturnsTakesSmallVotersBackSooner(t *testing.T) {
	for sensors, want := range map[int64]int{0: 60, 2500: 30, 50_000: 10} {
		var ledger Ledger
		taken := 0
		for now := time.Duration(0); now < time.Minute; now += time.Second {
			claim := &Claim{Range: topology.RangeID(1), Purpose: ForZones, Weight: Weight(sensors, 0)}
			if ledger.Admit(now, claim, Target, backend.NodeLoad{Cores: 1}, new(Cluster)) {
				taken++
			}
		}
		if taken != want {
			t.Errorf("a node took %d voters of %d sensors in a minute", taken, sensors)
		}
	}
}

func TestTinyRangesAreRepairedSeveralAtOnce(t *testing.T) {
	for claim, want := range map[Claim]int{{}: tinyRepairs, {Bytes: 10 << 20}: 1, {Sensors: 5000}: 1} {
		var ledger Ledger
		admitted := 0
		for claim.Range = 3; claim.Range < 100; claim.Range++ {
			if ledger.Admit(0, &claim, Target, backend.NodeLoad{}, new(Cluster)) {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("a node took %d repairs of %d bytes and %d sensors at once", admitted, claim.Bytes, claim.Sensors)
		}
	}
}

func TestOnlyABusyNodePacesRepairsAndOnlyInAnOutage(t *testing.T) {
	for _, c := range []struct {
		outage bool
		busy   float64
		paced  bool
	}{{true, 0.5, true}, {true, 0.1, false}, {false, 0.5, false}} {
		var ledger Ledger
		admit := func(now time.Duration, id topology.RangeID) bool {
			claim := &Claim{Range: id, Purpose: ForRepair, Weight: refillWeight, Sensors: refillWeight}
			defer ledger.Release(now, id, Target, true)
			return ledger.Admit(now, claim, Target, backend.NodeLoad{Cores: 1, MachineBusy: c.busy}, &Cluster{outage: c.outage})
		}
		if first, soon, later := admit(0, 2), admit(repairEvery/2, 3), admit(repairEvery, 4); !first || soon == c.paced || !later {
			t.Errorf("%+v: it admitted %t, %t and %t", c, first, soon, later)
		}
	}
}
