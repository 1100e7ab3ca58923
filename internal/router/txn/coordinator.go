// Package txn commits changes to rows, in one range or across several.
//
// Each range records the outcome for its own intents, so that none has to wait for another. Only the
// coordinator moves a commit forward, and anyone may end it. Any goroutine may call a Coordinator.
package txn

import (
	"context"
	"sync/atomic"

	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/sched"
	"shoal/internal/router/verdicts"
)

// Coordinator commits this node's changes to rows, and settles the intents that others left.
type Coordinator struct {
	asker     *ask.Asker
	judge     verdicts.Judge
	admission *admission.Controller
	scheduler sched.Scheduler

	postponed  postponed
	finishing  requestSet
	unfinished atomic.Uint64
	// background ends when the Coordinator is closed.
	background context.Context
	stop       context.CancelFunc
}

// New returns a Coordinator that sends its commands through asker.
func New(asker *ask.Asker, judge verdicts.Judge, controller *admission.Controller, scheduler sched.Scheduler) *Coordinator {
	co := &Coordinator{asker: asker, judge: judge, admission: controller, scheduler: scheduler}
	co.finishing.ids = map[tidying]struct{}{}
	co.background, co.stop = context.WithCancel(context.Background())
	return co
}

// Close cancels the tidying that goes on in the background.
func (co *Coordinator) Close() { co.stop() }

// Unfinished returns how often intents were left for a later reader or writer.
func (co *Coordinator) Unfinished() uint64 { return co.unfinished.Load() }
