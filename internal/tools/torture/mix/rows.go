package mix

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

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
func (l *ledger) check(h *history, what string, stored map[int64]bool) {
	l.outcomes.Range(func(id, known any) bool {
		if there := stored[id.(int64)]; known == record.Done && !there {
			h.violate("lost", "%s %d was acknowledged, and is missing", what, id)
		} else if known == record.Refused && there {
			h.violate("ghost", "%s %d was refused or rolled back, and is there", what, id)
		}
		return true
	})
}

const (
	accounts = devices / 4
	opening  = 100
	// A transfer adds an entry at each of its accounts and, if its number is odd, a receipt in a small table.
	balancesSQL = `SELECT a.balance, coalesce(sum(e.amount), 0), count(e.id), coalesce(sum(e.id %% 2), 0), (SELECT count(*) FROM @receipts)
		FROM @accounts a LEFT JOIN @entries e USING (plant, line, device) GROUP BY plant, line, device, a.balance`
)

type bank struct {
	*run
	ledger
	acked, seen atomic.Int64 // transfers
}

func newBank(r *run) *work {
	b := &bank{run: r}
	var rows []string
	for i := range accounts {
		rows = append(rows, fmt.Sprintf("(%s, %d)", r.fleet.at(4*i), opening))
	}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @accounts (" + keyColumns + ", balance bigint, PRIMARY KEY (plant, line, device))",
			"CREATE TABLE IF NOT EXISTS @entries (" + keyColumns + ", id bigint, amount bigint, PRIMARY KEY (plant, line, device, id))",
			"CREATE TABLE IF NOT EXISTS @receipts (id bigint PRIMARY KEY)",
			"INSERT INTO @accounts VALUES " + strings.Join(rows, ", ") + " ON CONFLICT DO NOTHING"},
		clients: []client{{8, 60 * time.Millisecond, b.transfer}, {2, 100 * time.Millisecond, b.read}, {1, 100 * time.Millisecond, b.readInSteps}},
		audit:   b.audit,
		restored: func(ctx context.Context, n *node) error {
			res, err := r.sql(ctx, "restored", n, balancesSQL)
			if err == nil {
				r.checkBalances("a backup", res.rows, 0)
			}
			return err
		},
		needs: []string{"transfer saved", "balances"},
	}
}

var errGiveUp = errors.New("rolled back")

