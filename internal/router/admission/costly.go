package admission

import (
	"errors"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
)

const (
	// refuseWithin is the age after which work that turns out to be costly is let go on. A refusal would be late too.
	// An earlier one is held back until then, or clients that try again at once would take the cores.
	refuseWithin = 50 * time.Millisecond
	// However old it is, costly work is refused once maxCostly such tasks wait, or maxCostlyOfUser of its user's.
	maxCostly, maxCostlyOfUser = 256, 64

	costlyHint = "Ask again later, or for fewer readings. Cheaper queries are still answered."
)

// Work is a scan or a statement.
type Work struct {
	User string
	// Cost is what it is known to cost at least.
	Cost time.Duration
	// Age is how long ago its request arrived, and Worked what that had cost before.
	Age, Worked time.Duration
}

// AdmitCostly returns code 53000 unless the node has room for work that is not cheap. Like a read queue, it refuses
// only a user who has more than a modest share of a backlog that is too long. Costly work goes before cheap reads do.
func (c *Controller) AdmitCostly(scheduler *cpu.Scheduler, w Work) error {
	crowd := scheduler.CrowdFor(w.User, w.Cost)
	late := crowd.Own >= modestShare && w.Cost.Seconds()*float64(crowd.All) >= MaxBacklog.Seconds()*crowd.Cores
	full := float64(crowd.All) >= maxServing*crowd.Cores
	if w.Cost >= cpu.CostlyWork {
		full = crowd.All >= maxCostly || crowd.Own >= maxCostlyOfUser || c.line.Pressed() || c.cheap.pressed() || c.moderate.pressed()
	}
	if !full && (!late || w.Age >= refuseWithin || w.Worked >= cpu.CostlyWork) {
		return nil
	}
	return c.shedCostly()
}

func (c *Controller) shedCostly() error {
	c.shedCount.Add(1)
	err := sqlstate.Errorf(sqlstate.Overloaded, "node %d has too many costly queries waiting; try again", c.node)
	err.Hint = costlyHint
	return err
}

// IsTooCostly reports whether a refusal leaves room for cheaper work.
func IsTooCostly(err error) bool {
	coded, ok := errors.AsType[*sqlstate.Error](err)
	return ok && coded.Hint == costlyHint
}
