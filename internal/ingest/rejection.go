package ingest

import "shoal/internal/cluster"

// ExplainRejection says to a sender why its reading was kept apart.
func ExplainRejection(reason cluster.RejectReason) string {
	switch reason {
	case cluster.RejectedLate:
		return "late: the sensor already has a newer reading"
	case cluster.RejectedConflict:
		return "conflict: the sensor has another value at the same time"
	case cluster.RejectedExpired:
		return "expired: an earlier, shorter shoal.retention has already expired readings of that time"
	default:
		return "future: the time is further ahead of cluster time than shoal.max_future"
	}
}
