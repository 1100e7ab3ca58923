package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestCommitFailsIfATableWasDropped(t *testing.T) {
	const rows, series = "CREATE TABLE t (k int PRIMARY KEY)", "CREATE TABLE t (LIKE readings INCLUDING ALL)"
	for create, insert := range map[string]string{rows: "INSERT INTO t VALUES (1)", series: "INSERT INTO t VALUES ('p', 'l', 'd', 's', now(), 1)"} {
		for _, then := range []string{"SELECT", "CREATE TABLE other (k int)"} {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must(create + "; CREATE TABLE u (k int)")
			s.Must("BEGIN; INSERT INTO u VALUES (1); " + insert)
			other.Must("DROP TABLE t; " + create)
			_, err := s.Run(then + "; COMMIT")
			expectCode(t, err, sqlstate.Conflict)
			expect(t, s, "SELECT (SELECT count(*) FROM u), to_regclass('other')", "0|NULL")
		}
	}
}

func TestCopyFailsIfItsTableWasDropped(t *testing.T) {
	for create, line := range map[string]string{"CREATE TABLE t (k int)": "1\n", "CREATE TABLE t (LIKE readings INCLUDING ALL)": "p\tl\td\ts\t2020-01-01\t1\n"} {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(create)
		once(t, c, "DROP TABLE t; "+create)
		_, err := s.Copy("COPY t FROM STDIN", line)
		expectCode(t, err, sqlstate.Conflict)
	}
}

// meddling is a node whose commits go through save.
type meddling struct {
	*sqltest.Cluster
	save func(context.Context, []backend.Mutation) (topology.Stamp, error)
}

func (m meddling) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	return m.save(ctx, mutations)
}

func (m meddling) session(t *testing.T) *sqltest.Session {
	usual := m.Engine
	defer func() { m.Engine = usual }()
	m.Engine = sql.NewEngine(sql.Config{Reader: m, Writer: m, Schema: m, Admin: m})
	return m.Session(t)
}

func TestLoneStatementFollowsARowToItsNewKey(t *testing.T) {
	for _, test := range []struct{ rival, own, told, left string }{
		{"UPDATE m SET k = 2", "UPDATE m SET n = n + 1 WHERE n >= 0", "UPDATE 1", "2|1"},
		{"UPDATE m SET k = 2", "DELETE FROM m WHERE n >= 0", "DELETE 1", ""},
		{"UPDATE m SET k = 2; INSERT INTO m VALUES (1, 0)", "UPDATE m SET n = n + 1", "UPDATE 2", "1|1\n2|1"},
		{"UPDATE m SET k = 2", "UPDATE m SET k = 2 WHERE k = 1", "UPDATE 0", "2|0"},
	} {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE m (k int PRIMARY KEY, n int); INSERT INTO m VALUES (1, 0)")
		once(t, c, test.rival)
		if tag := s.Must(test.own).Tags[0]; tag != test.told {
			t.Errorf("%s beside %s was told %s", test.own, test.rival, tag)
		}
		expect(t, s, "TABLE m ORDER BY 1", test.left)
	}
}

// A commit across ranges can hear of a conflict in one of them alone.
func TestPartOfAConflictProvesNoDuplicate(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE m (k int PRIMARY KEY); INSERT INTO m VALUES (1)")
	once(t, c, "UPDATE m SET k = 2")
	s := meddling{c, func(ctx context.Context, mutations []backend.Mutation) (topology.Stamp, error) {
		_, _ = c.Save(ctx, nil, backend.Author{})
		stamp, err := c.Save(ctx, mutations[1:], backend.Author{})
		err.(*backend.ConflictError).Conflicts[0].Mutation = 1 //nolint:errorlint // the test's own
		return stamp, err
	}}.session(t)
	expect(t, s, "UPDATE m SET k = 2 WHERE k = 1 RETURNING k", "")
}

func TestConflictsCompareVersions(t *testing.T) {
	for _, rival := range [][]string{{"UPDATE guard SET n = n"}, {"UPDATE guard SET n = 1", "UPDATE guard SET n = 0"}} {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE guard (k int PRIMARY KEY, n int); INSERT INTO guard VALUES (1, 0)")
		s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE guard SET n = n")
		for _, text := range rival {
			c.Session(t).Must(text)
		}
		_, err := s.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
	}
}

func TestTimeLostToOtherTransactionsIsAConflict(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE m (k int PRIMARY KEY)")
	for contended, code := range map[bool]sqlstate.Code{true: sqlstate.Conflict, false: sqlstate.Overloaded} {
		_, err := meddling{c, func(ctx context.Context, _ []backend.Mutation) (topology.Stamp, error) {
			backend.TimesheetOf(ctx).Contended.Store(contended)
			return 0, sqlstate.Errorf(sqlstate.Overloaded, "too slow")
		}}.session(t).Run("INSERT INTO m VALUES (1)")
		expectCode(t, err, code)
	}
}

func TestAnUpsertThatKeepsUpdatingTakesOneCommitAndStillMeetsItsRivals(t *testing.T) {
	const upsert = "INSERT INTO u VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = u.n + 1 RETURNING n"
	c, commits := sqltest.New(t), 0
	s := meddling{c, func(ctx context.Context, mutations []backend.Mutation) (topology.Stamp, error) {
		commits++
		return c.Save(ctx, mutations, backend.Author{})
	}}.session(t)
	s.Must("CREATE TABLE u (k int PRIMARY KEY, n int)")
	expect(t, s, upsert, "1")
	expect(t, s, upsert, "2")
	commits = 0
	if expect(t, s, upsert, "3"); commits != 1 {
		t.Errorf("it took %d commits", commits)
	}
	once(t, c, "UPDATE u SET n = 10")
	expect(t, s, upsert, "11")
	once(t, c, "DELETE FROM u")
	expect(t, s, upsert, "1")
}

func TestACommitOfPlainRowsReadsTheClockOnce(t *testing.T) {
	c, spared := sqltest.New(t), false
	s := meddling{c, func(ctx context.Context, mutations []backend.Mutation) (topology.Stamp, error) {
		spared = backend.TimesheetOf(ctx).Snapshot.Load() != nil
		return c.Save(ctx, mutations, backend.Author{})
	}}.session(t)
	s.Must("CREATE TABLE plain (k int PRIMARY KEY); CREATE TABLE parent (k int PRIMARY KEY); CREATE TABLE child (k int REFERENCES parent)")
	for _, table := range []string{"plain", "parent", "child"} {
		s.Must("BEGIN")
		s.Must("INSERT INTO " + table + " VALUES (1)")
		// A foreign key is checked at a later snapshot, which the commit must come after.
		if s.Must("COMMIT"); spared != (table == "plain") {
			t.Errorf("the commit to %s started from the snapshot of its rights: %t", table, spared)
		}
	}
}
