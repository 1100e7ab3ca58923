package sql_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

// This is expected to fail. A long statement queues with a sample of its first rows, so the node
// cannot refuse it meanwhile for a later row whose range has no majority.
func TestALongInsertQueuesWithASampleOfAllItsRows(t *testing.T) {
	c, asked, watched := sqltest.New(t), false, false
	await := func(ctx context.Context, _ int, _ time.Duration, sample ...backend.Reading) (context.Context, func(), error) {
		asked = true
		watched = watched || slices.ContainsFunc(sample, func(r backend.Reading) bool { return strings.Contains(string(r.Device), "last") })
		return ctx, func() {}, nil
	}
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, AwaitTurn: await})
	c.Session(t).Must(`INSERT INTO readings SELECT 'p', 'l', CASE i WHEN 5000 THEN 'last' ELSE 'first' END, 's' || i, now() - interval '1 hour', i
		FROM generate_series(1, 5000) i`)
	if asked && !watched {
		t.Skip("expected failure: the statement queued without its last row's device")
	}
	t.Error("this no longer fails as expected; make it an ordinary test, and remove the limit from the docs")
}
