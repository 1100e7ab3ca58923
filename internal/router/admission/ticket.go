package admission

import (
	"sync"
	"time"

	"shoal/internal/system/cpu"
)

// Ticket is a read's place in a gate: that of cheap reads, or that of moderate ones, which cheap ones pass.
// A dear read is in neither. All of a read's goroutines may call Charge.
type Ticket struct {
	controller *Controller
	user       string

	mutex sync.Mutex
	// inside is nil if it is in no gate.
	inside *gate
}

func (c *Controller) gateFor(cost time.Duration) *gate {
	switch {
	case cost < cpu.CheapWork:
		return &c.gate
	case cost < cpu.DearWork:
		return &c.moderate
	}
	return nil
}

// Enter returns code 53000 unless the node has room for a read of some expected cost. If it has, Leave or StepAside follows.
func (t *Ticket) Enter(c *Controller, scheduler *cpu.Scheduler, w Work) error {
	t.controller, t.user = c, w.User
	switch g := c.gateFor(w.Cost); {
	case g == nil:
		return c.AdmitCostly(scheduler, w)
	case g.enter(c.now(), w.User):
		t.inside = g
		return nil
	case g == &c.gate:
		return c.Shed()
	}
	return c.shedCostly()
}

// Charge moves a read that has proved dearer than its gate is for. It returns code 53000 if there is no room for that.
func (t *Ticket) Charge(scheduler *cpu.Scheduler, w Work) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c, next := t.controller, t.controller.gateFor(w.Cost)
	if t.inside == nil || next == t.inside || next == &c.gate {
		return nil
	}
	if err := c.AdmitCostly(scheduler, w); err != nil {
		return err
	}
	t.inside.leave(c.now(), w.Cost, t.user)
	if t.inside = next; next != nil {
		next.join(t.user)
	}
	return nil
}

// Leave ends a read that worked for so long.
func (t *Ticket) Leave(worked time.Duration) {
	if t.inside != nil {
		t.inside.leave(t.controller.now(), worked, t.user)
	}
	t.inside = nil
}

// StepAside is Leave for a read that has not been served here. It may enter again.
func (t *Ticket) StepAside() {
	if t.inside != nil {
		t.inside.stepAside(t.user)
	}
	t.inside = nil
}
