package backup

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
)

// afterEach runs after each statement of a connection.
type afterEach func()

func (afterEach) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return ctx
}

func (run afterEach) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) { run() }

func TestARestoredTableIsClosedFromItsFirstMoment(t *testing.T) {
	t.Parallel()
	for _, isPartial := range []bool{false, true} {
		c := nodetest.Start(t, 1)
		ctx, writer := t.Context(), c.Connect(0)
		_, made := writer.Exec(ctx, "CREATE TABLE power (LIKE readings INCLUDING ALL); CREATE TABLE jobs (LIKE readings)")
		definitions, listed := client.Definitions(ctx, writer)
		_, dropped := writer.Exec(ctx, "DROP TABLE power, jobs")
		config := writer.Config()
		config.Tracer = afterEach(func() {
			for _, table := range []string{"power", "text_power", "jobs"} {
				if _, err := writer.Exec(ctx, "INSERT INTO "+table+" VALUES ('p', 'l', 'd', 's', now(), '1')"); err == nil {
					t.Errorf("%s has taken a write", table)
				}
			}
		})
		restorer, err := pgx.ConnectConfig(ctx, config)
		if err := errors.Join(made, listed, dropped, err); err != nil {
			t.Fatal(err)
		}
		schema := schemaMaker{target: client.Target{c.SQLURL(0)}, manifest: &Manifest{Definitions: definitions}, isPartial: isPartial}
		if err := errors.Join(schema.try(ctx, restorer), restorer.Close(ctx)); err != nil {
			t.Fatal(err)
		}
	}
}
