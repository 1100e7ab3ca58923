package torture

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/torture/faults"
)

// endsOnceAsked is a context that ends just after it has first said that it has not.
type endsOnceAsked struct {
	context.Context
	end      context.CancelFunc
	replying bool
}

func (c *endsOnceAsked) Err() error {
	err := c.Context.Err()
	if c.replying {
		c.end()
	}
	return err
}

func TestOnlyARequestsOwnLimitCountsAsSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &arena{Config: Config{ErrorLimit: time.Second, Output: t.Output()}}
		n, caller := &node{Machine: new(faults.Machine), arena: a}, new(endsOnceAsked)
		caller.Context, caller.end = context.WithCancel(t.Context())
		_ = n.timed(caller, "a request whose caller ends", func(context.Context) error {
			caller.replying = true
			return context.Canceled
		})
		if len(a.problems) != 0 {
			t.Fatalf("a reply that came at once was judged: %v", a.problems)
		}
		_ = n.timed(t.Context(), "a request with no reply", func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		if len(a.problems) != 1 {
			t.Errorf("a request with no reply was judged: %v", a.problems)
		}
	})
}

func TestOnlyASnapshotThatHasHadItsTimeMayBeLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := &pgconn.PgError{Code: backend.ErrSnapshotLost.Code, Message: backend.ErrSnapshotLost.Message}
		for age, violations := range map[time.Duration]int{0: 1, snapshotLife - time.Millisecond: 1, snapshotLife: 0} {
			a := &arena{Config: Config{Output: t.Output()}}
			session{node: &node{Machine: new(faults.Machine), arena: a}}.judgeSnapshot(time.Now().Add(-age), lost)
			if len(a.problems) != violations {
				t.Errorf("a loss after %v was judged: %v", age, a.problems)
			}
		}
	})
}
