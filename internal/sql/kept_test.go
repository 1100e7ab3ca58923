package sql_test

import (
	"context"
	"math"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/spool"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// keptStep is a statement, with its COPY input if it has one, and part of its error or its whole result.
type keptStep struct {
	statement, input, want string
}

func runKeptSteps(t *testing.T, connection *pgx.Conn, steps []keptStep) {
	t.Helper()
	for _, step := range steps {
		var rows []string
		var err error
		if step.input != "" {
			_, err = connection.PgConn().CopyFrom(t.Context(), strings.NewReader(step.input), step.statement)
		} else {
			results, failed := connection.PgConn().Exec(t.Context(), step.statement).ReadAll()
			for i := 0; failed == nil && i < len(results[len(results)-1].Rows); i++ {
				var fields []string
				for _, field := range results[len(results)-1].Rows[i] {
					fields = append(fields, string(field))
				}
				rows = append(rows, strings.Join(fields, " "))
			}
			err = failed
		}
		if got := strings.Join(rows, "; "); err == nil && got != step.want || err != nil && (step.want == "" || !strings.Contains(err.Error(), step.want)) {
			t.Errorf("%s gave %q and %v, want %q", step.statement, got, err, step.want)
		}
	}
}

func TestSQLReportsWhatItCannotStoreExactly(t *testing.T) {
	const insert, copyIn = "INSERT INTO readings VALUES ", "COPY readings FROM STDIN (FORMAT csv)"
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{insert + "('p', 'l', 'a', 's', '2024-01-01', -9007199254740993)", "", "9007199254740993 cannot be stored exactly"},
		{insert + "('p', 'l', 'a', 's', '2024-01-01', 9007199254740992), ('p', 'l', 'a', 't', '2024-01-01', 9007199254740993.0)", "", ""},
		{insert + "('p', 'l', 'b', 's', '2024-01-01 00:00:00.0000001', 1), ('p', 'l', 'b', 's', '2024-01-01 00:00:00.0000002', 2)", "", "1 readings were saved, 1 rejected and 0 malformed; row 2: conflict"},
		{insert + "('p', 'l', 'c', 's', '2024-01-01 00:00:00.1234567', 0.12345678901234567), ('p', 'l', 'c', 's', '2024-01-01 00:00:01.1234567', 1)", "", ""},
		{copyIn, "p,l,d,s,2024-01-01,9007199254740993\np,l,d,s,2024-01-02,9007199254740992\n", "1 readings were saved, 0 rejected and 1 malformed; line 1: the value"},
		{copyIn, "p,l,e,s,2024-01-01T00:00:00Z,1\np,l,e,s,2024-01-01T00:00:00.000000001Z,2\n", "1 readings were saved, 1 rejected"},
		{"SELECT device, count(*) FROM readings GROUP BY 1 ORDER BY 1", "", "a 2; b 1; c 2; d 1; e 1"},
	})
}

func TestAnExactRepeatAmongFineTimesIsStoredOnce(t *testing.T) {
	const fine, whole = "p,l,d,s,2024-01-01T00:00:00.1234567Z", "p,l,d,s,2024-01-01T00:00:01Z"
	const row = "('p', 'l', 'e', 's', '2024-01-01 00:07:07.1234567+01:00', 1), ('p', 'l', 'e', 's', '2024-01-01 00:07:08', 1)"
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"COPY readings FROM STDIN (FORMAT csv)", strings.Repeat(fine+",1\n"+whole+",1\n", 2), ""},
		{"CREATE TABLE ones (plant text, line text, device text, sensor text, ts timestamptz, value float8 DEFAULT 1, PRIMARY KEY (plant, line, device, sensor, ts))", "", ""},
		{"COPY ones (plant, line, device, sensor, ts) FROM STDIN (FORMAT csv)", strings.Repeat(fine+"\n"+whole+"\n", 2), ""},
		{"INSERT INTO readings VALUES " + row + ", " + row, "", ""},
		{"SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM ones), (SELECT count(*) FROM rejected_readings)", "", "4 2 0"},
		{"SELECT count(*) FROM readings WHERE ts = '2024-01-01 00:00:00.123457'", "", "1"},
		{"INSERT INTO readings VALUES ('p', 'l', 'f', 's', '2024-01-01 00:00:07.123457', 1), ('p', 'l', 'f', 's', '2024-01-01 00:00:07.1234567', 2)", "", "row 2: conflict"},
	})
}

