package memory

import (
	"slices"
	"strings"
	"sync/atomic"

	"shoal/internal/values/sqlstate"
)

// Use is what a reservation is for.
type Use uint8

// The uses of memory by work.
const (
	Queries Use = iota
	// Statements is their text, parse trees, plans and arguments.
	Statements
	// Results is rows on their way to a client or to another node.
	Results
	Transactions
	Posts
	// Peers is messages and snapshots on their way between nodes.
	Peers
	useCount
)

func (u Use) String() string {
	return [...]string{"queries", "statements", "results", "unsaved changes", "posts", "messages to peers"}[u]
}

const (
	// stepBytes is the unit in which reservations draw on the budget. Less than one is free, so
	// small work takes no lock and is never refused.
	stepBytes = 64 << 10
	// A reservation may bring its user to at most userRatio times what then stays free, or to
	// smallRatio times that if it is of up to smallBytes.
	smallBytes            = 1 << 20
	userRatio, smallRatio = 2, 8
)

// Reservation is the memory of one piece of work. The zero value has no limit. It must not be
// copied while it holds anything.
type Reservation struct {
	budget *Budget
	user   string
	use    Use
	// tally, if set, also counts what is drawn.
	tally *atomic.Int64
	// drawn is bytes rounded down to a step.
	bytes, drawn int64
}

// Reserve returns an empty reservation. The node's own work has no user.
func (b *Budget) Reserve(use Use, user string) Reservation {
	return Reservation{budget: b, use: use, user: user}
}

// Owner is a session's way to a budget. It adds up what the session's reservations have drawn.
// Any goroutine may use it, and a nil Owner has no limit.
type Owner struct {
	Budget *Budget
	User   string
	tally  atomic.Int64
}

// Reserve returns an empty reservation.
func (o *Owner) Reserve(use Use) Reservation {
	if o == nil {
		return Reservation{}
	}
	return Reservation{budget: o.Budget, use: use, user: o.User, tally: &o.tally}
}

// Bytes returns what the owner's reservations have drawn.
func (o *Owner) Bytes() int64 { return o.tally.Load() }

// Bytes returns what r holds.
func (r *Reservation) Bytes() int64 { return r.bytes }

// Grow is Resize by a difference.
func (r *Reservation) Grow(bytes int64) error { return r.Resize(r.bytes + bytes) }

// Release gives everything back. r can be used again.
func (r *Reservation) Release() { r.Shrink(0) }

// Shrink makes r hold at most that many bytes.
func (r *Reservation) Shrink(bytes int64) { _ = r.Resize(min(bytes, r.bytes)) } // Only growing fails.

// Resize makes r hold that many bytes, or leaves it as it was. The error has the code Overloaded
// if other work is in the way, and PastLimit if the node could never give that much.
func (r *Reservation) Resize(bytes int64) error {
	if r.budget == nil || bytes-bytes%stepBytes == r.drawn {
		r.bytes = bytes
		return nil
	}
	b := r.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !r.resizeLocked(bytes) {
		return r.refusalLocked(bytes)
	}
	return nil
}

func (r *Reservation) resizeLocked(bytes int64) bool {
	b := r.budget
	more := bytes - bytes%stepBytes - r.drawn
	held, free := b.byUser[r.user]+more, b.workLimitLocked()-b.reserved-more
	if more > 0 && (held > smallRatio*free || bytes > smallBytes && held > userRatio*free) {
		return false
	}
	r.bytes, r.drawn = bytes, r.drawn+more
	if r.tally != nil {
		r.tally.Add(more)
	}
	b.reserved += more
	b.byUse[r.use] += more
	b.byUser[r.user], b.peak = held, max(b.peak, b.reserved)
	if held == 0 {
		delete(b.byUser, r.user)
	}
	if more > 0 && b.reserved-b.sampled > b.shareLocked(minCachePercent) {
		select {
		case b.grown <- struct{}{}:
		default:
		}
	}
	return true
}

// A node is as good as idle if other work holds less than one part in idleRatio of what a request can have.
const idleRatio = 32

// largestLocked returns the most that one reservation can hold when it is the only one.
func (b *Budget) largestLocked() int64 { return b.workLimitLocked() / (userRatio + 1) * userRatio }

const shortage = "out of memory: other work holds"

func (r *Reservation) refusalLocked(bytes int64) error {
	b := r.budget
	b.refusals++
	others := b.reserved - r.drawn
	if r.tally != nil {
		others = b.reserved - r.tally.Load()
	}
	// Some work is always going on, so waiting for that to end is no use.
	if largest := b.largestLocked(); bytes > largest || others < largest/idleRatio {
		err := sqlstate.Errorf(sqlstate.PastLimit, "out of memory: this needs over %s, which is all that one request can have of the node's %s; it last asked for %s",
			format(largest), format(b.limit), r.use)
		err.Hint = "Ask for less at a time, or raise the node's --memory."
		return err
	}
	b.shortages++
	chief := Use(slices.Index(b.byUse[:], slices.Max(b.byUse[:])))
	return sqlstate.Errorf(sqlstate.Overloaded, shortage+" %s of the node's %s, chiefly for %s, and %s of that is this user's; try again",
		format(b.reserved-r.drawn), format(b.limit), chief, format(b.byUser[r.user]-r.drawn))
}

// IsShortage reports whether an error is the refusal of a reservation that other work was in the way of, here or on another node.
func IsShortage(err error) bool {
	return sqlstate.Is(err, sqlstate.Overloaded) && strings.HasPrefix(sqlstate.From(err).Message, shortage)
}
