package admission

import (
	"sync"
	"time"

	"shoal/internal/system/cpu"
)

// Ticket is a read's place in a read queue: that of cheap reads, or that of moderate ones, which cheap ones pass.
// A costly read is in neither. All of a read's goroutines may call Charge.
type Ticket struct {
	controller *Controller
	user       string

	mutex sync.Mutex
	// inside is nil if it is in no read queue.
	inside *readQueue
}

func (c *Controller) readQueueFor(cost time.Duration) *readQueue {
	switch {
	case cost < cpu.CheapWork:
		return &c.cheap
	case cost < cpu.CostlyWork:
		return &c.moderate
	}
	return nil
}

// Enter returns code 53000 unless the node has room for a read of some expected cost. If it has, Leave or StepAside follows.
func (t *Ticket) Enter(c *Controller, scheduler *cpu.Scheduler, w Work) error {
	t.controller, t.user = c, w.User
	switch g := c.readQueueFor(w.Cost); {
	case g == nil:
		return c.AdmitCostly(scheduler, w)
	case g.enter(c.now(), w.User):
		t.inside = g
		return nil
	case g == &c.cheap:
		return c.Shed()
	}
	return c.shedCostly()
}

// Charge moves a read that has proved costlier than its read queue is for. It returns code 53000 if there is no room for that.
func (t *Ticket) Charge(scheduler *cpu.Scheduler, w Work) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c, next := t.controller, t.controller.readQueueFor(w.Cost)
	if t.inside == nil || next == t.inside || next == &c.cheap {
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
