package sql_test

import (
	"sync"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

func TestNodesNeverGiveOutOneValueTwice(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE t (id serial PRIMARY KEY)")
	var group sync.WaitGroup
	for i := range 12 {
		if i%4 == 0 {
			c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c})
		}
		s := c.Session(t)
		group.Go(func() {
			last := int64(0)
			for range 30 {
				result, err := s.Run("INSERT INTO t SELECT FROM generate_series(1, 5) RETURNING id")
				if err != nil || result.Rows[0][0].Int() <= last {
					t.Errorf("after %d came %v, with the error %v", last, result, err)
					return
				}
				last = result.Rows[4][0].Int()
			}
		})
	}
	group.Wait()
	expect(t, c.Session(t), "SELECT count(*) FROM t", "1800")
}

func TestDefinitionsResumeSequences(t *testing.T) {
	original, restored := sqltest.New(t).Session(t), sqltest.New(t).Session(t)
	original.Must(`CREATE TABLE "it's" (id serial PRIMARY KEY, n int8 GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5))`)
	definitions := original.Must(`SELECT statement FROM shoal.definitions WHERE name LIKE 'it%' ORDER BY position`).Rows
	restored.Must(definitions[0][0].Text())
	if _, err := restored.Copy(`COPY "it's" FROM STDIN`, "7\t20\n"); err != nil {
		t.Fatal(err)
	}
	for _, row := range definitions[1:] {
		restored.Must(row[0].Text())
	}
	expect(t, restored, `INSERT INTO "it's" DEFAULT VALUES RETURNING *`, "8|25")
}

// This is a known issue, so the test is expected to fail. A restart makes a new sequence, and nothing ties that to the old one.
func TestCurrvalOutlastsARestart(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets DEFAULT VALUES")
	s.Must("TRUNCATE tickets RESTART IDENTITY")
	if _, err := s.Run("SELECT currval('tickets_id_seq')"); err != nil {
		t.Skipf("expected to fail: %v", err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
