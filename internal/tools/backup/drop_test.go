package backup

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

// beforeDrop runs before each LOCK or DROP of a connection.
type beforeDrop func()

func (run beforeDrop) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	if strings.HasPrefix(query.SQL, "LOCK") || strings.HasPrefix(query.SQL, "DROP") {
		run()
	}
	return ctx
}

func (beforeDrop) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

func TestARestoreDestroysNoWriteThatFollowsItsCheck(t *testing.T) {
	for table, insert := range map[string]string{
		"readings":  "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)",
		"equipment": "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')",
	} {
		// A write after the first check stops the restore. One after the last waits for it.
		for before := range 2 {
			cluster := nodetest.Start(t, 1)
			writer, drops, written := cluster.Connect(0), 0, false
			config := writer.Config()
			config.Tracer = beforeDrop(func() {
				if drops++; drops == before+1 {
					_, err := writer.Exec(t.Context(), []string{"", "SET statement_timeout = 200; "}[before]+insert)
					written = err == nil
				}
			})
			restorer, err := pgx.ConnectConfig(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			_, dropped := (&schemaMaker{manifest: new(Manifest)}).replaceSchema(t.Context(), restorer)
			var count int
			err = writer.QueryRow(t.Context(), "SELECT count(*) FROM "+table).Scan(&count)
			if written != (before == 0) || written != (dropped != nil) || written && count != 1 {
				t.Errorf("written is %v, the drops gave %v, and %s then %d rows and %v", written, dropped, table, count, err)
			}
			_ = restorer.Close(t.Context())
		}
	}
}
