package difftest

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// busyLine is a line with enough devices, and enough queries, for storage to index it by time.
type busyLine struct {
	t      *testing.T
	random *rand.Rand
	// servers holds a connection to Shoal, and with -postgres one to PostgreSQL.
	servers []*pgconn.PgConn
	// next holds the time of each device's next reading of each of busySensors.
	next [][2]time.Time
	now  time.Time
}

const busyDevices = 170

var (
	busySensors = [2]string{"slow", "fast"}
	busyPeriods = [2]time.Duration{5 * time.Second, 300 * time.Millisecond}
)

func (l *busyLine) run(sql string, args ...any) {
	for _, conn := range l.servers {
		must(l.t, conn.Exec(l.t.Context(), fmt.Sprintf(sql, args...)).Close())
	}
}

// report sends the readings of a further while, from the devices that are not silent. No two
// readings have the same time, so first and last have no ties.
func (l *busyLine) report(while time.Duration, silent func(device int) bool) {
	l.now = l.now.Add(while)
	var rows strings.Builder
	for device := range l.next {
		for sensor, period := range busyPeriods {
			next := &l.next[device][sensor]
			for next.Before(l.now) && !silent(device) && (sensor == 0 || device%16 == 0) {
				fmt.Fprintf(&rows, "p\tl\td%03d\t%s\t%s\t%v\n", device, busySensors[sensor], next.Format(time.RFC3339Nano), float64(l.random.IntN(4000)-400)/4)
				*next = next.Add((period/2 + time.Duration(l.random.Int64N(int64(period)))).Truncate(time.Millisecond))
			}
		}
	}
	for _, conn := range l.servers {
		_, err := conn.CopyFrom(l.t.Context(), strings.NewReader(rows.String()), "COPY readings FROM STDIN")
		must(l.t, err)
	}
}

// query returns one whose reference reads single readings, since no rule crosses an OFFSET.
func (l *busyLine) query() query {
	r := l.random
	to := l.now.Add(-time.Duration(r.IntN(2)) * time.Duration(r.Int64N(int64(l.now.Sub(dataStart))))).Truncate(pick(r, []time.Duration{time.Microsecond, time.Second, time.Minute}))
	from := to.Add(-time.Duration(r.Int64N(int64(pick(r, []time.Duration{20 * time.Second, 5 * time.Minute, time.Hour}))))).Truncate(time.Microsecond)
	where := fmt.Sprintf("plant = 'p' AND line = 'l' AND ts >= '%s'", from.Format(time.RFC3339Nano)) +
		pick(r, []string{"", " AND ts <= '" + to.Format(time.RFC3339Nano) + "'", " AND ts < '" + to.Format(time.RFC3339Nano) + "'"}) +
		pick(r, []string{"", " AND sensor = 'slow'", " AND sensor = 'slow'", " AND sensor = 'fast'"}) +
		pick(r, []string{"", "", "", " AND device BETWEEN 'd020' AND 'd140'", " AND device LIKE '%7'"}) +
		pick(r, []string{"", "", "", "", " AND value > -200", " AND value BETWEEN -95 AND 895", " AND value > 880 AND value <> 890", " AND abs(value - 400) > 497"})
	joined := pick(r, []string{"", "", "JOIN equipment e USING (plant, line, device)", "LEFT JOIN equipment e USING (plant, line, device)",
		"JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w USING (plant, line, device)"})
	bucket := fmt.Sprintf("date_bin('%s', ts, '%s')", pick(r, []string{"12 seconds", "45 seconds", "1 second", "7 minutes", fmt.Sprint(1+r.IntN(99_999), " ms")}),
		pick(r, []string{"2000-01-03Z", "2024-04-01 00:00:01.5Z"}))
	groups := []string{"line", "line", "device", "sensor", bucket, bucket, bucket, "device, date_bin('5 minutes', ts, '2000-01-03Z')"}
	if joined != "" {
		groups = append(groups, "model", "model, "+bucket, "model, vendor")
	}
	group := pick(r, groups)
	orders := pick(r, []string{"", "", "", "WHERE EXISTS", "WHERE NOT EXISTS"})
	if orders != "" {
		orders += " (SELECT FROM work_orders o WHERE (o.plant, o.line, o.device) = (r.plant, r.line, r.device) AND o.status = 'open')"
	}
	figures := pick(r, []string{"count(*)", "count(*), sum(value)", "avg(value), min(value), max(value)", "stddev_pop(value), count(*)",
		"max(ts), last(value, ts)", "min(ts), first(value, ts), last(value, ts), var_samp(value), max(value)",
		"count(*) FILTER (WHERE value > 890), avg(value) FILTER (WHERE value < 899), count(DISTINCT device)", "count(DISTINCT device), max(value)",
		"stddev(value) FILTER (WHERE ts > '" + from.Add(to.Sub(from)/2).Truncate(time.Microsecond).Format(time.RFC3339Nano) + "'), max(ts) FILTER (WHERE value > 850)"})
	if r.IntN(3) == 0 {
		return l.rollUp(where, orders)
	}
	text := func(fence string) string {
		return fmt.Sprintf("SELECT %s, %s FROM (SELECT * FROM readings WHERE %s %s) r %s %s GROUP BY %[1]s", group, figures, where, fence, joined, orders)
	}
	return query{origin: "a busy line", text: text(""), reference: text("OFFSET 0")}
}

