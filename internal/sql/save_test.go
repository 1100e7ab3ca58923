package sql_test

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestACommitThatReportsAnOrdinaryErrorHasSavedNothing(t *testing.T) {
	const (
		late  = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '1 min', 1)"
		state = "SELECT n, (SELECT count(*) FROM readings), to_regclass('made') FROM stock"
	)
	for work, want := range map[string]string{
		"UPDATE stock SET n = n + 1": "1|1|NULL", aReading: "0|2|NULL", "CREATE TABLE made ()": "0|1|made", "SELECT": "0|1|NULL",
	} {
		for _, form := range []string{"BEGIN; %s; COMMIT", "%s"} {
			s := sqltest.New(t).Session(t)
			s.Must("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0); " + aReading)
			result, err := s.Run(strings.Replace(form, "%s", work+"; "+late, 1))
			expect(t, s, state, want)
			if work == "SELECT" {
				expectCode(t, err, "23000")
			} else if told := strings.Join(result.Notices, ""); err != nil || !strings.HasPrefix(told, "WARNING") || !strings.Contains(told, "1 rejected") {
				t.Errorf("%s gave %v, and the notices %q", work, err, told)
			}
		}
	}
}

func TestACommitWhoseReadingsAreAllRefusedClaimsNone(t *testing.T) {
	c := sqltest.New(t)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: starved{c}, Schema: c})
	s := c.Session(t)
	_, err := s.Run("CREATE TABLE made (); " + aReading)
	expectCode(t, err, pgerrcode.OutOfMemory)
	expect(t, s, "SELECT to_regclass('made')", "NULL")
}

func TestACanceledCommitAsksForNoRetry(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("BEGIN; CREATE TABLE made (n int); INSERT INTO made VALUES (1)")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.BeforeWrite = func() error {
		cancel()
		return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the write was under way")
	}
	expectCode(t, s.Session.Run(ctx, "COMMIT", &sqltest.Sink{}), sqlstate.Canceled)
	expect(t, s, "SELECT to_regclass('made')", "NULL")
}
