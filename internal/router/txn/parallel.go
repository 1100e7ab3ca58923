package txn

import (
	"cmp"
	"sync/atomic"

	"shoal/internal/router/sched"
)

// inParallel has some workers run count tasks. It starts none after one has failed.
func (co *Coordinator) inParallel(count, workers int, task func(worker, i int) error) error {
	var taken atomic.Int64
	var failed atomic.Bool
	failures, workers := make([]error, count), min(count, workers)
	done := sched.NewLatch(co.scheduler, workers)
	for worker := range workers {
		co.scheduler.Go(func() {
			defer done.CountDown()
			for i := int(taken.Add(1)) - 1; i < count && !failed.Load(); i = int(taken.Add(1)) - 1 {
				if failures[i] = task(worker, i); failures[i] != nil {
					failed.Store(true)
				}
			}
		})
	}
	done.Wait()
	return cmp.Or(failures...)
}
