package admission

import (
	"sync"
	"time"

	"shoal/internal/values/sqlstate"
)

// A node runs at most maxDear dear reads at once, and maxDearOfUser for one user.
const maxDear, maxDearOfUser = 256, 64

// dearReads counts the reads that have worked for cpu.DearWork here and go on.
type dearReads struct {
	mutex  sync.Mutex
	count  int
	byUser map[string]int
}

// Ticket is a read's admission to a node. Every read starts as a cheap one, and is counted apart
// once it has proved dear. All of a read's goroutines may call Promote.
type Ticket struct {
	controller *Controller
	user       string

	mutex        sync.Mutex
	inside, dear bool
}

// Enter reports whether the node has room for a read. If so, Leave or StepAside follows.
func (t *Ticket) Enter(c *Controller, user string) bool {
	t.controller, t.user = c, user
	t.inside = c.gate.enter(c.now(), user)
	return t.inside
}

// Promote counts the read as dear, or refuses it. Dear reads are refused before cheap ones are.
func (t *Ticket) Promote(worked time.Duration) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.dear {
		return nil
	}
	c := t.controller
	if c.gate.pressed() {
		return t.refuse("is overloaded, and refuses long queries first")
	}
	c.dear.mutex.Lock()
	defer c.dear.mutex.Unlock()
	switch {
	case c.dear.byUser[t.user] >= maxDearOfUser:
		return t.refuse("is running as many long queries as it takes from one user")
	case c.dear.count >= maxDear:
		return t.refuse("is running as many long queries as it takes")
	}
	c.dear.count++
	addTo(c.dear.byUser, t.user, 1)
	c.gate.leave(c.now(), worked, t.user)
	t.inside, t.dear = false, true
	return nil
}

func (t *Ticket) refuse(reason string) error {
	t.controller.shedCount.Add(1)
	return sqlstate.Errorf(sqlstate.Overloaded, "node %d %s; try again", t.controller.node, reason)
}

// Leave ends a read that worked for so long.
func (t *Ticket) Leave(worked time.Duration) {
	c := t.controller
	if t.inside {
		c.gate.leave(c.now(), worked, t.user)
	}
	if t.dear {
		c.dear.mutex.Lock()
		defer c.dear.mutex.Unlock()
		c.dear.count--
		addTo(c.dear.byUser, t.user, -1)
	}
	t.inside, t.dear = false, false
}

// StepAside is Leave for a read that has not been served here. It may enter again.
func (t *Ticket) StepAside() {
	t.controller.gate.stepAside(t.user)
	t.inside = false
}
