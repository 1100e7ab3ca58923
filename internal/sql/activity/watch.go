package activity

import (
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Inherited stands for the timeout that the catalog gives a session's user.
const Inherited time.Duration = -1

const (
	// watchInterval is how soon a session that must end is noticed, and calmInterval that of one
	// which began its work since all were found idle or brief.
	watchInterval, calmInterval = 250 * time.Millisecond, time.Second
	// While work is refused for want of memory, the user who holds the most loses the sessions that
	// have held at least evictBytes for evictAfter without a move by their client.
	evictBytes = 1 << 20
	evictAfter = 5 * time.Second
)

var (
	errClientGone = sqlstate.Errorf(sqlstate.Canceled, "canceling statement because the client has gone")
	errRevoked    = sqlstate.Errorf(pgerrcode.InvalidAuthorizationSpecification, "terminating connection because its credentials have been revoked")
	errIdle       = sqlstate.Errorf(pgerrcode.IdleInTransactionSessionTimeout, "terminating connection due to idle-in-transaction timeout")
	errEvicted    = sqlstate.Errorf(pgerrcode.OutOfMemory, "terminating connection because it left results unread while the node ran out of memory")
)

// watch ends the sessions that must end. It returns once there are none to watch, so that a node
// without clients sleeps.
func (r *Registry) watch() {
	var entries []*Entry
	shortages, _ := r.config.Memory.Shortage()
	for interval := watchInterval; ; {
		time.Sleep(wait.UntilTick(interval))
		r.mu.Lock()
		entries = slices.AppendSeq(entries[:0], maps.Values(r.entries))
		r.watching = len(entries) > 0
		r.mu.Unlock()
		if len(entries) == 0 {
			return
		}
		count, largest := r.config.Memory.Shortage()
		now, current := time.Now(), r.config.Catalog()
		interval = calmInterval
		for _, e := range entries {
			lasting := e.check(now, current, count != shortages && e.caller.Name == largest)
			if lasting {
				interval = watchInterval
			}
		}
		shortages = count
		clear(entries)
	}
}

// check reports whether the session is in the middle of anything but a brief statement.
func (e *Entry) check(now time.Time, current *catalog.Catalog, evictable bool) (lasting bool) {
	e.mu.Lock()
	client, state, running, queryStart := e.client, e.state, e.running > 0, e.queryStart
	e.mu.Unlock()
	// A cursor WITH HOLD keeps its memory between transactions.
	busy, large := running || state.InTransaction, e.Memory.Bytes() >= evictBytes
	if client == nil || !busy && !large {
		return false
	}
	waiting, count := client.Waiting()
	if count != e.waits || waiting == NotWaiting || e.waitingSince.IsZero() {
		e.waits, e.waitingSince = count, now
	}
	waited, timeout := now.Sub(e.waitingSince), state.IdleTimeout
	if timeout == Inherited {
		timeout = current.TimeoutsOf(e.caller.Name, e.caller.Token).IdleInTransaction
	}
	switch {
	case !e.valid(current):
		client.Terminate(errRevoked)
	case waiting == NotWaiting && now.Sub(queryStart) >= watchInterval && client.Gone():
		client.Cancel(errClientGone)
	case waiting == ForCopyData:
		// A load may rightly pause for as long as its source does.
	case busy && timeout > 0 && waited >= timeout:
		client.Terminate(errIdle)
	case evictable && large && waited >= evictAfter:
		client.Terminate(errEvicted)
	}
	return state.InTransaction || large || now.Sub(queryStart) >= watchInterval
}
