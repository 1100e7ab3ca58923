package loads

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// Loads in which many clients change the same rows, in different ranges.

// A ledger holds what clients know of their numbered writes.
type ledger struct {
	next     atomic.Int64
	outcomes sync.Map
}

// check compares it with the numbers that are in the store.
func (l *ledger) check(h *history.History, what string, stored map[int64]bool) {
	l.outcomes.Range(func(id, known any) bool {
		if there := stored[id.(int64)]; known == record.Done && !there {
			h.Violate("lost", "%s %d was acknowledged, and is missing", what, id)
		} else if known == record.Refused && there {
			h.Violate("ghost", "%s %d was refused or rolled back, and is there", what, id)
		}
		return true
	})
}

const (
	accounts = fleet.Devices / 4
	opening  = 100
	// A transfer adds an entry at each of its accounts and, if its number is odd, a receipt in a small table.
	balancesSQL = `SELECT a.balance, coalesce(sum(e.amount), 0), count(e.id), coalesce(sum(e.id %% 2), 0), (SELECT count(*) FROM @receipts)
		FROM @accounts a LEFT JOIN @entries e USING (plant, line, device) GROUP BY plant, line, device, a.balance`
)

type bank struct {
	*traffic.Run
	ledger
	acked, seen atomic.Int64 // transfers
}

func newBank(r *traffic.Run) *traffic.Work {
	b := &bank{Run: r}
	var rows []string
	for i := range accounts {
		rows = append(rows, fmt.Sprintf("(%s, %d)", r.Fleet.At(4*i), opening))
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @accounts (" + fleet.KeyColumns + ", balance bigint, PRIMARY KEY (plant, line, device))",
			"CREATE TABLE IF NOT EXISTS @entries (" + fleet.KeyColumns + ", id bigint, amount bigint, PRIMARY KEY (plant, line, device, id))",
			"CREATE TABLE IF NOT EXISTS @receipts (id bigint PRIMARY KEY)",
			"INSERT INTO @accounts VALUES " + strings.Join(rows, ", ") + " ON CONFLICT DO NOTHING"},
		Clients: []traffic.Client{{Copies: 8, Pause: 60 * time.Millisecond, Step: b.transfer}, {Copies: 2, Pause: 100 * time.Millisecond, Step: b.read}, {Copies: 1, Pause: 100 * time.Millisecond, Step: b.readInSteps}},
		Audit:   b.audit,
		Restored: func(ctx context.Context, n *traffic.Node) error {
			res, err := r.SQL(ctx, "restored", n, balancesSQL)
			if err == nil {
				checkBalances(&r.History, "a backup", res.Rows, 0)
			}
			return err
		},
		Needs: []string{"transfer saved", "balances"},
	}
}

var errGiveUp = errors.New("rolled back")

// transfer moves money in one of the ways that sql.md calls safe.
func (b *bank) transfer(ctx context.Context, w *traffic.Writer) {
	id, amount, style, abandon := b.next.Add(1), 1+w.Rand.IntN(60), w.Rand.IntN(4), w.Rand.IntN(20) == 0
	pair, known := w.Rand.Perm(accounts), record.Refused
	from, to := b.Fleet.Where(4*pair[0]), b.Fleet.Where(4*pair[1])
	_ = b.Session(ctx, "transfer statement", w.AnyNode(), func(q traffic.Session) (err error) { // known has the result.
		do := func(want int64, format string, args ...any) (res traffic.Result) {
			if err == nil {
				if res, err = q(format, args...); err == nil && res.Affected != want {
					err = errGiveUp
				}
			}
			return res
		}
		do(0, "BEGIN ISOLATION LEVEL %s", []string{"REPEATABLE READ", "READ COMMITTED"}[min(style, 1)])
		switch style {
		case 0, 1: // Read, then write. Only READ COMMITTED needs a guard.
			for i, account := range []string{from, to} {
				if res := do(1, "SELECT balance FROM @accounts WHERE %s", account); err == nil {
					old := int(fleet.Number(res.Rows[0][0]))
					balance := old + (2*i-1)*amount
					do(1, "UPDATE @accounts SET balance = %d WHERE %s AND %[1]d >= 0 AND (%[3]d = 0 OR balance = %d)", balance, account, style, old)
				}
			}
		case 2:
			do(1, "UPDATE @accounts SET balance = balance - %d WHERE %s AND balance >= %[1]d", amount, from)
			do(1, "UPDATE @accounts SET balance = balance + %d WHERE %s", amount, to)
		case 3:
			do(2, "UPDATE @accounts SET balance = balance + CASE WHEN %s THEN %d ELSE -%[2]d END WHERE %[1]s OR %[3]s AND balance >= %[2]d", to, amount, from)
		}
		do(2, "INSERT INTO @entries VALUES (%s, %d, %d), (%s, %[2]d, -%[3]d)", b.Fleet.At(4*pair[1]), id, amount, b.Fleet.At(4*pair[0]))
		if id%2 == 1 {
			do(1, "INSERT INTO @receipts VALUES (%d)", id)
		}
		if err == nil && !abandon {
			known = traffic.OutcomeOf(q("COMMIT"))
		}
		return err
	})
	b.outcomes.Store(id, known)
	if known == record.Done {
		b.acked.Add(1)
	}
	b.Count("transfer " + []string{"unknown", "saved", "not saved"}[known])
}

