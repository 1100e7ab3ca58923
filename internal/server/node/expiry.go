package node

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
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
	// forgotten holds how far the led ranges have carried out their cutoffs.
	forgotten map[rangeTable]forgetting
	frozen    frozenHere
	// room is how many more bytes of rejected readings may be deleted in this sweep.
	room int64
	// pressed says that the disk is full or nearly so. It then waits for no turn.
	pressed bool
	// diverged says that a replica here keeps a lost history, whose retentions may be longer than the catalog's.
	diverged bool
}

// forgetting is a cutoff that has been carried out below a key.
type forgetting struct {
	cutoff int64
	below  keys.Key
}

// Deleting rejected readings first takes a few times their size, as each leaves its key behind, and several
// leaders may do so on one disk. So a sweep deletes at most one part in forgetShare of the free disk.
const forgetShare = 16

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
	span  keys.Span
	table catalog.TableID
}

func newExpirer(node topology.NodeID) *expirer {
	return &expirer{node: node, waiting: map[catalog.TableID]dueCutoff{}, reached: map[catalog.TableID]int64{}}
}

func (n *Node) expire(ctx context.Context, e *expirer, ranges []replica.RangeStatus) error {
	err := n.advanceFreed(ctx)
	current := n.meta.Catalog()
	e.noteDiverged(ranges)
	err = errors.Join(err, n.followFreezing(ctx, &e.frozen, current, ranges))
	kept, _ := n.keptSnapshots()
	e.room = math.MaxInt64
	if len(current.Retentions) > 0 {
		if usage, err := n.folder.fs.GetDiskUsage(n.folder.dir); err == nil {
			e.room = max(int64(usage.AvailBytes)-n.store.OwedBytes(), 0) / forgetShare
			e.pressed = int64(usage.AvailBytes) < diskMargin(usage) || n.config.reserve.Full()
		}
	}
	return errors.Join(err, e.expireBlocks(ctx, current, time.Now(), kept, n.expireUnneeded), e.forgetSensors(ctx, current, ranges, n.router.ForgetExpired))
}

// advanceFreed has the meta range's leader commit the freed cutoffs that are due.
func (n *Node) advanceFreed(ctx context.Context) error {
	if current := n.meta.Catalog(); len(current.Retentions) == 0 || !n.leads(topology.MetaRange) {
		return nil
	}
	snapshot, err := n.router.Snapshot(ctx)
	if err != nil || len(dueRetentions(snapshot.Catalog, snapshot.Now, snapshot.SafeNow)) == 0 {
		return err
	}
	return n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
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

// isFreedByCommand reports whether a freed cutoff is none that dueRetentions would have set.
func isFreedByCommand(r catalog.Retention) bool {
	return r.UndoUntil == 0 && storage.ExpiryPoint(r.Freed, r.Period) != r.Freed
}

func (e *expirer) noteDiverged(ranges []replica.RangeStatus) {
	e.diverged = slices.ContainsFunc(ranges, func(r replica.RangeStatus) bool { return slices.Contains(r.Diverged, e.node) })
}

// expireBlocks frees the disk up to each freed cutoff, once the snapshots that may lie below it
// have ended. A snapshot lasts for kept.
func (e *expirer) expireBlocks(ctx context.Context, current *catalog.Catalog, now time.Time, kept time.Duration, expire expireFunc) (err error) {
	if e.diverged {
		clear(e.waiting)
		return nil
	}
	retentions := current.Retentions
	maps.DeleteFunc(e.waiting, func(id catalog.TableID, _ dueCutoff) bool { _, exists := retentions[id]; return !exists })
	maps.DeleteFunc(e.reached, func(id catalog.TableID, _ int64) bool { _, exists := retentions[id]; return !exists })
	for id, r := range retentions {
		next, isWaiting := e.waiting[id]
		reached, hasReached := e.reached[id]
		newest := dueCutoff{e.frozen.deletable(current, id), now}
		if !e.pressed {
			newest.due = now.Add(stagger(r.Period, e.node))
		}
		switch {
		case !isWaiting && newest.cutoff != catalog.NoCutoff && (!hasReached || newest.cutoff > reached),
			// A shorter retention does not queue behind a step of the longer one.
			isWaiting && newest.cutoff > next.cutoff && newest.due.Before(next.due):
			e.waiting[id] = newest
		case isWaiting && now.After(next.due.Add(kept)):
			if failed := expire(ctx, id, next.cutoff); failed != nil {
				// The cutoff is chosen anew once the mending has ended.
				if err = errors.Join(err, failed); errors.Is(failed, errMendingAhead) {
					delete(e.waiting, id)
				}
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
	e.forgotten = map[rangeTable]forgetting{}
	for _, r := range ranges {
		data, ok := r.Data.(*storage.Range)
		if !ok || r.Leader != e.node {
			continue
		}
		for _, id := range data.Tables() {
			key, table := rangeTable{r.Range.ID, r.Range.Span, id}, current.TableByID(id)
			cutoff, expired := e.reached[id]
			if !expired || table == nil {
				continue
			}
			state, known := before[key]
			if !known || state.below == keys.Max && state.cutoff < cutoff {
				state = forgetting{cutoff, keys.Min}
			}
			err = errors.Join(err, e.forgetSome(ctx, data, table, &state, forget))
			e.forgotten[key] = state
		}
	}
	return err
}

// forgetSome goes on through a range, until its end or that of the sweep's room.
func (e *expirer) forgetSome(ctx context.Context, data *storage.Range, table *catalog.Table, state *forgetting, forget forgetFunc) (err error) {
	if state.below == keys.Max {
		return nil
	}
	for _, span := range data.SmallSpans() {
		if span.Start = max(span.Start, state.below); span.Empty() {
			continue
		}
		front, bytes := span, int64(0)
		if table.Kind != catalog.SeriesTable {
			if e.room < 0 {
				return nil
			}
			front, bytes, err = data.RowsWithin(table.ID, span, e.room)
		}
		if err == nil {
			err = forget(ctx, table, front, state.cutoff)
		}
		if e.room -= bytes; err != nil {
			return err
		}
		if state.below = front.End; front != span {
			return nil
		}
	}
	state.below = keys.Max
	return nil
}
