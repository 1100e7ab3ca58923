package system

import (
	"fmt"
	"net/netip"
	"time"

	"shoal/internal/sql/activity"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// ActivityView is the view that is also found under its name in pg_catalog.
const ActivityView = "pg_stat_activity"

// sessionRow is a session as one user may see it.
type sessionRow struct {
	activity.Session
	// now is cluster time, in Unix microseconds.
	now int64
	// hidden is set for another user's session, unless an admin asks.
	hidden bool
}

func listSessions(s Session) (rows []sessionRow, _ error) {
	sessions, silent := s.Sessions().List(s.Context())
	if len(silent) > 0 {
		s.Warn(fmt.Sprintf("the sessions of nodes %v are missing, as they did not answer", silent))
	}
	caller, admin := s.Caller()
	now := s.Clock()
	for _, session := range sessions {
		rows = append(rows, sessionRow{session, now, !admin && session.Caller != caller})
	}
	return rows, s.Context().Err()
}

func (r sessionRow) state() string {
	switch {
	case r.Running && r.Wait != activity.ForCommand:
		return "active"
	case r.Failed:
		return "idle in transaction (aborted)"
	case r.Running || r.InTransaction:
		return "idle in transaction"
	}
	return "idle"
}

func (r sessionRow) waitEvent() string {
	return [...]string{activity.ForCommand: "ClientRead", activity.ForCopyData: "ClientRead", activity.ForRoom: "ClientWrite"}[r.Wait]
}

// private makes a column NULL in the rows that are hidden.
func private(f field[sessionRow]) field[sessionRow] {
	return field[sessionRow]{f.name, f.dataType, func(r sessionRow) types.Value {
		if r.hidden {
			return types.Null()
		}
		return f.value(r)
	}}
}

func moment(name string, age func(sessionRow) (time.Duration, bool)) field[sessionRow] {
	return private(field[sessionRow]{name, types.Timestamptz, func(r sessionRow) types.Value {
		if ago, known := age(r); known {
			return types.NewTimestamp(r.now - ago.Microseconds())
		}
		return types.Null()
	}})
}

func sessions() *View {
	type row = sessionRow
	null := func(name string, dataType types.Type) field[row] {
		return field[row]{name, dataType, func(row) types.Value { return types.Null() }}
	}
	address := func(r row) netip.AddrPort {
		parsed, _ := netip.ParseAddrPort(r.Address) // A session that a node runs for itself has none.
		return parsed
	}
	return newView(catalog.ReadRole, listSessions,
		text("datname", func(row) string { return pgcatalog.Database }),
		field[row]{"pid", types.Int4, func(r row) types.Value { return types.NewInt(int64(r.PID)) }},
		text("usename", func(r row) string { return r.Caller.Name }),
		text("application_name", func(r row) string { return r.Application }),
		private(optional("client_addr", func(r row) string {
			if !address(r).IsValid() {
				return ""
			}
			return address(r).Addr().String()
		})),
		private(field[row]{"client_port", types.Int4, func(r row) types.Value { return types.NewInt(int64(address(r).Port())) }}),
		moment("backend_start", func(r row) (time.Duration, bool) { return r.Age, true }),
		moment("xact_start", func(r row) (time.Duration, bool) { return r.TransactionAge, r.Running || r.InTransaction }),
		moment("query_start", func(r row) (time.Duration, bool) { return r.QueryAge, r.Query != "" }),
		moment("state_change", func(r row) (time.Duration, bool) { return r.ChangeAge, true }),
		private(optional("wait_event_type", func(r row) string {
			if r.Wait == activity.NotWaiting {
				return ""
			}
			return "Client"
		})),
		private(optional("wait_event", row.waitEvent)),
		private(text("state", row.state)),
		text("query", func(r row) string {
			if r.hidden {
				return "<insufficient privilege>"
			}
			return r.Query
		}),
		text("backend_type", func(row) string { return "client backend" }),
		null("leader_pid", types.Int4), null("client_hostname", types.Text), null("query_id", types.Int8),
		count("node_id", func(r row) int64 { return int64(r.Node) }),
		private(count("memory_bytes", func(r row) int64 { return r.MemoryBytes })),
	)
}

// Holds reports whether the view with a name is found in a schema. An empty one means the search path.
func Holds(schema, name string) bool {
	return schema == Schema || (name == ActivityView || name == StatementsView) && (schema == "" || schema == pgcatalog.SystemSchema)
}
