package sql

import (
	"cmp"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// maxAdvisoryLocks bounds those of a session, since each is an entry in the catalog that must be renewed.
const maxAdvisoryLocks = 16

// advisoryLock is one that a session holds.
type advisoryLock struct {
	commit.Claim
	// times counts the takings that the session must undo, and inTransaction is set if it has another until its transaction ends.
	times         int
	inTransaction bool
}

// LockAdvisory implements builtin.Advisor.
func (x *execution) LockAdvisory(key string, waits, forTransaction bool) (bool, error) {
	s := x.session
	// A lock belongs to no plant, so it would let such a user hold up the jobs of all others.
	if err := cmp.Or(x.authorize(catalog.WriteRole|catalog.EveryPlant), x.catalog.CheckV7("an advisory lock"), x.CheckWanted()); err != nil {
		return false, err
	}
	lock := s.advisory[key]
	if lock == nil {
		if len(s.advisory) == maxAdvisoryLocks {
			return false, sqlstate.Errorf(sqlstate.PastLimit, "a session can hold at most %d advisory locks", maxAdvisoryLocks)
		}
		lock = &advisoryLock{}
		if taken, err := s.engine.committer.Take(x.ctx, &lock.Claim, key, waits, x.changeCatalog); !taken {
			return false, err
		}
		if s.advisory == nil {
			s.advisory = map[string]*advisoryLock{}
		}
		s.advisory[key] = lock
	}
	if forTransaction {
		lock.inTransaction = true
	} else {
		lock.times++
	}
	return true, nil
}

// UnlockAdvisory implements builtin.Advisor.
func (x *execution) UnlockAdvisory(key string) bool {
	lock := x.session.advisory[key]
	if lock == nil || lock.times == 0 {
		x.warn(pgerrcode.Warning, "you don't own a lock of type ExclusiveLock")
		return false
	}
	lock.times--
	x.session.releaseAdvisory(backend.EndAfter, func(*advisoryLock) {})
	return true
}

// UnlockAllAdvisory implements builtin.Advisor.
func (x *execution) UnlockAllAdvisory() { x.session.unlockAllAdvisory(backend.EndAfter) }

func (s *Session) unlockAllAdvisory(patience time.Duration) {
	s.releaseAdvisory(patience, func(lock *advisoryLock) { lock.times = 0 })
}

// releaseAdvisory gives up the locks that are no longer needed after each has been changed.
func (s *Session) releaseAdvisory(patience time.Duration, change func(*advisoryLock)) {
	for key, lock := range s.advisory {
		if change(lock); lock.times == 0 && !lock.inTransaction {
			delete(s.advisory, key)
			s.Pause()
			s.engine.committer.Release(&lock.Claim, patience)
		}
	}
}

// LeaseClaims implements system.Session.
func (x *execution) LeaseClaims() (func(*catalog.Catalog), error) {
	now, err := x.config().Reader.Snapshot(backend.Afresh(x.ctx))
	return func(c *catalog.Catalog) { commit.LeaseClaims(c, now.Stamp) }, err
}

// claims lists the session's locks, for its writes to depend on.
func (s *Session) claims() (all []backend.Claim) {
	for _, lock := range s.advisory {
		all = append(all, lock.Claim.Claim)
	}
	return all
}

// checkAdvisory fails if the session's node could not renew one of its locks, which another may then have taken. It does so until that transaction ends.
func (s *Session) checkAdvisory() error {
	if s.transaction.lostLock != nil || len(s.advisory) == 0 {
		return s.transaction.lostLock
	}
	err := backend.Author{Claims: s.claims()}.CheckClaims(s.newestCatalog())
	s.noteForAdvisory(err)
	return err
}

// noteForAdvisory takes the outcome of a statement or a commit, before that releases any lock.
func (s *Session) noteForAdvisory(err error) {
	if err == nil || len(s.advisory) == 0 {
		return
	}
	lost, isLost := errors.AsType[backend.ClaimLostError](err)
	if isLost && s.transaction.explicit {
		s.transaction.lostLock = lost
	}
	s.releaseAdvisory(0, func(lock *advisoryLock) {
		if sqlstate.Is(err, sqlstate.OutcomeUnknown) {
			lock.NoteDoubt()
		}
		if lock.Key == lost.Key {
			lock.times, lock.inTransaction = 0, false
		}
	})
}
