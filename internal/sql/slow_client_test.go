package sql_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// slowClient takes no rows until its statement has been told to end.
type slowClient struct {
	sqltest.Sink
	session *sqltest.Session
	writes  int
}

func (c *slowClient) awaitEnd() (err error) {
	for began := time.Now(); err == nil && time.Since(began) < 10*time.Second; time.Sleep(time.Millisecond) {
		err = c.session.Yield()
	}
	return err
}

func (c *slowClient) Rows([][]types.Value) error { return c.awaitEnd() }

func (c *slowClient) CopyOut(bool, int) (sql.CopyOutput, error) { return c, nil }

func (*slowClient) Flush() error { return nil }

func (c *slowClient) Close() error { return nil }

func (c *slowClient) Write(row []byte) (int, error) {
	if c.writes++; c.writes == 1 {
		_ = c.awaitEnd() // A socket knows nothing of it.
	}
	return len(row), nil
}

func TestATimeoutEndsAStatementThatIsSendingItsLastRows(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		for _, text := range []string{"FETCH 5 FROM c", "SELECT generate_series(1, 9)", "COPY (SELECT generate_series(1, 9)) TO STDOUT"} {
			client := &slowClient{session: c.Session(t)}
			client.session.Must("DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9); SET statement_timeout = '50ms'")
			err := client.session.Session.Run(t.Context(), text, client)
			if err == nil || sqlstate.From(err).Message != "canceling statement due to statement timeout" || client.writes > 1 {
				t.Errorf("%s ended with %v, after %d writes", text, err, client.writes)
			}
		}
	})
}

// lateCanceler cancels its statement as it takes rows, and takes them all the same.
type lateCanceler struct {
	sqltest.Sink
	cancel func()
}

func (c *lateCanceler) Rows([][]types.Value) error {
	c.cancel()
	return nil
}

// Otherwise a later fetch, which nobody canceled, would get the error.
func TestAFetchFailsIfItsCancelEndsTheCursor(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9000)")
	ctx, cancel := context.WithCancel(t.Context())
	expectCode(t, s.Session.Run(ctx, "FETCH 1 FROM c", &lateCanceler{cancel: cancel}), sqlstate.Canceled)
}
