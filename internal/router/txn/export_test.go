package txn

import (
	"sync"

	"shoal/internal/router/sched"
)

// Stalling returns a Coordinator on the same node, whose first commit runs meanwhile once it has been admitted.
func (co *Coordinator) Stalling(meanwhile func()) *Coordinator {
	return New(co.asker, co.judge, co.admission, stalling{co.scheduler, sync.OnceFunc(meanwhile)})
}

type stalling struct {
	sched.Scheduler
	meanwhile func()
}

// Random is first called for the commit's ticket.
func (s stalling) Random() uint64 {
	s.meanwhile()
	return s.Scheduler.Random()
}
