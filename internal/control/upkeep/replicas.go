package upkeep

import (
	"context"

	"shoal/internal/replication/replica"
)

// OverReplicas returns the Round of a job that works on a node's replicas. It does nothing while there are none.
func OverReplicas(host *replica.Host, round func(context.Context, []replica.RangeStatus) error) func(context.Context) error {
	return func(ctx context.Context) error {
		status, err := host.Status(ctx)
		if err != nil || len(status.Ranges) == 0 {
			return err
		}
		return round(ctx, status.Ranges)
	}
}
