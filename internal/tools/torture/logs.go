package torture

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"shoal/internal/tools/torture/runner"
)

// logged is a request that must be in shoal.audit_log or shoal.refused_lines, once.
type logged struct {
	// Until an entry has been seen, it may end with the process that answered the request.
	node   *node
	starts int64
	seen   bool
}

// fillLogs changes a definition and posts a malformed line, each with a mark of its own, and looks for the marks so far.
func (l *lap) fillLogs(ctx context.Context) {
	n := l.anyNode()
	entry, mark := logged{node: n, starts: n.starts.Load()}, fmt.Sprint(l.table("mark"), "_", l.lastID.Add(1))
	if _, err := n.query(ctx, fmt.Sprintf("COMMENT ON TABLE torture_kinds IS '%s_audited'", mark)); err == nil {
		l.logged[mark+"_audited"] = entry
	}
	if status(n.post(ctx, mark+"_refused")) == http.StatusBadRequest {
		l.logged[mark+"_refused"] = entry
	}
	_, _ = l.readLogs(ctx) // A read may fail; session.run has judged how.
}

// readLogs returns the marks that the logs lack.
func (l *lap) readLogs(ctx context.Context) (missing []string, _ error) {
	result, err := l.anyNode().query(ctx, fmt.Sprintf(`SELECT mark, count(*) FROM (SELECT statement FROM shoal.audit_log UNION ALL SELECT line FROM shoal.refused_lines) logs,
		substring(statement FROM '%s_\w+') mark WHERE mark IS NOT NULL GROUP BY 1`, l.table("mark")))
	if err != nil {
		return nil, err
	}
	found := map[string]bool{}
	for _, row := range result.Rows {
		if found[row[0]], l.logged[row[0]] = true, (logged{seen: true}); row[1] != "1" {
			l.violated("the request %s is logged %s times", row[0], row[1])
		}
	}
	for mark, e := range l.logged {
		if !found[mark] && (e.seen || l.cluster != nil && !l.troubleGoesOn && !e.node.stopped.Load() && e.node.starts.Load() == e.starts) {
			missing = append(missing, mark)
		}
	}
	return missing, nil
}

// auditLogs gives nodes a moment to send what they could not during a fault.
func (l *lap) auditLogs(ctx context.Context) error {
	for deadline := time.Now().Add(silenceFactor * l.ErrorLimit); ; runner.Sleep(ctx, 200*time.Millisecond) {
		var missing []string
		if err := eventually(ctx, "read the logs", func() (err error) {
			missing, err = l.readLogs(ctx)
			return err
		}); err != nil || missing == nil {
			return err
		}
		if time.Now().After(deadline) {
			l.violated("the audit log or the refused lines lack %v", missing)
			return nil
		}
	}
}
