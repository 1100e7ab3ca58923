package system

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

type event = backend.Event

// logView shows one of the cluster's logs. Its first column is the time.
func logView(role catalog.Role, log backend.Log, fields ...field[event]) *View {
	return newView(role, func(s Session) ([]event, error) { return s.Admin().Events(s.Context(), log) }, append([]field[event]{eventTime()}, fields...)...)
}

func events() *View {
	return logView(catalog.ReadRole, backend.ClusterEvents,
		text("kind", func(e event) string { return e.Kind }),
		id("range_id", func(e event) topology.RangeID { return e.Range }),
		text("reason", func(e event) string { return e.Reason }),
		id("node_id", func(e event) topology.NodeID { return e.Node }),
		optional("start_key", func(e event) string { return edge(e.Span, e.Span.Start) }),
		optional("end_key", func(e event) string { return edge(e.Span, e.Span.End) }),
	)
}

func edge(span keys.Span, key keys.Key) string {
	if span.Empty() {
		return ""
	}
	return key.String()
}

func refusedLines() *View {
	return logView(catalog.AdminRole, backend.RefusedLines,
		id("node_id", func(e event) topology.NodeID { return e.Node }),
		text("sender", func(e event) string { return e.User }),
		text("client", func(e event) string { return e.Client }),
		text("reason", func(e event) string { return e.Reason }),
		text("line", func(e event) string { return e.Text }),
	)
}

func eventTime() field[event] {
	return field[event]{"at", types.Timestamptz, func(e event) types.Value { return types.NewTimestamp(e.At.UnixMicro()) }}
}

func listAudited(s Session) ([]event, error) {
	// In an outage this refuses within the statement's deadline, which the logs' own reads do not share.
	now, err := s.SafeNow()
	if err != nil {
		return nil, err
	}
	changes, err := s.Admin().Events(s.Context(), backend.AuditedChanges)
	if err != nil {
		return nil, err
	}
	attempts, err := s.Admin().Events(s.Context(), backend.AuditedAttempts)
	if err != nil {
		return nil, err
	}
	all := append(audit.Outcomes(changes), attempts...)
	cutoff := time.UnixMicro(now).Add(-s.Catalog().Settings.AuditPeriod())
	slices.SortStableFunc(all, func(a, b event) int { return a.At.Compare(b.At) })
	return slices.DeleteFunc(all, func(e event) bool { return e.At.Before(cutoff) }), nil
}

func auditLog() *View {
	return newView(catalog.AdminRole, listAudited, eventTime(),
		id("node_id", func(e event) topology.NodeID { return e.Node }),
		optional("user_name", func(e event) string { return e.User }),
		optional("client", func(e event) string { return e.Client }),
		text("action", func(e event) string { return e.Kind }),
		optional("statement", func(e event) string { return e.Text }),
		optional("error", func(e event) string { return e.Reason }),
	)
}
