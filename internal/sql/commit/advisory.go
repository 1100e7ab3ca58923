package commit

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// No write outlasts the claims of its session. An edit of the catalog checks them in the version that it follows. Other writes take
// effect only within a lease on the cluster clock, or else expect each claim to have no verdict. A claim that lapses, or is given up
// while a write is in doubt, passes on only once its lease has run out, and it has a verdict if it may need one.

// Claim is a subject that one session has to itself, under a lease like a transaction's. The zero value has none.
type Claim struct {
	backend.Claim
	work Work
}

// claimPoll is how often a session that waits for a subject looks at its node's catalog.
const claimPoll = 20 * time.Millisecond

var errClaimed = errors.New("another session has the subject")

// advisoryPrefix starts the subject of every Claim.
const advisoryPrefix = "advisory lock "

// Take claims an advisory lock, and reports whether it has. With waits, only an error keeps it from that. change stores an edit of the catalog.
func (e *Committer) Take(ctx context.Context, claim *Claim, name string, waits bool, change func(context.Context, func(*catalog.Catalog) error) error) (bool, error) {
	subject := catalog.Subject(advisoryPrefix + name)
	subjects := []catalog.Subject{subject}
	// Only the time spent waiting for another session does not count toward the request's deadline.
	for attempt := ctx; ; attempt = backend.Afresh(ctx) {
		err := change(attempt, func(c *catalog.Catalog) error {
			if c.Claimed(claim.work.Pending.Holder(), subjects) != "" {
				return errClaimed
			}
			claim.Since = c.Version + 1
			err := e.record(&claim.work, c, func(p *catalog.Pending) { p.Subjects = subjects })
			if err != nil || c.ClusterVersion < version.V8 {
				return err
			}
			return e.extendLease(attempt, c, claim.work.Pending.key)
		})
		if err == nil {
			claim.work.Pending.recorded = true
			claim.Subject, claim.Key = subject, claim.work.Pending.key
			claim.Fence = verdict(claim.Key, verdictAbandoned)
			claim.Fence.New, claim.Fenced = nil, new(atomic.Bool)
			return true, nil
		}
		if e.Release(claim, 0); !errors.Is(err, errClaimed) {
			return false, unseen(ctx, err)
		} else if !waits {
			return false, nil
		}
		for taken := true; taken; taken = e.Schema.Catalog().Claimed(0, subjects) != "" {
			if cpu.From(ctx).Pause(); !wait.Sleep(ctx, claimPoll) {
				return false, ctx.Err()
			}
		}
	}
}

// Release gives a claim up, as Abandon does a transaction's.
func (e *Committer) Release(claim *Claim, patience time.Duration) { e.Abandon(&claim.work, patience) }

// NoteDoubt says that a write of the claim's session may yet take effect. Nobody else then gets the subject until it no longer can.
func (c *Claim) NoteDoubt() { c.work.Pending.inDoubt, c.work.Pending.decided = true, c.Fenced.Load() }

// leaseStamps is how far a renewal lets a session's writes go. It is less than PendingLease, so a lapse seldom waits for it.
const leaseStamps topology.Stamp = 8000

// extendLease is part of an edit of the catalog.
func (e *Committer) extendLease(ctx context.Context, c *catalog.Catalog, key uint64) error {
	now, err := e.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	return updatePending(c, key, true, e.Schema.Now(), func(p *catalog.Pending) { p.Through = max(p.Through, now.Stamp+leaseStamps) })
}

// LeaseClaims gives a lease to the claims from before cluster version 8, in the edit that raises it. Their renewals then extend it.
func LeaseClaims(c *catalog.Catalog, now topology.Stamp) {
	for key, entry := range c.Pending {
		if len(entry.Subjects) == 1 && strings.HasPrefix(string(entry.Subjects[0]), advisoryPrefix) {
			leased := *entry
			leased.Through = now + leaseStamps
			c.SetPending(key, &leased)
		}
	}
}

// outwaitLease returns once the clock has passed an entry's lease, and returns that. Each write under it then shows, or never will.
func (e *Committer) outwaitLease(ctx context.Context, key uint64) (through topology.Stamp, _ error) {
	if entry := e.Schema.Catalog().Pending[key]; entry != nil {
		through = entry.Through
	}
	for through != 0 {
		now, err := e.Reader.Snapshot(backend.Afresh(ctx))
		if err != nil || now.Stamp >= through {
			return through, err
		}
		if !wait.Sleep(ctx, time.Duration(through-now.Stamp)*time.Millisecond) {
			return through, ctx.Err()
		}
	}
	return 0, nil
}
