package sql_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
)

func TestWhoeverChangesAHeldRowNextSeesTheReadingsThatCameWithIt(t *testing.T) {
	for _, hold := range []string{"SELECT FROM machines FOR UPDATE", "SELECT count(*) FROM readings; UPDATE machines SET n = n + 1"} {
		c := sqltest.New(t)
		s, other := c.Session(t), c.Session(t)
		s.Must("CREATE TABLE machines (id int PRIMARY KEY, n int) WITH (changes = '1h'); INSERT INTO machines VALUES (1, 0)")
		s.Must("BEGIN; " + hold + "; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
		var beforeLastStep string
		c.BeforeWrite = func() error {
			beforeLastStep = other.Must("SELECT count(*) FROM readings").String()
			return nil
		}
		s.Must("COMMIT")
		same(t, "1", beforeLastStep)
	}
}

func TestRepeatableReadCorrectsNoReadingThatItHasRead(t *testing.T) {
	s := sqltest.New(t).Session(t)
	const begin, correct = "BEGIN ISOLATION LEVEL REPEATABLE READ; ", " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"
	const blind = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1)" + correct
	s.Must("ALTER TABLE readings SET (late_readings = 'store')")
	s.Must(begin + blind + "; COMMIT")
	for _, text := range []string{"TABLE readings; " + blind, "INSERT INTO readings SELECT plant, line, device, sensor, ts, value + 1 FROM readings" + correct} {
		_, err := s.Run(begin + text)
		expectCode(t, err, pgerrcode.ActiveSQLTransaction)
		s.Must("ROLLBACK")
	}
}
