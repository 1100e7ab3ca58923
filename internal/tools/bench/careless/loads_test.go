package careless

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/system/wait"
)

var loads = []load{
	{name: "None", run: timed(func(ctx context.Context, _ *trial) { <-ctx.Done() })},
	{name: "SelfJoinOfALine", run: repeating(2, func(t *trial, i int) string { return t.selfJoin(fmt.Sprintf("a.line = 'l%d'", i%lines)) })},
	{name: "SelfJoinOfADevice", run: repeating(6, func(t *trial, _ int) string { return t.selfJoin("a.line = 'l0' AND a.device = 'd00'") })},
	{name: "AbandonedCrossJoin", run: abandonCrossJoins},
	{name: "Reports", run: timed(reportsBesideAPanel)},
	{name: "StalledReaders", run: timed(stallReaders)},
	{name: "Portals", run: timed(holdPortals)},
	{name: "LongInLists", run: sendLongLists},
	{name: "IdleCursors", run: holdCursors},
	{name: "LargeSorts", run: func(ctx context.Context, t *trial) {
		t.sessions(ctx, 4, oneNode, func(_ int, c *pgx.Conn) error {
			return run(ctx, c, "SELECT ts, value FROM readings WHERE plant = 'p' AND line IN ('l0', 'l1', 'l2') ORDER BY value")
		})
	}},
	{name: "CatalogChurn", run: timed(churnCatalog)},
	{name: "ManyGroups", run: repeating(3, always("SELECT count(*) FROM (SELECT device, ts, sum(value) FROM readings WHERE plant = 'p' AND line < 'l4' GROUP BY 1, 2, sensor) g"))},
	{name: "Percentiles", run: repeating(3, always("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY sqrt(value + extract(epoch FROM ts))) FROM readings WHERE plant = 'p' AND line < 'l3'"))},
	{name: "Windows", run: repeating(3, always("SELECT max(r) FROM (SELECT rank() OVER (ORDER BY value, ts) r FROM readings WHERE plant = 'p' AND line = 'l0') w"))},
	{name: "HugeStrings", run: repeating(3, always("SELECT length(upper(string_agg(repeat(device, 5), ','))) FROM readings WHERE plant = 'p' AND line = 'l0'"))},
	{name: "Exports", run: repeating(4, always("COPY (SELECT * FROM readings) TO STDOUT"))},
	{name: "LongValuesLists", run: repeating(3, func(*trial, int) string {
		return "SELECT count(*) FROM (VALUES (0, 'a')" + strings.Repeat(", (1, 'b')", 50_000+rand.N(1000)) + ") v"
	})},
	{name: "NewShapes", run: repeating(30, func(t *trial, _ int) string {
		return fmt.Sprintf("SELECT avg(value) AS a%d FROM readings WHERE plant = 'p' AND line = 'l1' AND device = 'd01' AND %s", rand.Int(), t.since("ts", 60))
	})},
	{name: "TightLoops", run: repeating(100, func(t *trial, _ int) string {
		return "SELECT device, avg(sqrt(value)) FROM readings WHERE plant = 'p' AND line = 'l1' AND " + t.since("ts", 100) + " GROUP BY 1"
	})},
	{name: "TinyLoops", run: repeating(300, func(t *trial, _ int) string {
		return "SELECT max(value) FROM readings WHERE plant = 'p' AND line = 'l1' AND device = 'd01' AND " + t.since("ts", 100)
	})},
	{name: "Reconnections", run: timed(func(ctx context.Context, t *trial) {
		t.crowd(ctx, 20, func(int) error {
			return t.repeat(ctx, func(int) error {
				return t.as(ctx, "careless", 0, func(c *pgx.Conn) error { return run(ctx, c, "SELECT 1") })
			})
		})
	})},
	{name: "LongInserts", spoils: true, run: insertMuch},
	{name: "LookupsByKey", spoils: true, prepare: fillOrders, run: repeating(8, func(_ *trial, i int) string {
		verb := [...]string{"SELECT * FROM work_orders", "UPDATE work_orders SET priority = priority + 1"}[i%2]
		return fmt.Sprintf("%s WHERE plant = 'q' AND line = 'l' AND device = 'd' AND id = %d", verb, 1+rand.N(orders))
	})},
	{name: "LargeCommits", spoils: true, run: commitMuch},
	{name: "LargeRowUpdates", spoils: true, run: updateLargeRow},
	{name: "ManyTables", spoils: true, run: createTables},
	{name: "LargePosts", spoils: true, run: func(ctx context.Context, t *trial) { t.postLarge(ctx, 4, -24*time.Hour) }},
	{name: "FuturePost", spoils: true, run: func(ctx context.Context, t *trial) {
		t.postLarge(ctx, 1, 24*time.Hour)
		t.admin(ctx, "TRUNCATE rejected_readings")
	}},
	{name: "EndlessSensorNames", spoils: true, run: func(ctx context.Context, t *trial) {
		t.postNames(ctx, 350_000, "readings,plant=q,line=l,device=d,request=r%d v=1 %d\n")
	}},
	{name: "EndlessDeviceNames", spoils: true, run: func(ctx context.Context, t *trial) {
		t.postNames(ctx, 8_000_000, "readings,plant=q,line=l,device=d%09d v=1 %d\n")
	}},
}

