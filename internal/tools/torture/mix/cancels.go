package mix

import (
	"context"
	"fmt"
	"sync"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

const (
	endless     = "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE (a + b) % 7 = 9"
	endsWithin  = 2 * time.Second
	hastyCopies = 3 // the devices of a hasty write
)

// A stop is one attempt to end a statement that would run for minutes.
type stop struct {
	how      string
	from, to instant
	ended    bool
}

// checkStops wants every statement to have ended, unless a fault may have kept the news from its node.
func (h *history) checkStops(stops []stop) {
	for _, s := range stops {
		if s.ended {
			h.Count("stopped by " + s.how)
		} else if h.quiet(s.from, s.from) {
			h.violate("unstopped", "a statement still ran at %v, after its %s at %v", s.to, s.how, s.from)
		}
	}
}

// stopOne starts an endless statement, tries to end it, and watches its node's pg_stat_activity. It reports whether it could tell.
func (w *writer) stopOne(ctx context.Context, how string, id int64) (_ stop, told bool) {
	n, s, mark := w.any(), &slot{simple: true}, fmt.Sprintf("/*%s*/", w.named(fmt.Sprint("@endless", id)))
	if _, err := s.exec(ctx, n.SQLURL, "SET statement_timeout = "+map[bool]string{true: "300", false: "8000"}[how == "timeout"]); err != nil {
		return stop{}, false
	}
	defer s.conn.Conn().Close()
	s.conn.Exec(context.WithoutCancel(ctx), mark+endless)
	runner.Sleep(ctx, 100*time.Millisecond)
	running := "FROM pg_stat_activity WHERE state = 'active' AND query LIKE '" + mark + "%'"
	res, err := w.sql(ctx, long+"activity", n, "SELECT pid %s", running)
	if err != nil || len(res.rows) == 0 {
		return stop{}, false
	}
	switch how {
	case "cancel request":
		limited, cancel := context.WithTimeout(ctx, sqlTimeout)
		defer cancel()
		err = s.conn.CancelRequest(limited)
	case "disconnection":
		err = s.conn.Conn().Close()
	case "pg_cancel_backend", "pg_terminate_backend":
		res, err = w.sql(ctx, long+"activity", w.any(), "SELECT %s(%s)", how, res.rows[0][0])
		if err == nil && res.rows[0][0] != "t" {
			return stop{}, false
		}
	}
	result := stop{how: how, from: w.now()}
	for err == nil && !result.ended && result.to < result.from+endsWithin && runner.Sleep(ctx, 100*time.Millisecond) {
		result.to = w.now()
		res, err = w.sql(ctx, long+"activity", n, "SELECT pid %s", running)
		result.ended = len(res.rows) == 0
	}
	return result, err == nil && ctx.Err() == nil
}

// hasty writes rows or readings across ranges under a timeout that may strike at any step. 57014 means that nothing was saved.
func (w *writer) hasty(ctx context.Context, s *slot, n *node, id int64) record.Outcome {
	table, rest := "@hasty", fmt.Sprint(id)
	if id%2 == 0 {
		table, rest = "@hastyreadings", fmt.Sprintf("'s%d', now(), %[1]d", id)
	}
	sql := "INSERT INTO " + table + " VALUES "
	for i := range hastyCopies {
		sql += fmt.Sprintf("(%s, %s),", w.fleet.at(i*perPlant+w.rng.IntN(perPlant)), rest)
	}
	if _, err := s.exec(ctx, n.SQLURL, fmt.Sprint("SET statement_timeout = ", 1+w.rng.IntN(1<<w.rng.IntN(9)))); err != nil {
		return record.Refused
	}
	pauses := n.Paused.Mark()
	res, err := s.exec(ctx, n.SQLURL, w.named(sql[:len(sql)-1]))
	if w.judgeReply("hasty write", n, pauses, res.asked, code(err), err); code(err) == "57014" {
		return record.Refused
	}
	return outcomeOf(res, err)
}

// newCancels ends long statements in every way, and cuts writes short.
func newCancels(r *run) *work {
	var writes ledger
	var stops []stop
	var sessions sync.Map
	ways := []string{"timeout", "cancel request", "disconnection", "pg_cancel_backend", "pg_terminate_backend"}
	w := &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @hasty (" + keyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			"CREATE TABLE IF NOT EXISTS @hastyreadings (LIKE readings INCLUDING ALL)"},
		clients: []client{{1, time.Second, func(ctx context.Context, w *writer) {
			if s, told := w.stopOne(ctx, ways[len(stops)%len(ways)], writes.next.Add(1)); told {
				stops = append(stops, s)
			}
		}}, {2, 100 * time.Millisecond, func(ctx context.Context, w *writer) {
			n, id := w.any(), writes.next.Add(1)
			s, _ := sessions.LoadOrStore([2]int{w.home, n.ID}, &slot{simple: w.home == 0})
			writes.outcomes.Store(id, w.hasty(ctx, s.(*slot), n, id))
		}}},
		audit: func(ctx context.Context, n *node) error {
			res, err := r.sql(ctx, "hasty read", n, "SELECT id, count(*) FROM @hasty GROUP BY 1 UNION ALL SELECT value::bigint, count(*) FROM @hastyreadings GROUP BY 1")
			if err == nil {
				r.checkHasty(&writes, res.rows)
			}
			return err
		},
		finish: func(context.Context) error { r.checkStops(stops); return nil },
		needs:  []string{"hasty write"},
	}
	for _, how := range ways {
		w.needs = append(w.needs, "stopped by "+how)
	}
	return w
}

// checkHasty takes each write's id and number of rows. Only readings with an unknown outcome may be there in part.
func (h *history) checkHasty(writes *ledger, rows [][]string) {
	writes.check(h, "hasty write", firstColumn(rows))
	for _, row := range rows {
		id := int64(number(row[0]))
		if known, _ := writes.outcomes.Load(id); number(row[1]) != hastyCopies && (id%2 == 1 || known == record.Done) {
			h.violate("torn", "hasty write %d has %s of its %d rows", id, row[1], hastyCopies)
		}
	}
}
