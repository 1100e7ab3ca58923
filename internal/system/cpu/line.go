package cpu

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// jobsPerRunner is how many jobs may wait for each runner before another starts, and jobsPerThread before the process gets another thread.
	jobsPerRunner, jobsPerThread = 6, 16
	// Every patience, a line that is not empty replaces the runners whose jobs have taken half of that.
	patience = 2 * time.Millisecond
	// From a backlog of borrowFrom, runners also take spare threads.
	borrowFrom = 4 * time.Millisecond
	// No runner is replaced while queuedPerCore jobs for each core wait for a turn. The next would only join them.
	queuedPerCore = 8
	// From a backlog of meterFrom, each core takes one new client in newcomerGap.
	meterFrom, newcomerGap = 10 * time.Millisecond, 2 * time.Millisecond
	// maxSpareRunners bounds those that are kept for their stacks.
	maxSpareRunners = 256
)

// Line runs short jobs one after the other, on few goroutines and at most one for each core. A small query costs half as
// much on a core that has just run another, so a node that began all that wait would be slowest when it is busiest.
// Users take turns. No answer depends on the order. Any goroutine may call a Line.
type Line struct {
	// cores is how many runners it usually has at most, and most how many while a long queue waits.
	cores, most int
	runtime     Runtime
	// backlog is the number of jobs that wait times interval.
	backlog atomic.Int64
	// queued counts the jobs that have not stepped aside, and wait for a cheap turn.
	queued atomic.Int32

	mu sync.Mutex
	// users has those whose jobs wait, and users[turn] goes next.
	users         []userJobs
	turn, waiting int
	// filledAt is when it was last empty.
	filledAt time.Duration
	// longest is the most that have waited since the last call of demand.
	longest int
	// slowest is the longest that a job has waited since the last call of takeSlowest.
	slowest time.Duration
	// interval is a moving average of the time from one job's start to that of the next that was waiting.
	interval, movedAt time.Duration
	// pausedAt is when a runner last paused, or the line was empty. A new runner counts from then.
	pausedAt time.Duration
	// runners will soon take another job. spare ones are parked, the most recent last.
	runners, spare []*runner
	// overdue calls unblock. timed says that it is set.
	overdue *time.Timer
	timed   bool
}

// userJobs is one user's. jobs[next:] wait.
type userJobs struct {
	user string
	jobs []*Job
	next int
}

// Job is work for a Line. Once it has been given to Done, it may be added again.
type Job struct {
	User string
	Run  func()
	// Waited is set before Run, to how long the job was in line.
	Waited time.Duration
	added  time.Duration
	// runner is the one that others wait for while it runs the job.
	runner atomic.Pointer[runner]
}

// runner is a goroutine. Its line's mu guards the fields after woken.
type runner struct {
	line  *Line
	woken chan struct{}
	// Unless it is fresh, it took its job at since. It has not paused after began.
	fresh        bool
	since, began time.Duration
}

// Line returns the one in which the node's statements wait to begin.
func (s *Scheduler) Line() *Line { return &s.line }

// Add queues jobs. If hurried is set, they wait only for a core.
func (l *Line) Add(jobs []*Job, hurried bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.runtime.Now()
	if l.waiting == 0 {
		l.filledAt, l.movedAt, l.pausedAt = now, now, now
	}
	for _, job := range jobs {
		job.added = now
		own := l.jobsOfLocked(job.User)
		if own == nil {
			// This reuses the memory of a user who has left.
			l.users = slices.Grow(l.users, 1)[:len(l.users)+1]
			own = &l.users[len(l.users)-1]
			own.user = job.User
		}
		own.jobs = append(own.jobs, job)
	}
	l.countLocked(len(jobs))
	l.longest = max(l.longest, l.waiting)
	before := len(l.runners)
	if hurried {
		l.startLocked(min(len(jobs), l.cores-len(l.runners)))
	}
	if l.staffLocked(); l.waiting > len(l.runners)-before {
		l.watchLocked()
	}
}

// Backlog estimates how long it will take to begin all the jobs that wait.
func (l *Line) Backlog() time.Duration { return time.Duration(l.backlog.Load()) }

// backlogOfAllCores is Backlog if the runners leave no core free, and otherwise 0.
func (l *Line) backlogOfAllCores() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.runners) < l.cores {
		return 0
	}
	return l.Backlog()
}

// MeterNewcomer is for a loop that accepts clients. Logins do not wait in line, and each costs several queries. Clients that connect
// again when a query is late would otherwise take all the cores, and so make every query late.
func (l *Line) MeterNewcomer() {
	if l.Backlog() >= meterFrom {
		l.runtime.Sleep(newcomerGap / time.Duration(l.cores))
	}
}

// Length returns how many jobs wait, and since when some have, by the line's own time.
func (l *Line) Length() (waiting int, since time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting, l.filledAt
}

// demand returns how many threads the line has lately kept busy. Another must read the next batch meanwhile.
func (l *Line) demand() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	longest := l.longest
	l.longest = l.waiting
	return min(longest/jobsPerThread, l.most)
}

func (l *Line) takeSlowest() (slowest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slowest, l.slowest = l.slowest, 0
	return slowest
}

func (l *Line) limit() int {
	if l.Backlog() >= borrowFrom {
		return l.most
	}
	return l.cores
}

// Dismiss ends the runners that are idle.
func (l *Line) Dismiss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.spare {
		close(r.woken)
	}
	l.spare = nil
}