func (b *bank) read(ctx context.Context, w *traffic.Writer) {
	n, least := w.AnyNode(), max(b.acked.Load(), b.seen.Load())
	if res, err := b.SQL(ctx, "balances", n, balancesSQL); err == nil {
		traffic.Raise(&b.seen, checkBalances(&b.History, fmt.Sprintf("node %d at %v", n.ID, b.Now()), res.Rows, least))
	}
}

// checkBalances judges an answer to balancesSQL, and gives the number of transfers in it.
func checkBalances(h *history.History, who string, rows [][]string, least int64) int64 {
	var total, entries, odd float64
	for _, row := range rows {
		if balance := fleet.Number(row[0]); balance < 0 || balance != opening+fleet.Number(row[1]) {
			h.Violate("bank", "%s: a balance is negative, or differs from its entries: %v", who, row)
			return 0
		}
		total, entries, odd = total+fleet.Number(row[0]), entries+fleet.Number(row[2]), odd+fleet.Number(row[3])
	}
	if len(rows) != accounts || total != accounts*opening || odd != 2*fleet.Number(rows[0][4]) {
		h.Violate("bank", "%s: %d accounts hold %v, with %v odd entries: %v", who, len(rows), total, odd, rows)
	} else if int64(entries) < 2*least {
		h.Violate("stale", "%s: %v entries, though %d transfers were acknowledged or seen", who, entries, least)
	}
	return int64(entries) / 2
}

// readInSteps adds up the plants one by one, in a transaction that must keep its snapshot.
func (b *bank) readInSteps(ctx context.Context, w *traffic.Writer) {
	_ = b.Session(ctx, "repeatable read", w.AnyNode(), func(q traffic.Session) error { // Errors are counted.
		_, err := q("BEGIN ISOLATION LEVEL REPEATABLE READ")
		total := 0.0
		for d := 0; d < fleet.Devices && err == nil; d += fleet.PerPlant {
			var res traffic.Result
			plant, _, _ := b.Fleet.Key(d)
			if res, err = q("SELECT sum(balance) FROM @accounts WHERE plant = '%s'", plant); err == nil {
				total += fleet.Number(res.Rows[0][0])
			}
			runner.Sleep(ctx, time.Millisecond<<w.Rand.IntN(11))
		}
		if err == nil && total != accounts*opening {
			b.Violate("bank", "a repeatable read added up to %v at %v", total, b.Now())
		}
		return err
	})
}

func (b *bank) audit(ctx context.Context, n *traffic.Node) error {
	res, err := b.SQL(ctx, "audit", n, balancesSQL)
	if err != nil {
		return err
	}
	checkBalances(&b.History, "the audit", res.Rows, b.acked.Load())
	if res, err = b.SQL(ctx, "audit", n, "SELECT id FROM @entries"); err == nil {
		b.check(&b.History, "transfer", firstColumn(res.Rows))
	}
	return err
}

func firstColumn(rows [][]string) map[int64]bool {
	set := map[int64]bool{}
	for _, row := range rows {
		set[int64(fleet.Number(row[0]))] = true
	}
	return set
}

// A counter is two rows in different plants, which every statement raises together.
type counter struct {
	floor, acked, possible atomic.Int64
	returned               sync.Map
}

// check judges what one increment returned, given the highest value known before it was sent.
func (c *counter) check(h *history.History, rows [][]string, floor int64) {
	if len(rows) != 2 || rows[0][0] != rows[1][0] {
		h.Violate("counter", "an increment of two rows returned %v", rows)
		return
	}
	v := int64(fleet.Number(rows[0][0]))
	if _, twice := c.returned.LoadOrStore(v, true); twice || v <= floor || v > c.possible.Load() {
		h.Violate("counter", "an increment returned %d (before: %v), after %d and with %d not refused", v, twice, floor, c.possible.Load())
	}
	c.acked.Add(1)
	traffic.Raise(&c.floor, v)
}

