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
	from, to history.Instant
	ended    bool
}

// checkStops wants every statement to have ended, unless a fault may have kept the news from its node.
func checkStops(h *history.History, stops []stop) {
	for _, s := range stops {
		if s.ended {
			h.Count("stopped by " + s.how)
		} else if h.Quiet(s.from, s.from) {
			h.Violate("unstopped", "a statement still ran at %v, after its %s at %v", s.to, s.how, s.from)
		}
	}
}

// stopOne starts an endless statement, tries to end it, and watches its node's pg_stat_activity. It reports whether it could tell.
func stopOne(ctx context.Context, w *traffic.Writer, how string, id int64) (_ stop, told bool) {
	n, s, mark := w.AnyNode(), &traffic.Slot{Simple: true}, fmt.Sprintf("/*%s*/", w.Named(fmt.Sprint("@endless", id)))
	if _, err := s.Exec(ctx, n.SQLURL, "SET statement_timeout = "+map[bool]string{true: "300", false: "8000"}[how == "timeout"]); err != nil {
		return stop{}, false
	}
	defer s.Conn.Conn().Close()
	s.Conn.Exec(context.WithoutCancel(ctx), mark+endless)
	runner.Sleep(ctx, 100*time.Millisecond)
	running := "FROM pg_stat_activity WHERE state = 'active' AND query LIKE '" + mark + "%'"
	res, err := w.SQL(ctx, history.Long+"activity", n, "SELECT pid %s", running)
	if err != nil || len(res.Rows) == 0 {
		return stop{}, false
	}
	switch how {
	case "cancel request":
		limited, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
		defer cancel()
		err = s.Conn.CancelRequest(limited)
	case "disconnection":
		err = s.Conn.Conn().Close()
	case "pg_cancel_backend", "pg_terminate_backend":
		res, err = w.SQL(ctx, history.Long+"activity", w.AnyNode(), "SELECT %s(%s)", how, res.Rows[0][0])
		if err == nil && res.Rows[0][0] != "t" {
			return stop{}, false
		}
	}
	result := stop{how: how, from: w.Now()}
	for err == nil && !result.ended && result.to < result.from+endsWithin && runner.Sleep(ctx, 100*time.Millisecond) {
		result.to = w.Now()
		res, err = w.SQL(ctx, history.Long+"activity", n, "SELECT pid %s", running)
		result.ended = len(res.Rows) == 0
	}
	return result, err == nil && ctx.Err() == nil
}

// hasty writes rows or readings across ranges under a timeout that may strike at any step. 57014 means that nothing was saved.
func hasty(ctx context.Context, w *traffic.Writer, s *traffic.Slot, n *traffic.Node, id int64) record.Outcome {
	table, rest := "@hasty", fmt.Sprint(id)
	if id%2 == 0 {
		table, rest = "@hastyreadings", fmt.Sprintf("'s%d', now(), %[1]d", id)
	}
	sql := "INSERT INTO " + table + " VALUES "
	for i := range hastyCopies {
		sql += fmt.Sprintf("(%s, %s),", w.Fleet.At(i*fleet.PerPlant+w.Rand.IntN(fleet.PerPlant)), rest)
	}
	if _, err := s.Exec(ctx, n.SQLURL, fmt.Sprint("SET statement_timeout = ", 1+w.Rand.IntN(1<<w.Rand.IntN(9)))); err != nil {
		return record.Refused
	}
	pauses := n.Paused.Mark()
	res, err := s.Exec(ctx, n.SQLURL, w.Named(sql[:len(sql)-1]))
	if w.JudgeReply("hasty write", n, pauses, res.Asked, history.Code(err), err); history.Code(err) == "57014" {
		return record.Refused
	}
	return traffic.OutcomeOf(res, err)
}

// newCancels ends long statements in every way, and cuts writes short.
func newCancels(r *traffic.Run) *traffic.Work {
	var writes ledger
	var stops []stop
	var sessions sync.Map
	ways := []string{"timeout", "cancel request", "disconnection", "pg_cancel_backend", "pg_terminate_backend"}
	w := &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @hasty (" + fleet.KeyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			"CREATE TABLE IF NOT EXISTS @hastyreadings (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{{Copies: 1, Pause: time.Second, Step: func(ctx context.Context, w *traffic.Writer) {
			if s, told := stopOne(ctx, w, ways[len(stops)%len(ways)], writes.next.Add(1)); told {
				stops = append(stops, s)
			}
		}}, {Copies: 2, Pause: 100 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
			n, id := w.AnyNode(), writes.next.Add(1)
			s, _ := sessions.LoadOrStore([2]int{w.Home, n.ID}, &traffic.Slot{Simple: w.Home == 0})
			writes.outcomes.Store(id, hasty(ctx, w, s.(*traffic.Slot), n, id))
		}}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			res, err := r.SQL(ctx, "hasty read", n, "SELECT id, count(*) FROM @hasty GROUP BY 1 UNION ALL SELECT value::bigint, count(*) FROM @hastyreadings GROUP BY 1")
			if err == nil {
				checkHasty(&r.History, &writes, res.Rows)
			}
			return err
		},
		Finish: func(context.Context) error { checkStops(&r.History, stops); return nil },
		Needs:  []string{"hasty write"},
	}
	for _, how := range ways {
		w.Needs = append(w.Needs, "stopped by "+how)
	}
	return w
}

// checkHasty takes each write's id and number of rows. Only readings with an unknown outcome may be there in part.
func checkHasty(h *history.History, writes *ledger, rows [][]string) {
	writes.check(h, "hasty write", firstColumn(rows))
	for _, row := range rows {
		id := int64(fleet.Number(row[0]))
		if known, _ := writes.outcomes.Load(id); fleet.Number(row[1]) != hastyCopies && (id%2 == 1 || known == record.Done) {
			h.Violate("torn", "hasty write %d has %s of its %d rows", id, row[1], hastyCopies)
		}
	}
}
