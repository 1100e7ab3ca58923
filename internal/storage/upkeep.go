package storage

import (
	"context"

	"shoal/internal/system/cpu"
)

// upkeep returns a task for work that no client waits for.
func (s *Store) upkeep() *cpu.Task { return s.options.CPU.Background(context.Background()) }

// transfer returns a task for sending or receiving a range's data. Repair takes what clients
// leave. An urgent transfer makes a copy that will relieve the node, and competes as a user does.
func (s *Store) transfer(urgent bool) *cpu.Task {
	if urgent {
		return s.options.CPU.Start(context.Background(), "")
	}
	return s.options.CPU.Background(context.Background())
}

// yield is for a task that nothing cancels.
func yield(task *cpu.Task) { _ = task.Yield() }

// enter is yield for a task that starts a step, and has no free turn.
func enter(task *cpu.Task) { _ = task.Enter() }
