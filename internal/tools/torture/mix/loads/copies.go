package loads

import (
	"context"
	"fmt"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

const copiedRows = 2 * fleet.Devices * fleet.Sensors

// checkCopy judges a look at a table of CREATE TABLE AS, given what was known of that statement before the look.
func checkCopy(h *history.History, where string, known record.Outcome, exists bool, rows int) {
	if exists && (rows != copiedRows || known == record.Refused) || !exists && known == record.Done {
		h.Violate("copy", "%s: the table exists: %v, with %d of %d rows, after the outcome %d", where, exists, rows, copiedRows, known)
	}
}

// newCopies stores the fleet's join by CREATE TABLE AS. Each table is absent or whole, and joins the record as one more read.
func newCopies(r *traffic.Run) *traffic.Work {
	var made ledger
	var dropping sync.Map
	look := func(ctx context.Context, n *traffic.Node, id int64) (traffic.Result, error) {
		stored, _ := made.outcomes.Load(id)
		known, _ := stored.(record.Outcome)
		res, err := r.SQL(ctx, "copy read", n, "SELECT * FROM @copy%d", id)
		if _, dropped := dropping.Load(id); !dropped && (err == nil || history.Code(err) == "42P01") {
			checkCopy(&r.History, fmt.Sprintf("copy %d on %s", id, r.Place(n)), known, err == nil, len(res.Rows))
		}
		return res, err
	}
	create := func(ctx context.Context, w *traffic.Writer) {
		var known record.Outcome
		id, n := made.next.Add(1), w.AnyNode()
		rd := &history.Read{Kind: "copy", Node: n.ID, Hi: fleet.Devices, Due: history.Never, Sent: r.Now()}
		sql := fmt.Sprintf("CREATE TABLE @copy%d AS "+history.JoinSQL, id, fmt.Sprintf("plant BETWEEN '%sp0' AND '%[1]sp%d'", r.Fleet, fleet.Plants-1))
		if end := []string{"", "", "COMMIT", "ROLLBACK"}[w.Rand.IntN(4)]; end != "" {
			known = r.Transaction(ctx, "copy", n, end, sql)
		} else {
			known = traffic.OutcomeOf(r.SQL(ctx, "copy", n, "%s", sql))
		}
		rd.Replied = r.Now()
		made.outcomes.Store(id, known)
		if res, err := look(ctx, w.AnyNode(), id); err == nil && known == record.Done {
			r.Fold(r.Fleet, rd, res.Rows, true)
			r.Mutex.Lock()
			r.Reads = append(r.Reads, rd)
			r.Mutex.Unlock()
			if id%8 != 0 {
				dropping.Store(id, true)
				_, _ = r.SQL(ctx, history.Long+"copy drop", w.AnyNode(), "DROP TABLE @copy%d", id)
			}
		}
	}
	return &traffic.Work{Needs: []string{"copy", "copy read"},
		Clients: []traffic.Client{{Copies: 1, Pause: 600 * time.Millisecond, Step: create}, {Copies: 2, Pause: 30 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _, _ = look(ctx, w.AnyNode(), made.next.Load()) }}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			for id := range made.next.Load() {
				if _, err := look(ctx, n, id+1); traffic.Faulty(err) {
					return err
				}
			}
			return nil
		}}
}
