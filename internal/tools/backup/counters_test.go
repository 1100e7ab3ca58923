package backup_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestACounterThatIsSetBackDuringABackupIsRestoredPastItsRows(t *testing.T) {
	source := nodetest.Start(t, 1)
	connection := source.Connect(0)
	mustRun(t, connection, "CREATE TABLE tickets (id serial PRIMARY KEY)", "INSERT INTO tickets SELECT FROM generate_series(1, 20000)")
	dir := t.TempDir()
	ctx, end := context.WithCancelCause(t.Context())
	go func() {
		_, err := backup.Write(ctx, client.Target{source.SQLURL(0)}, dir, backup.Options{})
		end(err)
	}()
	// The first COPY shows that the snapshot is taken.
	for ctx.Err() == nil && valueOf(t, connection, "SELECT count(*)::text FROM pg_stat_activity WHERE query LIKE 'COPY%'") == "0" {
		time.Sleep(100 * time.Microsecond)
	}
	mustRun(t, connection, "SELECT setval('tickets_id_seq', 1)")
	<-ctx.Done()
	_, restored, err := restoreNew(t, dir)
	if err != nil {
		t.Fatal(err, context.Cause(ctx))
	}
	if got := valueOf(t, restored, "SELECT (nextval('tickets_id_seq') > 20000)::text"); got != "true" {
		t.Errorf("the counter is behind its rows: %s", got)
	}
}
