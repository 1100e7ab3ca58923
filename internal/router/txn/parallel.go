package txn

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/backend"
	"shoal/internal/router/sched"
)

// maxSteps is how many of a request's steps run at once.
const maxSteps = 32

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

// takeSteps runs steps in parallel, and charges the request with the worker that has waited longest.
func (co *Coordinator) takeSteps(ctx context.Context, count int, step func(ctx context.Context, i int) error) error {
	if count == 1 {
		return step(ctx, 0)
	}
	contexts := slices.Repeat([]context.Context{ctx}, min(count, maxSteps))
	if request := backend.TimesheetOf(ctx); request != nil {
		for worker := range contexts {
			branch := request.Branch(ctx)
			contexts[worker] = branch
			defer request.Join(branch)
		}
	}
	return co.inParallel(count, maxSteps, func(worker, i int) error { return step(contexts[worker], i) })
}
