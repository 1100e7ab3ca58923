package replica

import (
	"testing"
	"time"

	"shoal/internal/contract/statemachine"
)

// holedRange is data whose history has a hole.
type holedRange struct{ statemachine.Range }

func (holedRange) History() statemachine.History { return holedHistory{} }

type holedHistory struct {
	statemachine.History
	statemachine.Mender
}

func (holedHistory) Holed() bool { return true }

func TestAHoleIsJudgedOnlyOnceTheLogIsApplied(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	r := c.replica(1, devices)
	r.data = holedRange{r.data}
	history := &r.host.history
	// The last entry may be the deletion that has freed the missing blocks.
	r.state.index--
	if history.canMend(r) || history.askedAll(r) {
		t.Error("a hole counts before the log is applied")
	}
	r.state.index++
	if !history.canMend(r) || !history.askedAll(r) {
		t.Error("a hole does not count after the log is applied")
	}
}
