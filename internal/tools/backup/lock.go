package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/objects"
	"shoal/internal/system/wait"
)

// A backup counts on objects that no manifest names yet, so none may run beside a pruning. Each side puts a lock and
// then looks for the other's, so at least one of them sees the other.
const (
	locksDir                = "locks"
	backupKind, pruningKind = "backup-", "prune-"
	// A pruning leaves a lock of deletingKind for each object that one of its requests may yet delete.
	deletingKind = "deleting-"
	// A lock is put again each lockRenewal. Its holder trusts it for lockTrust after that, and others for lockLife by the store's clock.
	lockRenewal, lockTrust, lockLife = 20 * time.Second, 5 * time.Minute, 10 * time.Minute
	// lockGrace is how long a start that is given up waits for each request about its lock.
	lockGrace = 2 * time.Second
)

type lock struct {
	store objects.Store
	name  string
	// until is in Unix nanoseconds, by the wall clock, which also runs while a machine sleeps. Once passed, it stays.
	until atomic.Int64
	// abandon leaves it to lapse.
	abandon, release func()
}

func takeLock(ctx context.Context, store objects.Store, kind string) (*lock, error) {
	l := &lock{store: store, name: path.Join(locksDir, kind+rand.Text())}
	renew := func(ctx context.Context) error {
		until := time.Now().Add(lockTrust)
		err := l.whileHeld(ctx, func(ctx context.Context) error { return objects.Write(ctx, store, l.name, nil) })
		if err == nil {
			l.until.Store(until.UnixNano())
		}
		return err
	}
	l.until.Store(time.Now().Add(lockTrust).UnixNano())
	// A request that is cut short could put the lock after its deletion.
	putting, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lockGrace, giveUp) })()
	if err := renew(putting); err != nil {
		l.remove(ctx, lockGrace)
		return nil, err
	}
	renewing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for wait.Sleep(renewing, lockRenewal) {
			_ = renew(renewing) // whileHeld tells if it has failed for too long.
		}
	})
	l.abandon = func() {
		stop()
		running.Wait()
	}
	l.release = func() {
		l.abandon()
		l.remove(ctx, lockRenewal)
	}
	return l, nil
}

// remove deletes the lock, even if ctx has ended.
func (l *lock) remove(ctx context.Context, within time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), within)
	defer cancel()
	_ = l.store.Delete(ctx, l.name) // It also ends by itself.
}

var errLockLost = errors.New("the lock on the backups could not be renewed for too long; run this again")

// whileHeld fails unless the lock is held from before a step until after it.
func (l *lock) whileHeld(ctx context.Context, step func(context.Context) error) error {
	until := time.Unix(0, l.until.Load())
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	if ctx.Err() == nil {
		if err := step(ctx); time.Now().Before(until) {
			return err
		}
	}
	return errors.Join(errLockLost, ctx.Err())
}

// others lists what follows a kind in the names of the locks that are held, and the whole names of all that have lapsed.
func (l *lock) others(ctx context.Context, kind string) (held, lapsed []string, _ error) {
	all, err := l.store.List(ctx, locksDir)
	own := slices.IndexFunc(all, func(info objects.Info) bool { return info.Name == l.name })
	if own < 0 {
		return nil, nil, errors.Join(errLockLost, err)
	}
	for _, info := range all {
		if all[own].Modified.Sub(info.Modified) > lockLife {
			lapsed = append(lapsed, info.Name)
		} else if rest, ofKind := strings.CutPrefix(path.Base(info.Name), kind); ofKind {
			held = append(held, rest)
		}
	}
	return held, lapsed, nil
}

// outwait returns once no lock of some kind is held.
func (l *lock) outwait(ctx context.Context, kind string) error {
	for {
		if held, _, err := l.others(ctx, kind); len(held) == 0 {
			return err
		}
		wait.Sleep(ctx, time.Second)
	}
}

// lockForBackup waits for any pruning to end.
func lockForBackup(ctx context.Context, store objects.Store) (*lock, error) {
	l, err := takeLock(ctx, store, backupKind)
	if err != nil {
		return nil, err
	}
	if err := l.outwait(ctx, pruningKind); err != nil {
		l.release()
		return nil, err
	}
	return l, nil
}

// endPruning releases the lock, once each deletion that is in doubt has one of its own.
func (l *lock) endPruning(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockRenewal)
	defer cancel()
	for _, name := range objects.Doubted(l.store) {
		if ownNames.MatchString(path.Base(name)) && objects.Write(ctx, l.store, path.Join(locksDir, deletingKind+path.Base(name)), nil) != nil {
			l.abandon()
			return
		}
	}
	l.release()
}

// lockForPruning also returns the locks that have lapsed.
func lockForPruning(ctx context.Context, store objects.Store) (*lock, []string, error) {
	l, err := takeLock(ctx, store, pruningKind)
	if err != nil {
		return nil, nil, err
	}
	running, lapsed, err := l.others(ctx, backupKind)
	if len(running) > 0 {
		err = fmt.Errorf("a backup to %s is running, or was killed under %v ago; prune later", store, lockLife)
	}
	if err != nil {
		l.release()
	}
	return l, lapsed, err
}