// newUpsert races increments, and inserts of one key.
func newUpsert(r *traffic.Run) *traffic.Work {
	var counters [2]counter
	var claims ledger
	increment := func(ctx context.Context, w *traffic.Writer) {
		i := w.Rand.IntN(len(counters))
		c, a, b := &counters[i], 5+20*i, fleet.Devices-5-20*i
		floor := c.floor.Load()
		sql := fmt.Sprintf("INSERT INTO @counters AS c VALUES (%s, 1), (%s, 1) ON CONFLICT (plant, line, device) DO UPDATE SET n = c.n + 1 RETURNING n", r.Fleet.At(a), r.Fleet.At(b))
		if floor > 0 && w.Rand.IntN(2) == 0 {
			sql = fmt.Sprintf("UPDATE @counters SET n = n + 1 WHERE %s OR %s RETURNING n", r.Fleet.Where(a), r.Fleet.Where(b))
		}
		c.possible.Add(1)
		if res, err := r.SQL(ctx, "increment", w.AnyNode(), "%s", sql); err == nil {
			c.check(&r.History, res.Rows, floor)
		} else if traffic.Refused(res, err) {
			c.possible.Add(-1)
		}
	}
	claim := func(ctx context.Context, w *traffic.Writer) { // All clients go for the key of this quarter second.
		id, key := claims.next.Add(1), int(r.Now()/(250*time.Millisecond))
		res, err := r.SQL(ctx, "claim", w.AnyNode(), "INSERT INTO @claims VALUES (%s, %d, %d), (%s, %[2]d, %[3]d) %[5]s",
			r.Fleet.At(key%fleet.Devices), key, id, r.Fleet.At((key+fleet.Devices/2)%fleet.Devices), []string{"", "ON CONFLICT DO NOTHING"}[w.Rand.IntN(2)])
		known := traffic.OutcomeOf(res, err)
		if err == nil && res.Affected == 0 {
			known = record.Refused
		} else if err == nil && res.Affected != 2 {
			r.Violate("claim", "claim %d got %d of the two rows of key %d", id, res.Affected, key)
		}
		claims.outcomes.Store(id, known)
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @counters (" + fleet.KeyColumns + ", n bigint, PRIMARY KEY (plant, line, device))",
			"CREATE TABLE IF NOT EXISTS @claims (" + fleet.KeyColumns + ", key bigint, owner bigint, PRIMARY KEY (plant, line, device, key))"},
		Clients: []traffic.Client{{Copies: 5, Pause: 100 * time.Millisecond, Step: increment}, {Copies: 4, Pause: 150 * time.Millisecond, Step: claim}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			for i := range counters {
				res, err := r.SQL(ctx, "audit", n, "SELECT min(n), max(n) FROM @counters WHERE %s OR %s", r.Fleet.Where(5+20*i), r.Fleet.Where(fleet.Devices-5-20*i))
				if err != nil {
					return err
				}
				c, v := &counters[i], int64(fleet.Number(res.Rows[0][0]))
				if res.Rows[0][0] != res.Rows[0][1] || v < max(c.acked.Load(), c.floor.Load()) || v > c.possible.Load() {
					r.Violate("counter", "a counter ends at %v, after %d acknowledged and %d not refused", res.Rows, c.acked.Load(), c.possible.Load())
				}
			}
			res, err := r.SQL(ctx, "audit", n, "SELECT owner, count(*) FROM @claims GROUP BY owner")
			if err != nil {
				return err
			}
			for _, row := range res.Rows {
				if row[1] != "2" {
					r.Violate("claim", "claim %s has %s of its two rows", row[0], row[1])
				}
			}
			claims.check(&r.History, "claim", firstColumn(res.Rows))
			return nil
		},
		Needs: []string{"increment", "claim"},
	}
}

