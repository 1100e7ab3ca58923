package node

import (
	"context"
	"log/slog"

	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/refresh"
	"shoal/internal/storage"
)

// registerRefreshing has the meta range's leader refresh the views.
func (n *Node) registerRefreshing(jobs *upkeep.Runner) {
	s := &refresh.Schedule{Refresher: n.engine.Refresher(), IsElected: n.leadsMeta, Log: n.log}
	jobs.Register(upkeep.Job{Round: s.Run, Every: refresh.Period, On: upkeep.Elected})
	n.monitor.Gauge("shoal_view_lag_seconds", "By how much the most overdue of the views that this node refreshes is behind its period.", func() float64 { return s.Lag().Seconds() })
	n.monitor.Counter("shoal_view_refreshes_total", "Attempts to refresh a view.", func() float64 { return float64(s.Refreshes.Load()) })
	n.monitor.Counter("shoal_view_errors_total", "Attempts to refresh a view that failed.", func() float64 { return float64(s.Failures.Load()) })
}

// registerFeedJobs has one node commit which changes have expired, and each free those of the ranges that it leads.
func (n *Node) registerFeedJobs(jobs *upkeep.Runner) {
	expirer := &feed.Expirer{Reader: n.router, Writer: n.router, Schema: n.meta}
	jobs.Register(upkeep.Job{Round: expirer.Advance, Every: upkeep.Period, On: upkeep.Elected, Failure: "the expiry of feeds is put off"})
	free := func(ctx context.Context, ranges []replica.RangeStatus) error {
		var logs []feed.Log
		for _, r := range ranges {
			if data, ok := r.Data.(*storage.Range); ok && r.Leader == n.ID() {
				for _, table := range data.LoggedTables() {
					logs = append(logs, feed.Log{Table: table, Span: r.Range.Span, Logging: data.IsLogging(table)})
				}
			}
		}
		task := n.config.scheduler.Background(ctx)
		defer task.Pause()
		return expirer.Free(task, logs)
	}
	jobs.Register(upkeep.Job{Round: upkeep.OverReplicas(n.host, free), Every: upkeep.Period, Failure: "freeing expired changes is put off", Level: slog.LevelInfo})
}
