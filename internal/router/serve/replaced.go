package serve

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// A change of rows takes room before it gives any: replicas write the old rows again, for earlier snapshots. A short
// command can so need gigabytes, and all voters apply it. So the leader weighs it, unless their disks have plenty.

const (
	// plentyBytes is more than a commit can have replicas write in its lifetime.
	plentyBytes = 32 << 30
	// A replaced row goes to Pebble's log and to a table. An intent and its outcome each write it.
	committedCopies, preparedCopies = 2, 3
	// A leader lends one part in roomShare of a disk's room. Compactions and other leaders need the rest.
	roomShare = 2
	// Changes that need at most smallBytes have one part in smallShare besides, so a large one cannot shut them out.
	smallBytes, smallShare = 256 << 10, 8
	// A loan counts for lentSeconds. By then gossip shows the room that it took.
	lentSeconds = 10
)

// weigher is the data of a range that can tell how large some stored rows are.
type weigher interface {
	ReplacedBytes([]backend.Mutation) (int64, error)
}

// replacing returns the change in a command, if it replaces rows and some voter may lack the room for that.
func (srv *Server) replacing(local *replica.Local, encoded []byte) *command.Change {
	kind, _ := command.KindOf(encoded) // A malformed command goes on to apply, which answers for it.
	if kind != command.Commit && kind != command.Prepare || srv.config.Room == nil || local.Leader() != srv.config.Node {
		return nil
	}
	if len(srv.lendingLess(local.Range, plentyBytes)) == 0 {
		return nil
	}
	// The engine's own rows are few, and a commit that frees space may need one.
	replaces := func(m backend.Mutation) bool { return m.Old != nil && m.Table != catalog.SequenceTable }
	if change, err := command.DecodeChange(encoded); err == nil && slices.ContainsFunc(change.Mutations, replaces) {
		return change
	}
	return nil
}

// lendFor refuses a change that would leave its range no majority with room. It reads the disk.
func (srv *Server) lendFor(local *replica.Local, change *command.Change) *sqlstate.Error {
	data, canTell := local.Data.(weigher)
	if !canTell {
		return nil
	}
	bytes, err := data.ReplacedBytes(change.Mutations)
	if err != nil {
		// The range has been split or has failed, and the replica says so.
		return nil
	}
	copies := int64(committedCopies)
	if change.Kind == command.Prepare {
		copies = preparedCopies
	}
	var short []topology.NodeID
	if srv.loans.lend(srv.now(), copies*bytes, func(room int64) bool {
		short = srv.lendingLess(local.Range, room)
		return local.Range.HasMajority(func(node topology.NodeID) bool { return !slices.Contains(short, node) && !srv.config.Room(node).Down }) ||
			len(short) == 0
	}) {
		return nil
	}
	return backend.ErrNoLoan(short)
}

// lendingLess returns the voters that are known to be unable to lend so much.
func (srv *Server) lendingLess(r *topology.Range, bytes int64) (nodes []topology.NodeID) {
	for _, member := range r.Replicas {
		if lendable := srv.config.Room(member.Node).Lendable; member.Role.Votes() && lendable > 0 && lendable < bytes {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// shares has a node's loans from each of the two.
type shares struct{ small, common loans }

// lend counts some bytes, if the disks have the room that calls for.
func (l *shares) lend(now time.Duration, bytes int64, haveRoom func(room int64) bool) bool {
	if bytes <= smallBytes && l.small.admit(now, bytes, func(total int64) bool { return haveRoom(smallShare * total) }) {
		return true
	}
	return l.common.admit(now, bytes, func(total int64) bool { return haveRoom(roomShare * total) })
}

// loans holds the room that a node has lately promised in the ranges that it leads, by the second.
type loans struct {
	mu      sync.Mutex
	seconds [lentSeconds]loan
}

type loan struct{ second, bytes int64 }

// admit counts some bytes, if they fit together with those that were lent before.
func (l *loans) admit(now time.Duration, bytes int64, fits func(total int64) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	second, total := int64(now/time.Second), bytes
	for _, earlier := range l.seconds {
		if second-earlier.second < lentSeconds {
			total += earlier.bytes
		}
	}
	if !fits(total) {
		return false
	}
	own := &l.seconds[second%lentSeconds]
	if own.second < second {
		*own = loan{second: second}
	}
	own.bytes += bytes
	return true
}
