package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/sql/settings"
	"shoal/internal/system/objects"
	"shoal/internal/system/wait"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

const (
	// keptChanges is for how long a cluster keeps them, unless it has been told. That bounds a follower's absence, after which it copies all again.
	keptChanges = "1 hour"
	// A follower looks for a newer backup every lookEvery, and tries again after retryAfter, or for a backup after backupRetryAfter.
	lookEvery, retryAfter, backupRetryAfter = 5 * time.Second, time.Second, time.Minute
)

// Follower keeps adding the cluster's changes to the newest backup in a place. All that it needs to go on is in that place.
type Follower struct {
	Options
	Target  client.Target
	Address string
	// Every is how long it follows one backup, before it takes the next.
	Every time.Duration
	// These may be nil, and may be called at once. BackedUp is told of each backup that it takes, Saved of each moment that a
	// restore can now reach, and Troubled of each failure that it will try to get over. Lagging is told every few seconds how old the last such moment is.
	BackedUp func(*Manifest)
	Saved    func(time.Time)
	Troubled func(error)
	Lagging  func(time.Duration)

	store    objects.Store
	progress *progress
	// inherited names the backup that was the newest at the start.
	inherited string
	// ownVersion is the cluster's at the last backup that it took. A program of the release before may go on taking others.
	ownVersion version.Cluster
}

// progress is shared by the followings of all backups.
type progress struct {
	// reached is the time of the newest moment or backup that is saved, in Unix microseconds.
	reached atomic.Int64
	// sampled is the newest moment's.
	sampled atomic.Pointer[sample]
}

// sample is what a moment tells of its cluster, and when that was.
type sample struct {
	clusterTime, ownTime time.Time
	version              version.Cluster
}

// since returns the time that has passed by the cluster's clock, or 0 if that is not known yet.
func (p *progress) since(then time.Time) time.Duration {
	if s := p.sampled.Load(); s != nil {
		return s.clusterTime.Sub(then) + time.Since(s.ownTime)
	}
	return 0
}

func (p *progress) noteSample(m *Manifest) {
	p.sampled.Store(&sample{m.TakenAt, time.Now(), m.Moment.Version})
}

func (p *progress) noteSaved(at time.Time) {
	for old := p.reached.Load(); old < at.UnixMicro() && !p.reached.CompareAndSwap(old, at.UnixMicro()); {
		old = p.reached.Load()
	}
}

// reportLag runs until ctx ends.
func (f *Follower) reportLag(ctx context.Context) {
	for f.Lagging != nil && wait.Sleep(ctx, lookEvery) {
		if reached := f.progress.reached.Load(); reached != 0 {
			f.Lagging(f.progress.since(time.UnixMicro(reached)))
		}
	}
}

// isFinal reports whether only an operator can end a failure.
func isFinal(err error) bool {
	code := client.Code(err)
	return errors.Is(err, errForeign) || code == pgerrcode.InsufficientPrivilege || pgerrcode.IsInvalidAuthorizationSpecification(code)
}

