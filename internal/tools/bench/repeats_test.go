package bench

import (
	"testing"

	"shoal/internal/tools/bench/fleet"
)

func TestSlowQueriesLeaveRepeatsForThoseOfASilentNode(t *testing.T) {
	var budget repeatBudget
	spendAll := func(silent bool) (spent int) {
		for budget.spend(silent) {
			spent++
		}
		return spent
	}
	if slow, lost := spendAll(false), spendAll(true); lost < maxSavedRepeats/2 || slow+lost != maxSavedRepeats {
		t.Errorf("slow queries got %d repeats, and then lost ones %d", slow, lost)
	}
}

func TestAPauseOfTheGeneratorHoldsRepeatsBackBriefly(t *testing.T) {
	var watch pauseWatch
	now := fleet.Second
	after := func(gap fleet.Time) bool {
		now += gap
		return watch.justEnded(now)
	}
	if !after(100*fleet.Millisecond) || !after(fleet.Millisecond) || after(catchUpTime) || after(2*fleet.Millisecond) {
		t.Error("repeats are not held back for just the time to catch up")
	}
	if !after(100*fleet.Millisecond) || after(100*fleet.Millisecond) {
		t.Error("a generator that is always late never repeats a query")
	}
}
