package sql_test

import (
	"context"
	"io"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// canceledWhenSaved cancels a statement between its commit and the moment at which that is visible.
type canceledWhenSaved struct {
	*sqltest.Cluster
	cancel context.CancelFunc
}

func (c canceledWhenSaved) AwaitVisible(ctx context.Context, _ topology.Stamp) error {
	c.cancel()
	return ctx.Err()
}

func TestACancelBeforeSavedRowsAreVisibleDoesNotStopTheirReturning(t *testing.T) {
	c := sqltest.New(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: canceledWhenSaved{c, cancel}, Schema: c})
	var sink sqltest.Sink
	err := c.Session(t).Session.Run(ctx, "INSERT INTO equipment VALUES ('p', 'l', 'd') RETURNING device", &sink)
	if got := sink.Result.String(); err != nil || got != "d" || ctx.Err() == nil {
		t.Errorf("it returned %q: %v", got, err)
	}
}

// trickle gives a hundred lines, one at a time, and cancels its statement at the third.
type trickle struct {
	line   string
	sent   int
	cancel context.CancelFunc
}

func (r *trickle) Read(into []byte) (int, error) {
	if r.sent++; r.sent == 3 {
		r.cancel()
	}
	if r.sent > 100 {
		return 0, io.EOF
	}
	return copy(into, r.line), nil
}

func TestACancelEndsASlowCopyAtItsNextLine(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (n int)")
	for table, line := range map[string]string{"t": "1\n", "readings": "p\tl\td\ts\t2020-01-01\t1\n"} {
		ctx, cancel := context.WithCancel(t.Context())
		input := &trickle{line: line, cancel: cancel}
		expectCode(t, s.Session.Run(ctx, "COPY "+table+" FROM STDIN", &sqltest.Sink{Input: input}), sqlstate.Canceled)
		if cancel(); input.sent != 3 {
			t.Errorf("the COPY into %s read %d times", table, input.sent)
		}
		expect(t, s, "SELECT count(*) FROM "+table, "0")
	}
}
