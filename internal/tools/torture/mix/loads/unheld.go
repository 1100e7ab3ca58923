package loads

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

const (
	hourly   = "SELECT device, time_bucket('1 hour', ts) AS b, "
	fromHeld = " FROM @held "
	byHour   = " GROUP BY device, b"
)

// unheld has queries that no roll-up can hold, each with words by which its refusal must name the cause.
var unheld = [][2]string{
	{hourly + "percentile_cont(0.5) WITHIN GROUP (ORDER BY value)" + fromHeld + byHour, "percentile_cont"},
	{hourly + "mode() WITHIN GROUP (ORDER BY value)" + fromHeld + byHour, "mode"},
	{hourly + "array_agg(value)" + fromHeld + byHour, "array_agg"},
	{hourly + "string_agg(sensor, ',')" + fromHeld + byHour, "string_agg"},
	{hourly + "corr(value, value)" + fromHeld + byHour, "corr"},
	{hourly + "bit_or(value::int)" + fromHeld + byHour, "bit_or"},
	{hourly + "count(DISTINCT value)" + fromHeld + byHour, "DISTINCT"},
	{hourly + "first(ts, value)" + fromHeld + byHour, "first"},
	{hourly + "max(value::text)" + fromHeld + byHour, "text"},
	{hourly + "sum(value::numeric)" + fromHeld + byHour, "numeric"},
	{hourly + "sum(value * random())" + fromHeld + byHour, "volatile"},
	{hourly + "max(ts::date)" + fromHeld + byHour, "session"},
	{hourly + "count(*)" + fromHeld + "WHERE ts > now() - interval '1 day'" + byHour, "present time"},
	{hourly + "count(*)" + fromHeld + "WHERE value > (SELECT max(priority) FROM work_orders)" + byHour, "subquery"},
	{hourly + "count(*)" + fromHeld + "JOIN readings USING (plant, line, device, sensor, ts)" + byHour, "two tables of readings"},
	{hourly + "count(*)" + fromHeld + byHour + ", value", "grouping by the value"},
	{hourly + "count(*)" + fromHeld + byHour + ", time_bucket('1 day', ts)", "second time_bucket"},
	{hourly + "count(*)" + fromHeld + byHour + " LIMIT 5", "LIMIT"},
	{hourly + "count(*)" + fromHeld + "GROUP BY ROLLUP (device, b)", "grouping set"},
	{hourly + "value" + fromHeld, "without GROUP BY"},
	{"SELECT device, count(*)" + fromHeld + "GROUP BY device", "without time_bucket"},
	{"SELECT time_bucket('1 day', b) AS d, sum(n) FROM @heldroll GROUP BY d", "heldroll"},
}

// newUnheld asks for roll-ups that cannot be kept exact. Each must be refused by name, and leave nothing behind.
func newUnheld(r *traffic.Run) *traffic.Work {
	const create = "CREATE MATERIALIZED VIEW %s WITH (timescaledb.continuous) AS %s"
	var turn atomic.Int64
	step := func(ctx context.Context, w *traffic.Writer) {
		c := unheld[int(turn.Add(1))%len(unheld)]
		_, err := r.SQL(ctx, "unheld", w.AnyNode(), create, "@unheld", c[0])
		if traffic.Faulty(err) {
			return
		}
		left, _ := r.SQL(ctx, "unheld remains", w.AnyNode(), "SELECT relname FROM pg_class WHERE relname IN ('@unheld', 'frozen_@unheld')")
		if checkUnheld(&r.History, c[0], c[1], err, left.Rows); len(left.Rows) > 0 {
			_, _ = r.SQL(ctx, "setup", w.AnyNode(), "DROP MATERIALIZED VIEW IF EXISTS @unheld") // The run has failed already.
		}
	}
	return &traffic.Work{Clients: []traffic.Client{{Copies: 1, Pause: 200 * time.Millisecond, Step: step}}, Needs: []string{"unheld 0A000", "unheld remains"},
		Schema: []string{"CREATE TABLE IF NOT EXISTS @held (LIKE readings INCLUDING ALL)", fmt.Sprintf(create, "IF NOT EXISTS @heldroll", hourly+"count(*) AS n"+fromHeld+byHour)}}
}

func checkUnheld(h *history.History, query, cause string, err error, left [][]string) {
	if h.CheckCode("unheld", query, err, "0A000") && (!strings.Contains(err.Error(), cause) || len(left) > 0) {
		h.Violate("unheld", "%s should be refused for %q and leave nothing, but got %v and left %v", query, cause, err, left)
	}
}
