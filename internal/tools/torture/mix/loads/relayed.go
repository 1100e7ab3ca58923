package loads

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

const (
	teams = 4 // Each has a row on several devices, and two clients that race for those.
	// A team's rows all count its transactions and add up their numbers, as its entries in a small table do.
	teamSQL = `SELECT n, total, (SELECT count(*) FROM @relaylog WHERE team = %d), (SELECT coalesce(sum(id), 0) FROM @relaylog WHERE team = %[1]d), device
		FROM @relayed WHERE team = %[1]d`
)

type relay struct {
	*traffic.Run
	ledger
	acked, seen [teams]atomic.Int64
}

// newRelayed commits rows in several ranges together with a reading. It needs a cluster with hubs.
func newRelayed(r *traffic.Run) *traffic.Work {
	l := &relay{Run: r}
	w := &traffic.Work{Audit: l.audit, Needs: []string{"commit through a hub", "relayed read"},
		Schema: []string{"CREATE TABLE IF NOT EXISTS @relayed (" + fleet.KeyColumns + ", team bigint, n bigint, total bigint, PRIMARY KEY (plant, line, device, team))",
			"CREATE TABLE IF NOT EXISTS @relaylog (team bigint, id bigint, PRIMARY KEY (team, id))", "CREATE TABLE IF NOT EXISTS @relayreadings (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{{Copies: 2 * teams, Pause: 200 * time.Millisecond, Step: l.commit},
			{Copies: 2, Pause: 100 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = l.read(ctx, w.AnyNode(), w.Rand.IntN(teams)) }}}}
	for team := range teams {
		w.Schema = append(w.Schema, "INSERT INTO @relayed "+spreadRows(r.Fleet, ", %d, 0, 0", team)+" ON CONFLICT DO NOTHING")
	}
	return w
}

func (l *relay) commit(ctx context.Context, w *traffic.Writer) {
	n, id, team, end := w.AnyNode(), l.next.Add(1), w.Home%teams, "COMMIT"
	if w.Rand.IntN(10) == 0 {
		end = "ROLLBACK"
	}
	var before []float64
	if id%10 == 0 {
		before = routing(ctx, l.Run, n)
	}
	known := l.Transaction(ctx, "relayed", n, end,
		fmt.Sprintf("UPDATE @relayed SET n = n + 1, total = total + %d WHERE team = %d", id, team),
		fmt.Sprintf("INSERT INTO @relaylog VALUES (%d, %d)", team, id),
		fmt.Sprintf("INSERT INTO @relayreadings VALUES (%s, 's%d', now(), %[2]d)", l.Fleet.At(w.Rand.IntN(fleet.Devices)), id))
	l.outcomes.Store(id, known)
	if l.Count("relayed commit " + []string{"unknown", "saved", "not saved"}[known]); known == record.Done {
		if l.acked[team].Add(1); before != nil && onlyForwarded(before, routing(ctx, l.Run, n)) {
			l.Count("commit through a hub")
		}
	}
	_ = l.read(ctx, w.AnyNode(), team) // Its reply has been judged.
}

var routerCounts = regexp.MustCompile(`(?m)^shoal_router_(forwarded|routed)_total\S* (\S+)$`)

// routing gives how many requests a node has handed to hubs, and how many it has taken to replicas. It is nil if the node does not say.
func routing(ctx context.Context, r *traffic.Run, n *traffic.Node) []float64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, "GET", n.HTTPURL+"/metrics", nil) // The runner has parsed the address.
	req.Header.Set("Authorization", "Token "+r.Token)
	resp, err := r.HTTP.RoundTrip(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	counts := map[string]float64{}
	for _, match := range routerCounts.FindAllStringSubmatch(string(text), -1) {
		counts[match[1]] = fleet.Number(match[2])
	}
	if len(counts) < 2 {
		return nil
	}
	return []float64{counts["forwarded"], counts["routed"]}
}

func onlyForwarded(before, after []float64) bool {
	return after != nil && after[0] > before[0] && after[1] == before[1]
}

func (l *relay) read(ctx context.Context, n *traffic.Node, team int) error {
	least := max(l.acked[team].Load(), l.seen[team].Load())
	res, err := l.SQL(ctx, "relayed read", n, teamSQL, team)
	if err == nil {
		traffic.Raise(&l.seen[team], checkTeam(&l.History, l.Place(n), res.Rows, least))
	}
	return err
}

// checkTeam judges an answer to teamSQL, and gives the number of transactions in it.
func checkTeam(h *history.History, where string, rows [][]string, least int64) int64 {
	if !every(rows, spread, func(row []string) bool { return row[0] == row[2] && row[1] == row[3] }) {
		h.Violate("torn", "%s: a team's rows and entries differ: %v", where, rows)
		return 0
	}
	n := int64(fleet.Number(rows[0][0]))
	if n < least {
		h.Violate("stale", "%s: a team has %d transactions, though %d were acknowledged or seen", where, n, least)
	}
	return n
}

func (l *relay) audit(ctx context.Context, n *traffic.Node) error {
	for what, sql := range map[string]string{"relayed transaction": "SELECT id FROM @relaylog", "the reading of relayed transaction": "SELECT value FROM @relayreadings"} {
		res, err := l.SQL(ctx, "relayed audit", n, "%s", sql)
		if err != nil {
			return err
		}
		l.check(&l.History, what, firstColumn(res.Rows))
	}
	for team := range teams {
		if err := l.read(ctx, n, team); err != nil {
			return err
		}
	}
	return nil
}