// transfer moves money in one of the ways that sql.md calls safe.
func (b *bank) transfer(ctx context.Context, w *writer) {
	id, amount, style, abandon := b.next.Add(1), 1+w.rng.IntN(60), w.rng.IntN(4), w.rng.IntN(20) == 0
	pair, known := w.rng.Perm(accounts), record.Refused
	from, to := b.fleet.where(4*pair[0]), b.fleet.where(4*pair[1])
	_ = b.session(ctx, "transfer statement", w.any(), func(q session) (err error) { // known has the result.
		do := func(want int64, format string, args ...any) (res result) {
			if err == nil {
				if res, err = q(format, args...); err == nil && res.affected != want {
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
					old := int(number(res.rows[0][0]))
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
		do(2, "INSERT INTO @entries VALUES (%s, %d, %d), (%s, %[2]d, -%[3]d)", b.fleet.at(4*pair[1]), id, amount, b.fleet.at(4*pair[0]))
		if id%2 == 1 {
			do(1, "INSERT INTO @receipts VALUES (%d)", id)
		}
		if err == nil && !abandon {
			known = outcomeOf(q("COMMIT"))
		}
		return err
	})
	b.outcomes.Store(id, known)
	if known == record.Done {
		b.acked.Add(1)
	}
	b.Count("transfer " + []string{"unknown", "saved", "not saved"}[known])
}

func (b *bank) read(ctx context.Context, w *writer) {
	n, least := w.any(), max(b.acked.Load(), b.seen.Load())
	if res, err := b.sql(ctx, "balances", n, balancesSQL); err == nil {
		raise(&b.seen, b.checkBalances(fmt.Sprintf("node %d at %v", n.ID, b.now()), res.rows, least))
	}
}

// checkBalances judges an answer to balancesSQL, and gives the number of transfers in it.
func (h *history) checkBalances(who string, rows [][]string, least int64) int64 {
	var total, entries, odd float64
	for _, row := range rows {
		if balance := number(row[0]); balance < 0 || balance != opening+number(row[1]) {
			h.violate("bank", "%s: a balance is negative, or differs from its entries: %v", who, row)
			return 0
		}
		total, entries, odd = total+number(row[0]), entries+number(row[2]), odd+number(row[3])
	}
	if len(rows) != accounts || total != accounts*opening || odd != 2*number(rows[0][4]) {
		h.violate("bank", "%s: %d accounts hold %v, with %v odd entries: %v", who, len(rows), total, odd, rows)
	} else if int64(entries) < 2*least {
		h.violate("stale", "%s: %v entries, though %d transfers were acknowledged or seen", who, entries, least)
	}
	return int64(entries) / 2
}

// readInSteps adds up the plants one by one, in a transaction that must keep its snapshot.
func (b *bank) readInSteps(ctx context.Context, w *writer) {
	_ = b.session(ctx, "repeatable read", w.any(), func(q session) error { // Errors are counted.
		_, err := q("BEGIN ISOLATION LEVEL REPEATABLE READ")
		total := 0.0
		for d := 0; d < devices && err == nil; d += perPlant {
			var res result
			plant, _, _ := b.fleet.key(d)
			if res, err = q("SELECT sum(balance) FROM @accounts WHERE plant = '%s'", plant); err == nil {
				total += number(res.rows[0][0])
			}
			runner.Sleep(ctx, time.Millisecond<<w.rng.IntN(11))
		}
		if err == nil && total != accounts*opening {
			b.violate("bank", "a repeatable read added up to %v at %v", total, b.now())
		}
		return err
	})
}

func (b *bank) audit(ctx context.Context, n *node) error {
	res, err := b.sql(ctx, "audit", n, balancesSQL)
	if err != nil {
		return err
	}
	b.checkBalances("the audit", res.rows, b.acked.Load())
	if res, err = b.sql(ctx, "audit", n, "SELECT id FROM @entries"); err == nil {
		b.check(&b.history, "transfer", firstColumn(res.rows))
	}
	return err
}

func firstColumn(rows [][]string) map[int64]bool {
	set := map[int64]bool{}
	for _, row := range rows {
		set[int64(number(row[0]))] = true
	}
	return set
}

// A counter is two rows in different plants, which every statement raises together.
type counter struct {
	floor, acked, possible atomic.Int64
	returned               sync.Map
}

// check judges what one increment returned, given the highest value known before it was sent.
func (c *counter) check(h *history, rows [][]string, floor int64) {
	if len(rows) != 2 || rows[0][0] != rows[1][0] {
		h.violate("counter", "an increment of two rows returned %v", rows)
		return
	}
	v := int64(number(rows[0][0]))
	if _, twice := c.returned.LoadOrStore(v, true); twice || v <= floor || v > c.possible.Load() {
		h.violate("counter", "an increment returned %d (before: %v), after %d and with %d not refused", v, twice, floor, c.possible.Load())
	}
	c.acked.Add(1)
	raise(&c.floor, v)
}

// newUpsert races increments, and inserts of one key.
func newUpsert(r *run) *work {
	var counters [2]counter
	var claims ledger
	increment := func(ctx context.Context, w *writer) {
		i := w.rng.IntN(len(counters))
		c, a, b := &counters[i], 5+20*i, devices-5-20*i
		floor := c.floor.Load()
		sql := fmt.Sprintf("INSERT INTO @counters AS c VALUES (%s, 1), (%s, 1) ON CONFLICT (plant, line, device) DO UPDATE SET n = c.n + 1 RETURNING n", r.fleet.at(a), r.fleet.at(b))
		if floor > 0 && w.rng.IntN(2) == 0 {
			sql = fmt.Sprintf("UPDATE @counters SET n = n + 1 WHERE %s OR %s RETURNING n", r.fleet.where(a), r.fleet.where(b))
		}
		c.possible.Add(1)
		if res, err := r.sql(ctx, "increment", w.any(), "%s", sql); err == nil {
			c.check(&r.history, res.rows, floor)
		} else if refused(res, err) {
			c.possible.Add(-1)
		}
	}
	claim := func(ctx context.Context, w *writer) { // All clients go for the key of this quarter second.
		id, key := claims.next.Add(1), int(r.now()/(250*time.Millisecond))
		res, err := r.sql(ctx, "claim", w.any(), "INSERT INTO @claims VALUES (%s, %d, %d), (%s, %[2]d, %[3]d) %[5]s",
			r.fleet.at(key%devices), key, id, r.fleet.at((key+devices/2)%devices), []string{"", "ON CONFLICT DO NOTHING"}[w.rng.IntN(2)])
		known := outcomeOf(res, err)
		if err == nil && res.affected == 0 {
			known = record.Refused
		} else if err == nil && res.affected != 2 {
			r.violate("claim", "claim %d got %d of the two rows of key %d", id, res.affected, key)
		}
		claims.outcomes.Store(id, known)
	}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @counters (" + keyColumns + ", n bigint, PRIMARY KEY (plant, line, device))",
			"CREATE TABLE IF NOT EXISTS @claims (" + keyColumns + ", key bigint, owner bigint, PRIMARY KEY (plant, line, device, key))"},
		clients: []client{{5, 100 * time.Millisecond, increment}, {4, 150 * time.Millisecond, claim}},
		audit: func(ctx context.Context, n *node) error {
			for i := range counters {
				res, err := r.sql(ctx, "audit", n, "SELECT min(n), max(n) FROM @counters WHERE %s OR %s", r.fleet.where(5+20*i), r.fleet.where(devices-5-20*i))
				if err != nil {
					return err
				}
				c, v := &counters[i], int64(number(res.rows[0][0]))
				if res.rows[0][0] != res.rows[0][1] || v < max(c.acked.Load(), c.floor.Load()) || v > c.possible.Load() {
					r.violate("counter", "a counter ends at %v, after %d acknowledged and %d not refused", res.rows, c.acked.Load(), c.possible.Load())
				}
			}
			res, err := r.sql(ctx, "audit", n, "SELECT owner, count(*) FROM @claims GROUP BY owner")
			if err != nil {
				return err
			}
			for _, row := range res.rows {
				if row[1] != "2" {
					r.violate("claim", "claim %s has %s of its two rows", row[0], row[1])
				}
			}
			claims.check(&r.history, "claim", firstColumn(res.rows))
			return nil
		},
		needs: []string{"increment", "claim"},
	}
}

// newRekey moves rows from device to device by changing their keys. Each must always be seen once.
func newRekey(r *run) *work {
	const tools = 6
	var rows []string
	for i := range tools {
		rows = append(rows, fmt.Sprintf("(%s, %d)", r.fleet.at(0), i))
	}
	look := func(ctx context.Context, n *node) error {
		res, err := r.sql(ctx, "tools", n, "SELECT id, device FROM @tools")
		if err == nil && (len(res.rows) != tools || len(firstColumn(res.rows)) != tools) {
			r.violate("rekey", "node %d at %v does not show each of %d rows once: %v", n.ID, r.now(), tools, res.rows)
		}
		return err
	}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @tools (" + keyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			"INSERT INTO @tools VALUES " + strings.Join(rows, ", ") + " ON CONFLICT DO NOTHING"},
		clients: []client{
			{3, 100 * time.Millisecond, func(ctx context.Context, w *writer) {
				plant, line, device := r.fleet.key(w.rng.IntN(devices))
				device += []string{"", ".spare"}[w.rng.IntN(2)] // The store forgets a device that has nothing.
				_, _ = r.sql(ctx, "rekey", w.any(), "UPDATE @tools SET plant = '%s', line = '%s', device = '%s' WHERE id = %d", plant, line, device, w.rng.IntN(tools))
			}},
			{1, 40 * time.Millisecond, func(ctx context.Context, w *writer) { _ = look(ctx, w.any()) }}},
		audit: look, restored: look, needs: []string{"rekey", "tools"},
	}
}

const (
	bulkEach = 25 // rows on each device, which together are too many for one command
	bulkRows = devices * bulkEach
)

// newBulk changes every row of a table in one statement, and reads them through a slow cursor.
func newBulk(r *run) *work {
	var c counter
	var keys []string
	for d := range devices {
		keys = append(keys, "("+r.fleet.at(d)+")")
	}
	look := func(ctx context.Context, n *node, pause time.Duration, floor int64) error {
		return r.session(ctx, "cursor", n, func(q session) error {
			var rows [][]string
			res, err := q("BEGIN")
			if err == nil {
				_, err = q("DECLARE c CURSOR FOR SELECT n, device, id FROM @bulk ORDER BY plant, line, device, id")
			}
			for more := true; more && err == nil && runner.Sleep(ctx, pause); more = len(res.rows) > 0 {
				res, err = q("FETCH 400 FROM c")
				rows = append(rows, res.rows...)
			}
			if err == nil && ctx.Err() == nil {
				raise(&c.floor, r.checkBulk(fmt.Sprintf("node %d at %v", n.ID, r.now()), rows, floor, c.possible.Load()))
			}
			return err
		})
	}
	floor := func() int64 { return max(c.floor.Load(), c.acked.Load()) }
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @bulk (" + keyColumns + ", id bigint, n bigint, PRIMARY KEY (plant, line, device, id))",
			fmt.Sprintf("INSERT INTO @bulk SELECT *, 0 FROM (VALUES %s) k, generate_series(0, %d) id ON CONFLICT DO NOTHING", strings.Join(keys, ", "), bulkEach-1)},
		clients: []client{
			{2, 800 * time.Millisecond, func(ctx context.Context, w *writer) {
				c.possible.Add(1)
				if res, err := r.sql(ctx, largeWrite, w.any(), "UPDATE @bulk SET n = n + 1"); err == nil {
					c.acked.Add(1)
				} else if refused(res, err) {
					c.possible.Add(-1)
				}
			}},
			{2, 200 * time.Millisecond, func(ctx context.Context, w *writer) {
				_ = look(ctx, w.any(), time.Millisecond<<w.rng.IntN(10), floor()) // Errors are counted.
			}}},
		audit:    func(ctx context.Context, n *node) error { return look(ctx, n, 0, floor()) },
		restored: func(ctx context.Context, n *node) error { return look(ctx, n, 0, 0) },
		needs:    []string{largeWrite, "cursor"},
	}
}

// checkBulk wants every row (n, device, id) once and in order, all with one n, which it returns.
func (h *history) checkBulk(who string, rows [][]string, least, most int64) int64 {
	if len(rows) != bulkRows {
		h.violate("partial", "%s: a cursor gave %d rows of %d", who, len(rows), bulkRows)
		return 0
	}
	for i, row := range rows {
		if row[0] != rows[0][0] || number(row[1][1:]) != float64(i/bulkEach) || number(row[2]) != float64(i%bulkEach) {
			h.violate("torn", "%s: a cursor began with %v, and its row %d is %v", who, rows[0], i, row)
			return 0
		}
	}
	v := int64(number(rows[0][0]))
	if v < least || v > most {
		h.violate("counter", "%s: a cursor saw %d updates, not %d to %d", who, v, least, most)
	}
	return v
}
