// Package loads has the further loads of a mix. Each has tables of its own on the fleet's devices, and judges every
// answer as it comes. Its clients run side by side, so each load guards what they share.
package loads

import (
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// Names lists the names of all loads.
func Names() []string { return slices.Sorted(maps.Keys(Workloads)) }

// Workloads makes each load, by its name.
var Workloads = map[string]func(*traffic.Run) *traffic.Work{
	"bank": newBank, "upsert": newUpsert, "rekey": newRekey, "bulk": newBulk, "births": newBirths, "ddl": newDDL,
	"history": newArchive, "expiry": newExpiry, "rejects": newRejects, "hot": newHot, "backup": newBackup,
	"fixes": newFixes, "catalog": newCatalog, "access": newAccess, "pages": newPages, "hold": newHold, "doomed": newDoomed, "sparse": newSparse, "tickets": newTickets, "bench": newBench,
	"backlog": newBacklog, "scripts": newScripts, "clock": newClock, "serials": newSerials,
	"late": newLate, "frozen": newFrozen, "sealed": newSealed, "reorder": newReorder, "locks": newLocks, "plants": newPlants, "increments": newIncrements,
	"undo": newUndo, "rollups": newRollups, "renames": newRenames, "copies": newCopies, "instants": newInstants, "ingest": newIngest, "cancels": newCancels,
	"cursors": newCursors, "local": newLocal, "grants": newGrants, "unblocked": newUnblocked,
	"additions": newAdditions, "unheld": newUnheld, "relayed": newRelayed, "erase": newErase, "mqtt": newMQTT, "cold": newCold,
	"resends": newResends, "changes": newChanges, "rules": newRules, "moments": newMoments, "tree": newTree,
	"forupdate": newForUpdate, "advisory": newAdvisory, "checks": newChecks, "summaries": newSummaries, "byplant": newByPlant, "kafka": newKafka,
}

// newTree sends nothing. It makes a run inconclusive unless some server has fed another.
func newTree(*traffic.Run) *traffic.Work { return &traffic.Work{Needs: []string{traffic.FedByCopy}} }

// newHot piles queries on one device or line, and moves on every 15 s. That brings read replicas.
func newHot(r *traffic.Run) *traffic.Work {
	return &traffic.Work{Needs: []string{"event add_read_replica"}, Clients: []traffic.Client{{Copies: 3, Pause: 3 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
		turn := int(r.Now() / (15 * time.Second))
		if r.Ask(ctx, w.AnyNode(), history.Queries[1+2*(turn%2)], r.Rand(-2-turn).IntN(fleet.Devices), r.Now()) != nil {
			runner.Sleep(ctx, 20*time.Millisecond)
		}
	}}}}
}
