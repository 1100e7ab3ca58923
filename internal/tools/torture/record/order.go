package record

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Never is when an operation of unknown outcome is answered: it may take effect at any time after it was sent.
const Never time.Duration = math.MaxInt64

// Event is a read or a write, with the events that the answers place before it. Times count from any fixed moment.
type Event struct {
	Name          fmt.Stringer
	IsRead        bool
	Sent, Replied time.Duration

	before []*Event
	// floor is the latest Sent of this event and all before it. It came through via, which is nil if it is this one's own.
	floor      time.Duration
	via        *Event
	open, done bool
}

// Follows places an event after another.
func (e *Event) Follows(earlier *Event) { e.before = append(e.before, earlier) }

// Saw places a read between the first count writes of a list and the rest.
func (e *Event) Saw(writes []*Event, count int) {
	if count > 0 {
		e.Follows(writes[count-1])
	}
	if count < len(writes) {
		writes[count].Follows(e)
	}
}

// InOrder places each write of a list after the one before it.
func InOrder(writes []*Event) {
	for i := 1; i < len(writes); i++ {
		writes[i].Follows(writes[i-1])
	}
}

// Fork is the kind of violation in which the answers fit no order at all, whatever the times.
const Fork = "fork"

// CheckOrder decides strict serializability exactly, and in the time of one sort. A serial order that respects real time
// exists if and only if the events form no cycle, and no path leads from one to another that was answered before the
// first was sent. Such a path is "stale" from a read to a write, "future" from a write to a read, "order" between
// writes and "backwards" between reads. Events can be checked once.
func CheckOrder(events []*Event) (found []Violation) {
	// Going by time keeps the search shallow.
	for _, e := range slices.SortedStableFunc(slices.Values(events), func(a, b *Event) int { return cmp.Compare(a.Sent, b.Sent) }) {
		e.visit(nil, &found)
	}
	return found
}

// visit sets floor, depth first. The path holds the open events, each one before the last.
func (e *Event) visit(path []*Event, found *[]Violation) {
	if e.done {
		return
	}
	e.open, e.floor, path = true, e.Sent, append(path, e)
	for _, p := range e.before {
		if p.open {
			*found = append(*found, Violation{Fork, "no order fits this cycle: " + chain(path[slices.Index(path, p):])})
		} else {
			p.visit(path, found)
		}
		if p.floor > e.floor && p.done {
			e.floor, e.via = p.floor, p
		}
	}
	e.open, e.done = false, true
	if e.floor <= e.Replied {
		return
	}
	var proof []*Event
	for p := e; p != nil; p = p.via {
		proof = append(proof, p)
	}
	kind := map[[2]bool]string{
		{true, false}: "stale", {false, true}: "future", {false, false}: "order", {true, true}: "backwards",
	}[[2]bool{proof[len(proof)-1].IsRead, e.IsRead}]
	*found = append(*found, Violation{kind, "the first was sent after the last was answered: " + chain(proof)})
	e.floor, e.via = e.Sent, nil // It is reported once, and not again at all that follows.
}

// chain spells events that are given last first, without the middle of a long list.
func chain(events []*Event) string {
	const ends = 5
	var parts []string
	for i, e := range slices.Backward(events) {
		if i < ends || i >= len(events)-ends {
			parts = append(parts, e.Name.String())
		} else if i == ends {
			parts = append(parts, "...")
		}
	}
	return strings.Join(parts, " precedes ")
}
