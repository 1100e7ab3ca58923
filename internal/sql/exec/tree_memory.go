package exec

import (
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
)

// DefaultMemoryLimit is the bytes that a statement may hold on any one node.
const DefaultMemoryLimit = 512 << 20

// meter tracks the memory of one tree of operators.
type meter struct {
	// held is the most that each operator has held in the tree's life, added up.
	held, limit int
	// operators is the run's reservation for held, and results the pages that it is making or reading.
	operators, results memory.Reservation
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
	more := bytes - int(*a)
	m.held, *a = m.held+more, account(bytes)
	if m.held > m.limit {
		err := sqlstate.Errorf(sqlstate.PastLimit, "query needs more than its %d MiB of memory", m.limit>>20)
		err.Hint = "Narrow the time window or the devices, or join and group on plant, line and device."
		return err
	}
	// A slice has room to spare, and is held twice while it grows.
	return m.operators.Grow(int64(more + more/2))
}

// resume reserves what a tree from a pool has kept, and reports whether there was room. If not, a new tree may need less.
func (m *meter) resume(operators memory.Reservation) bool {
	m.operators = operators
	return m.operators.Grow(int64(m.held)) == nil
}

// release ends a run. It must come before the tree is given to anyone else.
func (m *meter) release() {
	m.operators.Release()
	m.results.Release()
}
