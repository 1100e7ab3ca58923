package node

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// expirer deletes what has expired. It acts only on freed cutoffs, which are committed and never
// fall, so an old copy of the catalog or a wrong clock cannot make it delete too much.
type expirer struct {
	node topology.NodeID
	// waiting holds the cutoff that each table is to reach next, and reached the last that it did.
	waiting map[catalog.TableID]dueCutoff
	reached map[catalog.TableID]int64
	// forgotten holds the cutoffs that the led ranges have carried out.
	forgotten map[rangeTable]int64
}

type (
	expireFunc func(ctx context.Context, table catalog.TableID, cutoff int64) error
	forgetFunc func(ctx context.Context, table *catalog.Table, span keys.Span, before int64) error
)

type dueCutoff struct {
	cutoff int64
	due    time.Time
}

type rangeTable struct {
	id    topology.RangeID
	table catalog.TableID
}

func newExpirer(node topology.NodeID) *expirer {
	return &expirer{node: node, waiting: map[catalog.TableID]dueCutoff{}, reached: map[catalog.TableID]int64{}}
}

func (n *Node) expire(ctx context.Context, e *expirer, ranges []replica.RangeStatus) error {
	err := n.advanceFreed(ctx)
	current := n.meta.Catalog()
	kept, _ := n.keptSnapshots()
	return errors.Join(err, e.expireBlocks(ctx, current, time.Now(), kept, n.store.Expire), e.forgetSensors(ctx, current, ranges, n.router.ForgetExpired))
}

// advanceFreed has the meta range's leader commit the freed cutoffs that are due.
func (n *Node) advanceFreed(ctx context.Context) error {
	if current := n.meta.Catalog(); len(current.Retentions) == 0 || !n.leads(topology.MetaRange) {
		return nil
	}
	snapshot, err := n.router.Snapshot(ctx)
	if err != nil || len(dueRetentions(snapshot.Catalog, snapshot.SafeNow)) == 0 {
		return err
	}
	return n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		for id, next := range dueRetentions(c, snapshot.SafeNow) {
			if next.Inherited {
				c.Adopt(c.TableByID(id), snapshot.SafeNow)
			} else {
				c.SetRetention(id, next)
			}
		}
		return nil
	})
}

// dueRetentions returns those that are inherited, and the next state of those whose freed cutoff
// can take a step.
func dueRetentions(c *catalog.Catalog, now int64) map[catalog.TableID]catalog.Retention {
	due := map[catalog.TableID]catalog.Retention{}
	for id, r := range c.Retentions {
		switch freeable := r.Freeable(now); {
		case r.Inherited:
			due[id] = r
		case freeable > r.Freed && storage.ExpiryPoint(freeable, r.Period) > r.Freed:
			r.Freed = storage.ExpiryPoint(freeable, r.Period)
			due[id] = r
		}
	}
	return due
}

// expireBlocks frees the disk up to each freed cutoff, once the snapshots that may lie below it
// have ended. A snapshot lasts for kept.
func (e *expirer) expireBlocks(ctx context.Context, current *catalog.Catalog, now time.Time, kept time.Duration, expire expireFunc) (err error) {
	retentions := current.Retentions
	maps.DeleteFunc(e.waiting, func(id catalog.TableID, _ dueCutoff) bool { _, exists := retentions[id]; return !exists })
	maps.DeleteFunc(e.reached, func(id catalog.TableID, _ int64) bool { _, exists := retentions[id]; return !exists })
	for id, r := range retentions {
		next, isWaiting := e.waiting[id]
		reached, hasReached := e.reached[id]
		newest := dueCutoff{r.Freed, now.Add(stagger(r.Period, e.node))}
		switch {
		case !isWaiting && r.Freed != catalog.NoCutoff && (!hasReached || r.Freed > reached),
			// A shorter retention does not queue behind a step of the longer one.
			isWaiting && newest.cutoff > next.cutoff && newest.due.Before(next.due):
			e.waiting[id] = newest
		case isWaiting && now.After(next.due.Add(kept)):
			if failed := expire(ctx, id, next.cutoff); failed != nil {
				err = errors.Join(err, failed)
				continue
			}
			e.reached[id] = next.cutoff
			delete(e.waiting, id)
		}
	}
	return err
}

// stagger returns a delay of the node's own, so that the replicas of a range, and the nodes of a
// machine, do not all rewrite their disks at the same moment.
func stagger(retention time.Duration, node topology.NodeID) time.Duration {
	_, share := math.Modf(float64(node) * math.Phi)
	return time.Duration(share * float64(min(storage.ExpiryStep(retention), 2*time.Minute)))
}

// forgetSensors has the led ranges free the sensors whose readings have all expired, and their
// expired rejected readings. A range that fails, or that this node comes to lead, has its turn at
// the next call.
func (e *expirer) forgetSensors(ctx context.Context, current *catalog.Catalog, ranges []replica.RangeStatus, forget forgetFunc) (err error) {
	before := e.forgotten
	e.forgotten = map[rangeTable]int64{}
	for _, r := range ranges {
		data, ok := r.Data.(*storage.Range)
		if !ok || r.Leader != e.node {
			continue
		}
		for _, id := range data.Tables() {
			key, table := rangeTable{r.Range.ID, id}, current.TableByID(id)
			cutoff, expired := e.reached[id]
			if !expired || table == nil {
				continue
			}
			var failed error
			if done, known := before[key]; !known || done < cutoff {
				for spans := data.SmallSpans(); len(spans) > 0 && failed == nil; spans = spans[1:] {
					failed = forget(ctx, table, spans[0], cutoff)
				}
			}
			err = errors.Join(err, failed)
			if failed == nil {
				e.forgotten[key] = cutoff
			}
		}
	}
	return err
}