func (l *Line) jobsOfLocked(user string) *userJobs {
	for i := range l.users {
		if l.users[i].user == user {
			return &l.users[i]
		}
	}
	return nil
}

func (l *Line) countLocked(jobs int) {
	l.waiting += jobs
	l.backlog.Store(int64(l.waiting) * int64(l.interval))
}

// watchLocked sets overdue, unless it is set.
func (l *Line) watchLocked() {
	if l.overdue == nil {
		l.overdue = time.AfterFunc(patience, l.unblock)
	} else if !l.timed {
		l.overdue.Reset(patience)
	}
	l.timed = true
}

// staffLocked sees that there are enough runners for the jobs that wait.
func (l *Line) staffLocked() {
	l.startLocked(min((l.waiting+jobsPerRunner-1)/jobsPerRunner, l.limit()) - len(l.runners))
}

// unblock replaces the runners whose jobs block without stepping aside. If all do, the next may too, so more follow each time.
func (l *Line) unblock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, before := l.runtime.Now(), len(l.runners)
	if int(l.queued.Load()) < queuedPerCore*l.cores {
		l.runners = slices.DeleteFunc(l.runners, func(r *runner) bool { return !r.fresh && now-r.since >= patience/2 })
	}
	// The collector holds up any that allocates.
	if len(l.runners) == 0 && !l.runtime.Collecting() {
		l.startLocked(min(4*before, l.waiting))
	}
	l.staffLocked()
	if l.timed = false; l.waiting > 0 {
		l.watchLocked()
	}
}

func (l *Line) startLocked(count int) {
	for range count {
		var r *runner
		if last := len(l.spare) - 1; last >= 0 {
			r = l.spare[last]
			l.spare = slices.Delete(l.spare, last, last+1)
			r.woken <- struct{}{}
		} else {
			r = &runner{line: l, woken: make(chan struct{}, 1)}
			go r.run()
		}
		r.fresh, r.since, r.began, l.runners = true, l.movedAt, l.pausedAt, append(l.runners, r)
	}
}

func (r *runner) run() {
	for {
		switch job, parks := r.line.take(r); {
		case job != nil:
			job.runner.Store(r)
			job.Run()
		case !parks:
			return
		default:
			if _, open := <-r.woken; !open {
				return
			}
		}
	}
}

// take returns the runner's next job. If it has none, it reports whether the runner is to wait for more.
func (l *Line) take(r *runner) (_ *Job, parks bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.breatheLocked(r)
	l.leaveLocked(r)
	if l.waiting == 0 || !r.fresh && len(l.runners) >= l.limit() {
		if parks = len(l.spare) < maxSpareRunners; parks {
			l.spare = append(l.spare, r)
		}
		return nil, parks
	}
	now := l.runtime.Now()
	// A stall adds little.
	l.interval, l.movedAt = l.interval+(min(now-l.movedAt, patience)-l.interval)/256, now
	r.fresh, r.since, l.runners = false, now, append(l.runners, r)
	if l.countLocked(-1); l.waiting == 0 && l.timed {
		l.timed = false
		l.overdue.Stop()
	}
	job := l.nextLocked()
	job.Waited = now - job.added
	l.slowest = max(l.slowest, job.Waited)
	return job, false
}

// breatheLocked lets all else on a runner's thread go first, now and then, while runners fill the cores. It gives up the lock meanwhile.
func (l *Line) breatheLocked(r *runner) {
	if r.since-r.began < pollInterval || l.waiting == 0 || len(l.runners) < l.cores || !slices.Contains(l.runners, r) {
		return
	}
	r.fresh = true
	l.mu.Unlock()
	l.runtime.Yield()
	l.mu.Lock()
	l.pausedAt = l.runtime.Now()
	r.began = l.pausedAt
}

func (l *Line) nextLocked() *Job {
	l.turn %= len(l.users)
	u := &l.users[l.turn]
	job := u.jobs[u.next]
	if u.next++; 2*u.next >= len(u.jobs) {
		u.jobs, u.next = slices.Delete(u.jobs, 0, u.next), 0
	}
	if len(u.jobs) > 0 {
		l.turn++
	} else {
		emptied := *u
		l.users = append(slices.Delete(l.users, l.turn, l.turn+1), emptied)[:len(l.users)-1]
	}
	return job
}

func (l *Line) leaveLocked(r *runner) {
	if i := slices.Index(l.runners, r); i >= 0 {
		l.runners = slices.Delete(l.runners, i, i+1)
	}
}

// StepAside says that the job is about to wait, or to work for long, so that another runner goes on with the line.
// Any goroutine may call it, any number of times.
func (j *Job) StepAside() {
	r := j.runner.Load()
	if r == nil {
		return
	}
	r.line.mu.Lock()
	defer r.line.mu.Unlock()
	if j.runner.CompareAndSwap(r, nil) {
		r.line.leaveLocked(r)
		r.line.staffLocked()
	}
}

// Done says that Run is about to return.
func (j *Job) Done() { j.runner.Store(nil) }

type jobKey struct{}

// WithJob returns a context for the work of a job.
func WithJob(ctx context.Context, job *Job) context.Context {
	return context.WithValue(ctx, jobKey{}, job)
}

func holdsRunner(ctx context.Context) bool {
	job, ok := ctx.Value(jobKey{}).(*Job)
	return ok && job.runner.Load() != nil
}

// StepAside comes before a wait, or more than a turn of work. Leaving it out costs those behind a few milliseconds.
func StepAside(ctx context.Context) {
	if job, ok := ctx.Value(jobKey{}).(*Job); ok {
		job.StepAside()
	}
}
