package loads

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

// A replay follows one feed from node to node. Each call also reads the feed's table, which it does at the same snapshot.
type replay struct {
	// table has the columns device, id and n. plant is empty unless only one is followed.
	table, plant string
	// balanced says that each commit leaves the sum of n at 0.
	balanced bool

	mu       sync.Mutex
	position string
	rows     map[string]int
	sum      float64
}

// inTable stands for the position of the table's own rows.
const inTable = "table"

func (p *replay) next(ctx context.Context, r *traffic.Run, n *traffic.Node, wait string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	after, plant, where := "NULL", "", ""
	if p.position != "" {
		after = "'" + p.position + "'"
	}
	if p.plant != "" {
		plant, where = ", plant => '"+p.plant+"'", " WHERE plant = '"+p.plant+"'"
	}
	res, err := r.SQL(ctx, "changes", n, `SELECT position, diff, concat(device, '/', id), coalesce(n, 0) FROM shoal.changes('%s', after => %s, wait => '%s'%s)
		UNION ALL SELECT '%s', 1, concat(device, '/', id), n FROM %[1]s%[6]s`, p.table, after, wait, plant, inTable, where)
	if err == nil {
		r.Count("changes replayed")
		p.judge(&r.History, fmt.Sprintf("%s%s after %s, on node %d at %v", p.table, plant, after, n.ID, r.Now()), res.Rows)
	}
	return err
}

// judge applies a call's changes. After a violation the replay starts afresh.
func (p *replay) judge(h *history.History, who string, rows [][]string) {
	if p.rows == nil {
		p.rows = map[string]int{}
	}
	stored, from := map[string]int{}, p.position
	violate := func(kind, format string, args ...any) {
		h.Violate(kind, "%s: %s", who, fmt.Sprintf(format, args...))
		p.position, p.rows, p.sum = "", nil, 0
	}
	for i, row := range rows {
		position, diff, content := row[0], int(fleet.Number(row[1])), row[2]+"="+row[3]
		if position == inTable {
			stored[content]++
			continue
		}
		p.rows[content], p.sum = p.rows[content]+diff, p.sum+float64(diff)*fleet.Number(row[3])
		switch ends := i+1 == len(rows) || rows[i+1][0] != position; {
		case position < p.position || position == from && diff != 0:
			violate("feed-order", "%v follows %s", row, p.position)
			return
		case p.rows[content] < 0:
			violate("feed", "%v takes away a row that was not there", row)
			return
		case ends && p.balanced && p.sum != 0:
			violate("feed-torn", "the rows add up to %v at %s", p.sum, position)
			return
		case p.rows[content] == 0:
			delete(p.rows, content)
		}
		p.position = position
	}
	if !maps.Equal(p.rows, stored) {
		violate("feed", "the replayed feed has %d kinds of row, and they are not the table's %d", len(p.rows), len(stored))
	}
}

// newChanges replays the feeds of a table, of one of its plants and of a small table, beside commits of every size.
func newChanges(r *traffic.Run) *traffic.Work {
	const ids = 12
	plant, _, _ := r.Fleet.Key(0)
	replays := []*replay{{table: "@followed", balanced: true}, {table: "@followed", balanced: true}, {table: "@followed", plant: plant}, {table: "@followed_small", balanced: true}}
	write := func(ctx context.Context, w *traffic.Writer) {
		pair, id, amount := w.Rand.Perm(fleet.Devices), w.Rand.IntN(ids), 1+w.Rand.IntN(9)
		const add = "INSERT INTO %s AS f VALUES (%s, %d, %d), (%s, %[3]d, -%[4]d) ON CONFLICT (%[6]s) DO UPDATE SET n = f.n + excluded.n"
		statements := []string{fmt.Sprintf(add, "@followed", r.Fleet.At(pair[0]), id, amount, r.Fleet.At(pair[1]), "plant, line, device, id")}
		switch step := w.Rand.IntN(40); {
		case step == 0:
			statements = []string{"UPDATE @followed SET n = 0"}
		case step < 4:
			statements = []string{"DELETE FROM @followed WHERE n = 0 AND " + r.Fleet.Where(pair[0])}
		case step < 16:
			statements = append(statements, fmt.Sprintf(add, "@followed_small", "'a'", id, amount, "'b'", "device, id"))
		}
		r.Transaction(ctx, "followed write", w.AnyNode(), []string{"ROLLBACK", "COMMIT"}[min(w.Rand.IntN(10), 1)], statements...)
	}
	follow := func(ctx context.Context, w *traffic.Writer) {
		_ = replays[w.Home%len(replays)].next(ctx, r, w.AnyNode(), []string{"0", "50ms", "200ms"}[w.Rand.IntN(3)]) // Errors are counted.
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @followed (" + fleet.KeyColumns + ", id bigint, n bigint, PRIMARY KEY (plant, line, device, id)) WITH (changes = '1 hour')",
			"CREATE TABLE IF NOT EXISTS @followed_small (device text, id bigint, n bigint, PRIMARY KEY (device, id)) WITH (changes = '1 hour')"},
		Clients: []traffic.Client{{Copies: 4, Pause: 60 * time.Millisecond, Step: write}, {Copies: len(replays), Pause: 200 * time.Millisecond, Step: follow}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			for _, p := range replays {
				if err := p.next(ctx, r, n, "0"); err != nil {
					return err
				}
			}
			return nil
		},
		Needs: []string{"followed write", "changes replayed"},
	}
}