// Run returns nil once ctx has ended, having saved the moments that it had.
func (f *Follower) Run(ctx context.Context) error {
	err := f.run(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (f *Follower) run(ctx context.Context) error {
	if err := f.start(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(client.Reached(ctx))
	var all sync.WaitGroup
	defer all.Wait()
	defer stop(nil)
	f.progress = new(progress)
	all.Go(func() { f.reportLag(ctx) })
	var current *following
	var failed time.Time
	ended := make(chan struct{}, 1)
	for {
		base, err := f.newest(ctx, current)
		if err == nil && (base == nil || current != nil && base == current.base && current.isSpent(f.Every) && time.Since(failed) > backupRetryAfter) {
			if base, err = f.backUp(ctx); err != nil {
				failed = time.Now()
			}
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isFinal(err) || err != nil && current == nil:
			return err
		case err != nil:
			f.trouble(err)
		case current == nil || base != current.base:
			own, end := context.WithCancel(ctx)
			f.progress.noteSaved(base.TakenAt)
			// The earlier backup is followed until this one has caught up.
			next := &following{Follower: f, base: base, end: end, earlier: current}
			all.Go(func() {
				if err := next.run(own); err != nil {
					stop(err)
				} else if next.isBroken.Load() {
					select {
					case ended <- struct{}{}:
					default:
					}
				}
			})
			current = next
		}
		select {
		case <-ctx.Done():
		case <-ended:
		case <-time.After(min(lookEvery, f.Every)):
		}
	}
}

// start makes sure that the place is the cluster's, before it has that log its changes.
func (f *Follower) start(ctx context.Context) error {
	dest, err := f.openDestination(ctx, f.Address, false)
	if err != nil {
		return err
	}
	defer dest.lock.release()
	if f.store = dest.store; len(dest.follows) > 0 {
		f.inherited = dest.follows[len(dest.follows)-1]
	}
	if err := dest.claim(ctx, f.Target, f.TakeOver); err != nil {
		return err
	}
	return f.Target.Retry(ctx, 0, func(connection *pgx.Conn) error { return startLogs(ctx, connection) })
}

// startLogs has every table keep its changes.
func startLogs(ctx context.Context, connection *pgx.Conn) error {
	if isRevised, err := hasRevisedViews(ctx, connection); err != nil {
		return err
	} else if !isRevised {
		return errors.New("a backup can follow a cluster only after shoal upgrade finalize")
	}
	var period string
	if err := connection.QueryRow(ctx, "SHOW "+settings.BackupChanges).Scan(&period); err != nil {
		return err
	}
	if period == "0" {
		period = keptChanges
	}
	// That also reaches a table which was being made when it was first set.
	_, err := connection.Exec(ctx, "ALTER SYSTEM SET "+settings.BackupChanges+" = "+literal(period))
	var definitions []client.Definition
	if err == nil {
		definitions, err = client.Definitions(ctx, connection)
	}
	for _, d := range definitions {
		if err == nil && isTable(d) {
			_, err = startLog(ctx, connection, d.Name)
		}
	}
	return client.PassingIf(err, pgerrcode.SerializationFailure)
}

// startLog reports false if the table keeps no changes. One that has been dropped, renamed or truncated meanwhile is left to the next moment.
func startLog(ctx context.Context, connection *pgx.Conn, table string) (isKept bool, _ error) {
	err := connection.QueryRow(ctx, "SELECT shoal.start_log($1)", table).Scan(&isKept)
	if client.Code(err) == sqlstate.SnapshotTooOld {
		return true, nil
	}
	return isKept, err
}

// newest returns nil unless the newest backup can be followed.
func (f *Follower) newest(ctx context.Context, current *following) (*Manifest, error) {
	names, _, err := listManifests(ctx, f.store)
	if err != nil || len(names) == 0 || f.TakeOver {
		return nil, err
	}
	name := names[len(names)-1]
	if current != nil && current.base.name == name {
		return current.base, nil
	}
	base, err := readManifest(ctx, f.store, name)
	if err != nil {
		f.trouble(err)
		return nil, nil
	}
	if base.Moment == nil || len(unlogged(base)) > 0 || current != nil && base.Cluster != current.base.Cluster {
		return nil, nil
	}
	return base, nil
}

func (f *Follower) backUp(ctx context.Context) (*Manifest, error) {
	manifest, err := Write(ctx, f.Target, f.Address, f.Options)
	if err != nil {
		return nil, err
	}
	if f.TakeOver {
		f.TakeOver = false
	}
	if manifest.Moment != nil {
		f.ownVersion = manifest.Moment.Version
	}
	if f.BackedUp != nil {
		f.BackedUp(manifest)
	}
	return manifest, nil
}

func (f *Follower) trouble(err error) {
	if f.Troubled != nil {
		f.Troubled(err)
	}
}

// following is the writing of one backup's log.
type following struct {
	*Follower
	base *Manifest
	end  context.CancelFunc
	// earlier is nil once it has been ended.
	earlier *following
	// isBroken says that no moment can follow the last.
	isBroken atomic.Bool
}

// isSpent reports whether it is time for another backup, however far its changes have been saved.
func (f *following) isSpent(every time.Duration) bool {
	newest := f.progress.sampled.Load()
	isOutgrown := newest != nil && newest.version > max(f.base.Moment.Version, f.ownVersion)
	return f.isBroken.Load() || isOutgrown || f.progress.since(f.base.TakenAt) >= every
}

// run starts again from the log's files after any failure, and returns only one that is final.
func (f *following) run(ctx context.Context) error {
	defer f.endEarlier()
	moments := &sampler{cluster: f.base.Cluster, follower: rand.Text(), noUsers: f.NoUsers, sampled: f.progress.noteSample}
	sampling, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { moments.run(sampling, f.Target) })
	for {
		w := logWriter{Follower: f.Follower, base: f.base, saved: f.saved, sampler: moments}
		err := w.run(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case isFinal(err):
			return err
		}
		if f.trouble(err); errors.Is(err, errDamaged) || errors.Is(err, errWentBack) || errors.Is(err, errUnmarked) {
			f.isBroken.Store(true)
			return nil
		}
		wait.Sleep(ctx, retryAfter)
	}
}

func (f *following) saved(moment time.Time) {
	f.endEarlier()
	if f.progress.noteSaved(moment); f.Saved != nil {
		f.Saved(moment)
	}
}

func (f *following) endEarlier() {
	if f.earlier != nil {
		f.earlier.end()
		f.earlier = nil
	}
}