func TestRetentionBelongsToATableAndCanBeUndone(t *testing.T) {
	const counts = "SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM text_readings), (SELECT count(*) FROM calibrations), (SELECT count(*) FROM rejected_readings)"
	const old = " VALUES ('p', 'l', 'd', 's', now() - interval '90 days', '1')"
	c := nodetest.Start(t, 1)
	runKeptSteps(t, c.Connect(0), []keptStep{
		{"CREATE TABLE calibrations (LIKE readings INCLUDING ALL)", "", ""},
		{"INSERT INTO readings" + old + "; INSERT INTO text_readings" + old + "; INSERT INTO calibrations" + old, "", ""},
		{"INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', now(), 1, 'late', now() - interval '90 days')", "", ""},
		{"ALTER SYSTEM SET shoal.retention = '6M'", "", "ambiguous"},
		{"ALTER TABLE readings SET (retention = '1y 6 m')", "", "ambiguous"},
		{"ALTER TABLE readings SET (retention = 30)", "", "needs a unit"},
		{"ALTER TABLE equipment SET (retention = '1 day')", "", "holds rows"},
		{"SELECT shoal.free_expired('readings')", "", "has no retention"},
		{"SELECT shoal.free_expired('public.Readings')", "", "has no retention"},
		{"SELECT shoal.free_expired('other.readings')", "", "does not exist"},
		{`SELECT shoal.backfill('public."rejected_readings"', 'true')`, "", "takes no backfill"},
		{"ALTER SYSTEM SET shoal.retention = '6 min'", "", ""},
		{counts, "", "0 0 1 0"},
		{"INSERT INTO readings VALUES ('p', 'l', 'e', 's', now() - interval '1 day', 1)", "", "0 readings were saved, 1 rejected and 0 malformed; row 1: expired"},
		{"ALTER TABLE readings SET (retention = 'P6M')", "", ""},
		{counts, "", "1 1 1 2"},
		{"SHOW shoal.retention", "", "186d"},
		{"ALTER TABLE readings SET (retention = '30 days')", "", ""},
		{"SELECT table_name FROM shoal.retention WHERE undo_until > now() + interval '23 hours' AND freed_before IS NULL", "", "readings; rejected_readings; text_readings; rejected_text_readings"},
		{"SELECT shoal.free_expired('readings') < now() - interval '29 days'", "", "t"},
		{"ALTER SYSTEM RESET ALL", "", ""},
		{counts, "", "0 0 1 1"},
	})
	c.Await(0, "t", "SELECT count(*) >= 5 FROM shoal.events WHERE kind = 'retention'")
	runKeptSteps(t, c.Connect(0), []keptStep{{"SELECT pg_sleep(1); SELECT count(*) FROM shoal.events WHERE kind = 'retention'", "", "5"}})
}

// The rows that are rejected again must never have gone: they keep the time at which they first came.
func TestARetryOfRejectedReadingsNeverDeletesThoseThatStayRejected(t *testing.T) {
	const retry = "INSERT INTO readings SELECT plant, line, device, sensor, ts, value FROM rejected_readings; "
	connection := nodetest.Start(t, 1).Connect(0)
	runKeptSteps(t, connection, []keptStep{{"INSERT INTO readings VALUES ('p', 'l', 'd', 'late', now(), 0)", "", ""}})
	runKeptSteps(t, connection, []keptStep{
		{"INSERT INTO rejected_readings SELECT 'p', 'l', 'd', s, '2024-01-01', 1, 'late', '2024-01-02' FROM unnest(ARRAY['late', 'new']) s", "", ""},
		{retry + "TRUNCATE rejected_readings", "", "25001"},
		{"SELECT count(*), (SELECT count(*) FROM readings) FROM rejected_readings", "", "2 1"},
		{retry + "DELETE FROM rejected_readings", "", ""},
		{"SELECT sensor, received_at::date, (SELECT count(*) FROM readings) FROM rejected_readings", "", "late 2024-01-02 2"},
	})
}

func TestFreeingExpiredReadingsIsNoWriteToATableThatWasCopied(t *testing.T) {
	c := nodetest.Start(t, 1)
	rotating, other := c.Connect(0), c.Connect(0)
	runKeptSteps(t, other, []keptStep{
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1), ('p', 'l', 'd', 's', now(), 2)", "", ""},
		{"ALTER TABLE readings SET (retention = '1 day')", "", ""},
	})
	runKeptSteps(t, rotating, []keptStep{{"BEGIN; TABLE readings; TRUNCATE readings", "", ""}})
	runKeptSteps(t, other, []keptStep{{"SELECT count(shoal.free_expired('readings'))", "", "1"}})
	runKeptSteps(t, rotating, []keptStep{{"COMMIT", "", ""}, {"SELECT count(*) FROM readings", "", "0"}})
}

