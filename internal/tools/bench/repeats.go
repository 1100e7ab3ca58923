package bench

import "sync"

const (
	// queriesPerRepeat first attempts pay for one repeat, and up to maxSavedRepeats can be saved.
	queriesPerRepeat = 10
	maxSavedRepeats  = 1000
)

// repeatBudget keeps a run with faults from multiplying its load when the store is slow. It
// starts full, and is safe for concurrent use.
type repeatBudget struct {
	mutex sync.Mutex
	// debt is how many first attempts would fill the budget again.
	debt int
}

func (b *repeatBudget) earn() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1, 0)
}

func (b *repeatBudget) spend() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt >= maxSavedRepeats*queriesPerRepeat {
		return false
	}
	b.debt += queriesPerRepeat
	return true
}
