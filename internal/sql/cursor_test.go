package sql_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// brokenSink takes no rows.
type brokenSink struct {
	sqltest.Sink
	err error
}

func (s *brokenSink) Rows([][]types.Value) error { return s.err }

func TestACursorSkipsNoRowsAfterAFetchThatWasCutShort(t *testing.T) {
	c := sqltest.New(t)
	for _, cause := range []error{sqlstate.Errorf(sqlstate.Canceled, "canceled"), sql.ErrAbandoned} {
		for declare, resume := range map[string]string{
			"DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9)":           "",
			"BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 9); SAVEPOINT s": "ROLLBACK TO s",
		} {
			s := c.Session(t)
			s.Must(declare)
			if err := s.Session.Run(t.Context(), "FETCH 5 FROM c", &brokenSink{err: cause}); err == nil {
				t.Fatal("the fetch succeeded")
			}
			for _, next := range []string{"6", "7"} {
				s.Must(resume)
				if errors.Is(cause, sql.ErrAbandoned) {
					// The client did not want the rest of its five rows.
					expect(t, s, "FETCH 1 FROM c", next)
					continue
				}
				_, err := s.Run("FETCH 1 FROM c")
				expectCode(t, err, pgerrcode.ObjectNotInPrerequisiteState)
			}
			s.Must(resume + "; CLOSE c")
		}
	}
}

// leavingSink lets something else run, and then wants no rows.
type leavingSink struct {
	sqltest.Sink
	session   *sql.Session
	meanwhile func()
}

func (s *leavingSink) Rows([][]types.Value) error {
	return s.session.Suspend(func(struct{}) bool {
		s.meanwhile()
		return false
	})
}

func TestAnAbandonedFetchMovesItsCursorByItsWholeCount(t *testing.T) {
	s := sqltest.New(t).Session(t)
	abandon := func(fetch, meanwhile string) {
		s.Must("ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 30000)")
		if err := s.Session.Run(t.Context(), fetch, &leavingSink{session: s.Session, meanwhile: func() { s.Must(meanwhile) }}); !errors.Is(err, sql.ErrAbandoned) {
			t.Fatal(err)
		}
	}
	abandon("FETCH 20000 FROM c", "SELECT")
	expect(t, s, "FETCH 2 FROM c", "20001\n20002")
	abandon("FETCH ALL FROM c", "SELECT")
	expect(t, s, "FETCH 2 FROM c", "")
	abandon("FETCH 20000 FROM c", "FETCH 1 FROM c")
	_, err := s.Run("FETCH 1 FROM c")
	expectCode(t, err, pgerrcode.ObjectNotInPrerequisiteState)
}

func TestACursorLastsForTheRestOfItsMessage(t *testing.T) {
	s := sqltest.New(t).Session(t)
	expect(t, s, "DECLARE c CURSOR FOR SELECT 7; FETCH c", "7")
	expectFailure(t, s, "FETCH c", pgerrcode.InvalidCursorName)
	expectFailure(t, s, "DECLARE c CURSOR FOR SELECT 7", pgerrcode.NoActiveSQLTransaction)
}

func TestABeginThatFailsOpensNoBlock(t *testing.T) {
	s := sqltest.New(t).Session(t)
	expectFailure(t, s, "TABLE equipment; BEGIN ISOLATION LEVEL REPEATABLE READ", pgerrcode.ActiveSQLTransaction)
	expect(t, s, "SELECT 1", "1")
}
