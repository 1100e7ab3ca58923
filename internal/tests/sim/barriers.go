package sim

import (
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
)

// lockHolder is the key of the transaction that locks the list table.
const lockHolder = 1

func lists() *catalog.Table { return &catalog.Table{ID: listTable, Name: "lists"} }

// barredTables stands for tables of both kinds, so that a barrier reaches every range.
func barredTables() []*catalog.Table {
	return []*catalog.Table{lists(), {ID: listTable + 100, Kind: catalog.GlobalTable}}
}

// barrier models a Barrier. Each device of the range has a copy, which follows it through splits and merges.
func (r *storedRange) barrier(c *command.Change) (result command.Result) {
	for _, device := range devicesIn(r.span) {
		held := &r.contents[device]
		held.barrier = max(held.barrier, c.Catalog)
		for _, stored := range held.rows {
			if chain := stored.decode(); slices.Contains(c.Tables, stored.table) && chain.Locked {
				result = command.Result{Status: command.Blocked, Blocker: chain.Request}
			}
		}
	}
	return result
}

// lockLists locks the list table, and raises its barrier. Whether or not it fails, the caller must unlock.
func (c *simulation) lockLists(s *server) error {
	err := c.editCatalog(s, func(next *catalog.Catalog) {
		next.Tables[lists().Name] = lists()
		next.SetPending(lockHolder, &catalog.Pending{Locked: []catalog.TableID{listTable}})
	})
	if err != nil {
		return err
	}
	return c.call(s, func(ctx context.Context, r *router.Router) error { return r.Barrier(ctx, barredTables()) })
}

func (c *simulation) unlockLists() {
	for c.editCatalog(c.anyServer(), func(next *catalog.Catalog) { next.EndPending(lockHolder, false, 0) }) != nil {
		c.clients.sleep(10 * time.Millisecond)
	}
}

// lockAtRandom is a TRUNCATE that is rolled back. No row may appear between its barrier and the end of its lock.
func (c *simulation) lockAtRandom() {
	defer c.unlockLists()
	if c.lockLists(c.anyServer()) != nil {
		return
	}
	first, err := c.readEverything(c.anyServer())
	c.clients.sleep(c.between(0, pick(c.world, 20*time.Millisecond, 300*time.Millisecond)))
	last, lastErr := c.readEverything(c.anyServer())
	if err != nil || lastErr != nil {
		return
	}
	c.report.Locked++
	for _, before := range first.found {
		changed := func(after observation) bool {
			return after.object == before.object && !slices.Equal(after.ids, before.ids)
		}
		if before.object.isRow && slices.ContainsFunc(last.found, changed) {
			c.failf("%v changed between %v and %v, behind a barrier", before.object, first, last)
		}
	}
	if c.chance(0.5) {
		_ = c.transactAsHolder(c.anyServer(), c.random.Perm(deviceCount)[:pick(c.world, 1, 2)], func(context.Context, *router.Router) error { return nil })
	}
}

// transactAsHolder is transact that passes the lock, after a step of the same request.
func (c *simulation) transactAsHolder(s *server, devices []int, step func(context.Context, *router.Router) error) error {
	return c.transactBy(s, devices, func(ctx context.Context, r *router.Router, mutations []backend.Mutation) error {
		if err := step(ctx, r); err != nil {
			return err
		}
		stamp, err := r.Save(ctx, mutations, backend.Author{Holder: lockHolder})
		if err == nil && r.AwaitVisible(ctx, stamp) != nil {
			return errLost
		}
		return err
	})
}
