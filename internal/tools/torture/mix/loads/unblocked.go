package loads

import (
	"context"
	"fmt"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

// Each of these leaves its transaction with changes or a lock.
var openStatements = []string{"UPDATE @open SET n = n + 1", "DELETE FROM @open", "TRUNCATE @open", "LOCK TABLE @open", "DROP TABLE @open",
	"ALTER TABLE @open RENAME TO @opened", "ALTER TABLE @open DROP COLUMN n"}

// blockedAfter is less than the time for which a writer waits for a lock.
const blockedAfter = time.Second

// A passerby is a query of a table while another session's transaction is open on it.
type passerby struct {
	what          string
	sent, replied history.Instant
	rows          [][]string
	err           error
}

// newUnblocked leaves a transaction open until a query of its table has had a reply, and then rolls it back.
func newUnblocked(r *traffic.Run) *traffic.Work {
	var seen []passerby
	step := func(ctx context.Context, w *traffic.Writer) {
		sql, reader := openStatements[w.Rand.IntN(len(openStatements))], w.AnyNode()
		_ = r.Session(ctx, "left open", w.AnyNode(), func(q traffic.Session) error { // Errors are counted.
			_, err := q("BEGIN")
			if err == nil {
				_, err = q("%s", sql)
			}
			if err == nil {
				sent := r.Now()
				res, failure := r.SQL(ctx, "passerby", reader, "SELECT count(*), sum(n) FROM @open")
				seen = append(seen, passerby{fmt.Sprintf("on node %d beside %s", reader.ID, sql), sent, r.Now(), res.Rows, failure})
			}
			return err
		})
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @open (" + fleet.KeyColumns + ", n bigint, PRIMARY KEY (plant, line, device))",
			"INSERT INTO @open " + spreadRows(r.Fleet, ", 1") + " ON CONFLICT DO NOTHING"},
		Clients: []traffic.Client{{Copies: 1, Pause: 200 * time.Millisecond, Step: step}}, Needs: []string{"passerby"},
		Finish: func(context.Context) error { checkPassersby(&r.History, seen); return nil },
	}
}

func checkPassersby(h *history.History, seen []passerby) {
	for _, p := range seen {
		if p.err == nil && (len(p.rows) != 1 || fleet.Number(p.rows[0][0]) != spread || fleet.Number(p.rows[0][1]) != spread) {
			h.Violate("ghost", "a query %s at %v saw %v", p.what, p.sent, p.rows)
		} else if (p.err != nil || p.replied-p.sent > blockedAfter) && h.Quiet(p.sent, p.replied) {
			h.Violate("blocked", "a query %s at %v took %v with no fault: %v", p.what, p.sent, p.replied-p.sent, p.err)
		}
	}
}
