package loads

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
)

// newChecks races transfers that only a CHECK keeps from overdrawing.
func newChecks(r *traffic.Run) *traffic.Work {
	const purses, each = 4, 10
	device := func(purse int) int { return purse * fleet.Devices / purses }
	schema := []string{"CREATE TABLE IF NOT EXISTS @purses (" + fleet.KeyColumns + ", coins int CHECK (coins >= 0), PRIMARY KEY (plant, line, device))"}
	for purse := range purses {
		schema = append(schema, fmt.Sprintf("INSERT INTO @purses VALUES (%s, %d) ON CONFLICT DO NOTHING", r.Fleet.At(device(purse)), each))
	}
	transfer := func(ctx context.Context, w *traffic.Writer) {
		add := func(coins int) string {
			return fmt.Sprintf("UPDATE @purses SET coins = coins + %d WHERE %s", coins, r.Fleet.Where(device(w.Rand.IntN(purses))))
		}
		coins := 1 + w.Rand.IntN(each)
		r.Transaction(ctx, "purse", w.AnyNode(), "COMMIT", add(-coins), add(coins))
	}
	audit := func(ctx context.Context, n *traffic.Node) error {
		res, err := r.SQL(ctx, "purses", n, "SELECT min(coins), sum(coins) FROM @purses")
		if err == nil && (fleet.Number(res.Rows[0][0]) < 0 || fleet.Number(res.Rows[0][1]) != purses*each) {
			r.Violate("check", "the least and the sum are %v on %s", res.Rows[0], r.Place(n))
		}
		return err
	}
	look := func(ctx context.Context, w *traffic.Writer) { _ = audit(ctx, w.AnyNode()) } // Errors are counted.
	return &traffic.Work{Schema: schema, Audit: audit, Restored: audit, Needs: []string{"purses", "purse " + pgerrcode.CheckViolation},
		Clients: []traffic.Client{{Copies: 4, Pause: 100 * time.Millisecond, Step: transfer}, {Copies: 1, Pause: 50 * time.Millisecond, Step: look}}}
}
