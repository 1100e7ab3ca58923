package mix

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// newLocks inserts into a table while transactions that lock it move its rows to another, or its values to another column.
func newLocks(r *run) *work {
	var next atomic.Int64
	var inserts sync.Map
	const columns = "(" + keyColumns + ", id bigint, v bigint, PRIMARY KEY (plant, line, device, id))"
	const keep = "INSERT INTO @kept SELECT plant, line, device, id, v FROM "
	changes := [][]string{
		{"LOCK TABLE @inbox", keep + "@inbox", "TRUNCATE @inbox"},
		{"LOCK TABLE @inbox", keep + "@inbox", "DROP TABLE @inbox", "CREATE TABLE @inbox " + columns},
		{"ALTER TABLE @inbox RENAME TO @spare", "ALTER TABLE @other RENAME TO @inbox", "ALTER TABLE @spare RENAME TO @other"},
		{"LOCK TABLE @inbox", "ALTER TABLE @inbox ADD COLUMN w# bigint", "UPDATE @inbox SET w# = v", "ALTER TABLE @inbox DROP COLUMN v", "ALTER TABLE @inbox RENAME w# TO v"},
	}
	add := func(ctx context.Context, w *writer) {
		id := next.Add(1)
		res, err := r.sql(ctx, "locked insert", w.any(), "INSERT INTO @inbox (plant, line, device, id, v) VALUES (%s, %d, %[2]d)", r.fleet.at(w.rng.IntN(devices)), id)
		inserts.Store(id, insert{replied: r.now(), outcome: outcomeOf(res, err)})
	}
	change := func(ctx context.Context, w *writer) {
		kind, id := w.rng.IntN(len(changes)), next.Add(1)
		if r.session(ctx, "locking statement", w.any(), func(q session) (err error) {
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
	begin := func() func(context.Context, *node) error {
		asked := r.now()
		return func(ctx context.Context, n *node) error {
			res, err := r.sql(ctx, "locked read", n, "SELECT id, v FROM @inbox UNION ALL SELECT id, v FROM @other UNION ALL SELECT id, v FROM @kept")
			if err != nil {
				return err
			}
			stored, wrong := firstColumn(res.rows), map[string][]any{}
			for _, row := range res.rows {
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
				r.violate("locks", "node %d at %v: %.300s", n.ID, asked, fmt.Sprint(wrong))
			}
			if len(stored) != len(res.rows) && r.stopped.Load() && asked > r.stoppedAt() { // Before, a drop may follow its transaction's rows.
				return fmt.Errorf("%d rows are there twice", len(res.rows)-len(stored))
			}
			return nil
		}
	}
	audit := func(ctx context.Context, n *node) error { return begin()(ctx, n) }
	return &work{schema: []string{"CREATE TABLE IF NOT EXISTS @inbox " + columns, "CREATE TABLE IF NOT EXISTS @other " + columns, "CREATE TABLE IF NOT EXISTS @kept " + columns},
		clients: []client{{3, 120 * time.Millisecond, add}, {2, 900 * time.Millisecond, change}, {2, 300 * time.Millisecond, func(ctx context.Context, w *writer) { _ = audit(ctx, w.any()) }}},
		audit:   audit, backingUp: begin, needs: []string{"locked read", "locking change 0", "locking change 1", "locking change 2", "locking change 3"}}
}

// newPlants limits a user to one plant after another, and reads at once in a session that is open on any node.
func newPlants(r *run) *work {
	sessions, turn := map[*node]*slot{}, 0
	var done []int
	step := func(ctx context.Context, w *writer) {
		turn++
		plant, _, _ := r.fleet.key(w.rng.IntN(devices))
		n := w.any()
		if n.Paused.On() {
			return
		}
		if res, err := r.sql(ctx, "limit", n, "SELECT shoal.limit_to_plants('@guest', ARRAY['%s']) AS turn%d", plant, turn); outcomeOf(res, err) == record.Unknown {
			runner.Sleep(ctx, 15*time.Second) // It may still take effect.
			return
		} else if err != nil {
			return
		}
		done, n = append(done, turn), w.any()
		if sessions[n] == nil {
			sessions[n] = &slot{simple: n.ID%2 == 0}
		}
		u, _ := url.Parse(n.SQLURL) // openCluster has parsed it before.
		u.User = url.UserPassword(r.named("@guest"), "guest")
		if res, err := sessions[n].exec(ctx, u.String(), "SELECT plant FROM work_orders UNION SELECT plant FROM readings GROUP BY 1"); err == nil {
			if r.Count("limited read"); len(res.rows) != 1 || res.rows[0][0] != plant {
				r.violate("plants", "node %d at %v shows %v to a user of %s", n.ID, r.now(), res.rows, plant)
			}
		}
	}
	finish := func(ctx context.Context) error {
		return retry(ctx, func() error {
			res, err := r.sql(ctx, "setup", r.Nodes[0], "SELECT split_part(statement, ' AS turn', 2) FROM shoal.audit_log WHERE statement LIKE '%%limit_to_plants%% AS turn%%'")
			logged := firstColumn(res.rows)
			for _, turn := range done {
				if err == nil && !logged[int64(turn)] {
					r.violate("unlogged", "the audit log lacks the acknowledged limit %d", turn)
				}
			}
			return err
		})
	}
	return &work{prepare: func(ctx context.Context) error {
		_, err := r.sql(ctx, "setup", r.Nodes[0], "CREATE USER @guest PASSWORD 'guest'")
		return err
	}, clients: []client{{1, 200 * time.Millisecond, step}}, finish: finish, needs: []string{"limited read"}}
}
