package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestAStatementInATransactionCountsNoReadingThatItsCommitWouldReject(t *testing.T) {
	s := sqltest.New(t).Session(t)
	const insert = "INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + minutes * interval '1 minute', value FROM (VALUES "
	const rest = ") v(minutes, value)"
	s.Must(insert + "(10, 1)" + rest)
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		s.Must("BEGIN ISOLATION LEVEL " + level)
		for _, step := range [][2]string{
			{insert + "(5, 1)" + rest, "INSERT 0 0"},
			{insert + "(10, 1)" + rest, "INSERT 0 1"},
			{insert + "(10, 2), (30, 1), (30, 2)" + rest + " ON CONFLICT DO NOTHING", "INSERT 0 1"},
			{insert + "(20, 1)" + rest, "INSERT 0 1"},
			{insert + "(30, 3), (30, 1)" + rest, "INSERT 0 1"},
			{insert + "(100000000, 1)" + rest, "INSERT 0 0"},
			{"SAVEPOINT a", "SAVEPOINT"}, {insert + "(40, 1)" + rest, "INSERT 0 1"}, {insert + "(40, 2)" + rest, "INSERT 0 0"},
			{"ROLLBACK TO a", "ROLLBACK"}, {insert + "(40, 2)" + rest, "INSERT 0 1"},
		} {
			if got := s.Must(step[0]).Tags[0]; got != step[1] {
				t.Errorf("%s: %s gave %s, want %s", level, step[0], got, step[1])
			}
		}
		expect(t, s, insert+"(1, 7), (50, 8), (2, 9)"+rest+" RETURNING value", "8")
		if result, err := s.Copy("COPY readings FROM STDIN (FORMAT csv)", "p,l,d,s,2023-01-01,1\np,l,d,s,2024-02-01,1\n"); err != nil || result.Tags[0] != "COPY 1" {
			t.Errorf("%s: a COPY gave %v and %v", level, result, err)
		}
		s.Must("ROLLBACK")
	}
}

func TestACommitFailsIfAnotherHasMadeACountedReadingLate(t *testing.T) {
	const two = "BEGIN; INSERT INTO readings VALUES ('p', 'l', 'd', 'temp', '2024-01-01', 1), ('p', 'l', 'd', 'flow', '2024-01-01', 3)"
	const live = "INSERT INTO readings VALUES ('p', 'l', 'd', 'temp', '2024-01-02', 2)"
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must(two)
	other.Must(live)
	_, err := s.Run("COMMIT")
	expectCode(t, err, sqlstate.Conflict)
	expect(t, s, "SELECT sum(value) FROM readings", "2")
	s.Must(two + "; COMMIT")
	expect(t, s, "SELECT sum(value) FROM readings", "5")

	s.Must("TRUNCATE readings")
	s.Must(two)
	c.BeforeWrite = func() error {
		c.BeforeWrite = nil
		other.Must(live)
		return nil
	}
	_, err = s.Run("COMMIT")
	expectCode(t, err, sqlstate.OutcomeUnknown)
}

func TestACountedReadingThatExpiresFailsNoCommit(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("BEGIN; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '2 days', 1), ('p', 'l', 'd', 's', now(), 2)")
	other.Must("ALTER TABLE readings SET (retention = '1 day')")
	s.Must("COMMIT")
	expect(t, s, "SELECT value FROM readings", "2")
}