func always(statement string) func(*trial, int) string {
	return func(*trial, int) string { return statement }
}

func (s *store) selfJoin(where string) string {
	return `SELECT count(*) FROM readings a JOIN readings b USING (plant, line, device)
		WHERE a.plant = 'p' AND a.sensor = 's0' AND b.sensor = 's1' AND abs(extract(epoch from a.ts - b.ts)) < 5 AND ` + where
}

// abandonCrossJoins reports how many more cores the nodes use once the clients have gone than before they came.
func abandonCrossJoins(ctx context.Context, t *trial) {
	coresUsed := func() float64 {
		wait.Sleep(ctx, time.Second)
		_, before := t.usage()
		wait.Sleep(ctx, time.Second)
		_, after := t.usage()
		return (after - before).Seconds()
	}
	usual := coresUsed()
	timed(func(ctx context.Context, t *trial) {
		t.sessions(ctx, 1, anyNode, func(_ int, c *pgx.Conn) error {
			c.PgConn().Frontend().Send(&pgproto3.Query{String: `SELECT count(*) FROM readings a, readings b
				WHERE a.plant = 'p' AND a.line = 'l0' AND b.plant = 'p' AND b.line = 'l1' AND a.value + b.value < 0`})
			err := c.PgConn().Frontend().Flush()
			<-ctx.Done()
			return err
		})
	})(ctx, t)
	t.report(coresUsed()-usual, "cores-left")
}

// reportsBesideAPanel reports the median time of another user's query, which is not small.
func reportsBesideAPanel(ctx context.Context, t *trial) {
	panel := "SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM readings WHERE plant = 'p' AND line = 'l0' AND sensor = 's0'"
	measure := func(unit string, count int) {
		var took []time.Duration
		t.check(t.as(t.b.Context(), "panel", 0, func(c *pgx.Conn) (err error) {
			for len(took) < count && ctx.Err() == nil && err == nil {
				began := time.Now()
				err = run(t.b.Context(), c, panel)
				took = append(took, time.Since(began))
			}
			return err
		}))
		slices.Sort(took)
		if len(took) > 0 {
			t.report(took[len(took)/2].Seconds()*1000, unit)
		}
	}
	measure("panel-alone-ms", 50)
	var reports sync.WaitGroup
	reports.Go(func() {
		repeating(20, func(*trial, int) string { return "SELECT line, sensor, avg(sqrt(value)) FROM readings GROUP BY 1, 2" })(ctx, t)
	})
	wait.Sleep(ctx, time.Second)
	measure("panel-ms", 50)
	reports.Wait()
}

