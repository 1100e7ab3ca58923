package commit

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const (
	// PendingLease is how long after its last renewal a pending transaction is taken to have died.
	PendingLease = 10 * time.Second
	renewEvery   = 2500 * time.Millisecond
	// settleWait is how long a transaction that a fault has ended waits to be tidied away. Its refusal must not be late.
	settleWait = 100 * time.Millisecond
	// abandonRetry is the pause between attempts to remove an entry. The client's retry may be waiting for that.
	abandonRetry = 100 * time.Millisecond
)

var errLapsed = sqlstate.Errorf(sqlstate.Conflict, "the transaction could not renew its locks in time, and was taken to have died")

// Pending is a transaction's entry in the catalog, which it renews until it ends. nil is none.
type Pending struct {
	key uint64
	// recorded is set once the entry is known to have been stored, and decided once only a verdict can tell what its rows have done.
	recorded, decided bool
	// inDoubt says that a write under its lease may yet take effect.
	inDoubt bool
	// locked lists the tables whose barriers have been raised, and explicit those of them that LOCK TABLE has named.
	locked, explicit []catalog.TableID
	stopRenewing     context.CancelFunc
}

// Holder returns the entry's key, or 0.
func (p *Pending) Holder() uint64 {
	if p == nil {
		return 0
	}
	return p.key
}

// named lists the tables that LOCK TABLE has named.
func (p *Pending) named() []catalog.TableID {
	if p == nil {
		return nil
	}
	return p.explicit
}

// Name says that LOCK TABLE has named a table.
func (p *Pending) Name(table *catalog.Table) {
	if p.Holds(table) {
		p.explicit = append(p.explicit, table.ID)
	}
}

// Holds reports whether a table is locked, and its barrier raised.
func (p *Pending) Holds(table *catalog.Table) bool {
	return p != nil && slices.Contains(p.locked, table.ID)
}

// record is part of an edit of the catalog. It makes or changes the transaction's entry.
func (e *Committer) record(t *Work, c *catalog.Catalog, change func(*catalog.Pending)) error {
	if t.Pending == nil {
		ctx, stop := context.WithCancel(context.Background())
		t.Pending = &Pending{key: rand.Uint64() | 1, stopRenewing: stop}
		go e.renew(ctx, t.Pending.key)
	}
	return updatePending(c, t.Pending.key, t.Pending.recorded, e.Schema.Now(), change)
}

func updatePending(c *catalog.Catalog, key uint64, mustExist bool, now int64, change func(*catalog.Pending)) error {
	var entry catalog.Pending
	if stored := c.Pending[key]; stored != nil {
		entry = *stored
	} else if mustExist {
		return errLapsed
	}
	change(&entry)
	entry.Until = now + PendingLease.Microseconds()
	c.SetPending(key, &entry)
	return nil
}

func (e *Committer) renew(ctx context.Context, key uint64) {
	for wait.Sleep(ctx, renewEvery) {
		// If this keeps failing, the entry lapses, and the transaction finds that out.
		_ = e.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			if entry := c.Pending[key]; entry != nil && entry.Through != 0 {
				return e.extendLease(ctx, c, key)
			}
			return updatePending(c, key, true, e.Schema.Now(), func(*catalog.Pending) {})
		})
	}
}

// forgetPending follows the removal of the transaction's entry, or its handing over.
func (w *Work) forgetPending() {
	if w.Pending != nil {
		w.Pending.stopRenewing()
		w.Pending = nil
	}
}

// Abandon removes the entry of a transaction that goes no further with it. It waits for the first attempt at that,
// for up to patience or settleWait, whichever is longer.
func (e *Committer) Abandon(t *Work, patience time.Duration) {
	p := t.Pending
	if p == nil {
		return
	}
	t.forgetPending()
	tried, noteTried := context.WithCancel(context.Background())
	go func() {
		defer noteTried()
		own := func() context.Context { return backend.Afresh(context.Background()) }
		// If all this fails, the entry lapses.
		if p.decided {
			_ = e.Settle(own(), p.key)
			return
		}
		if p.inDoubt {
			if _, err := e.outwaitLease(own(), p.key); err != nil {
				return
			}
		}
		for began := time.Now(); e.endPending(own(), p.key, false) != nil && time.Since(began) < PendingLease; time.Sleep(abandonRetry) {
			noteTried()
		}
	}()
	wait.Sleep(tried, max(patience, settleWait))
}
