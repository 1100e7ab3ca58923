package aggregate

import (
	"math"
	"testing"

	"shoal/internal/sql/plan"
)

func TestLargePartsMergeWithoutOverflow(t *testing.T) {
	all := pairMoments{count: 1000}
	all.merge(&pairMoments{count: 1000, originX: 1e150, originY: 1e150})
	if got, _ := all.result(plan.CovarPop); math.Abs(got/0.25e300-1) > 1e-12 {
		t.Errorf("the covariance is %v, want 2.5e+299", got)
	}
}
