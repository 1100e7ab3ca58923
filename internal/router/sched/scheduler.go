// Package sched is the router's only source of time, chance, concurrency and waiting.
//
// The router's packages wait through nothing else but the cluster clock, and hold no lock
// while they wait. So a simulation can run them one task at a time.
package sched

import (
	"context"
	"math/rand/v2"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
)

// Scheduler is the router's only source of time, chance, concurrency and
// waiting. One that runs a single task at a time makes the router repeatable.
type Scheduler interface {
	cpu.Runtime
	Random() uint64
	// Go starts a task.
	Go(task func())
	// WithTimeout is context.WithTimeout by the Scheduler's time, which may leave out the process's pauses.
	WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc)
}

// Signal wakes one waiting task.
type Signal = cpu.Signal

// goroutines is the Scheduler of a real process.
type goroutines struct {
	cpu.Runtime
	cpu.Workers
}

// New returns a Scheduler that uses goroutines and real time.
func New() Scheduler {
	return &goroutines{Runtime: cpu.RealRuntime(), Workers: cpu.NewWorkers()}
}

func (*goroutines) Random() uint64 { return rand.Uint64() }

func (*goroutines) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return wait.WithTimeout(ctx, limit)
}
