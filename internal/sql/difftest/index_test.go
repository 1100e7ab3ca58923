package difftest

import (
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
		pick(r, []string{"", "", "", " AND device BETWEEN 'd020' AND 'd140'", " AND device LIKE '%7'"})
	joined := pick(r, []string{"", "", "JOIN equipment e USING (plant, line, device)", "LEFT JOIN equipment e USING (plant, line, device)",
		"JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w USING (plant, line, device)"})
	bucket := fmt.Sprintf("date_bin('%s', ts, '%s')", pick(r, []string{"12 seconds", "45 seconds", "1 second", "7 minutes", fmt.Sprint(1+r.IntN(99_999), " ms")}),
		pick(r, []string{"2000-01-03Z", "2024-04-01 00:00:01.5Z"}))
	groups := []string{"line", "line", "device", "sensor", bucket, bucket, bucket}
	if joined != "" {
		groups = append(groups, "model", "model, "+bucket, "model, vendor")
	}
	group := pick(r, groups)
	orders := pick(r, []string{"", "", "", "WHERE EXISTS", "WHERE NOT EXISTS"})
	if orders != "" {
		orders += " (SELECT FROM work_orders o WHERE (o.plant, o.line, o.device) = (r.plant, r.line, r.device) AND o.status = 'open')"
	}
	figures := pick(r, []string{"count(*)", "count(*), sum(value)", "avg(value), min(value), max(value)", "stddev_pop(value), count(*)",
		"max(ts), last(value, ts)", "min(ts), first(value, ts), last(value, ts), var_samp(value), max(value)"})
	text := func(fence string) string {
		return fmt.Sprintf("SELECT %s, %s FROM (SELECT * FROM readings WHERE %s %s) r %s %s GROUP BY %[1]s", group, figures, where, fence, joined, orders)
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
}
