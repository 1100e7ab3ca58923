package difftest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// stormQueries join rows to readings. The references' fences keep them from sharing a join's side, or a line's classes.
func stormQueries(column string) (queries []query) {
	const readings = "(SELECT * FROM readings WHERE plant = 'p' AND line = 'l' AND sensor = 'slow' %[1]s) r "
	const sameDevice = "(o.plant, o.line, o.device) = (r.plant, r.line, r.device)"
	for _, text := range []string{
		"SELECT model, count(*), sum(value), sum(o.n) FROM " + readings + "JOIN (TABLE equipment %[1]s) e USING (plant, line, device) LEFT JOIN " +
			"(SELECT plant, line, device, count(*) AS n FROM work_orders WHERE status = 'open' GROUP BY 1, 2, 3 %[1]s) o USING (plant, line, device) GROUP BY 1",
		"SELECT %[2]s, count(*), max(value) FROM " + readings + "LEFT JOIN (TABLE equipment %[1]s) e USING (plant, line, device) " +
			"WHERE EXISTS (SELECT FROM (TABLE work_orders %[1]s) o WHERE " + sameDevice + " AND status = 'open') GROUP BY 1",
		"SELECT count(*), sum(value) FROM " + readings + "WHERE NOT EXISTS (SELECT FROM (TABLE work_orders %[1]s) o WHERE " + sameDevice + " AND priority > 2)",
		"SELECT device, id, priority, count(*) FROM " + readings + "JOIN (TABLE work_orders %[1]s) o USING (plant, line, device) WHERE status = 'open' GROUP BY 1, 2, 3",
		"SELECT status, sum(value) FROM " + readings + "LEFT JOIN (SELECT DISTINCT ON (plant, line, device) * FROM work_orders " +
			"ORDER BY plant, line, device, id DESC %[1]s) o USING (plant, line, device) GROUP BY 1",
	} {
		queries = append(queries, query{origin: "a storm", text: fmt.Sprintf(text, "", column), reference: fmt.Sprintf(text, "OFFSET 0", column)})
	}
	return queries
}

// changeRows changes a few devices' orders or equipment, in one transaction.
func (l *busyLine) changeRows(column string) {
	r, script := l.random, "BEGIN; "
	for range 1 + r.IntN(2)*r.IntN(4) {
		device := fmt.Sprintf("'d%03d'", pick(r, []int{5, 120, r.IntN(busyDevices)}))
		where, id := " WHERE plant = 'p' AND line = 'l' AND device = "+device, r.IntN(3)
		order := fmt.Sprint(where, " AND id = ", id)
		script += pick(r, []string{
			fmt.Sprintf("INSERT INTO work_orders (plant, line, device, id, status) VALUES ('p', 'l', %s, %d, 'open') ON CONFLICT DO NOTHING", device, id),
			fmt.Sprintf("INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'l', %s, 'm0') ON CONFLICT DO NOTHING", device),
			"UPDATE work_orders SET status = " + pick(r, []string{"'open'", "'closed'", "NULL"}) + order,
			fmt.Sprint("UPDATE work_orders SET priority = ", r.IntN(5), where),
			"UPDATE equipment SET " + pick(r, []string{"model", "vendor", column}) + " = " + pick(r, []string{"'m1'", "'m7'", "NULL"}) + where,
			pick(r, []string{"DELETE FROM work_orders" + order, "DELETE FROM equipment" + where}),
		}) + "; "
	}
	l.run("%s", script+pick(r, []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}))
}

func askEach(t *testing.T, conn *pgconn.PgConn, queries []query) (answers []answer) {
	for _, q := range queries {
		a, err := ask(t.Context(), conn, q)
		must(t, err)
		answers = append(answers, a)
	}
	return answers
}

// awaitReadReplica reads through every node until some range has a read replica.
func awaitReadReplica(t *testing.T, cluster *nodetest.Cluster, readers []*pgconn.PgConn, queries []query) {
	admin := cluster.Connect(0)
	cluster.Eventually(func(ctx context.Context) (err error) {
		for slot := range readers {
			askAll(t, cluster.SQLURL(slot), repeated(repeated(queries[2:3])))
		}
		var found bool
		if err = admin.QueryRow(ctx, "SELECT count(*) > 0 FROM shoal.ranges WHERE cardinality(read_replicas) > 0 AND start_key >= '/'").Scan(&found); err == nil && !found {
			err = errors.New("no range has a read replica")
		}
		return err
	})
}

// TestJoinsFollowAStormOfChanges asks every node after each change, and one session that stays at an older snapshot.
func TestJoinsFollowAStormOfChanges(t *testing.T) {
	tier.Long(t)
	const nodes = 4
	cluster := nodetest.Start(t, nodes)
	l := &busyLine{t: t, random: rand.New(rand.NewPCG(*seed, 4)), servers: []*pgconn.PgConn{connect(t, cluster.SQLURL(0))}, now: dataStart}
	if *live {
		l.servers = append(l.servers, connect(t, loadedPostgres(t, &fleet{})))
	}
	var readers []*pgconn.PgConn
	for slot := range nodes {
		readers = append(readers, connect(t, cluster.SQLURL(slot)))
	}
	for device := range busyDevices {
		first := dataStart.Add(time.Duration(2*device) * time.Microsecond)
		l.next = append(l.next, [2]time.Time{first, first.Add(time.Microsecond)})
	}
	l.report(10*time.Second, func(int) bool { return false })
	l.run(`INSERT INTO equipment (plant, line, device, model, vendor) SELECT 'p', 'l', 'd' || lpad(n::text, 3, '0'), 'm' || n %% 3, 'v' || n %% 2 FROM generate_series(0, %d) n;
		INSERT INTO work_orders (plant, line, device, id, status) SELECT plant, line, device, n, 'open' FROM equipment, generate_series(0, 1) n WHERE device ~ '[05]$'`, busyDevices-1)
	column := "vendor"
	for _, stage := range []struct {
		name   string
		change func()
	}{
		{"at first", func() {}},
		{"with a read replica", func() { awaitReadReplica(t, cluster, readers, stormQueries(column)) }},
		{"after a split", func() { must(t, l.servers[0].Exec(t.Context(), "SELECT shoal.split('p', 'l', 'd077')").Close()) }},
		{"with an added column", func() { l.run("ALTER TABLE equipment ADD COLUMN bay text DEFAULT 'north'"); column = "bay" }},
		{"with that column made anew", func() {
			l.run("ALTER TABLE equipment DROP COLUMN bay")
			l.run("ALTER TABLE equipment ADD COLUMN bay text")
		}},
	} {
		stage.change()
		queries, held := stormQueries(column), connect(t, cluster.SQLURL(l.random.IntN(nodes)))
		must(t, held.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ").Close())
		before := askEach(t, held, queries)
		for range 40 {
			l.changeRows(column)
			want := l.rightAnswers(queries)
			for _, conn := range readers {
				l.compare(stage.name, queries, askEach(t, conn, queries), want)
			}
			l.compare(stage.name+", at an old snapshot", queries, askEach(t, held, queries), before)
		}
		must(t, held.Exec(t.Context(), "COMMIT").Close())
	}
}
