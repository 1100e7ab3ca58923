package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// No write outlasts the claims of its session. An edit of the catalog checks them in the version that it follows. A commit of rows
// expects each claim to have no verdict, and a claim that lapses, or is given up while a write is in doubt, first gets one.

// Claim is a subject that one session has to itself, under a lease like a transaction's. The zero value has none.
type Claim struct {
	backend.Claim
	work Work
}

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
			claim.Since = c.Version + 1
			return e.record(&claim.work, c, func(p *catalog.Pending) { p.Subjects = subjects })
		})
		if err == nil {
			claim.work.Pending.recorded = true
			claim.Subject, claim.Key = subject, claim.work.Pending.key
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
func (c *Claim) NoteDoubt() { c.work.Pending.decided = true }

// saveClaimed is saveAfter for mutations that take effect only before the verdicts on their author's claims.
func (e *Committer) saveClaimed(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	all := slices.Clip(mutations)
	for _, claim := range by.Claims {
		vacant := verdict(claim.Key, verdictAbandoned)
		vacant.New = nil
		all = append(all, vacant)
	}
	stamp, err := e.saveAfter(ctx, all, after, by)
	if conflict, ok := errors.AsType[*backend.ConflictError](err); ok {
		for _, found := range conflict.Conflicts {
			if found.Mutation >= len(mutations) {
				if conflict.GiveUp != nil {
					conflict.GiveUp()
				}
				return 0, backend.ClaimLostError{Claim: by.Claims[found.Mutation-len(mutations)]}
			}
		}
	}
	return stamp, err
}