// newRekey moves rows from device to device by changing their keys. Each must always be seen once.
func newRekey(r *traffic.Run) *traffic.Work {
	const tools = 6
	var rows []string
	for i := range tools {
		rows = append(rows, fmt.Sprintf("(%s, %d)", r.Fleet.At(0), i))
	}
	look := func(ctx context.Context, n *traffic.Node) error {
		res, err := r.SQL(ctx, "tools", n, "SELECT id, device FROM @tools")
		if err == nil && (len(res.Rows) != tools || len(firstColumn(res.Rows)) != tools) {
			r.Violate("rekey", "node %d at %v does not show each of %d rows once: %v", n.ID, r.Now(), tools, res.Rows)
		}
		return err
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @tools (" + fleet.KeyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			"INSERT INTO @tools VALUES " + strings.Join(rows, ", ") + " ON CONFLICT DO NOTHING"},
		Clients: []traffic.Client{
			{Copies: 3, Pause: 100 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				plant, line, device := r.Fleet.Key(w.Rand.IntN(fleet.Devices))
				device += []string{"", ".spare"}[w.Rand.IntN(2)] // The store forgets a device that has nothing.
				_, _ = r.SQL(ctx, "rekey", w.AnyNode(), "UPDATE @tools SET plant = '%s', line = '%s', device = '%s' WHERE id = %d", plant, line, device, w.Rand.IntN(tools))
			}},
			{Copies: 1, Pause: 40 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = look(ctx, w.AnyNode()) }}},
		Audit: look, Restored: look, Needs: []string{"rekey", "tools"},
	}
}

const (
	bulkEach = 25 // rows on each device, which together are too many for one command
	bulkRows = fleet.Devices * bulkEach
)

// newBulk changes every row of a table in one statement, and reads them through a slow cursor.
func newBulk(r *traffic.Run) *traffic.Work {
	var c counter
	var keys []string
	for d := range fleet.Devices {
		keys = append(keys, "("+r.Fleet.At(d)+")")
	}
	look := func(ctx context.Context, n *traffic.Node, pause time.Duration, floor int64) error {
		return r.Session(ctx, "cursor", n, func(q traffic.Session) error {
			var rows [][]string
			res, err := q("BEGIN")
			if err == nil {
				_, err = q("DECLARE c CURSOR FOR SELECT n, device, id FROM @bulk ORDER BY plant, line, device, id")
			}
			for more := true; more && err == nil && runner.Sleep(ctx, pause); more = len(res.Rows) > 0 {
				res, err = q("FETCH 400 FROM c")
				rows = append(rows, res.Rows...)
			}
			if err == nil && ctx.Err() == nil {
				traffic.Raise(&c.floor, checkBulk(&r.History, fmt.Sprintf("node %d at %v", n.ID, r.Now()), rows, floor, c.possible.Load()))
			}
			return err
		})
	}
	floor := func() int64 { return max(c.floor.Load(), c.acked.Load()) }
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @bulk (" + fleet.KeyColumns + ", id bigint, n bigint, PRIMARY KEY (plant, line, device, id))",
			fmt.Sprintf("INSERT INTO @bulk SELECT *, 0 FROM (VALUES %s) k, generate_series(0, %d) id ON CONFLICT DO NOTHING", strings.Join(keys, ", "), bulkEach-1)},
		Clients: []traffic.Client{
			{Copies: 2, Pause: 800 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				c.possible.Add(1)
				if res, err := r.SQL(ctx, history.LargeWrite, w.AnyNode(), "UPDATE @bulk SET n = n + 1"); err == nil {
					c.acked.Add(1)
				} else if traffic.Refused(res, err) {
					c.possible.Add(-1)
				}
			}},
			{Copies: 2, Pause: 200 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				_ = look(ctx, w.AnyNode(), time.Millisecond<<w.Rand.IntN(10), floor()) // Errors are counted.
			}}},
		Audit:    func(ctx context.Context, n *traffic.Node) error { return look(ctx, n, 0, floor()) },
		Restored: func(ctx context.Context, n *traffic.Node) error { return look(ctx, n, 0, 0) },
		Needs:    []string{history.LargeWrite, "cursor"},
	}
}

// checkBulk wants every row (n, device, id) once and in order, all with one n, which it returns.
func checkBulk(h *history.History, who string, rows [][]string, least, most int64) int64 {
	if len(rows) != bulkRows {
		h.Violate("partial", "%s: a cursor gave %d rows of %d", who, len(rows), bulkRows)
		return 0
	}
	for i, row := range rows {
		if row[0] != rows[0][0] || fleet.Number(row[1][1:]) != float64(i/bulkEach) || fleet.Number(row[2]) != float64(i%bulkEach) {
			h.Violate("torn", "%s: a cursor began with %v, and its row %d is %v", who, rows[0], i, row)
			return 0
		}
	}
	v := int64(fleet.Number(rows[0][0]))
	if v < least || v > most {
		h.Violate("counter", "%s: a cursor saw %d updates, not %d to %d", who, v, least, most)
	}
	return v
}
