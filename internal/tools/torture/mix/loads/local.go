package loads

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const localJoinSQL = `EXPLAIN ANALYZE SELECT r.sensor, w.id, count(*), sum(p.n) FROM readings r JOIN work_orders w USING (plant, line, device)
	JOIN @localparts p USING (plant, line, device) WHERE %s AND p.id = w.id GROUP BY r.sensor, w.id`

// newLocal gives one device most of the rows and much of the load, which tempts a cut inside it.
// No range may start inside a device, and joins on the device key must run at the replicas.
func newLocal(r *traffic.Run) *traffic.Work {
	cuts := func(ctx context.Context, n *traffic.Node) error {
		res, err := r.SQL(ctx, "cuts", n, "SELECT start_key FROM shoal.ranges")
		if err == nil {
			checkCuts(&r.History, r.Fleet, r.Place(n), res.Rows)
		}
		return err
	}
	join := func(ctx context.Context, w *traffic.Writer) {
		n, d := w.AnyNode(), []int{giant, giant, w.Rand.IntN(fleet.Devices)}[w.Rand.IntN(3)]
		filter, oneDevice := r.Fleet.Where(d), w.Rand.IntN(4) > 0
		if !oneDevice {
			filter, _, _ = strings.Cut(filter, " AND device")
		}
		if res, err := r.SQL(ctx, "local join", n, localJoinSQL, filter); err == nil {
			checkLocal(&r.History, r.Place(n)+", "+filter, slices.Concat(res.Rows...), oneDevice)
		}
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @localparts (" + fleet.KeyColumns + ", id bigint, n bigint, PRIMARY KEY (plant, line, device, id))",
			fmt.Sprintf("INSERT INTO @localparts SELECT %s, g, g FROM generate_series(1, 20000) g ON CONFLICT DO NOTHING", r.Fleet.At(giant))},
		Clients: []traffic.Client{{Copies: 2, Pause: 10 * time.Millisecond, Step: join}, {Copies: 1, Pause: 500 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = cuts(ctx, w.AnyNode()) }}},
		Audit:   cuts, Needs: []string{"local join", "cuts", "event split"},
	}
}

// checkCuts wants no start of a range to go on beyond a device's name, unless that spells another device.
func checkCuts(h *history.History, f fleet.Fleet, where string, starts [][]string) {
	odd := map[string]bool{}
	for i := range fleet.OddDevices {
		_, _, device := f.Odd(i)
		odd[device] = true
	}
	for _, row := range starts {
		if path := (runner.Range{Start: row[0]}).Path(); len(path) == 4 && strings.Contains(path[3], "/") && !odd[path[3]] {
			h.Violate("cut", "%s: a range starts inside a device, at %q", where, row[0])
		}
	}
}

// checkLocal wants every join of a plan below the line from which the replicas run it, and one device's at one range.
func checkLocal(h *history.History, where string, plan []string, oneDevice bool) {
	first := func(words string) int {
		return slices.IndexFunc(plan, func(line string) bool { return strings.Contains(line, words) })
	}
	if remote := first("Gather"); remote < 0 || first("Join") <= remote || oneDevice && first("Asked: 1 range on ") < 0 {
		h.Violate("scattered", "%s: the join was not local: %q", where, plan)
	}
}
