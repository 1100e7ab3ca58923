package mix

import (
	"context"
	"fmt"
	"sync"
	"time"

	"shoal/internal/tools/torture/record"
)

const copiedRows = 2 * devices * sensors

// checkCopy judges a look at a table of CREATE TABLE AS, given what was known of that statement before the look.
func (h *history) checkCopy(where string, known record.Outcome, exists bool, rows int) {
	if exists && (rows != copiedRows || known == record.Refused) || !exists && known == record.Done {
		h.violate("copy", "%s: the table exists: %v, with %d of %d rows, after the outcome %d", where, exists, rows, copiedRows, known)
	}
}

// newCopies stores the fleet's join by CREATE TABLE AS. Each table is absent or whole, and joins the record as one more read.
func newCopies(r *run) *work {
	var made ledger
	var dropping sync.Map
	look := func(ctx context.Context, n *node, id int64) (result, error) {
		stored, _ := made.outcomes.Load(id)
		known, _ := stored.(record.Outcome)
		res, err := r.sql(ctx, "copy read", n, "SELECT * FROM @copy%d", id)
		if _, dropped := dropping.Load(id); !dropped && (err == nil || code(err) == "42P01") {
			r.checkCopy(fmt.Sprintf("copy %d on %s", id, r.place(n)), known, err == nil, len(res.rows))
		}
		return res, err
	}
	create := func(ctx context.Context, w *writer) {
		var known record.Outcome
		id, n := made.next.Add(1), w.any()
		rd := &read{kind: "copy", node: n.ID, hi: devices, due: never, sent: r.now()}
		sql := fmt.Sprintf("CREATE TABLE @copy%d AS "+joinSQL, id, fmt.Sprintf("plant BETWEEN '%sp0' AND '%[1]sp%d'", r.fleet, plants-1))
		if end := []string{"", "", "COMMIT", "ROLLBACK"}[w.rng.IntN(4)]; end != "" {
			known = r.transaction(ctx, "copy", n, end, sql)
		} else {
			known = outcomeOf(r.sql(ctx, "copy", n, "%s", sql))
		}
		rd.replied = r.now()
		made.outcomes.Store(id, known)
		if res, err := look(ctx, w.any(), id); err == nil && known == record.Done {
			r.fold(r.fleet, rd, res.rows, true)
			r.mu.Lock()
			r.reads = append(r.reads, rd)
			r.mu.Unlock()
			if id%8 != 0 {
				dropping.Store(id, true)
				_, _ = r.sql(ctx, long+"copy drop", w.any(), "DROP TABLE @copy%d", id)
			}
		}
	}
	return &work{needs: []string{"copy", "copy read"},
		clients: []client{{1, 600 * time.Millisecond, create}, {2, 30 * time.Millisecond, func(ctx context.Context, w *writer) { _, _ = look(ctx, w.any(), made.next.Load()) }}},
		audit: func(ctx context.Context, n *node) error {
			for id := range made.next.Load() {
				if _, err := look(ctx, n, id+1); faulty(err) {
					return err
				}
			}
			return nil
		}}
}
