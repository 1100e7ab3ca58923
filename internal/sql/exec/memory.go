package exec

import (
	"sync/atomic"

	"shoal/internal/sqlstate"
)

const (
	// DefaultMemoryLimit is the bytes that a statement may hold on any one node.
	DefaultMemoryLimit = 512 << 20
	// budgetBytes is what all the statements that share a Budget may hold.
	budgetBytes = 2 * DefaultMemoryLimit
	// smallTreeBytes is the most that a tree may hold without drawing on its Budget. Only
	// such a tree goes back to its pool.
	smallTreeBytes = 4 << 20
)

// Budget bounds the memory of the statements that run at the same time. Its zero value is
// ready for use, by any goroutine.
type Budget struct {
	used atomic.Int64
}

// meter tracks the memory of one tree of operators.
type meter struct {
	// held is the most that each operator has held in the tree's life, added up.
	held, limit int
	// drawn is how much of that came from budget, which may be nil.
	drawn  int
	budget *Budget
}

// account is the memory that one operator has charged for.
type account int

// charge records that an operator now holds the given bytes.
func (m *meter) charge(a *account, bytes int) error {
	if bytes <= int(*a) {
		return nil
	}
	return m.grow(a, bytes)
}

func (m *meter) grow(a *account, bytes int) error {
	m.held += bytes - int(*a)
	*a = account(bytes)
	if m.held > m.limit {
		err := sqlstate.Errorf(sqlstate.PastLimit, "query needs more than its %d MiB of memory", m.limit>>20)
		err.Hint = "Narrow the time window or the devices, or join and group on plant, line and device."
		return err
	}
	more := m.held - smallTreeBytes - m.drawn
	if more <= 0 || m.budget == nil {
		return nil
	}
	if m.drawn += more; m.budget.used.Add(int64(more)) > budgetBytes {
		return sqlstate.Errorf(sqlstate.Overloaded, "other queries hold the node's memory; try again")
	}
	return nil
}

// reusable reports whether the tree is small enough to keep.
func (m *meter) reusable() bool { return m.held <= min(smallTreeBytes, m.limit) }

// release ends a run. It must come before the tree is given to anyone else.
func (m *meter) release() {
	if m.drawn > 0 {
		m.budget.used.Add(-int64(m.drawn))
		m.drawn = 0
	}
}
