package replica

import (
	"fmt"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Reason says why a proposal or a change was refused.
type Reason uint8

// The reasons for a Refusal.
const (
	// NotLeader means that another node leads the range, or none does yet.
	NotLeader Reason = iota + 1
	// NoReplica means that this node has no usable replica of the range.
	NoReplica
	// WrongSpan means that the range no longer covers the proposal's span.
	WrongSpan
	// Merging means that the range is being merged into its left neighbour.
	Merging
	// NoMajority means that too few of the range's voters can be reached.
	NoMajority
	// Overloaded means that the node's queues are full.
	Overloaded
	// TooLarge means that the command is longer than MaxCommandBytes.
	TooLarge
	// Stopped means that the Host is closed, or that its disk has failed.
	Stopped
	// Stale means that the range changed after the change was planned.
	Stale
	// Busy means that the change may succeed later.
	Busy
	// Invalid means that the change makes no sense for the range.
	Invalid
	// SnapshotLost means that the write was worked out from a snapshot whose stamp is Uncertain.
	SnapshotLost
)

func (r Reason) String() string {
	return [...]string{
		NotLeader:    "this node is not its leader",
		NoReplica:    "this node has no replica of it",
		WrongSpan:    "it no longer holds those keys",
		Merging:      "it is being merged",
		NoMajority:   "it has no majority",
		Overloaded:   "this node is overloaded",
		TooLarge:     "the write is too large",
		Stopped:      "this node has stopped",
		Stale:        "it has changed meanwhile",
		Busy:         "it is not ready for this change",
		Invalid:      "the change is not valid",
		SnapshotLost: "restarts have lost the snapshot that the write is based on",
	}[r]
}

func (r Reason) code() sqlstate.Code {
	switch r {
	case Overloaded:
		return sqlstate.Overloaded
	case TooLarge:
		return sqlstate.PastLimit
	case SnapshotLost:
		return sqlstate.Conflict
	case Stale, Busy:
		return "55000" // object_not_in_prerequisite_state
	case Invalid:
		return "22023" // invalid_parameter_value
	default:
		return sqlstate.Unavailable
	}
}

// Refusal is the error of a proposal or change that had no effect, and never
// will have. After any other error the outcome is unknown.
type Refusal struct {
	Reason Reason
	// Range is this node's description of the range, or nil.
	Range *topology.Range
	// Leader is the node to ask instead, or 0.
	Leader topology.NodeID
	// Wait is set if it is why the range has NoMajority.
	Wait *Wait
	// Detail may say more.
	Detail string
}

func (r *Refusal) Error() string {
	text := "the range refused: " + r.Reason.String()
	if r.Range != nil {
		text = fmt.Sprintf("range %d %s refused: %s", r.Range.ID, r.Range.Span, r.Reason)
	}
	if r.Detail != "" {
		text += ": " + r.Detail
	}
	return text
}

// Unwrap returns the refusal as a client sees it.
func (r *Refusal) Unwrap() error { return sqlstate.Errorf(r.Reason.code(), "%s", r.Error()) }

func (r *replica) refuse(reason Reason) *Refusal {
	return &Refusal{Reason: reason, Range: r.state.desc, Leader: r.leader}
}

func (r *replica) refusef(reason Reason, format string, args ...any) *Refusal {
	refusal := r.refuse(reason)
	refusal.Detail = fmt.Sprintf(format, args...)
	return refusal
}

func (r *replica) outcomeUnknown(why string) error {
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the outcome in range %d %s is unknown: %s", r.id, r.state.desc.Span, why)
}
