package sim

import (
	"context"
	"time"

	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/sqlstate"
)

// judge is the verdicts.Judge of a server. During an outage of the meta range, a proposal may stand unseen.
type judge struct{ *server }

func (j judge) Verdict(ctx context.Context, commit command.CommitID, proposal command.Decision) (verdict command.Decision, _ error) {
	const patience = 1800 * time.Millisecond
	c := j.cluster
	for began := j.Now(); ctx.Err() == nil && j.Now()-began < patience; {
		j.scheduler().sleep(c.between(0, 2*time.Millisecond))
		if c.metaOutages == 0 || c.chance(0.001) {
			verdict = c.ledger.Verdict(commit, proposal)
			c.logf("node %d proposes %v for %x, and the verdict is %v", j.node.id, proposal, commit, verdict)
		}
		if c.metaOutages == 0 {
			c.report.Verdicts++
			j.scheduler().sleep(c.between(0, 2*time.Millisecond))
			return verdict, nil
		}
	}
	return command.Decision{}, sqlstate.Errorf(sqlstate.Unavailable, "the meta range is down")
}

// forgetVerdicts does what the meta range's leader does now and then.
func (c *simulation) forgetVerdicts(through *server) {
	_ = c.call(through, func(ctx context.Context, r *router.Router) error {
		floor, err := r.PendingFloor(ctx)
		if err == nil {
			c.ledger.Forget(floor)
		}
		return err
	})
}