func stallReaders(ctx context.Context, t *trial) {
	// Ten times as many would be past a node's limit on connections.
	node := func(i int) int { return i / 5000 }
	t.sessions(ctx, 1000, node, func(_ int, c *pgx.Conn) error {
		rows, _ := c.Query(ctx, "SELECT * FROM readings")
		if rows.Next() {
			<-ctx.Done()
			return ctx.Err()
		}
		return rows.Err()
	})
}

// holdPortals binds 32 MiB to each of 80 portals in one transaction.
func holdPortals(ctx context.Context, t *trial) {
	argument := []byte(strings.Repeat("x", 32<<20))
	t.sessions(ctx, 1, oneNode, func(_ int, c *pgx.Conn) error {
		_, err := c.PgConn().Prepare(ctx, "length", "SELECT length($1::text)", nil)
		if err == nil {
			err = run(ctx, c, "BEGIN")
		}
		for i, wire := 0, c.PgConn().Frontend(); i < 80 && err == nil; i++ {
			wire.Send(&pgproto3.Bind{DestinationPortal: fmt.Sprint(i), PreparedStatement: "length", Parameters: [][]byte{argument}})
			wire.Send(&pgproto3.Sync{})
			err = exchange(ctx, c)
		}
		<-ctx.Done()
		return err
	})
}

func sendLongLists(ctx context.Context, t *trial) {
	list := []byte("SELECT count(*) FROM work_orders WHERE id IN (0")
	for item := range 300_000 {
		list = fmt.Appendf(list, ",%d", item)
	}
	start := string(list)
	t.sessions(ctx, 20, oneNode, func(i int, c *pgx.Conn) error { return run(ctx, c, start+strings.Repeat(",1", i)+")") })
}

// holdCursors leaves cursors over a sort open, beside another user's sorts, which must all succeed.
func holdCursors(ctx context.Context, t *trial) {
	sort := "SELECT device, ts, value FROM readings WHERE plant = 'p' AND line IN ('l0', 'l1') ORDER BY value"
	idling, leave := context.WithCancel(ctx)
	var cursors, opening sync.WaitGroup
	opening.Add(5 * *times)
	cursors.Go(func() {
		var inTurn sync.Mutex
		t.sessions(idling, 5, oneNode, func(_ int, c *pgx.Conn) error {
			inTurn.Lock()
			err := run(idling, c, "BEGIN", "DECLARE c CURSOR FOR "+sort, "FETCH 1 FROM c")
			inTurn.Unlock()
			opening.Done()
			<-idling.Done()
			return err
		})
	})
	opening.Wait()
	t.check(t.as(ctx, "panel", 0, func(c *pgx.Conn) error {
		return run(ctx, c, slices.Repeat([]string{"SELECT ts, value FROM readings WHERE plant = 'p' AND line = 'l2' ORDER BY value"}, 3)...)
	}))
	leave()
	cursors.Wait()
}

func churnCatalog(ctx context.Context, t *trial) {
	t.crowd(ctx, 1, func(i int) error {
		return t.as(ctx, "", i, func(c *pgx.Conn) error {
			return t.repeat(ctx, func(int) error {
				return run(ctx, c, fmt.Sprintf("CREATE TABLE IF NOT EXISTS scratch%d (n int PRIMARY KEY)", i), fmt.Sprint("DROP TABLE scratch", i),
					fmt.Sprint("DROP USER IF EXISTS guest", i), fmt.Sprintf("CREATE USER guest%d PASSWORD 'guest'", i))
			})
		})
	})
}

const orders = 500_000

func insertOrders(device string, first, last int) string {
	return fmt.Sprintf("INSERT INTO work_orders (plant, line, device, id, status, priority) SELECT 'q', 'l', '%s', n, 'open', 1 FROM generate_series(%d, %d) n", device, first, last)
}

func fillOrders(ctx context.Context, t *trial) {
	for first := 0; first < orders; first += orders / 10 {
		t.admin(ctx, insertOrders("d", first+1, first+orders/10))
	}
}

