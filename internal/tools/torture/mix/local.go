package mix

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/torture/runner"
)

const localJoinSQL = `EXPLAIN ANALYZE SELECT r.sensor, w.id, count(*), sum(p.n) FROM readings r JOIN work_orders w USING (plant, line, device)
	JOIN @parts p USING (plant, line, device) WHERE %s AND p.id = w.id GROUP BY r.sensor, w.id`

// newLocal gives one device most of the rows and much of the load, which tempts a cut inside it.
// No range may start inside a device, and joins on the device key must run at the replicas.
func newLocal(r *run) *work {
	cuts := func(ctx context.Context, n *node) error {
		res, err := r.sql(ctx, "cuts", n, "SELECT start_key FROM shoal.ranges")
		if err == nil {
			r.checkCuts(r.fleet, r.place(n), res.rows)
		}
		return err
	}
	join := func(ctx context.Context, w *writer) {
		n, d := w.any(), []int{giant, giant, w.rng.IntN(devices)}[w.rng.IntN(3)]
		filter, oneDevice := r.fleet.where(d), w.rng.IntN(4) > 0
		if !oneDevice {
			filter, _, _ = strings.Cut(filter, " AND device")
		}
		if res, err := r.sql(ctx, "local join", n, localJoinSQL, filter); err == nil {
			r.checkLocal(r.place(n)+", "+filter, slices.Concat(res.rows...), oneDevice)
		}
	}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @parts (" + keyColumns + ", id bigint, n bigint, PRIMARY KEY (plant, line, device, id))",
			fmt.Sprintf("INSERT INTO @parts SELECT %s, g, g FROM generate_series(1, 20000) g ON CONFLICT DO NOTHING", r.fleet.at(giant))},
		clients: []client{{2, 10 * time.Millisecond, join}, {1, 500 * time.Millisecond, func(ctx context.Context, w *writer) { _ = cuts(ctx, w.any()) }}},
		audit:   cuts, needs: []string{"local join", "cuts", "event split"},
	}
}

// checkCuts wants no start of a range to go on beyond a device's name, unless that spells another device.
func (h *history) checkCuts(f fleet, where string, starts [][]string) {
	odd := map[string]bool{}
	for i := range oddDevices {
		_, _, device := f.odd(i)
		odd[device] = true
	}
	for _, row := range starts {
		if path := (runner.Range{Start: row[0]}).Path(); len(path) == 4 && strings.Contains(path[3], "/") && !odd[path[3]] {
			h.violate("cut", "%s: a range starts inside a device, at %q", where, row[0])
		}
	}
}

// checkLocal wants every join of a plan below the line from which the replicas run it, and one device's at one range.
func (h *history) checkLocal(where string, plan []string, oneDevice bool) {
	first := func(words string) int {
		return slices.IndexFunc(plan, func(line string) bool { return strings.Contains(line, words) })
	}
	if remote := first("Gather"); remote < 0 || first("Join") <= remote || oneDevice && first("Asked: 1 range on ") < 0 {
		h.violate("scattered", "%s: the join was not local: %q", where, plan)
	}
}