// rollUp returns a query that sums up each device first, and then figures of the devices' own rows too.
func (l *busyLine) rollUp(where, orders string) query {
	r := l.random
	where = pick(r, []string{where, strings.Replace(where, " AND line = 'l'", "", 1)})
	group := pick(r, []string{"line", "line, model", "model, vendor", "o.n", "upper(model)", "line, coalesce(o.n, 0) > 1, vendor"})
	figures := pick(r, []string{"sum(r.n), sum(total), sum(o.n)", "count(*), count(model), max(peak)", "avg(o.n), count(*) FILTER (WHERE vendor = 'v1')",
		"sum(length(model)), sum(r.n), count(DISTINCT vendor)", "sum(total) / sum(r.n), max(model)", "avg(total), sum(o.n * 0.5)"})
	joined := pick(r, []string{"JOIN", "LEFT JOIN"}) + " equipment e USING (plant, line, device) " + pick(r, []string{"JOIN", "LEFT JOIN", "LEFT JOIN"})
	filter := pick(r, []string{"true", "true", "model IS DISTINCT FROM 'm2'", "(o.n IS NULL OR vendor = 'v0')"})
	text := func(fence string) string {
		return fmt.Sprintf(`SELECT %s, %s FROM (SELECT plant, line, device, count(*) AS n, sum(value) AS total, max(value) AS peak
			FROM (SELECT * FROM readings WHERE %s %s) x GROUP BY 1, 2, 3) r %s
			(SELECT plant, line, device, count(*) AS n FROM work_orders WHERE status = 'open' GROUP BY 1, 2, 3) o USING (plant, line, device)
			%s AND %s GROUP BY %[1]s`, group, figures, where, fence, joined, cmp.Or(orders, "WHERE true"), filter)
	}
	return query{origin: "a busy line", text: text(""), reference: text("OFFSET 0")}
}

// rightAnswers asks PostgreSQL if there is one.
func (l *busyLine) rightAnswers(queries []query) (answers []answer) {
	for _, q := range queries {
		a, err := ask(l.t.Context(), l.servers[len(l.servers)-1], query{text: q.reference})
		must(l.t, err)
		if a.message != "" {
			l.t.Fatalf("%s\n%s", q.reference, a.message)
		}
		answers = append(answers, a)
	}
	return answers
}

func (l *busyLine) compare(stage string, queries []query, got, want []answer) {
	for i, q := range queries {
		if got[i].digest() != want[i].digest() {
			l.t.Fatalf("%s: %s\n%s", stage, q.text, difference(got[i], want[i]))
		}
	}
}

// repeated has each item often enough to be asked before, while and after its pages are built.
func repeated[T any](items []T) (all []T) {
	for _, item := range items {
		all = append(all, slices.Repeat([]T{item}, 12)...)
	}
	return all
}

func hasIndex(t *testing.T, cluster *nodetest.Cluster) bool {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.HTTPURL(0)+"/metrics", nil)
	must(t, err)
	request.Header.Set("Authorization", "Token "+cluster.Keys.Admin.Token)
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	must(t, err)
	return regexp.MustCompile(`\nshoal_index_bytes [1-9]`).Match(metrics)
}

