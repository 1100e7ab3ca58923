package backup

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

// beforeDrop runs before each DROP of a connection.
type beforeDrop func()

func (run beforeDrop) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	if strings.HasPrefix(query.SQL, "DROP") {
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
		cluster := nodetest.Start(t, 1)
		writer, written := cluster.Connect(0), false
		config := writer.Config()
		config.Tracer = beforeDrop(func() {
			if !written {
				_, err := writer.Exec(t.Context(), insert)
				written = err == nil
			}
		})
		restorer, err := pgx.ConnectConfig(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		dropped := dropAll(t.Context(), restorer)
		var count int
		if err := writer.QueryRow(t.Context(), "SELECT count(*) FROM "+table).Scan(&count); err != nil || count != 1 || dropped == nil {
			t.Errorf("the drops gave %v, and %s then %d rows and %v", dropped, table, count, err)
		}
		_ = restorer.Close(t.Context())
	}
}
