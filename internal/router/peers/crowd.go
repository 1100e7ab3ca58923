package peers

import (
	"time"

	"shoal/internal/values/topology"
)

// Whatever one node of a large cluster does about a node in trouble, hundreds do at the same moment. A small machine spends all its time
// on a few thousand packets a second, and would never recover. So each node's turns at such a one are spaced by the number of servers.

// Turn is a kind of message that is spaced so.
type Turn uint8

// The kinds of Turn.
const (
	// probeTurn is a probe of a node that is slow to echo.
	probeTurn Turn = iota
	// ReadTurn is a read of a voter whose range has standing copies, and SampleTurn a question about its majority.
	ReadTurn
	SampleTurn
	turnKinds
)

// gapPerServer holds a node to 330 probes a second from all servers together, and to 50 of each other kind.
var gapPerServer = [turnKinds]time.Duration{probeTurn: 3 * time.Millisecond, ReadTurn: 20 * time.Millisecond, SampleTurn: 20 * time.Millisecond}

// HasTurn reports whether TakeTurn would succeed.
func (p Peer) HasTurn(kind Turn, now time.Duration) bool { return now >= p.turns[kind] }

// TakeTurn reports whether the node's turn at another has come. If so, the caller sends the message.
func (t *Table) TakeTurn(node topology.NodeID, kind Turn, now time.Duration) bool {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	due := seen.HasTurn(kind, now)
	if due {
		t.spaceTurnLocked(seen, kind, now)
	}
	return due
}

// ReturnTurn is for a message that was not in vain.
func (t *Table) ReturnTurn(node topology.NodeID, kind Turn) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	seen.turns[kind] = 0
}

func (t *Table) spaceTurnLocked(seen *Peer, kind Turn, now time.Duration) {
	seen.turns[kind] = now + time.Duration(t.Budget.Crowd.Load())*gapPerServer[kind]
}

// isSwamped reports whether the node's last echo was late, or its next one is.
func (p Peer) isSwamped(now time.Duration) bool {
	return p.farness > 0 || p.OwesEcho() && now-p.probedSince >= farEcho
}