func commitMuch(ctx context.Context, t *trial) {
	t.sessions(ctx, 1, anyNode, func(i int, c *pgx.Conn) error {
		device := fmt.Sprint("d", i)
		return run(ctx, c, insertOrders(device, 1, orders), insertOrders(device, orders+1, 2*orders),
			fmt.Sprintf("DELETE FROM work_orders WHERE plant = 'q' AND line = 'l' AND device = '%s'", device))
	})
}

// insertMuch sends statements of 30 MB.
func insertMuch(ctx context.Context, t *trial) {
	t.sessions(ctx, 2, oneNode, func(i int, c *pgx.Conn) error {
		text := []byte("INSERT INTO readings (plant, line, device, sensor, ts, value) VALUES ")
		t.busy <- struct{}{}
		for n := range 500_000 {
			text = fmt.Appendf(text, "('q', 'l%d', 'd%d', 's', '%s', %d),", i, n%100, t.end.Add(time.Duration(n/100-5000)*time.Second).Format(time.RFC3339), n)
		}
		<-t.busy
		return run(ctx, c, string(text[:len(text)-1]))
	})
}

func updateLargeRow(ctx context.Context, t *trial) {
	t.sessions(ctx, 1, anyNode, func(i int, c *pgx.Conn) error {
		err := run(ctx, c, fmt.Sprintf("INSERT INTO work_orders (plant, line, device, id, priority, summary) VALUES ('q', 'l', 'd', %d, 0, repeat('x', 500000))", i))
		update := fmt.Sprintf("UPDATE work_orders SET priority = priority + 1 WHERE plant = 'q' AND line = 'l' AND device = 'd' AND id = %d", i)
		for n := 0; n < 181 && err == nil; n++ {
			err = run(ctx, c, update)
		}
		return err
	})
}

// createTables reports how many tables of seven columns the cluster takes.
func createTables(ctx context.Context, t *trial) {
	const batch = 100
	created := 0
	t.note(ctx, t.as(ctx, "", 0, func(c *pgx.Conn) error {
		for ; created < 10_000**times; created += batch {
			var text []byte
			for i := range batch {
				text = fmt.Appendf(text, "CREATE TABLE t%d (id int PRIMARY KEY, a text, b text, c float8, d float8, e timestamptz, f bool);", created+i)
			}
			if err := run(ctx, c, string(text)); err != nil {
				return err
			}
		}
		return nil
	}))
	t.report(float64(created), "tables")
}

// postLarge sends posts of 61 MiB to one node, with readings from that far from now.
func (t *trial) postLarge(ctx context.Context, posts int, offset time.Duration) {
	t.crowd(ctx, posts, func(i int) error {
		body := make([]byte, 0, 62<<20)
		t.busy <- struct{}{}
		for n := 0; len(body) < 61<<20; n++ {
			body = fmt.Appendf(body, "readings,plant=q,line=l%d,device=d%d a=1,b=2,c=3,d=4,e=5 %d\n", i, n%100, t.end.Add(offset).Unix()+int64(n/100))
		}
		<-t.busy
		return t.post(ctx, 0, body)
	})
}

// postNames sends lines that each name a new sensor, until they are refused for good. A sensor of
// the fleet must then still take readings.
func (t *trial) postNames(ctx context.Context, names int, format string) {
	const perPost, maxRefusals = 5000, 100
	sent, refusals := 0, 0
	for ; sent < names**times && refusals < maxRefusals && ctx.Err() == nil; sent += perPost {
		var body []byte
		for n := range perPost {
			body = fmt.Appendf(body, format, sent+n, t.end.Unix())
		}
		err := t.post(ctx, sent/perPost, body)
		t.note(ctx, err)
		if err != nil {
			refusals++
		}
	}
	t.report(float64(sent-refusals*perPost), "names")
	t.check(t.post(ctx, 0, fmt.Appendf(nil, "readings,plant=p,line=l0,device=d00 s1=1 %d\n", t.end.Unix()+1)))
}
