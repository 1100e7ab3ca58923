package feed_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

var (
	urls    = flag.String("urls", "", "the SQL URLs of a running cluster, with commas between them, in the place of three new nodes")
	readers = flag.Int("readers", 1000, "how many wait for each change")
	rules   = flag.Int("rules", 5000, "how many the view of alarms has")
)

// cluster gives connections to each node in turn.
type cluster struct {
	*testing.B
	urls []string
	next int
}

func start(b *testing.B) *cluster {
	if *urls != "" {
		return &cluster{B: b, urls: strings.Split(*urls, ",")}
	}
	c := nodetest.Start(b, 3)
	c.AwaitReplication()
	return &cluster{B: b, urls: []string{c.SQLURL(0), c.SQLURL(1), c.SQLURL(2)}}
}

func (c *cluster) connect() *pgx.Conn {
	c.next++
	connection, err := pgx.Connect(c.Context(), c.urls[c.next%len(c.urls)])
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

func (c *cluster) run(connection *pgx.Conn, statement string, args ...any) {
	if _, err := connection.Exec(c.Context(), statement, args...); err != nil {
		c.Fatalf("%s: %v", statement, err)
	}
}

// follow passes on the column n of each row that comes, until stop is called. It returns once it has a position.
// A row has not come if it replaces, in one commit, one that differs only in detail. One that is told again has.
func (c *cluster) follow(table, detail string, came func(n int)) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	connection, query := c.connect(), "SELECT position, diff, coalesce(n, 0)::int, coalesce("+detail+", 0) FROM shoal.changes('"+table+"', after => $1, wait => '5s')"
	var position *string
	call := func(came func(int)) error {
		type revision struct {
			position string
			n        int
		}
		var diff, n, detail int
		went := map[revision]int{}
		rows, _ := connection.Query(ctx, query, position)
		_, err := pgx.ForEachRow(rows, []any{&position, &diff, &n, &detail}, func() error {
			at := revision{*position, n}
			if before, replaces := went[at]; diff < 0 {
				went[at] = detail
			} else if delete(went, at); diff > 0 && (!replaces || before == detail) {
				came(n)
			}
			return nil
		})
		return err
	}
	if err := call(func(int) {}); err != nil {
		c.Fatal(err)
	}
	var following sync.WaitGroup
	following.Go(func() {
		for ctx.Err() == nil {
			if err := call(came); err != nil && ctx.Err() == nil {
				c.Log(err)
			}
		}
	})
	return func() { cancel(); following.Wait() }
}

// arrivals has when each of some numbered writes was acknowledged, and when it reached readers.
type arrivals struct {
	mu      sync.Mutex
	acked   []time.Time
	reached map[int][]time.Time
	count   int
}

func (a *arrivals) note(n int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reached[n], a.count = append(a.reached[n], time.Now()), a.count+1
}

// report waits for each write to have reached so many readers.
func (a *arrivals) report(b *testing.B, each int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for deadline := time.Now().Add(30 * time.Second); a.count < each*len(a.acked) && time.Now().Before(deadline); a.mu.Lock() {
		a.mu.Unlock()
		time.Sleep(10 * time.Millisecond)
	}
	var delays []time.Duration
	for n, acked := range a.acked {
		if len(a.reached[n]) != each {
			b.Fatalf("write %d came %d times to %d readers", n, len(a.reached[n]), each)
		}
		for _, at := range a.reached[n] {
			delays = append(delays, at.Sub(acked))
		}
	}
	slices.Sort(delays)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(delays[int(share*float64(len(delays)-1))].Seconds()*1000, unit)
	}
}

// BenchmarkWaitingReaders times a changed row from its acknowledgement to each reader.
func BenchmarkWaitingReaders(b *testing.B) {
	c, a := start(b), &arrivals{reached: map[int][]time.Time{}}
	writer := c.connect()
	c.run(writer, "DROP TABLE IF EXISTS followed; CREATE TABLE followed (LIKE equipment INCLUDING ALL, n int) WITH (changes = '1 hour')")
	for range *readers {
		defer c.follow("followed", "0", a.note)()
	}
	for n := 0; b.Loop(); n++ {
		time.Sleep(200*time.Millisecond + rand.N(100*time.Millisecond))
		c.run(writer, "INSERT INTO followed (plant, line, device, n) VALUES ('p01', 'l1', $1, $2)", fmt.Sprint("d", n), n)
		a.acked = append(a.acked, time.Now())
	}
	a.report(b, *readers)
}

// BenchmarkAlarms times a reading from its acknowledgement to the reader of its alarm. The rules are on the devices and sensors that the cluster has, if any.
func BenchmarkAlarms(b *testing.B) {
	c, a := start(b), &arrivals{reached: map[int][]time.Time{}}
	writer := c.connect()
	c.run(writer, `DROP TABLE IF EXISTS rules CASCADE; CREATE TABLE rules (plant text, line text, device text, sensor text, most float8, PRIMARY KEY (plant, line, device, sensor))`)
	c.run(writer, `INSERT INTO equipment (plant, line, device) SELECT 'p' || i % 8, 'l' || i % 5, 'd' || i FROM generate_series(1, $1::int) i WHERE NOT EXISTS (TABLE equipment)`, *rules)
	c.run(writer, `INSERT INTO rules SELECT plant, line, device, 'vibration', 1e6 FROM equipment ORDER BY random() LIMIT $1`, *rules)
	sensor := fmt.Sprint("probe", time.Now().Unix())
	c.run(writer, `INSERT INTO rules SELECT plant, line, device, $1, 1e6 FROM rules ORDER BY random() LIMIT 20`, sensor)
	c.run(writer, `CREATE MATERIALIZED VIEW alarms WITH (refresh = '250ms') AS
		SELECT plant, line, device, sensor, model, max(value) - most - 1 AS n, (SELECT count(*) FROM work_orders w WHERE (w.plant, w.line, w.device) = (r.plant, r.line, r.device) AND status = 'open') AS orders
		FROM rules r JOIN equipment USING (plant, line, device) JOIN readings USING (plant, line, device, sensor)
		WHERE ts > now() - interval '5 minutes' GROUP BY plant, line, device, sensor, model, most HAVING max(value) > most`)
	defer c.follow("alarms", "orders", a.note)()
	for n := 0; b.Loop(); n++ {
		time.Sleep(200*time.Millisecond + rand.N(100*time.Millisecond))
		c.run(writer, "INSERT INTO readings SELECT plant, line, device, sensor, now(), most + 1 + $2::int FROM rules WHERE sensor = $1 ORDER BY 1, 2, 3 OFFSET $2 % 20 LIMIT 1", sensor, n)
		a.acked = append(a.acked, time.Now())
	}
	a.report(b, 1)
	var took float64
	if err := writer.QueryRow(b.Context(), "SELECT duration_ms FROM shoal.refreshed_views WHERE name = 'alarms'").Scan(&took); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(took, "refresh-ms")
}
