package difftest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// chartQuery returns one of hours of the line, as a dashboard would ask. Its reference reads single readings.
func (l *busyLine) chartQuery() query {
	r := l.random
	instant := func() string {
		return dataStart.Add(time.Duration(r.Int64N(int64(l.now.Sub(dataStart) / 4)))).Truncate(pick(r, []time.Duration{time.Microsecond, time.Second, time.Minute})).Format(time.RFC3339Nano)
	}
	where := fmt.Sprintf("plant = 'p' AND line = 'l' AND sensor = 'slow' AND ts >= '%s'", instant()) +
		pick(r, []string{"", " AND ts < timestamptz '" + instant() + "' + interval '2 hours'"}) +
		pick(r, []string{"", "", "", "", " AND device <> 'd007'", " AND device < 'd140'"})
	bucket := fmt.Sprintf("date_bin('%s', ts, '%s')", pick(r, []string{"20 seconds", "1 minute", "2 minutes", "5 minutes", "30 minutes", "1 hour", "7 seconds"}),
		pick(r, []string{"2000-01-03Z", "2000-01-03Z", "2000-01-03 00:00+05:45", "2024-04-01 00:00:01.5Z"}))
	joined, group := "", pick(r, []string{"line", "device", "device", bucket, bucket, bucket, bucket})
	if r.IntN(8) == 0 {
		where, group = where+fmt.Sprintf(" AND device = 'd%03d'", r.IntN(busyDevices)), bucket
	} else if r.IntN(3) == 0 {
		joined, group = "JOIN equipment e USING (plant, line, device)", pick(r, []string{"model", "model, " + bucket})
	}
	figures := pick(r, []string{"count(*)", "count(*), sum(value)", "avg(value), min(value), max(value)", "stddev_pop(value), count(*), max(value)",
		"first(value, ts), max(ts), avg(value)", "count(DISTINCT device), max(value)", "count(*) FILTER (WHERE value > 890), avg(value)"})
	text := func(fence string) string {
		return fmt.Sprintf("SELECT %s, %s FROM (SELECT * FROM readings WHERE %s %s) r %s GROUP BY %[1]s", group, figures, where, fence, joined)
	}
	return query{origin: "a line's history", text: text(""), reference: text("OFFSET 0")}
}

func TestAnswersFromTheSummariesOfSegmentsMatchPlainOnes(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1, nodetest.SealSoon)
	url := cluster.SQLURL(0)
	l := &busyLine{t: t, random: rand.New(rand.NewPCG(*seed, 3)), servers: []*pgconn.PgConn{connect(t, url)}, now: dataStart}
	l.run("ALTER SYSTEM SET shoal.balancing = off")
	for device := range busyDevices {
		// The fast sensors never report.
		l.next = append(l.next, [2]time.Time{dataStart.Add(time.Duration(device) * time.Microsecond), dataStart.AddDate(1, 0, 0)})
	}
	l.run("INSERT INTO equipment (plant, line, device, model) SELECT 'p', 'l', 'd' || lpad(n::text, 3, '0'), 'm' || n %% 5 FROM generate_series(0, %d) n", busyDevices)
	awaitSeal := func() {
		cluster.Await(0, "t", "SELECT max(last_ts) >= (SELECT max(ts) FROM readings) FROM shoal.segments WHERE table_name = 'readings'")
	}
	for _, stage := range []struct {
		name   string
		change func()
	}{
		{"at first", func() {
			for part := range 4 {
				l.report(45*time.Minute, func(device int) bool { return device == 150 && part > 0 || device == 33 && part == 2 })
				awaitSeal()
			}
		}},
		{"after a split of a run", func() { l.run("SELECT shoal.split('p', 'l', 'd040')") }},
		{"after a deletion and a late reading", func() {
			l.run("DELETE FROM readings WHERE device = 'd160' AND ts BETWEEN '%s' AND timestamptz '%[1]s' + interval '17 minutes'", dataStart.Add(time.Hour).Format(time.RFC3339))
			l.run("ALTER TABLE readings SET (late_readings = 'store')")
			l.run("INSERT INTO readings VALUES ('p', 'l', 'd161', 'slow', '%s', 77777)", dataStart.Add(80*time.Minute+999*time.Microsecond).Format(time.RFC3339Nano))
		}},
		{"after another split", func() {
			l.run("SELECT shoal.split('p', 'l', 'd135')")
			l.report(20*time.Minute, func(int) bool { return false })
		}},
	} {
		stage.change()
		var queries []query
		for range *count / 400 {
			queries = append(queries, l.chartQuery())
		}
		l.compare(stage.name, queries, askAll(t, url, queries), l.rightAnswers(queries))
	}
}
