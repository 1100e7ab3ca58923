package plan

import (
	"context"

	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
)

const (
	// PartBytes is about the memory that planning takes for each node or expression.
	PartBytes = 200
	// maxParts bounds a plan as the optimizer rewrites it. It is twice what the binder allows.
	maxParts = 2_000_000
	// checkSteps is the work between two looks at the context. A small plan never looks.
	checkSteps = 2048
)

// Effort watches over the making of one plan: it yields, notices when the statement has ended, and
// reserves memory. Its methods fail by panicking with an Abort. A nil Effort watches nothing.
type Effort struct {
	ctx   context.Context
	held  *memory.Reservation
	steps int
	// parts is the size of the largest version of the plan so far.
	parts int
}

// Abort is the panic that ends the making of a plan.
type Abort struct{ Err error }

// Catch turns an Abort into an error. It must be deferred.
func Catch(err *error) {
	switch caught := recover().(type) {
	case nil:
	case Abort:
		*err = caught.Err
	default:
		panic(caught)
	}
}

// NewEffort returns an Effort that makes held, which the caller releases, at least as large as the plan.
func NewEffort(ctx context.Context, held *memory.Reservation) *Effort {
	return &Effort{ctx: ctx, held: held}
}

// Held returns the plan's reservation, or one without a limit.
func (e *Effort) Held() *memory.Reservation {
	if e == nil {
		return new(memory.Reservation)
	}
	return e.held
}

// Step counts work on so many nodes or expressions.
func (e *Effort) Step(steps int) {
	if e == nil {
		return
	}
	if e.steps += steps; e.steps >= checkSteps {
		e.Check()
	}
}

// Check yields, and aborts if the statement has ended or its plan has no room.
func (e *Effort) Check() {
	if e == nil {
		return
	}
	e.steps = 0
	err := cpu.Yield(e.ctx)
	if err == nil {
		err = e.held.Resize(max(e.held.Bytes(), int64(e.parts)*PartBytes))
	}
	if err != nil {
		panic(Abort{err})
	}
}

// Reach is a step that brings a version of the plan to so many parts.
func (e *Effort) Reach(parts int) {
	if parts > maxParts {
		panic(Abort{sqlstate.Errorf(sqlstate.PastLimit, "statement is too complex: its plan has more than %d parts", maxParts)})
	}
	if e != nil {
		e.parts = max(e.parts, parts)
		e.Step(1)
	}
}
