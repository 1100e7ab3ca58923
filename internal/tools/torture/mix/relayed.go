package mix

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/record"
)

const (
	teams = 4 // Each has a row on several devices, and two clients that race for those.
	// A team's rows all count its transactions and add up their numbers, as its entries in a small table do.
	teamSQL = `SELECT n, total, (SELECT count(*) FROM @relaylog WHERE team = %d), (SELECT coalesce(sum(id), 0) FROM @relaylog WHERE team = %[1]d), device
		FROM @relayed WHERE team = %[1]d`
)

type relay struct {
	*run
	ledger
	acked, seen [teams]atomic.Int64
}

// newRelayed commits rows in several ranges together with a reading. It needs a cluster with hubs.
func newRelayed(r *run) *work {
	l := &relay{run: r}
	w := &work{audit: l.audit, needs: []string{"commit through a hub", "relayed read"},
		schema: []string{"CREATE TABLE IF NOT EXISTS @relayed (" + keyColumns + ", team bigint, n bigint, total bigint, PRIMARY KEY (plant, line, device, team))",
			"CREATE TABLE IF NOT EXISTS @relaylog (team bigint, id bigint, PRIMARY KEY (team, id))", "CREATE TABLE IF NOT EXISTS @relayreadings (LIKE readings INCLUDING ALL)"},
		clients: []client{{2 * teams, 200 * time.Millisecond, l.commit},
			{2, 100 * time.Millisecond, func(ctx context.Context, w *writer) { _ = l.read(ctx, w.any(), w.rng.IntN(teams)) }}}}
	for team := range teams {
		w.schema = append(w.schema, "INSERT INTO @relayed "+r.fleet.spread(", %d, 0, 0", team)+" ON CONFLICT DO NOTHING")
	}
	return w
}

func (l *relay) commit(ctx context.Context, w *writer) {
	n, id, team, end := w.any(), l.next.Add(1), w.home%teams, "COMMIT"
	if w.rng.IntN(10) == 0 {
		end = "ROLLBACK"
	}
	var before []float64
	if id%10 == 0 {
		before = l.routing(ctx, n)
	}
	known := l.transaction(ctx, "relayed", n, end,
		fmt.Sprintf("UPDATE @relayed SET n = n + 1, total = total + %d WHERE team = %d", id, team),
		fmt.Sprintf("INSERT INTO @relaylog VALUES (%d, %d)", team, id),
		fmt.Sprintf("INSERT INTO @relayreadings VALUES (%s, 's%d', now(), %[2]d)", l.fleet.at(w.rng.IntN(devices)), id))
	l.outcomes.Store(id, known)
	if l.Count("relayed commit " + []string{"unknown", "saved", "not saved"}[known]); known == record.Done {
		if l.acked[team].Add(1); before != nil && onlyForwarded(before, l.routing(ctx, n)) {
			l.Count("commit through a hub")
		}
	}
	_ = l.read(ctx, w.any(), team) // Its reply has been judged.
}

var routerCounts = regexp.MustCompile(`(?m)^shoal_router_(forwarded|routed)_total\S* (\S+)$`)

// routing gives how many requests a node has handed to hubs, and how many it has taken to replicas. It is nil if the node does not say.
func (r *run) routing(ctx context.Context, n *node) []float64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, "GET", n.HTTPURL+"/metrics", nil) // openCluster has parsed the address.
	req.Header.Set("Authorization", "Token "+r.Token)
	resp, err := r.http.RoundTrip(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	counts := map[string]float64{}
	for _, match := range routerCounts.FindAllStringSubmatch(string(text), -1) {
		counts[match[1]] = number(match[2])
	}
	if len(counts) < 2 {
		return nil
	}
	return []float64{counts["forwarded"], counts["routed"]}
}

func onlyForwarded(before, after []float64) bool {
	return after != nil && after[0] > before[0] && after[1] == before[1]
}

func (l *relay) read(ctx context.Context, n *node, team int) error {
	least := max(l.acked[team].Load(), l.seen[team].Load())
	res, err := l.sql(ctx, "relayed read", n, teamSQL, team)
	if err == nil {
		raise(&l.seen[team], l.checkTeam(l.place(n), res.rows, least))
	}
	return err
}

// checkTeam judges an answer to teamSQL, and gives the number of transactions in it.
func (h *history) checkTeam(where string, rows [][]string, least int64) int64 {
	if !every(rows, spread, func(row []string) bool { return row[0] == row[2] && row[1] == row[3] }) {
		h.violate("torn", "%s: a team's rows and entries differ: %v", where, rows)
		return 0
	}
	n := int64(number(rows[0][0]))
	if n < least {
		h.violate("stale", "%s: a team has %d transactions, though %d were acknowledged or seen", where, n, least)
	}
	return n
}

func (l *relay) audit(ctx context.Context, n *node) error {
	for what, sql := range map[string]string{"relayed transaction": "SELECT id FROM @relaylog", "the reading of relayed transaction": "SELECT value FROM @relayreadings"} {
		res, err := l.sql(ctx, "relayed audit", n, "%s", sql)
		if err != nil {
			return err
		}
		l.check(&l.history, what, firstColumn(res.rows))
	}
	for team := range teams {
		if err := l.read(ctx, n, team); err != nil {
			return err
		}
	}
	return nil
}
