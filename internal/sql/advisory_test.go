package sql_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// lapse ends every lease, as the meta range's leader does for a node that has stood still.
func lapse(t *testing.T, c *sqltest.Cluster) {
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.Pending = nil
		return nil
	}))
}

func TestAWriteThatOutlastsItsAdvisoryLockSavesNothing(t *testing.T) {
	for _, text := range []string{
		"INSERT INTO t VALUES (7, 7)", "BEGIN; INSERT INTO t VALUES (7, 7); COMMIT", "COPY t FROM STDIN", "UPDATE t SET n = 7",
		"INSERT INTO power VALUES ('p', 'l', 'e', 's', now(), 1)", "SELECT setval('t_id_seq', 7)",
		"CREATE TABLE u (n int)", "BEGIN; CREATE TABLE u (n int); COMMIT", "TRUNCATE power",
	} {
		t.Run(text, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				const state = "SELECT (SELECT sum(n) FROM t), (SELECT count(*) FROM power), to_regclass('u') IS NULL, nextval('t_id_seq')"
				c, s, _ := givenUpSession(t)
				s.Must("SELECT pg_advisory_lock(1)")
				c.BeforeWrite = func() error {
					c.BeforeWrite = nil
					lapse(t, c)
					return nil
				}
				if _, err := s.Copy(text, "9\t9\n"); !sqlstate.Is(err, pgerrcode.LockNotAvailable) {
					t.Errorf("got %v", err)
				}
				if got := s.Must(state).String(); got != "1|1|t|2" {
					t.Errorf("it left %s", got)
				}
			})
		})
	}
}

func TestATransactionThatOnlyReadsIsToldOfItsLostLock(t *testing.T) {
	for _, text := range []string{"SELECT 1", "TABLE t", "COMMIT"} {
		c, s, _ := givenUpSession(t)
		s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; SELECT pg_advisory_xact_lock(1)")
		lapse(t, c)
		if _, err := s.Run(text); !sqlstate.Is(err, pgerrcode.LockNotAvailable) {
			t.Errorf("%s: got %v", text, err)
		}
		s.Must("ROLLBACK")
	}
}

func TestNoSavepointRevivesATransactionThatHasLostItsLock(t *testing.T) {
	for _, next := range []string{"COMMIT", "RELEASE one", "SELECT 1"} {
		for _, work := range []string{"INSERT INTO t VALUES (7, 7)", "TABLE t"} {
			c, s, _ := givenUpSession(t)
			s.Must("BEGIN; SELECT pg_advisory_xact_lock(1); " + work + "; SAVEPOINT one")
			lapse(t, c)
			expectFailure(t, s, "TABLE t", pgerrcode.LockNotAvailable)
			s.Must("ROLLBACK TO one")
			expectFailure(t, s, next, pgerrcode.LockNotAvailable)
			if next != "COMMIT" {
				expectFailure(t, s, "COMMIT", pgerrcode.LockNotAvailable)
			}
			expect(t, s, "SELECT count(*) FROM t", "1")
		}
	}
}

func TestALimitedUserCannotKeepAnAdvisoryLockFromAnAdmin(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, admin, contractor := withContractor(t, "SELECT 1")
		for _, call := range []string{"pg_advisory_lock(1)", "pg_try_advisory_xact_lock(0, 1)"} {
			expectFailure(t, contractor, "SELECT "+call, pgerrcode.InsufficientPrivilege)
		}
		contractor.Must("SELECT pg_advisory_unlock_all()")
		expect(t, admin, "SELECT pg_try_advisory_lock(1)", "t")
	})
}
