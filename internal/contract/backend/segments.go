package backend

import (
	"fmt"
	"slices"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// SegmentStatus is a row of shoal.segments.
type SegmentStatus struct {
	ID    string
	Table catalog.TableID
	Span  keys.Span
	// From and To are the times of its first and last readings, in Unix microseconds.
	From, To int64
	Bytes    int64
	// Holders have sound copies. Voters are those of the ranges that name it, and should each have one.
	Holders, Damaged, Voters []topology.NodeID
	// Object is its address if it lies in a bucket, and Missing says that it is not there. Failure says why the bucket that it is in, or due for, cannot be used.
	Object, Failure string
	Missing         bool
	// Spoiled says that a read has found the object damaged.
	Spoiled bool
	// Unknown makes it stand for whatever segments Span has, since no leader has said which those are.
	Unknown bool
}

// IsUnreadable reports whether no sound copy of the segment is known.
func (s SegmentStatus) IsUnreadable() bool {
	return s.Missing || s.Spoiled || s.Object == "" && len(s.Holders) == 0
}

// Problem says what is wrong with the segment, or is empty.
func (s SegmentStatus) Problem() string {
	placed := len(slices.DeleteFunc(slices.Clone(s.Holders), func(node topology.NodeID) bool { return !slices.Contains(s.Voters, node) }))
	switch {
	case s.Unknown:
		return "unknown, since no leader answers"
	case s.Missing:
		return "missing from the bucket"
	case s.Spoiled:
		return "damaged in the bucket"
	case s.Object != "":
	case len(s.Holders)+len(s.Damaged) == 0:
		return "no copy"
	case len(s.Holders) == 0:
		return "every copy is damaged"
	case placed < len(s.Voters) && placed < len(s.Holders):
		return fmt.Sprintf("%d of %d copies, and others on nodes that are not its voters", placed, len(s.Voters))
	case placed < len(s.Voters):
		return fmt.Sprintf("%d of %d copies", placed, len(s.Voters))
	}
	return s.Failure
}
