package retention

import (
	"context"
	"time"

	"shoal/internal/storage"
	"shoal/internal/values/catalog"
)

// advanceFreed has the meta range's leader commit the freed cutoffs that are due.
func (e *Expirer) advanceFreed(ctx context.Context) error {
	if current := e.Meta.Catalog(); len(current.Retentions) == 0 || !e.IsElected() {
		return nil
	}
	snapshot, err := e.Router.Snapshot(ctx)
	if err != nil || len(dueRetentions(snapshot.Catalog, snapshot.Now, snapshot.SafeNow)) == 0 {
		return err
	}
	return e.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		for id, next := range dueRetentions(c, snapshot.Now, snapshot.SafeNow) {
			if next.Inherited {
				c.Adopt(c.TableByID(id), snapshot.SafeNow)
			} else {
				c.SetRetention(id, next)
			}
		}
		return nil
	})
}

// leastLeap is the shortest gap in the sweeps that pauses freeing. After a restart, nothing tells a jump of the clocks from an outage.
const leastLeap = 10 * time.Minute

// dueRetentions returns those that are inherited, and the next state of those whose freed cutoff
// can take a step or must pause. It frees by the safe time.
func dueRetentions(c *catalog.Catalog, now, safe int64) map[catalog.TableID]catalog.Retention {
	due := map[catalog.TableID]catalog.Retention{}
	for id, r := range c.Retentions {
		switch freeable, leap := r.Freeable(safe), r.Unswept(safe)-storage.ExpiryStep(r.KeptPeriod(safe)); {
		case r.Inherited:
			due[id] = r
		case leap > leastLeap:
			due[id] = r.PausedAfter(leap, safe)
		case r.UndoUntil > now+(catalog.UndoPeriod+leastLeap).Microseconds():
			// The clocks have been put back.
			r.UndoUntil, r.PausedAt = now+catalog.UndoPeriod.Microseconds(), 0
			due[id] = r
		case freeable > r.Freed && storage.ExpiryPoint(freeable, r.Period) > r.Freed:
			r.Freed, r.PausedAt = storage.ExpiryPoint(freeable, r.Period), 0
			due[id] = r
		}
	}
	return due
}

// IsFreedByCommand reports whether a freed cutoff is none that dueRetentions would have set.
func IsFreedByCommand(r catalog.Retention) bool {
	return r.UndoUntil == 0 && storage.ExpiryPoint(r.Freed, r.Period) != r.Freed
}
