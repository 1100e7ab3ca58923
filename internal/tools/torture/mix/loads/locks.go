package loads

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

// newLocks inserts into a table while transactions that lock it move its rows to another, or its values to another column.
func newLocks(r *traffic.Run) *traffic.Work {
	var next atomic.Int64
	var inserts sync.Map
	const columns = "(" + fleet.KeyColumns + ", id bigint, v bigint, PRIMARY KEY (plant, line, device, id))"
	const keep = "INSERT INTO @kept SELECT plant, line, device, id, v FROM "
	changes := [][]string{
		{"LOCK TABLE @inbox", keep + "@inbox", "TRUNCATE @inbox"},
		{"LOCK TABLE @inbox", keep + "@inbox", "DROP TABLE @inbox", "CREATE TABLE @inbox " + columns},
		{"ALTER TABLE @inbox RENAME TO @spare", "ALTER TABLE @other RENAME TO @inbox", "ALTER TABLE @spare RENAME TO @other"},
		{"LOCK TABLE @inbox", "ALTER TABLE @inbox ADD COLUMN w# bigint", "UPDATE @inbox SET w# = v", "ALTER TABLE @inbox DROP COLUMN v", "ALTER TABLE @inbox RENAME w# TO v"},
	}
	add := func(ctx context.Context, w *traffic.Writer) {
		id := next.Add(1)
		res, err := r.SQL(ctx, "locked insert", w.AnyNode(), "INSERT INTO @inbox (plant, line, device, id, v) VALUES (%s, %d, %[2]d)", r.Fleet.At(w.Rand.IntN(fleet.Devices)), id)
		inserts.Store(id, insert{replied: r.Now(), outcome: traffic.OutcomeOf(res, err)})
	}
	change := func(ctx context.Context, w *traffic.Writer) {
		kind, id := w.Rand.IntN(len(changes)), next.Add(1)
		if r.Session(ctx, "locking statement", w.AnyNode(), func(q traffic.Session) (err error) {
			for _, sql := range append(append([]string{"BEGIN"}, changes[kind]...), "COMMIT") {
				if _, err = q("%s", strings.ReplaceAll(sql, "#", fmt.Sprint(id))); err != nil {
					break
				}
			}
			return err
		}) == nil {
			r.Count(fmt.Sprint("locking change ", kind))
		}
	}
	begin := func() func(context.Context, *traffic.Node) error {
		asked := r.Now()
		return func(ctx context.Context, n *traffic.Node) error {
			res, err := r.SQL(ctx, "locked read", n, "SELECT id, v FROM @inbox UNION ALL SELECT id, v FROM @other UNION ALL SELECT id, v FROM @kept")
			if err != nil {
				return err
			}
			stored, wrong := firstColumn(res.Rows), map[string][]any{}
			for _, row := range res.Rows {
				if row[0] != row[1] {
					wrong["changed"] = append(wrong["changed"], row)
				}
			}
			inserts.Range(func(id, value any) bool {
				if i, there := value.(insert), stored[id.(int64)]; there && i.outcome == record.Refused {
					wrong["refused"] = append(wrong["refused"], id)
				} else if !there && i.outcome == record.Done && i.replied < asked {
					wrong["missing"] = append(wrong["missing"], id)
				}
				return true
			})
			if len(wrong) > 0 {
				r.Violate("locks", "node %d at %v: %.300s", n.ID, asked, fmt.Sprint(wrong))
			}
			if len(stored) != len(res.Rows) && r.Stopped.Load() && asked > r.StoppedAt() { // Before, a drop may follow its transaction's rows.
				return fmt.Errorf("%d rows are there twice", len(res.Rows)-len(stored))
			}
			return nil
		}
	}
	audit := func(ctx context.Context, n *traffic.Node) error { return begin()(ctx, n) }
	return &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @inbox " + columns, "CREATE TABLE IF NOT EXISTS @other " + columns, "CREATE TABLE IF NOT EXISTS @kept " + columns},
		Clients: []traffic.Client{{Copies: 3, Pause: 120 * time.Millisecond, Step: add}, {Copies: 2, Pause: 900 * time.Millisecond, Step: change}, {Copies: 2, Pause: 300 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = audit(ctx, w.AnyNode()) }}},
		Audit:   audit, BackingUp: begin, Needs: []string{"locked read", "locking change 0", "locking change 1", "locking change 2", "locking change 3"}}
}
