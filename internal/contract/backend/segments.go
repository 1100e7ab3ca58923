package backend

import (
	"fmt"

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
	// Holders have sound copies, of which there should be Wanted.
	Holders, Damaged []topology.NodeID
	Wanted           int
	// Object is its address if it lies in a bucket, and Missing says that it is not there. Failure says why the bucket that it is in, or due for, cannot be used.
	Object, Failure string
	Missing         bool
	// Unknown makes it stand for whatever segments Span has, since no leader has said which those are.
	Unknown bool
}

// Problem says what is wrong with the segment, or is empty.
func (s SegmentStatus) Problem() string {
	switch {
	case s.Unknown:
		return "unknown, since no leader answers"
	case s.Missing:
		return "missing from the bucket"
	case s.Object != "":
	case len(s.Holders)+len(s.Damaged) == 0:
		return "no copy"
	case len(s.Holders) == 0:
		return "every copy is damaged"
	case len(s.Holders) < s.Wanted:
		return fmt.Sprintf("%d of %d copies", len(s.Holders), s.Wanted)
	}
	return s.Failure
}
