package loads

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const snapshotLife = 30 * time.Second

// newHold keeps snapshots for up to 50 s. Each table must go on giving the answer that it gave first.
func newHold(r *traffic.Run) *traffic.Work {
	last, _, _ := r.Fleet.Key(fleet.Devices - 1)
	first, _, _ := r.Fleet.Key(0)
	hold := func(ctx context.Context, w *traffic.Writer) {
		asks := []string{fmt.Sprintf(history.JoinSQL, fmt.Sprintf("plant BETWEEN '%s' AND '%s'", first, last)) + " ORDER BY 1, 2, 3, 4, 8"}
		for name, sql := range map[string]string{
			"fixes": "SELECT device, sensor, count(*), sum(value), max(ts) FROM @fix GROUP BY plant, line, device, sensor UNION ALL SELECT device, sensor, count(*), sum(value::float8), max(ts) FROM text_@fix GROUP BY plant, line, device, sensor ORDER BY 1, 2",
			"pages": "SELECT device, count(*), sum(n * id) FROM @pages GROUP BY plant, line, device ORDER BY 1",
			"bank":  "SELECT device, balance, (SELECT count(*) FROM @receipts) FROM @accounts ORDER BY 1", "rekey": "SELECT id, device FROM @tools ORDER BY 1",
			"rejects": "SELECT reason, count(*) FROM rejected_@late GROUP BY 1 ORDER BY 1", "expiry": fmt.Sprintf(spanSQL, "expiring", "true") + " ORDER BY 1",
			"births": "SELECT count(*), sum(value) FROM @born", "history": fmt.Sprintf(spanSQL, "history", "true") + " ORDER BY 1"} {
			if r.Works[name] != nil {
				asks = append(asks, sql)
			}
		}
		slices.Sort(asks)
		hold(ctx, r, w, time.Duration(5+w.Rand.IntN(45))*time.Second, asks, func() {})
	}
	return &traffic.Work{Clients: []traffic.Client{{Copies: 3, Pause: 100 * time.Millisecond, Step: hold}}, Needs: []string{"held answers"}}
}

// hold repeats queries in one REPEATABLE READ transaction. It calls meanwhile once each has been answered.
func hold(ctx context.Context, r *traffic.Run, w *traffic.Writer, length time.Duration, asks []string, meanwhile func()) {
	n, began := w.AnyNode(), r.Now()
	_ = r.Session(traffic.Patient(ctx), history.Long+"hold", n, func(q traffic.Session) error { // Errors are counted.
		var once sync.Once
		answers := map[string][][]string{}
		_, err := q("BEGIN ISOLATION LEVEL REPEATABLE READ")
		if err == nil {
			_, err = q("SAVEPOINT s")
		}
		for i := 0; err == nil && r.Now() < began+length && !r.Stopped.Load(); i++ {
			sql := asks[i%len(asks)]
			res, failure := q("%s", sql)
			if old, ok := answers[sql]; failure == nil && ok {
				r.Count("held answers")
				checkHeld(&r.History, fmt.Sprintf("node %d [%v, %v]: %s", n.ID, began, r.Now(), sql), old, res.Rows)
			}
			if failure == nil {
				if answers[sql] = res.Rows; len(answers) == len(asks) {
					once.Do(meanwhile)
				}
			} else if history.Code(failure) == "72000" {
				if r.Now()-began < snapshotLife {
					r.Violate("snapshot", "node %d: one from %v was gone at %v: %v", n.ID, began, r.Now(), failure)
				}
				return failure
			} else if !slices.Contains(history.Refusals, history.Code(failure)) { // The transaction may have gone with its connection.
				return failure
			} else {
				_, err = q("ROLLBACK TO s")
			}
			runner.Sleep(ctx, time.Duration(w.Rand.IntN(900))*time.Millisecond)
		}
		return err
	})
}

// newDoomed holds a snapshot of a table for up to 150 s, while all its readings or rows are removed and their disk is freed.
func newDoomed(r *traffic.Run) *traffic.Work {
	doom := func(ctx context.Context, w *traffic.Writer) {
		name, rows := fmt.Sprint("doomed", r.Now().Microseconds()), w.Rand.IntN(4) == 0
		do := func(what, format string) bool {
			_, err := r.SQL(traffic.Patient(ctx), what, w.AnyNode(), "%s", strings.ReplaceAll(format, "#", "@"+name))
			return err == nil
		}
		ends := []string{"TRUNCATE #", "DROP TABLE #", "DELETE FROM #", "ALTER TABLE # SET (retention = '1 s'); SELECT shoal.free_expired('#')"}
		kind, count := "", 1500
		if rows {
			kind, count, ends = "WITH (append_only = false)", 100, ends[:3]
		}
		if do("doom", "CREATE TABLE # ("+fleet.KeyColumns+", sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts)) "+kind) &&
			do(history.Long+"doom", fmt.Sprintf("INSERT INTO # SELECT k.*, 'v', now() - g * interval '1 minute', g FROM (%s) k, generate_series(1, %d) g", spreadRows(r.Fleet, ""), count)) {
			end := ends[w.Rand.IntN(len(ends))]
			hold(ctx, r, w, time.Duration(20+w.Rand.IntN(130))*time.Second, []string{
				fmt.Sprintf(spanSQL, name, "true") + " ORDER BY 1 /* " + end + " */",
				"SELECT device, count(*), sum(value) FROM @" + name + " WHERE value < 8 GROUP BY plant, line, device ORDER BY 1 /* " + end + " */"}, func() {
				r.BackingUp.RLock()
				defer r.BackingUp.RUnlock()
				for sql := range strings.SplitSeq(end, "; ") {
					if !do(history.Long+"doom", sql) {
						return
					}
				}
				r.Count("doomed while held")
			})
		}
		r.BackingUp.RLock()
		defer r.BackingUp.RUnlock()
		do("doom", "DROP TABLE IF EXISTS #")
	}
	return &traffic.Work{Clients: []traffic.Client{{Copies: 8, Pause: time.Second, Step: doom}}, Needs: []string{"held answers", "doomed while held"}}
}

func checkHeld(h *history.History, who string, first, now [][]string) {
	for i := range max(len(first), len(now)) {
		if i >= min(len(first), len(now)) || !slices.Equal(first[i], now[i]) {
			h.Violate("snapshot", "%s: had %d rows and has %d; from row %d: %.200s became %.200s", who, len(first), len(now), i, fmt.Sprint(first[i:]), fmt.Sprint(now[i:]))
			return
		}
	}
}
