// Package retention frees what has expired.
//
// The meta range's leader commits each table's freed cutoff (cutoffs.go). Every node then deletes its own readings
// below it, and a range's leader the sensors that have no others (expirer.go). A reading that has a roll-up stays
// until the node's replicas have its frozen bucket, and while a recovery may need it (rollups.go, whole.go).
//
// An Expirer's state belongs to its job. Any goroutine may call Freed and Whole.
package retention

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/storage"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Config is what an Expirer works with.
type Config struct {
	Node    topology.NodeID
	Host    *replica.Host
	Store   *storage.Store
	Router  *router.Router
	Meta    *meta.Client
	Members func() []gossip.Member
	// IsElected reports whether the node leads the meta range.
	IsElected func() bool
	// Kept returns for how long the node keeps snapshots readable.
	Kept func() time.Duration
	// Disk returns the free bytes of the node's disk, and whether it is full or nearly so.
	Disk func() (free int64, pressed bool, _ error)
}

// Expirer deletes what has expired. It acts only on freed cutoffs, which are committed and never
// fall, so an old copy of the catalog or a wrong clock cannot make it delete too much.
type Expirer struct {
	Config
	// waiting holds the cutoff that each table is to reach next, and reached the last that it did.
	waiting map[catalog.TableID]dueCutoff
	reached map[catalog.TableID]int64
	// forgotten holds how far the led ranges have carried out their cutoffs.
	forgotten map[rangeTable]forgetting
	frozen    frozenHere
	whole     wholeParts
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

// NewExpirer returns one that needs LoadWhole before its job runs.
func NewExpirer(config Config) *Expirer {
	return &Expirer{Config: config, waiting: map[catalog.TableID]dueCutoff{}, reached: map[catalog.TableID]int64{}}
}

// Job runs on every node that has a replica.
func (e *Expirer) Job() upkeep.Job {
	return upkeep.Job{Round: upkeep.OverReplicas(e.Host, e.expire), Every: upkeep.Period, Failure: "freeing expired readings is put off"}
}

// Freed implements recovery.Rollups.
func (e *Expirer) Freed(table catalog.TableID) int64 { return e.Store.Expired(table) }

func (e *Expirer) expire(ctx context.Context, ranges []replica.RangeStatus) error {
	err := e.advanceFreed(ctx)
	current := e.Meta.Catalog()
	e.noteDiverged(ranges)
	err = errors.Join(err, e.followFreezing(ctx, current, ranges))
	kept := e.Kept()
	e.room = math.MaxInt64
	if len(current.Retentions) > 0 {
		if free, pressed, err := e.Disk(); err == nil {
			e.room, e.pressed = max(free-e.Store.OwedBytes(), 0)/forgetShare, pressed
		}
	}
	return errors.Join(err, e.expireBlocks(ctx, current, time.Now(), kept, e.expireUnneeded), e.forgetSensors(ctx, current, ranges, e.Router.ForgetExpired))
}

func (e *Expirer) noteDiverged(ranges []replica.RangeStatus) {
	e.diverged = slices.ContainsFunc(ranges, func(r replica.RangeStatus) bool { return slices.Contains(r.Diverged, e.Node) })
}

// expireBlocks frees the disk up to each freed cutoff, once the snapshots that may lie below it
// have ended. A snapshot lasts for kept.
func (e *Expirer) expireBlocks(ctx context.Context, current *catalog.Catalog, now time.Time, kept time.Duration, expire expireFunc) (err error) {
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
			newest.due = now.Add(stagger(r.Period, e.Node))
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
func (e *Expirer) forgetSensors(ctx context.Context, current *catalog.Catalog, ranges []replica.RangeStatus, forget forgetFunc) (err error) {
	before := e.forgotten
	e.forgotten = map[rangeTable]forgetting{}
	for _, r := range ranges {
		data, ok := r.Data.(*storage.Range)
		if !ok || r.Leader != e.Node {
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
func (e *Expirer) forgetSome(ctx context.Context, data *storage.Range, table *catalog.Table, state *forgetting, forget forgetFunc) (err error) {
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
