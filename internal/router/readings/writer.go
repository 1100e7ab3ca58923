// Package readings saves readings, and sets aside those that cannot join their sensor's others.
//
// A device has one chunk in flight at a time, so that no retry can reorder its readings. Any
// goroutine may call a Writer. A stream belongs to one.
package readings

import (
	"sync/atomic"

	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/sched"
	"shoal/internal/router/txn"
)

// Writer saves readings.
type Writer struct {
	asker        *ask.Asker
	transactions *txn.Coordinator
	admission    *admission.Controller
	scheduler    sched.Scheduler
	rejected     atomic.Uint64
}

// New returns a Writer that sends its commands through asker. transactions settles the
// intents that stand in the way of rejected readings.
func New(asker *ask.Asker, transactions *txn.Coordinator, controller *admission.Controller, scheduler sched.Scheduler) *Writer {
	return &Writer{asker: asker, transactions: transactions, admission: controller, scheduler: scheduler}
}

// RejectedReadings counts the readings that the Writer has kept apart.
func (w *Writer) RejectedReadings() uint64 { return w.rejected.Load() }
