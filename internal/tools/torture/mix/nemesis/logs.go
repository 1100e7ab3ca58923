package nemesis

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

var differentReadings = regexp.MustCompile(`(?m)^.*the voters of a range have different readings.*$`)

// checkDigests heeds the comparison that voters make at each seal.
func checkDigests(h *history.History, name string, log []byte) {
	if found := differentReadings.Find(log); found != nil {
		h.Violate("diverged", "%s: %s", name, found)
	}
}

// CountEvents adds what the store says that it did, such as adding read replicas, to the counts.
func (m *nemesis) CountEvents(ctx context.Context) {
	rows, _ := m.admin(ctx, "SELECT kind FROM shoal.events") // Only a report.
	for _, row := range rows {
		m.Count("event " + row[0])
	}
}

var lastWords = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIGSEGV|unexpected fault address|WARNING: DATA RACE|.*(a statement crashed|http: panic serving)).*(\n.*){0,12}`)

var deepCopy = regexp.MustCompile(`msg="follows a range".* depth=[2-9]`)

// CheckLogs finds crashes that a fault has covered up, such as one in a drain or just before a kill. It also counts the copies that others fed.
func CheckLogs(r *traffic.Run) {
	for _, n := range r.Nodes {
		path := r.Log(n.Node)
		text, _ := os.ReadFile(path)
		checkDigests(&r.History, filepath.Base(path), text)
		for range deepCopy.FindAllIndex(text, -1) {
			r.Count(traffic.FedByCopy)
		}
		if found := lastWords.Find(text); found != nil {
			r.Violate("crash", "%s: %s", filepath.Base(path), bytes.ReplaceAll(found, []byte("\n"), []byte("\n    ")))
		}
	}
}

// KeepEvidence saves what each node says of itself when the cluster does not recover.
func (m *nemesis) KeepEvidence(ctx context.Context) {
	for _, n := range m.Nodes {
		var text bytes.Buffer
		for _, sql := range []string{"SELECT * FROM shoal.ranges", "SELECT node_id, machine, state, keeper, hub, replicas FROM shoal.nodes"} {
			res, err := n.Writers.Exec(ctx, sql)
			fmt.Fprintln(&text, sql, err)
			for _, row := range res.Rows {
				fmt.Fprintf(&text, "%.80v\n", row)
			}
		}
		for _, path := range []string{"/ready", "/metrics", "/debug/pprof/goroutine?debug=1"} {
			ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
			req, _ := http.NewRequestWithContext(ctx, "GET", n.HTTPURL+path, nil) // The runner has parsed the address.
			req.Header.Set("Authorization", "Token "+m.Token)
			if resp, err := m.HTTP.RoundTrip(req); err == nil {
				_, _ = io.Copy(&text, resp.Body)
				resp.Body.Close()
			}
			cancel()
		}
		_ = os.WriteFile(filepath.Join(m.Dir, fmt.Sprintf("torture-evidence%d.txt", n.ID)), text.Bytes(), 0o600)
	}
}
