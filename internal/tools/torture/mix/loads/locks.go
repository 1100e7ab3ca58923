package loads

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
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

// newPlants limits a user to one plant after another, and reads at once in a session that is open on any node.
func newPlants(r *traffic.Run) *traffic.Work {
	sessions, turn := map[*traffic.Node]*traffic.Slot{}, 0
	var done []int
	step := func(ctx context.Context, w *traffic.Writer) {
		turn++
		plant, _, _ := r.Fleet.Key(w.Rand.IntN(fleet.Devices))
		n := w.AnyNode()
		if n.Paused.On() {
			return
		}
		if res, err := r.SQL(ctx, "limit", n, "SELECT shoal.limit_to_plants('@guest', ARRAY['%s']) AS turn%d", plant, turn); traffic.OutcomeOf(res, err) == record.Unknown {
			runner.Sleep(ctx, 15*time.Second) // It may still take effect.
			return
		} else if err != nil {
			return
		}
		done, n = append(done, turn), w.AnyNode()
		if sessions[n] == nil {
			sessions[n] = &traffic.Slot{Simple: n.ID%2 == 0}
		}
		u, _ := url.Parse(n.SQLURL) // The runner has parsed it before.
		u.User = url.UserPassword(r.Named("@guest"), "guest")
		if res, err := sessions[n].Exec(ctx, u.String(), "SELECT plant FROM work_orders UNION SELECT plant FROM readings GROUP BY 1"); err == nil {
			if r.Count("limited read"); len(res.Rows) != 1 || res.Rows[0][0] != plant {
				r.Violate("plants", "node %d at %v shows %v to a user of %s", n.ID, r.Now(), res.Rows, plant)
			}
		}
	}
	finish := func(ctx context.Context) error {
		return traffic.Retry(ctx, func() error {
			res, err := r.SQL(ctx, "setup", r.Nodes[0], "SELECT split_part(statement, ' AS turn', 2) FROM shoal.audit_log WHERE statement LIKE '%%limit_to_plants%% AS turn%%'")
			logged := firstColumn(res.Rows)
			for _, turn := range done {
				if err == nil && !logged[int64(turn)] {
					r.Violate("unlogged", "the audit log lacks the acknowledged limit %d", turn)
				}
			}
			return err
		})
	}
	return &traffic.Work{Prepare: func(ctx context.Context) error {
		_, err := r.SQL(ctx, "setup", r.Nodes[0], "CREATE USER @guest PASSWORD 'guest'")
		return err
	}, Clients: []traffic.Client{{Copies: 1, Pause: 200 * time.Millisecond, Step: step}}, Finish: finish, Needs: []string{"limited read"}}
}
