package gather

import (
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

func (v *verdict) overloaded() bool { return v.err != nil && v.err.Code == sqlstate.Overloaded }

// stands reports whether the client should hear it. One node's internal error is that node's own.
func (v *verdict) stands() bool {
	return v.err != nil && (v.seconded || !protocol.IsInternal(v.err))
}
