// Package upkeep runs a node's background jobs.
//
// A Job says how often it runs, and on which nodes. The Runner does the rest: it logs a round that fails, tries
// again, and stops with the node. To add a job, give its type a method that returns a Job, and register that
// where the node starts.
//
// A job's rounds never overlap, so its state needs no lock. Each job has a goroutine of its own, so one that
// waits delays no other. A round may be cut short at any point, and must leave what the next can finish.
package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/wait"
)

// Period suits a job that nothing waits for. Jobs with one period wake the process together.
const Period = 5 * time.Second

// Place says which nodes run a job.
type Place uint8

const (
	// EveryNode suits the work on a node's own disk, and on the ranges that it leads.
	EveryNode Place = iota
	// Elected is the node that takes itself to lead the meta range as a round begins. Two may do so for a
	// while, so the job's changes must be safe to make twice.
	Elected
)

// Job is work that is done in rounds.
type Job struct {
	// Round does what is due. It returns soon after ctx has ended.
	Round func(ctx context.Context) error
	// Every is the period of the rounds, and is above 0. Retry, unless it is 0, replaces it after a failure.
	Every, Retry time.Duration
	On           Place
	// Failure is logged at Level, with the error of a round.
	Failure string
	Level   slog.Level
}

// Runner is the registry of one node's jobs.
type Runner struct {
	Log *slog.Logger
	// IsElected reports whether this node leads the meta range.
	IsElected func() bool

	jobs []*Registered
}

// Registered is a job that a Runner has. Any goroutine may call it.
type Registered struct {
	job Job
	// trying is when the first round since the last that passed began, or nil if none has.
	trying atomic.Pointer[time.Time]
	// failing is nil unless the last round failed.
	failing atomic.Pointer[failures]
}

// failures is a run of rounds that have failed.
type failures struct {
	since time.Time
	last  error
}

// Register adds a job. It must come before Run.
func (r *Runner) Register(job Job) *Registered {
	if job.Every <= 0 {
		panic("BUG: a job of upkeep has no period")
	}
	added := &Registered{job: job}
	r.jobs = append(r.jobs, added)
	return added
}

// Run returns once ctx has ended, and every round with it.
func (r *Runner) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, j := range r.jobs {
		running.Go(func() { r.repeat(ctx, j) })
	}
	running.Wait()
}

func (r *Runner) repeat(ctx context.Context, j *Registered) {
	for pause := j.job.Every; wait.Tick(ctx, pause); {
		var err error
		if j.job.On == EveryNode || r.IsElected() {
			j.trying.CompareAndSwap(nil, new(time.Now()))
			err = j.job.Round(ctx)
		}
		if err == nil {
			pause = j.job.Every
			j.trying.Store(nil)
			j.failing.Store(nil)
		} else if ctx.Err() == nil {
			pause = cmp.Or(j.job.Retry, j.job.Every)
			j.failing.Store(&failures{cmp.Or(j.failing.Load(), &failures{since: time.Now()}).since, err})
			r.Log.Log(ctx, j.job.Level, j.job.Failure, "error", err)
		}
	}
}

// Delay returns for how long this node has been trying to finish a round.
func (j *Registered) Delay() time.Duration {
	if since := j.trying.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// stalledAfter outlasts an election, a restart and a burst of load.
const stalledAfter = time.Minute

// Stalled describes the job that has been failing for longest, if that is long. Otherwise it is empty.
func (r *Runner) Stalled() (description string) {
	earliest := time.Now().Add(-stalledAfter)
	for _, j := range r.jobs {
		if failing := j.failing.Load(); failing != nil && failing.since.Before(earliest) {
			earliest, description = failing.since, j.job.Failure+": "+failing.last.Error()
		}
	}
	return description
}
