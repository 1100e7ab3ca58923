// Package sweep has the jobs that give back what is no longer needed: deleted readings, dropped tables, the records
// of abandoned commits, and replicas that their ranges have dropped. What has expired is package retention's.
//
// Each type's state belongs to its job.
package sweep

import (
	"context"
	"errors"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/storage"
	"shoal/internal/values/topology"
)

const commitsPeriod = time.Minute

// Abandoned returns the job that tidies up after the commits, recorded in the led ranges, whose coordinators stopped.
func Abandoned(node topology.NodeID, host *replica.Host, routes *router.Router) upkeep.Job {
	round := func(ctx context.Context, ranges []replica.RangeStatus) error {
		snapshot, err := routes.Snapshot(ctx)
		if err != nil {
			return err
		}
		for _, r := range ranges {
			if data, ok := r.Data.(*storage.Range); ok && r.Leader == node {
				err = errors.Join(err, routes.FinishAbandoned(ctx, snapshot.Stamp, data.Unreleased))
			}
		}
		return err
	}
	return upkeep.Job{Round: upkeep.OverReplicas(host, round), Every: commitsPeriod, Failure: "finishing abandoned commits is put off"}
}

// Verdicts returns the job that drops the verdicts which no range can ask for any more.
func Verdicts(cluster *meta.Client, stored *meta.Store, routes *router.Router) upkeep.Job {
	round := func(ctx context.Context) error {
		if stored.Verdicts() == 0 {
			return nil
		}
		floor, err := routes.PendingFloor(ctx)
		if err != nil {
			return err
		}
		return cluster.ForgetVerdicts(ctx, floor)
	}
	return upkeep.Job{Round: round, Every: commitsPeriod, On: upkeep.Elected, Failure: "forgetting old verdicts is put off"}
}
