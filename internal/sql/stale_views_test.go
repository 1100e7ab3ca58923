package sql_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/refresh"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// keepRefreshing runs a schedule until stop is called, or the test ends.
func keepRefreshing(t *testing.T, r *refresh.Refresher) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	schedule := &refresh.Schedule{Refresher: r, IsElected: func() bool { return true }, Log: slog.New(slog.DiscardHandler)}
	go func() { _ = schedule.Run(ctx) }()
	synctest.Wait()
	return func() {
		cancel()
		synctest.Wait()
	}
}

func TestNobodyReadsAViewThatIsFailingAsIfAllWereQuiet(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(hotView + `; CREATE VIEW plain AS TABLE hot; CREATE MATERIALIZED VIEW total WITH (refresh = '1s') AS SELECT count(*) FROM hot;
			CREATE USER ann PASSWORD 'a long password' IN ROLE read; GRANT SELECT ON hot TO ann`)
		s.Must("SELECT shoal.limit_to_plants('ann', '{p2}'); PREPARE echo (bigint) AS SELECT $1")
		stop := keepRefreshing(t, c.Engine.Refresher())
		defer stop()
		late, waiting, limited := follow(t, s, "hot", ""), follow(t, s, "hot", ", plant => 'p2', wait => '1h'"), follow(t, c.SessionOf(t, "ann"), "hot", "")
		report(s, "p1", "a", "90")
		time.Sleep(time.Second)
		s.Must("UPDATE limits SET most = 1")
		report(s, "p2", "b", "90")

		_, err := waiting.try()
		expectMessage(t, err, `"hot" is failing: division by zero`, "a reader that waits")
		same(t, "1|a|p1|l|t", late.next())
		_, err = late.try()
		expectCode(t, err, pgerrcode.ObjectNotInPrerequisiteState)
		if _, err = limited.try(); err == nil || err.Error() != `materialized view "hot" is failing` {
			t.Errorf("a limited reader got %v", err)
		}
		time.Sleep(10 * time.Second)
		for _, text := range []string{
			"TABLE hot", "TABLE plain", "TABLE total", "COPY hot TO STDOUT", "CREATE TABLE c AS TABLE hot", "EXECUTE echo ((SELECT count(*) FROM hot))",
			"INSERT INTO limits SELECT device, 1 FROM hot", "SELECT * FROM shoal.changes('hot')", "SELECT * FROM shoal.changes('hot', 'now')",
		} {
			_, err := s.Run(text)
			expectMessage(t, err, "is failing", text)
		}

		s.Must("UPDATE limits SET most = 80")
		time.Sleep(2 * time.Second)
		same(t, "1|b|p2|l|t", waiting.next())
		expect(t, s, "TABLE total", "2")
	})
}

func TestNobodyReadsAViewThatIsFarBehind(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		s := sqltest.New(t).Session(t)
		s.Must(hotView)
		s.Must("REFRESH MATERIALIZED VIEW hot")
		f := follow(t, s, "hot", "")
		time.Sleep(10 * time.Second)
		same(t, "", f.next())
		time.Sleep(10 * time.Second)
		_, err := f.try()
		expectMessage(t, err, "is far behind", "its feed")
		_, err = s.Run("TABLE hot")
		expectMessage(t, err, "is far behind", "the view")
		expect(t, s, "SELECT error FROM shoal.refreshed_views", "its refreshes are far behind")
	})
}

func TestNoStatementReadsAViewBeforeItsFirstRefresh(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		s := sqltest.New(t).Session(t)
		s.Must(hotView + "; PREPARE echo (bigint) AS SELECT $1")
		long := "INSERT INTO limits VALUES " + strings.Repeat("(gen_random_uuid()::text, 1), ", 3000) + "('last', (SELECT count(*) FROM hot))"
		for _, text := range []string{"CREATE TABLE IF NOT EXISTS c AS TABLE hot", "CREATE TABLE c AS TABLE hot", "EXECUTE echo ((SELECT count(*) FROM hot))", long} {
			_, err := s.Run(text)
			expectMessage(t, err, "has not been refreshed yet", text[:20])
		}
	})
}

func TestAViewIsRefreshedInTheZoneOfTheSessionThatMadeIt(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	const create = "CREATE MATERIALIZED VIEW daily WITH (refresh = '1h') AS SELECT ts::date AS day, sum(value) FROM readings GROUP BY 1"
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd', 's', t, 1 FROM generate_series(timestamptz '2025-03-01 15:00Z', '2025-03-03 14:00Z', '1 hour') t")
	s.Must("SET timezone = 'Asia/Tokyo'; " + create)
	s.Must("RESET timezone")
	for range 2 {
		s.Must("REFRESH MATERIALIZED VIEW daily")
		expect(t, s, "TABLE daily ORDER BY 1", "2025-03-02|24\n2025-03-03|24")
		s.Must("DROP MATERIALIZED VIEW daily; " + s.Must("SELECT statement FROM shoal.definitions WHERE name = 'daily'").String())
	}

	s.Must("DROP MATERIALIZED VIEW daily")
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error { c.ClusterVersion = version.V7; return nil }))
	_, err := s.Run("SET timezone = 'Asia/Tokyo'; " + create)
	expectMessage(t, err, "finalize", "before finalizing")
}

// slowWriter keeps the memory of each large refresh for a while, and counts those that meet another.
type slowWriter struct {
	backend.Writer
	saving, met atomic.Int32
}

func (w *slowWriter) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if len(mutations) > 1 {
		w.met.Add(w.saving.Add(1) - 1)
		time.Sleep(time.Second)
		w.saving.Add(-1)
	}
	return w.Writer.Save(ctx, mutations, by)
}

func TestLargeViewsThatStartTogetherTakeTurnsForMemory(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const views = 5
		c := sqltest.New(t)
		s := c.Session(t)
		for i := range views {
			s.Must(fmt.Sprintf("CREATE MATERIALIZED VIEW v%d WITH (refresh = '1h') AS SELECT i, repeat('x', 8000) || i FROM generate_series(1, 1000) i", i))
		}
		r, writer := c.Engine.Refresher(), &slowWriter{Writer: c}
		r.Memory, r.Writer = memory.New(100<<20), writer
		stop := keepRefreshing(t, r)
		defer stop()
		time.Sleep(time.Minute)
		expect(t, s, "SELECT count(lag_seconds) FROM shoal.refreshed_views", fmt.Sprint(views))
		same(t, 0, writer.met.Load())
	})
}
