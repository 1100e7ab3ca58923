package cli

import (
	"strings"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestAPlanWarnsOfLostWritesOnlyIfThereMayBeSome(t *testing.T) {
	for _, current := range []bool{false, true} {
		var out strings.Builder
		printPlan(&out, recovery.Plan{Revive: []recovery.Copy{{Range: &topology.Range{ID: 3}, Node: 1, Current: current}}}, true)
		if strings.Contains(out.String(), "may be lost") == current {
			t.Errorf("with a majority %t, the plan says: %s", current, &out)
		}
	}
}

func TestAPlanAsksForReindexOnlyIfIndexesAreEmptied(t *testing.T) {
	for _, reindex := range []bool{false, true} {
		var out strings.Builder
		printPlan(&out, recovery.Plan{Reindex: reindex}, true)
		if strings.Contains(out.String(), "Run REINDEX DATABASE") != reindex {
			t.Errorf("with emptied indexes %t, the plan says: %s", reindex, &out)
		}
	}
}

func TestARecoveryThatLeavesKeysWithoutAReplicaFails(t *testing.T) {
	gone := recovery.Plan{Gone: []keys.Span{{Start: keys.Min, End: keys.Max}}}
	if err := judgePlan(recovery.Plan{Failure: "the bucket did not answer"}, false); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("a plan that may lack some losses gives %v", err)
	}
	if judgePlan(gone, true) == nil || judgePlan(gone, false) != nil || judgePlan(recovery.Plan{}, true) != nil {
		t.Error("the exit code does not say whether everything is back")
	}
}
