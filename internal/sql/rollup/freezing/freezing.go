// Package freezing has the background jobs of roll-ups. One freezes the buckets that are due, no faster than the
// disks can bear. The other freezes again what a recovered range had missed. Package rollup takes the steps.
//
// A job's state belongs to its rounds.
package freezing

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/control/retention"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/sql/rollup"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// freezeInterval is how often the meta range's leader looks whether a roll-up has a step to take.
const freezeInterval = time.Second

var errAwaitingRoom = errors.New("the disks have little room, so further buckets wait until the readings of the last ones are freed")

// Config is what the jobs work with.
type Config struct {
	Node    topology.NodeID
	Host    *replica.Host
	Router  *router.Router
	Meta    *meta.Client
	Members func() []gossip.Member
	CPU     *cpu.Scheduler
	Memory  *memory.Owner
	Log     *slog.Logger
	// IsElected reports whether the node leads the meta range.
	IsElected func() bool
	// Freed returns the time below which the node has given up a table's readings.
	Freed func(catalog.TableID) int64
}

// freezing is the work of freezing roll-ups.
type freezing struct {
	Config
	freezer rollup.Freezer
	unfreed unfreed
}

// Freeze returns the job that freezes the buckets which are due.
func Freeze(c Config) upkeep.Job {
	f := &freezing{Config: c, freezer: rollup.Freezer{Reader: c.Router, Writer: c.Router, Schema: c.Meta, Memory: c.Memory, IsUrgent: retention.IsFreedByCommand}}
	return upkeep.Job{
		Round: f.catchUp, Every: freezeInterval, Retry: upkeep.Period, On: upkeep.Elected,
		Failure: "expired readings stay on disk until a roll-up can be frozen", Level: slog.LevelWarn,
	}
}

// catchUp gives each roll-up a step in turn, until none can take one, or the disks can bear no more.
func (f *freezing) catchUp(ctx context.Context) (err error) {
	task := f.CPU.Background(ctx)
	defer task.Pause()
	for more := true; more && len(f.Meta.Catalog().Freezes) > 0 && f.IsElected(); {
		const leastSteps = 4
		bearable, before := bearableStates(f.Members()), f.freezer.Stored
		if f.unfreed.count(wait.Uptime()) >= bearable {
			return errors.Join(err, errAwaitingRoom)
		}
		more, err, f.freezer.MostStates = false, nil, bearable/leastSteps
		for _, frozen := range f.Meta.Catalog().FrozenTables(0) {
			taken, failed := f.freezer.Step(task, frozen)
			more, err = more || taken, errors.Join(err, failed)
		}
		f.unfreed.add(wait.Uptime(), f.freezer.Stored-before)
	}
	return err
}