func TestNoDeletionIsAcknowledgedInATableThatACommitIsDestroying(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	other := c.Connect(0)
	runKeptSteps(t, other, []keptStep{{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1)", "", ""}})
	err := c.Node(0).Meta().ChangeCatalog(t.Context(), func(stored *catalog.Catalog) error {
		draft := catalog.Draft{Base: stored.Clone(), Edited: stored.Clone()}
		draft.Edited.Empty(draft.Edited.Tables["readings"])
		stored.NextTableID = draft.Edited.NextTableID
		stored.SetPending(1, &catalog.Pending{Changes: draft.Changes(), Until: math.MaxInt64})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	runKeptSteps(t, other, []keptStep{{"DELETE FROM readings WHERE value = 1", "", "40001"}, {"SELECT value FROM readings", "", "1"}})
}

// orderWatcher notes whether a read was ordered.
type orderWatcher struct {
	*sqltest.Cluster
	ordered *bool
}

func (w orderWatcher) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	*w.ordered = *w.ordered || read.Ordered
	return w.Cluster.Read(ctx, read, consume)
}

func TestASmallBackfillAsksAllRangesAtOnce(t *testing.T) {
	c, ordered := sqltest.New(t), new(bool)
	c.Engine = sql.NewEngine(sql.Config{Reader: orderWatcher{c, ordered}, Writer: c, Schema: c})
	s := c.Session(t)
	s.Must("ALTER TABLE readings SET (backfill = on); " + insertRejected)
	if expect(t, s, "SELECT shoal.backfill('rejected_readings', 'true')", "1"); *ordered {
		t.Error("the ranges were asked in turn")
	}
}

// batchWatcher counts the batches of a backfill that each device was in.
type batchWatcher struct {
	*sqltest.Cluster
	backend.ReadingStream
	batches map[keys.Key]int
}

func (w batchWatcher) BackfillReadings(options backend.WriteOptions) backend.ReadingStream {
	w.ReadingStream = w.Cluster.BackfillReadings(options)
	return w
}

func (w batchWatcher) Write(ctx context.Context, readings []backend.Reading) ([]backend.Rejection, error) {
	seen := map[keys.Key]bool{}
	for _, r := range readings {
		if !seen[r.Device] {
			seen[r.Device] = true
			w.batches[r.Device]++
		}
	}
	return w.ReadingStream.Write(ctx, readings)
}

func TestALargeBackfillAsksAllRangesAtOnce(t *testing.T) {
	tier.Long(t)
	// It spools two runs. A disk that is full before either leaves it to ask in turn.
	for room := range 3 {
		c, ordered, runs := sqltest.New(t), new(bool), 0
		writer := batchWatcher{Cluster: c, batches: map[keys.Key]int{}}
		disk := spool.Disk{Full: func() bool { runs++; return runs > room }}
		c.Engine = sql.NewEngine(sql.Config{Reader: orderWatcher{c, ordered}, Writer: writer, Schema: c, Spools: disk})
		s := c.Session(t)
		s.Must("ALTER TABLE readings SET (backfill = on)")
		s.Must("INSERT INTO rejected_readings SELECT 'p', 'l', 'd' || n % 13, 's', to_timestamp(n), n, 'late', now() FROM generate_series(1, 104000) n")
		if expect(t, s, "SELECT shoal.backfill('rejected_readings', 'true')", "104000"); *ordered != (room < 2) {
			t.Errorf("with room for %d runs, the ranges were asked in turn: %v", room, *ordered)
		}
		expect(t, s, "SELECT count(*) FROM readings WHERE value = extract(epoch FROM ts)", "104000")
		expect(t, s, "SELECT count(*) FROM rejected_readings", "0")
		for device, batches := range writer.batches {
			if batches != 1 {
				t.Errorf("%s was in %d batches", device, batches)
			}
		}
	}
}

func TestBackfillMovesNoRowThatItsTransactionHasChanged(t *testing.T) {
	const move = "SELECT shoal.backfill('rejected_t', 'true')"
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (LIKE readings INCLUDING ALL) WITH (backfill = on)")
	s.Must("INSERT INTO rejected_t (plant, line, device, sensor, ts, value, reason) SELECT 'p', 'l', 'd', 's', to_timestamp(i), i, 'late' FROM generate_series(1, 2) i")
	_, err := s.Run("UPDATE rejected_t SET value = value * 10; " + move)
	expectCode(t, err, pgerrcode.ActiveSQLTransaction)
	expect(t, s, "DELETE FROM rejected_t WHERE value = 1; "+move, "1")
	expect(t, s, "SELECT (SELECT sum(value) FROM t) + (SELECT count(*) FROM rejected_t)", "2")
}
