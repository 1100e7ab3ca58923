package commit

import (
	"context"
	"errors"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// Claim is a subject that one session has to itself, under a lease like a transaction's. The zero value has none.
type Claim struct{ work Work }

// claimPoll is how often a session that waits for a subject looks at its node's catalog.
const claimPoll = 20 * time.Millisecond

var errClaimed = errors.New("another session has the subject")

// Take claims a subject, and reports whether it has. With waits, only an error keeps it from that. change stores an edit of the catalog.
func (e *Committer) Take(ctx context.Context, claim *Claim, subject catalog.Subject, waits bool, change func(context.Context, func(*catalog.Catalog) error) error) (bool, error) {
	subjects := []catalog.Subject{subject}
	// Only the time spent waiting for another session does not count toward the request's deadline.
	for attempt := ctx; ; attempt = backend.Afresh(ctx) {
		err := change(attempt, func(c *catalog.Catalog) error {
			if c.Claimed(claim.work.Pending.Holder(), subjects) != "" {
				return errClaimed
			}
			return e.record(&claim.work, c, func(p *catalog.Pending) { p.Subjects = subjects })
		})
		if err == nil {
			claim.work.Pending.recorded = true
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

// StandsIn reports whether the lease has not lapsed in a catalog that is as new as the claim.
func (c *Claim) StandsIn(stored *catalog.Catalog) bool {
	return stored.Pending[c.work.Pending.Holder()] != nil
}
