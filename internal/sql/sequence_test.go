package sql_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestNodesNeverGiveOutOneValueTwice(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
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
	})
}

type countedSaves struct {
	*sqltest.Cluster
	count int
}

func (c *countedSaves) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	c.count++
	return c.Cluster.Save(ctx, mutations, by)
}

func TestAFetchTakesAsManyValuesAtOnceAsTheLastUsed(t *testing.T) {
	c := sqltest.New(t)
	saves := &countedSaves{Cluster: c}
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: saves, Schema: c, Admin: c})
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE t (id serial PRIMARY KEY)")
	s.Must("BEGIN; DECLARE c CURSOR FOR SELECT nextval('t_id_seq') FROM generate_series(1, 1000); FETCH 50 FROM c")
	saves.count = 0
	for range 4 {
		s.Must("FETCH 50 FROM c")
	}
	if saves.count != 4 {
		t.Errorf("4 fetches changed the counter %d times", saves.count)
	}
	// Fetches of other sizes leave no gap, and others' values come in between.
	last := 250
	for _, rows := range []int{1, 70, 3} {
		s.Must(fmt.Sprintf("FETCH %d FROM c", rows))
		last += rows + 1
		expect(t, other, "SELECT nextval('t_id_seq')", fmt.Sprint(last))
	}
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

func TestCurrvalOutlastsARestart(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets VALUES (DEFAULT), (DEFAULT)")
	s.Must("TRUNCATE tickets RESTART IDENTITY")
	other.Must("TRUNCATE tickets RESTART IDENTITY")
	const values = "SELECT currval('tickets_id_seq'), lastval()"
	expect(t, s, values, "2|2")
	s.Must("BEGIN; TRUNCATE tickets RESTART IDENTITY; INSERT INTO tickets DEFAULT VALUES; ROLLBACK")
	expect(t, s, values, "1|1")

	// Neither a copy nor a namesake is the same sequence.
	s.Must("CREATE TABLE copied (LIKE tickets INCLUDING ALL); DROP TABLE tickets; CREATE TABLE tickets (id serial PRIMARY KEY)")
	for _, name := range []string{"copied_id_seq", "tickets_id_seq"} {
		_, err := s.Run("SELECT currval('" + name + "')")
		expectCode(t, err, pgerrcode.ObjectNotInPrerequisiteState)
	}
}

func TestLastvalEndsWithItsSequence(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("BEGIN; CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
	for _, step := range []string{"SELECT", "COMMIT", "BEGIN; DROP TABLE t; ROLLBACK", "TRUNCATE t"} {
		s.Must(step)
		expect(t, s, "SELECT lastval()", "1")
	}
	for _, step := range []string{"DROP TABLE t", "CREATE TABLE t (id serial PRIMARY KEY)"} {
		s.Must(step)
		_, err := s.Run("SELECT lastval()")
		expectCode(t, err, pgerrcode.ObjectNotInPrerequisiteState)
	}
}

func TestAStatementGivesNoValuesBackOverASetval(t *testing.T) {
	for meanwhile, want := range map[string]string{
		"SELECT 1":                      "9",
		"SELECT setval('t_id_seq', 15)": "16",
		"SELECT setval('t_id_seq', 16)": "17",
		"SELECT setval('t_id_seq', 14); SELECT nextval('t_id_seq')": "16",
	} {
		c := sqltest.New(t)
		s := c.Session(t)
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c})
		other := c.Session(t)
		s.Must("CREATE TABLE t (id serial PRIMARY KEY)")
		// Four draws take the values up to 15, and the fifth write follows them.
		writes := 0
		c.BeforeWrite = func() error {
			if writes++; writes == 5 {
				other.Must(meanwhile)
			}
			return nil
		}
		s.Must("INSERT INTO t SELECT FROM generate_series(1, 8)")
		expect(t, s, "SELECT nextval('t_id_seq')", want)
	}
}

func TestASetvalInDoubtSaysSo(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE notes (id serial)")
	c.BeforeWrite = func() error { return sqlstate.Errorf(sqlstate.OutcomeUnknown, "no answer") }
	_, err := s.Run("SELECT setval('notes_id_seq', 5)")
	expectCode(t, err, sqlstate.OutcomeUnknown)
}
