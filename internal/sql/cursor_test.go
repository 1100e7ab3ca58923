package sql_test

import (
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
			for range 2 {
				s.Must(resume)
				_, err := s.Run("FETCH 1 FROM c")
				expectCode(t, err, pgerrcode.ObjectNotInPrerequisiteState)
			}
			s.Must(resume + "; CLOSE c")
		}
	}
}
