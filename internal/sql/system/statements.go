package system

import (
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"shoal/internal/sql/activity"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/system/monitor"
	"shoal/internal/system/waits"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// StatementsView is also found under its name in pg_catalog.
const StatementsView = "pg_stat_statements"

// visible leaves out other callers' statements, unless an admin asks.
func visible[Row any](s Session, rows []Row, silent []topology.NodeID, source func(Row) monitor.Source) ([]Row, error) {
	if len(silent) > 0 {
		s.Warn(fmt.Sprintf("the statements of nodes %v are missing, as they did not answer", silent))
	}
	caller, admin := s.Caller()
	own := caller.Owner()
	return slices.DeleteFunc(rows, func(r Row) bool { return !admin && source(r).Owner != own }), s.Context().Err()
}

func millis[Row any](name string, get func(Row) time.Duration) field[Row] {
	return rate(name, func(r Row) float64 { return float64(get(r).Microseconds()) / 1000 })
}

// waitColumns divides a time among the kinds of wait and execution.
func waitColumns[Row any](get func(Row) (time.Duration, waits.Times)) (fields []field[Row]) {
	for kind, name := range waits.Names {
		fields = append(fields, millis(name+"_ms", func(r Row) time.Duration {
			_, times := get(r)
			return times[kind]
		}))
	}
	return append(fields, millis("execution_ms", func(r Row) time.Duration {
		elapsed, times := get(r)
		return max(elapsed-times.Sum(), 0)
	}))
}

// queryID is the same for a shape on every node.
func queryID[Row any](source func(Row) monitor.Source) field[Row] {
	return count("queryid", func(r Row) int64 {
		hash := fnv.New64a()
		_, _ = hash.Write([]byte(source(r).Shape)) // It never fails.
		return int64(hash.Sum64())
	})
}

type slowRow struct {
	activity.Slow
	// ended is cluster time, in Unix microseconds.
	ended int64
}

func (r slowRow) source() monitor.Source { return r.Source }

// cause names what took the longest.
func (r slowRow) cause() string {
	if longest := slices.Max(r.Times[:]); longest > r.Elapsed-r.Times.Sum() {
		return waits.Names[slices.Index(r.Times[:], longest)]
	}
	return "execution"
}

// name returns the plant, the line or the device that has all of the statement's keys, or "".
func (r slowRow) name(depth int) string {
	plant, line, device := r.Keys.Start.Names()
	names := []string{plant, line, device}[:depth]
	if r.Keys.Empty() || names[depth-1] == "" || !keys.Prefix(names...).Covers(r.Keys) {
		return ""
	}
	return names[depth-1]
}

func slowStatements() *View {
	type row = slowRow
	list := func(s Session) (rows []row, _ error) {
		now := s.Clock()
		all, silent := s.Sessions().SlowStatements(s.Context())
		for _, slow := range all {
			rows = append(rows, row{slow, now - slow.Age.Microseconds()})
		}
		return visible(s, rows, silent, row.source)
	}
	return newView(catalog.ReadRole, list, slices.Concat([]field[row]{
		{"at", types.Timestamptz, func(r row) types.Value { return types.NewTimestamp(r.ended) }},
		id("node_id", func(r row) topology.NodeID { return r.Node }),
		text("usename", func(r row) string { return r.User }),
		text("query", func(r row) string { return r.Shape }),
		optional("plant", func(r row) string { return r.name(1) }),
		optional("line", func(r row) string { return r.name(2) }),
		optional("device", func(r row) string { return r.name(3) }),
		{"time_window", types.Interval, func(r row) types.Value {
			if r.Window == 0 {
				return types.Null()
			}
			return types.NewInterval(types.Duration{Micros: r.Window.Microseconds()})
		}},
		millis("duration_ms", func(r row) time.Duration { return r.Elapsed }),
		text("cause", row.cause),
	}, waitColumns(func(r row) (time.Duration, waits.Times) { return r.Elapsed, r.Times }), []field[row]{
		count("rows", func(r row) int64 { return r.Rows }),
		optional("sqlstate", func(r row) string { return r.Code }),
		count("slow_in_second", func(r row) int64 { return int64(r.Peers) }),
		queryID(row.source),
	})...)
}

func statementTotals() *View {
	type row = monitor.Total
	source := func(r row) monitor.Source { return r.Source }
	list := func(s Session) ([]row, error) {
		rows, silent := s.Sessions().Totals(s.Context())
		return visible(s, rows, silent, source)
	}
	mean := func(r row) time.Duration { return r.Time / time.Duration(r.Calls) }
	return newView(catalog.ReadRole, list, slices.Concat([]field[row]{
		{"userid", types.OID, func(r row) types.Value { return types.NewInt(pgcatalog.RoleOID(r.User)) }},
		{"dbid", types.OID, func(row) types.Value { return types.NewInt(pgcatalog.DatabaseOID) }},
		{"toplevel", types.Bool, func(row) types.Value { return types.NewBool(true) }},
		queryID(source),
		text("query", func(r row) string { return r.Shape }),
		count("calls", func(r row) int64 { return r.Calls }),
		millis("total_exec_time", func(r row) time.Duration { return r.Time }),
		millis("min_exec_time", func(r row) time.Duration { return r.Min }),
		millis("max_exec_time", func(r row) time.Duration { return r.Max }),
		millis("mean_exec_time", mean),
		rate("stddev_exec_time", func(r row) float64 {
			return math.Sqrt(max(r.Squares/float64(r.Calls)-math.Pow(mean(r).Seconds()*1000, 2), 0))
		}),
		count("rows", func(r row) int64 { return r.Rows }),
		text("usename", func(r row) string { return r.User }),
		count("errors", func(r row) int64 { return r.Errors }),
	}, waitColumns(func(r row) (time.Duration, waits.Times) { return r.Time, r.Waits }))...)
}
