// Package record holds what a run has counted and found, and decides whether what clients sent and got is strictly
// serializable. It knows nothing of the store.
//
// Any goroutine may use a Record. The checks work on histories that have ended.
package record

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Violation is a broken promise.
type Violation struct{ Kind, Detail string }

// Record has a run's violations, and counts that show that a run which found none did something. The zero value is empty.
type Record struct {
	mutex      sync.Mutex
	counts     map[string]int
	violations []Violation
	// kinds counts violations by their kind.
	kinds map[string]int
}

func increment(counts *map[string]int, what string) int {
	if *counts == nil {
		*counts = map[string]int{}
	}
	(*counts)[what]++
	return (*counts)[what]
}

// Count adds one to a count.
func (r *Record) Count(what string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	increment(&r.counts, what)
}

// Counted returns a count.
func (r *Record) Counted(what string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[what]
}

// Tally lists all counts by name, each as format spells its name and number, with separator between them.
func (r *Record) Tally(format, separator string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var parts []string
	for _, what := range slices.Sorted(maps.Keys(r.counts)) {
		parts = append(parts, fmt.Sprintf(format, what, r.counts[what]))
	}
	return strings.Join(parts, separator)
}

// Note adds a violation, and returns how many of its kind there are now.
func (r *Record) Note(v Violation) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, v)
	return increment(&r.kinds, v.Kind)
}

// Violations returns the violations, oldest first.
func (r *Record) Violations() []Violation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.violations)
}

// TakeViolations is Violations, and forgets them.
func (r *Record) TakeViolations() []Violation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken := r.violations
	r.violations, r.kinds = nil, nil
	return taken
}
