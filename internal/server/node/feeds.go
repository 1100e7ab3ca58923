package node

import (
	"context"
	"log/slog"

	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/sql/feed"
	"shoal/internal/storage"
)

// registerFeedJobs has one node commit which changes have expired, and each free those of the ranges that it leads.
func (n *Node) registerFeedJobs(jobs *upkeep.Runner) {
	expirer := &feed.Expirer{Reader: n.router, Writer: n.router, Schema: n.meta}
	jobs.Register(upkeep.Job{Round: expirer.Advance, Every: upkeep.Period, On: upkeep.Elected, Failure: "the expiry of feeds is put off"})
	free := func(ctx context.Context, ranges []replica.RangeStatus) error {
		var logs []feed.Log
		for _, r := range ranges {
			if data, ok := r.Data.(*storage.Range); ok && r.Leader == n.ID() {
				for _, table := range data.LoggedTables() {
					logs = append(logs, feed.Log{Table: table, Span: r.Range.Span})
				}
			}
		}
		task := n.config.scheduler.Background(ctx)
		defer task.Pause()
		return expirer.Free(task, logs)
	}
	jobs.Register(upkeep.Job{Round: upkeep.OverReplicas(n.host, free), Every: upkeep.Period, Failure: "freeing expired changes is put off", Level: slog.LevelInfo})
}
