package mix

import (
	"context"
	"fmt"
	"time"
)

// Each of these leaves its transaction with changes or a lock.
var openStatements = []string{"UPDATE @open SET n = n + 1", "DELETE FROM @open", "TRUNCATE @open", "LOCK TABLE @open", "DROP TABLE @open",
	"ALTER TABLE @open RENAME TO @opened", "ALTER TABLE @open DROP COLUMN n"}

// blockedAfter is less than the time for which a writer waits for a lock.
const blockedAfter = time.Second

// A passerby is a query of a table while another session's transaction is open on it.
type passerby struct {
	what          string
	sent, replied instant
	rows          [][]string
	err           error
}

// newUnblocked leaves a transaction open until a query of its table has had a reply, and then rolls it back.
func newUnblocked(r *run) *work {
	var seen []passerby
	step := func(ctx context.Context, w *writer) {
		sql, reader := openStatements[w.rng.IntN(len(openStatements))], w.any()
		_ = r.session(ctx, "left open", w.any(), func(q session) error { // Errors are counted.
			_, err := q("BEGIN")
			if err == nil {
				_, err = q("%s", sql)
			}
			if err == nil {
				sent := r.now()
				res, failure := r.sql(ctx, "passerby", reader, "SELECT count(*), sum(n) FROM @open")
				seen = append(seen, passerby{fmt.Sprintf("on node %d beside %s", reader.ID, sql), sent, r.now(), res.rows, failure})
			}
			return err
		})
	}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @open (" + keyColumns + ", n bigint, PRIMARY KEY (plant, line, device))",
			"INSERT INTO @open " + r.fleet.spread(", 1") + " ON CONFLICT DO NOTHING"},
		clients: []client{{1, 200 * time.Millisecond, step}}, needs: []string{"passerby"},
		finish: func(context.Context) error { r.checkPassersby(seen); return nil },
	}
}

func (h *history) checkPassersby(seen []passerby) {
	for _, p := range seen {
		if p.err == nil && (len(p.rows) != 1 || number(p.rows[0][0]) != spread || number(p.rows[0][1]) != spread) {
			h.violate("ghost", "a query %s at %v saw %v", p.what, p.sent, p.rows)
		} else if (p.err != nil || p.replied-p.sent > blockedAfter) && h.quiet(p.sent, p.replied) {
			h.violate("blocked", "a query %s at %v took %v with no fault: %v", p.what, p.sent, p.replied-p.sent, p.err)
		}
	}
}
