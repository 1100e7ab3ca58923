package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// precedence is the order that the data forces on operations: each write after
// the one before it in a list, and each read between the last write that it saw
// and the first that it did not.
type precedence struct {
	operations []Operation
	later      [][]int32
	// waiting counts each operation's predecessors that have no moment yet.
	waiting []int32
}

func newPrecedence(r *Record, writes map[int64]int) *precedence {
	p := &precedence{operations: r.Operations, later: make([][]int32, len(r.Operations)), waiting: make([]int32, len(r.Operations))}
	for _, ids := range r.Final {
		for i := 1; i < len(ids); i++ {
			p.add(writes[ids[i-1]], writes[ids[i]])
		}
	}
	for read := range r.Operations {
		for _, sight := range r.Operations[read].Saw {
			ids := r.Final[sight.List]
			if sight.Length > 0 {
				p.add(writes[ids[sight.Length-1]], read)
			}
			if sight.Length < len(ids) {
				p.add(read, writes[ids[sight.Length]])
			}
		}
	}
	return p
}

func (p *precedence) add(earlier, later int) {
	p.later[earlier] = append(p.later[earlier], int32(later))
	p.waiting[later]++
}

// schedule gives each operation the earliest moment that it can have. If that
// fails for one, no other choice of moments works either.
func (p *precedence) schedule() error {
	moment := make([]time.Duration, len(p.operations))
	// cause is the predecessor that set the moment, or the operation itself.
	cause := make([]int32, len(p.operations))
	var ready []int32
	for i := range p.operations {
		moment[i], cause[i] = p.operations[i].Sent, int32(i)
		if p.waiting[i] == 0 {
			ready = append(ready, int32(i))
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		current := ready[0]
		if moment[current] > p.operations[current].latest() {
			chain := []int32{current}
			for ; cause[current] != current; current = cause[current] {
				chain = append(chain, cause[current])
			}
			return p.complaint("stale: the last of these was answered before the first was sent", chain)
		}
		for _, next := range p.later[current] {
			if moment[current] > moment[next] {
				moment[next], cause[next] = moment[current], current
			}
			p.waiting[next]--
			if p.waiting[next] == 0 {
				ready = append(ready, next)
			}
		}
	}
	if cycle := p.cycle(); cycle != nil {
		return p.complaint("no consistent snapshot: these form a cycle", cycle)
	}
	return nil
}

// cycle returns, latest first, a cycle among the operations that still wait.
func (p *precedence) cycle() []int32 {
	earlier := map[int32]int32{}
	for i, successors := range p.later {
		for _, next := range successors {
			if p.waiting[i] > 0 {
				earlier[next] = int32(i)
			}
		}
	}
	first := slices.IndexFunc(p.waiting, func(count int32) bool { return count > 0 })
	if first < 0 {
		return nil
	}
	// Whatever waits has a predecessor that waits, so the walk comes round.
	var walk []int32
	position := map[int32]int{}
	for current := int32(first); ; current = earlier[current] {
		if start, seen := position[current]; seen {
			return walk[start:]
		}
		position[current], walk = len(walk), append(walk, current)
	}
}

func (p *precedence) complaint(title string, latestFirst []int32) error {
	var text strings.Builder
	for _, index := range slices.Backward(latestFirst) {
		fmt.Fprintf(&text, "\n  %v", &p.operations[index])
	}
	return fmt.Errorf("%s, yet what they saw puts each before the next:%s", title, text.String())
}