func TestIndexedAnswersMatchPlainOnes(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	url := cluster.SQLURL(0)
	l := &busyLine{t: t, random: rand.New(rand.NewPCG(*seed, 2)), servers: []*pgconn.PgConn{connect(t, url)}, now: dataStart}
	l.run("ALTER SYSTEM SET shoal.balancing = off")
	if *live {
		l.servers = append(l.servers, connect(t, loadedPostgres(t, &fleet{})))
	}
	for device := range busyDevices {
		first := dataStart.Add(time.Duration(2*device) * time.Microsecond)
		l.next = append(l.next, [2]time.Time{first, first.Add(time.Microsecond)})
	}
	l.run(`INSERT INTO equipment (plant, line, device, model, vendor) SELECT 'p', 'l', 'd' || lpad(n::text, 3, '0'), 'm' || nullif(n %% 5, 0), 'v' || n %% 2
		FROM generate_series(0, %d) n WHERE n %% 11 <> 3`, busyDevices)
	l.run(`INSERT INTO work_orders (plant, line, device, id, status) SELECT 'p', 'l', 'd' || lpad((n * n %% %d)::text, 3, '0'), n, 'open'
		FROM generate_series(1, 90) n`, busyDevices)
	// A second line has the same names, and other rows.
	l.run(`INSERT INTO equipment (plant, line, device, model, vendor) SELECT plant, 'm', device, vendor, model FROM equipment WHERE device < 'd040';
		INSERT INTO readings SELECT 'p', 'm', 'd' || lpad(n::text, 3, '0'), 'slow', '%s'::timestamptz + i * interval '7 minutes' + n * interval '1 ms', n + i
		FROM generate_series(0, 50) n, generate_series(0, 5) i ORDER BY i`, dataStart.Format(time.RFC3339))
	cutOff := func(device int) bool { return device%10 == 0 || device >= 160 }
	var queries []query
	var before []answer
	for _, stage := range []struct {
		name   string
		change func()
	}{
		{"at first", func() { l.report(35*time.Minute, func(device int) bool { return device >= 160 }) }},
		{"with some devices silent", func() {
			for range 6 {
				l.report(50*time.Second, cutOff)
			}
		}},
		{"in a backlog", func() {
			l.report(0, func(device int) bool { return device%20 == 0 })
			l.run("UPDATE work_orders SET status = 'closed' WHERE id %% 3 = 0; UPDATE equipment SET model = 'm9' WHERE device LIKE '%%1'")
		}},
		{"after a split", func() {
			must(t, l.servers[0].Exec(t.Context(), "SELECT shoal.split('p', 'l', 'd077')").Close())
			l.report(8*time.Second, func(int) bool { return false })
		}},
		{"with new readings in the log", func() { l.report(4*time.Second, cutOff) }},
		{"after deletions and a backfill", func() {
			l.run("DELETE FROM equipment WHERE device LIKE '%%4'; DELETE FROM work_orders WHERE id %% 4 = 1")
			l.run("DELETE FROM readings WHERE device LIKE '%%3' AND ts > '%s'", l.now.Add(-9*time.Minute).Format(time.RFC3339))
			must(t, l.servers[0].Exec(t.Context(), "ALTER TABLE readings SET (backfill = on)").Close())
			for i, conn := range l.servers {
				late := "p\tl\td005\tslow\t" + l.now.Add(-time.Minute+999*time.Microsecond).Format(time.RFC3339Nano) + "\t77777\n"
				_, err := conn.CopyFrom(t.Context(), strings.NewReader(late), "COPY readings FROM STDIN"+[]string{" (BACKFILL)", ""}[i])
				must(t, err)
			}
		}},
	} {
		old := connect(t, url)
		must(t, old.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM equipment").Close())
		stage.change()
		// A snapshot lasts for only so long, so it goes first. In between, others renew the index.
		for i, q := range queries[max(len(queries)-40, 0):] {
			for _, conn := range []*pgconn.PgConn{old, l.servers[0], l.servers[0], l.servers[0], l.servers[0], old} {
				got, err := ask(t.Context(), conn, query{text: q.text})
				must(t, err)
				if conn == old {
					l.compare("an old snapshot "+stage.name, []query{q}, []answer{got}, before[max(len(queries)-40, 0)+i:])
				}
			}
		}
		must(t, old.Exec(t.Context(), "COMMIT").Close())
		// The earlier queries find the pages that they had built.
		queries = queries[max(len(queries)-40, 0):]
		for range *count / 300 {
			queries = append(queries, l.query())
		}
		before = l.rightAnswers(queries)
		l.compare(stage.name, repeated(queries), askAll(t, url, repeated(queries)), repeated(before))
		if !hasIndex(t, cluster) {
			t.Fatalf("%s: nothing is indexed", stage.name)
		}
	}
	// The cutoff moves with the clock, so both forms are asked in one transaction.
	conn := l.servers[0]
	must(t, conn.Exec(t.Context(), fmt.Sprintf("ALTER TABLE readings SET (retention = '%d seconds')", int(time.Since(l.now.Add(-6*time.Minute)).Seconds()))).Close())
	for _, q := range queries {
		must(t, conn.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ").Close())
		got, err := ask(t.Context(), conn, query{text: q.text})
		must(t, err)
		want, err := ask(t.Context(), conn, query{text: q.reference})
		must(t, cmp.Or(err, conn.Exec(t.Context(), "COMMIT").Close()))
		l.compare("under a retention", []query{q}, []answer{got}, []answer{want})
	}
}
