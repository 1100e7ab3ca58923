package gather

import (
	"cmp"
	"time"

	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// verdict is a lasting refusal of a key that a read still lacks. The zero value is none.
type verdict struct {
	err  *sqlstate.Error
	key  keys.Key
	node topology.NodeID
	// seconded means that another node has refused the key for good too, or that there is no other.
	seconded bool
	// exhausted means that no node was left to ask for the key in some round.
	exhausted bool
	// finalAt, unless it is 0, is when the read stops waiting for other nodes.
	finalAt time.Duration
}

// note takes a lasting refusal. The lowest key is kept, since an ordered read asks for no other.
func (v *verdict) note(node topology.NodeID, key keys.Key, err *sqlstate.Error) {
	switch {
	case v.err == nil || key < v.key:
		*v = verdict{err: err, key: key, node: node}
	case key == v.key:
		v.seconded = v.err.Code == err.Code && (v.seconded || node != v.node)
		v.err, v.node = err, node
	}
}

// noteWait takes how long a node has waited before it gave the verdict. One that was long in failing has waited for something
// that is silent, such as a bucket. Each further node would wait as long for that, so together they get only a moment.
func (v *verdict) noteWait(waited, now time.Duration) {
	const longWait, secondOpinion = 3 * time.Second, 750 * time.Millisecond
	if waited >= longWait && protocol.IsFault(v.err) {
		v.finalAt = cmp.Or(v.finalAt, now+secondOpinion)
	}
}

func (v *verdict) isFinal(now time.Duration) bool {
	return v.finalAt != 0 && now >= v.finalAt && v.stands()
}

func (v *verdict) overloaded() bool { return v.err != nil && v.err.Code == sqlstate.Overloaded }

// stands reports whether the client should hear it. One node's internal error is that node's own.
func (v *verdict) stands() bool {
	return v.err != nil && (v.seconded || !protocol.IsInternal(v.err))
}
