package ingest

import "shoal/internal/cluster"

// ExplainRejection says to a sender why its reading was kept apart.
func ExplainRejection(rejection cluster.Rejection) string {
	switch rejection.Reason {
	case cluster.RejectedLate:
		return "late: the sensor already has a newer reading"
	case cluster.RejectedConflict:
		return "conflict: the sensor has another value at the same time"
	case cluster.RejectedExpired:
		return "expired: the time is older than the table's retention keeps"
	case cluster.RejectedNoRoom:
		return "out of memory: the sensor is new, and a node that would hold it has no memory for more; the reading was not kept; " +
			"check that names do not change with each reading, or add nodes"
	case cluster.RejectedBad:
		return "bad: its sender marked the quality as bad"
	case cluster.RejectedInexact:
		return "inexact: it cannot be stored exactly, because " + rejection.Why
	default:
		return "future: the time is further ahead of cluster time than shoal.max_future"
	}
}

// Why a reading is inexact.
const (
	IntegerTooLong = "the integer has more digits than a double precision holds"
	TimesTooClose  = "times are stored in microseconds, and the sensor has another reading in the same one"
	textTooLong    = "the string is longer than 64 KiB"
	textUnstorable = "the string has a NUL, or is not UTF-8"
)
